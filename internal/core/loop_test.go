package core

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rollcall/rollcall/internal/commit"
	"github.com/rollcall/rollcall/internal/core/call"
	"github.com/rollcall/rollcall/internal/core/loopstate"
	"github.com/rollcall/rollcall/internal/core/recovery"
	"github.com/rollcall/rollcall/internal/core/replication"
	"github.com/rollcall/rollcall/internal/core/rooms"
	"github.com/rollcall/rollcall/internal/graph"
	"github.com/rollcall/rollcall/internal/platform/clock"
)

// runWithEngine passes test the engine of a server without peers.
func runWithEngine(t *testing.T, test func(e *Engine)) {
	runFederation(t, []string{"a"}, func(f *testFederation) { test(f.servers["a"].engine) })
}

// blockLoop returns when the event loop is in an iteration, which ends when release is called.
func blockLoop(e *Engine) (release func()) {
	released := make(chan struct{})
	go func() { _ = e.stage(func() error { <-released; return nil }) }()
	synctest.Wait()
	return func() { close(released) }
}

func TestTasksOfALaneRunInOrderAndReturnTheirOwnErrors(t *testing.T) {
	runWithEngine(t, func(e *Engine) {
		const taskCount = 2 * laneCapacity
		release := blockLoop(e)
		appliedCount := 0
		for index := range taskCount {
			go func() {
				expected := fmt.Errorf("task %d", index)
				err := e.submit(&task{lane: peerLane, change: func() error {
					if appliedCount != index {
						t.Errorf("task %d ran after %d tasks", index, appliedCount)
					}
					appliedCount++
					return expected
				}})
				if !errors.Is(err, expected) {
					t.Errorf("submit returned %v, expected %v", err, expected)
				}
			}()
			synctest.Wait()
		}
		time.AfterFunc(time.Millisecond, release)
		e.WaitForQueues()
		if appliedCount != taskCount {
			t.Errorf("WaitForQueues returned after %d of %d tasks", appliedCount, taskCount)
		}
	})
}

func TestBacklogOfReadsAndPeersDelaysNoOtherLane(t *testing.T) {
	runWithEngine(t, func(e *Engine) {
		const backlogCount, maxIndex = 500, 100
		release := blockLoop(e)
		var order []lane
		for _, queue := range slices.Concat(slices.Repeat([]lane{peerLane, readLane}, backlogCount), []lane{edgeLane, writeLane, controlLane, commitLane}) {
			go func() {
				_ = e.submit(&task{lane: queue, change: func() error { order = append(order, queue); return nil }})
			}()
			synctest.Wait()
		}
		release()
		synctest.Wait()
		if order[0] != commitLane {
			t.Errorf("the first task was of lane %d, expected commitLane", order[0])
		}
		for _, queue := range []lane{edgeLane, writeLane, controlLane} {
			if index := slices.Index(order, queue); index > maxIndex {
				t.Errorf("the task of lane %d ran at index %d, expected at most %d", queue, index, maxIndex)
			}
		}
	})
}

func TestPeersWithShortTasksGetAsMuchTimeAsEdgesWithLongOnes(t *testing.T) {
	runWithEngine(t, func(e *Engine) {
		// The peers need five time slices. By number alone, about 100 tasks of the edges would precede their last.
		const peerCount, edgeCount, maxEdgeCount = 100, 200, 45
		release := blockLoop(e)
		durations := map[lane]time.Duration{peerLane: maxTaskDuration / 20, edgeLane: maxTaskDuration}
		var finishedCounts [laneCount]int
		var submitters sync.WaitGroup
		for _, queue := range slices.Concat(slices.Repeat([]lane{peerLane}, peerCount), slices.Repeat([]lane{edgeLane}, edgeCount)) {
			submitters.Go(func() {
				_ = e.submit(&task{lane: queue, change: func() error {
					time.Sleep(durations[queue])
					if finishedCounts[queue]++; queue == peerLane && finishedCounts[peerLane] == peerCount {
						if count := finishedCounts[edgeLane]; count == 0 || count > maxEdgeCount {
							t.Errorf("%d tasks of edges preceded the last of the peers, expected 1 to %d", count, maxEdgeCount)
						}
					}
					return nil
				}})
			})
		}
		synctest.Wait()
		release()
		submitters.Wait()
	})
}

func TestPanicOfATaskContinuesInItsSubmitter(t *testing.T) {
	runWithEngine(t, func(e *Engine) {
		defer func() {
			if cause := fmt.Sprint(recover()); !strings.HasPrefix(cause, "defect\n") {
				t.Errorf("recovered %q, expected the task's panic and stack", cause)
			}
			must(0, e.CheckReady())
		}()
		_ = e.stage(func() error { panic("defect") })
	})
}

func TestStopFailsTheWaitingTasksWithoutRunningThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		e := &Engine{
			options: Options{Clock: clock.NewRuntime(), Metrics: NewMetrics(nil)}, stopped: make(chan struct{}), loop: &loopstate.State{Clock: clock.NewRuntime(), Pipeline: commit.New(commit.Options{})}, graphs: &graph.Pool{},
			rooms:    &rooms.Table{},
			recovery: recovery.New(recovery.Options{}), calls: call.New(call.Options{}), replication: replication.New(replication.Options{}),
		}
		e.startLoop()
		release := blockLoop(e)
		go e.Fail(errors.New("disk failed"))
		synctest.Wait()
		time.AfterFunc(time.Millisecond, release)
		err := e.stage(func() error { t.Error("a task ran after Fail"); return nil })
		if !strings.Contains(fmt.Sprint(err), "disk failed") {
			t.Errorf("stage returned %v, expected the cause of Fail", err)
		}
	})
}

func TestGroupEndsAfterMaxTaskDurationOrAnError(t *testing.T) {
	runWithEngine(t, func(e *Engine) {
		expectedError := errors.New("invalid message")
		changes := slices.Repeat([]func() error{func() error { time.Sleep(maxTaskDuration / 4); return nil }}, 10)
		changes[5] = func() error { return expectedError }
		runCount, duration, err := e.submitGroup(task{lane: peerLane}, len(changes), func(index int) error { return changes[index]() })
		if runCount != 4 || duration != maxTaskDuration || err != nil {
			t.Errorf("the first group ran %d changes in %v with error %v, expected 4 in %v", runCount, duration, err, maxTaskDuration)
		}
		runCount, _, err = e.submitGroup(task{lane: peerLane}, len(changes)-4, func(index int) error { return changes[4+index]() })
		if runCount != 2 || !errors.Is(err, expectedError) {
			t.Errorf("the second group ran %d changes with error %v, expected 2 and %v", runCount, err, expectedError)
		}
	})
}
