package core

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/commit"
	"github.com/rollcall/rollcall/internal/core/call"
	"github.com/rollcall/rollcall/internal/core/loopstate"
	"github.com/rollcall/rollcall/internal/core/panics"
	"github.com/rollcall/rollcall/internal/core/recovery"
	"github.com/rollcall/rollcall/internal/core/replication"
	"github.com/rollcall/rollcall/internal/core/requests"
	"github.com/rollcall/rollcall/internal/core/rooms"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/graph"
	"github.com/rollcall/rollcall/internal/platform/clock"
	roomgraph "github.com/rollcall/rollcall/internal/room"
	"github.com/rollcall/rollcall/internal/wire"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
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

func TestStopFailsTheWaitingTasksWithoutRunningThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		e := &Engine{
			options: Options{Clock: clock.NewRuntime(), Metrics: NewMetrics(nil), Panics: &panics.Table{}}, stopped: make(chan struct{}), loop: &loopstate.State{Clock: clock.NewRuntime(), Pipeline: commit.New(commit.Options{})}, graphs: &graph.Pool{},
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

func countObservations(t *testing.T, histogram prometheus.Metric) uint64 {
	var metric dto.Metric
	if err := histogram.Write(&metric); err != nil {
		t.Fatal(err)
	}
	return metric.GetHistogram().GetSampleCount()
}

func TestOnlyAnOverloadedServerDelaysFsyncs(t *testing.T) {
	const intervalCount, joinsPerInterval = 10, 8
	for isOverloaded, expectedCount := range map[bool]uint64{false: intervalCount * joinsPerInterval, true: intervalCount + 1} {
		t.Run(fmt.Sprint("isOverloaded=", isOverloaded), func(t *testing.T) {
			runFederation(t, abc[:1], func(f *testFederation) {
				a := f.servers["a"]
				roomID := a.createRoom()
				otherEdge := a.engine.AttachEdge(nil, func(*pb.CoreBatch) {})
				if err := otherEdge.ApplyBatch(&pb.EdgeBatch{IsOverloaded: isOverloaded}, func(at clock.Time) clock.Time { return at }); err != nil {
					t.Fatal(err)
				}
				initialCount := countObservations(t, a.engine.options.Metrics.commitDuration)
				var last *testDevice
				for index := range intervalCount * joinsPerInterval {
					last = a.join(fmt.Sprint("u", index), roomID)
					time.Sleep(commit.OverloadSyncInterval / joinsPerInterval)
				}
				synctest.Wait()
				if count := len(last.getView().userIDs); count != intervalCount*joinsPerInterval {
					t.Errorf("the roster has %d members, expected %d", count, intervalCount*joinsPerInterval)
				}
				if count := countObservations(t, a.engine.options.Metrics.commitDuration) - initialCount; count != expectedCount {
					t.Errorf("the joins took %d fsyncs, expected %d", count, expectedCount)
				}
			})
		})
	}
}

var (
	// controlQuota is that of the servers that a test starts.
	controlQuota   = graph.NewTuning().Quota
	maxPendingSize = graph.NewTuning().MaxPendingSize
)

func setControlQuota(t *testing.T, quota int) {
	previous := controlQuota
	controlQuota = graph.Quota(quota)
	t.Cleanup(func() { controlQuota = previous })
}

func newTestTuning() *graph.Tuning {
	tuning := graph.NewTuning()
	tuning.Quota, tuning.MaxInlineUnitCount = controlQuota, int(controlQuota)/16
	return tuning
}

func (s *testServer) changeTuning(change func(*graph.Tuning)) {
	must(0, s.engine.stage(func() error { change(s.tuning); return nil }))
}

// jobThrottle has a channel for each blockedJobs, which is closed to release them.
type jobThrottle struct{ blocked sync.Map }

// blockedJobs has an empty roomID for those of every room.
type blockedJobs struct {
	roomID string
	kind   graph.JobKind
}

// throttleJob also makes the steps of a job take time while the server's clock is slow.
func (s *testServer) throttleJob(ctx context.Context, roomID string, kind graph.JobKind) {
	for _, key := range []blockedJobs{{"", kind}, {roomID, kind}} {
		if released, isBlocked := s.jobs.blocked.Load(key); isBlocked {
			select {
			case <-released.(chan struct{}):
			case <-ctx.Done():
			}
		}
	}
	if slow, isSlow := s.clock.(*slowClock); isSlow && kind != graph.JobLoad && slow.step.Load() > 0 {
		_ = s.federation.clock.Sleep(ctx, 4*time.Duration(slow.step.Load()))
	}
}

func (s *testServer) blockJobs(roomID string, kind graph.JobKind) (release func()) {
	released := make(chan struct{})
	s.jobs.blocked.Store(blockedJobs{roomID, kind}, released)
	return sync.OnceFunc(func() { close(released) })
}

// blockLoads stops loads and rebuilds at their next step, until release is called.
func (s *testServer) blockLoads() (release func()) { return s.blockJobs("", graph.JobLoad) }

// suspendGraph leaves the room's next events to a job, which stops until release is called.
func (s *testServer) suspendGraph(roomID string) (release func()) {
	releaseJob := s.blockJobs(roomID, graph.JobResolution)
	s.changeTuning(func(tuning *graph.Tuning) { tuning.MaxInlineTime, tuning.MaxInlineUnitCount = 0, 0 })
	return func() {
		s.changeTuning(func(tuning *graph.Tuning) {
			tuning.MaxInlineTime, tuning.MaxInlineUnitCount = newTestTuning().MaxInlineTime, newTestTuning().MaxInlineUnitCount
		})
		releaseJob()
		time.Sleep(time.Second)
	}
}

func (s *testServer) rebuildGraph(roomID string) {
	inspectRoom(s, roomID, func(r *rooms.Room) bool { r.Control.StartRebuild(); return true })
	synctest.Wait()
}

func (s *testServer) getGraphStats(roomID string) graph.Stats {
	return inspectRoom(s, roomID, func(r *rooms.Room) graph.Stats { return r.Control.GetStats() })
}

func (s *testServer) isBusy(roomID string) bool {
	return inspectRoom(s, roomID, func(r *rooms.Room) bool { return r.Control.IsBusy() })
}

func (s *testServer) expectMembership(roomID, userID string, expected pb.RoomMembership) {
	s.federation.t.Helper()
	if actual := inspectRoom(s, roomID, func(r *rooms.Room) pb.RoomMembership { return r.GetState().GetMembership(userID) }); actual != expected {
		s.federation.t.Errorf("server %s: the membership of %s is %v, expected %v", s.name, userID, actual, expected)
	}
}

func (g *forger) signInviteChain(count int, parents ...event.ID) (chain []*event.Event) {
	for ; len(chain) < count; parents = []event.ID{chain[len(chain)-1].ID} {
		invitedID := g.server.getUserID(fmt.Sprintf("user%d", len(chain)))
		chain = append(chain, g.signEvent(event.NewMemberBody(g.server.getUserID("u"), invitedID, pb.RoomMembership_ROOM_MEMBERSHIP_INVITE, ""), parents...))
	}
	return chain
}

// Server m opens a long fork, and then keeps server a supplied with events that each replay it. With
// surplus heads, choosing the parents of a local event replays it too.
func TestLongResolutionDelaysNoOtherRoomAndYieldsToLocalEvents(t *testing.T) {
	setControlQuota(t, 8192)
	for _, headCount := range []int{1, roomgraph.MaxOriginHeadCount + 1} {
		runFederation(t, []string{"a", "m"}, func(f *testFederation) {
			a, writer := f.servers["a"], f.servers["m"]
			slow := a.restartWithSlowClock()
			roomID, _ := f.startCall([]string{"a", "m"})
			otherRoomID, _ := f.startCall(abc[:1])
			leaver := a.join("leaver", roomID)
			f.muteServer("m")
			flooder, base := writer.newForger(roomID), a.listHeads(roomID)
			must(0, f.injectEvents("m", "a", roomID, flooder.signInviteChain(1000, base...)...))
			must(a.engine.SetRoomName(context.Background(), roomID, "@owner:a", "on the chain"))
			must(0, f.injectEvents("m", "a", roomID, flooder.signJoins(headCount, base...)...))

			slow.step.Store(int64(4 * time.Millisecond))
			must(0, f.injectEvents("m", "a", roomID, flooder.signJoins(50, base...)...))
			a.join("late", otherRoomID)
			leaver.leave()
			time.Sleep(tickInterval / 4)
			if !a.isBusy(roomID) {
				t.Error("the resolution ended in one iteration, expected a job")
			}
			f.expectRoster(otherRoomID, abc[:1], "@late:a", "@u:a")
			f.expectRoster(roomID, abc[:1], "@u:a", "@u:m")

			slow.step.Store(int64(time.Millisecond))
			a.join("late", roomID)
			// ChangeMember would also wait for the muted server.
			must(requestHost{a.engine}.Write(f.t.Context(), func(finish func(*event.Event, error)) {
				finish(a.engine.rooms.Loaded[roomID].CommitRequest(event.NewMemberBody("@owner:a", "@u:m", pb.RoomMembership_ROOM_MEMBERSHIP_BAN, "")))
			}))
			if slices.Contains(a.listUsers(roomID), "@u:m") {
				t.Error("the roster has the banned user after the ban's receipt")
			}
			if _, err := a.engine.GetRoom(context.Background(), roomID, "@u:m"); err == nil {
				t.Error("a read after the ban's receipt does not show the ban")
			}
			if count := a.getGraphStats(roomID).WaitingCount; count < 45 {
				t.Errorf("%d of 50 events wait after the ban, expected it to overtake at least 45", count)
			}
			slow.step.Store(0)
			time.Sleep(2 * time.Second)
			f.expectRoster(roomID, abc[:1], "@late:a", "@u:a")
			if a.isBusy(roomID) || a.getGraphStats(roomID).WaitingCount > 0 {
				t.Error("events still wait, expected none")
			}

			// The engine stops with a running job, whose goroutine must end.
			slow.step.Store(int64(10 * time.Millisecond))
			must(0, f.injectEvents("m", "a", roomID, flooder.signJoins(1, base...)...))
		})
	}
}

// A peer returns a lost join of the room and the entry that follows it, while the graph attaches nothing.
func TestRecoveredEntryWaitsForItsJoinToBeAttached(t *testing.T) {
	runFederation(t, abc[:2], func(f *testFederation) {
		roomID, _ := f.startCall(abc[:2])
		a := f.servers["a"]
		join := a.newForger(roomID).signJoins(1, a.listHeads(roomID)...)[0]
		body := newEntryEvent(join.Body.Sender)
		body.GetCallEntry().DeviceId = "phone"
		entry := a.newForger(roomID).signEvent(body, join.ID)
		release := a.suspendGraph(roomID)
		inspectRoom(a, roomID, func(r *rooms.Room) bool {
			r.ApplyEvent(join, graph.FromPeer)
			r.ApplyEvent(entry, graph.FromPeer)
			return true
		})
		device := &testDevice{server: a, userID: join.Body.Sender, roomID: roomID, publicKey: body.GetCallEntry().PublicKey, additions: make(map[string]int)}
		device.connect(true)
		time.Sleep(time.Second)
		release()
		time.Sleep(5 * time.Second)
		f.expectRoster(roomID, abc[:2], join.Body.Sender, "@u:a", "@u:b")
	})
}

// The earlier event is acknowledged, but the resolved state lacks it until its job has ended.
func TestBanFollowsTheLocalEventThatItDependsOn(t *testing.T) {
	for name, earlier := range map[string]*pb.Event{
		"demotion": newDemotion("@owner:a", "@u:a"),
		"leave":    event.NewMemberBody("@u:a", "@u:a", pb.RoomMembership_ROOM_MEMBERSHIP_LEAVE, ""),
	} {
		runFederation(t, []string{"a", "m"}, func(f *testFederation) {
			a, ctx := f.servers["a"], context.Background()
			roomID, _ := f.startCall([]string{"a", "m"})
			must(a.engine.SetPowerLevel(ctx, roomID, "@owner:a", "@u:a", 50))
			release := a.suspendGraph(roomID)
			must(requestHost{a.engine}.Write(ctx, func(finish func(*event.Event, error)) {
				finish(a.engine.rooms.Loaded[roomID].CommitEvent(earlier))
			}))
			time.AfterFunc(time.Second, release)
			if _, err := a.engine.ChangeMember(ctx, roomID, "@u:a", "@u:m", requests.ActionBan, ""); apierror.Encode(err).GetCode() != pb.ErrorCode_ERROR_CODE_FORBIDDEN {
				t.Errorf("a ban after its sender's %s returned %v, expected FORBIDDEN", name, err)
			}
			time.Sleep(time.Second)
		})
	}
}

func TestLocalBanAppliesBeforeItsJobAndSurvivesACrash(t *testing.T) {
	runFederation(t, abc[:2], func(f *testFederation) {
		a := f.servers["a"]
		roomID, _ := f.startCall(abc[:2])
		f.dropMessages("a", "b")
		a.suspendGraph(roomID)
		must(a.engine.ChangeMember(context.Background(), roomID, "@owner:a", "@u:b", requests.ActionBan, ""))
		if f.expectRoster(roomID, abc[:1], "@u:a"); !a.isBusy(roomID) {
			t.Error("the ban is attached, expected it to wait for its job")
		}
		time.Sleep(time.Second)
		a.crash()
		a.start()
		a.expectMembership(roomID, "@u:b", pb.RoomMembership_ROOM_MEMBERSHIP_BAN)
	})
}

// The job ends between two ticks.
func TestRequestsAndJoinsThatMeetAJobRunInOrderAtItsEnd(t *testing.T) {
	runFederation(t, abc[:2], func(f *testFederation) {
		a, ctx := f.servers["a"], context.Background()
		roomID, _ := f.startCall(abc[:2])
		release := a.suspendGraph(roomID)
		must(f.servers["b"].engine.JoinRoom(ctx, roomID, "@v:b"))
		time.Sleep(time.Second)
		banned, admitted := a.join("banned", roomID), a.join("admitted", roomID)
		cancelled, cancel := context.WithCancel(ctx)
		var bans sync.WaitGroup
		for _, request := range []func(){
			func() { must(a.engine.ChangeMember(ctx, roomID, "@owner:a", banned.userID, requests.ActionBan, "")) },
			func() { must(a.engine.SetRoomName(ctx, roomID, "@owner:a", "first")) },
			func() { must(a.engine.SetRoomName(ctx, roomID, "@owner:a", "second")) },
			func() { _, _ = a.engine.SetRoomName(cancelled, roomID, "@owner:a", "cancelled") },
		} {
			bans.Go(request)
			synctest.Wait()
		}
		cancel()
		time.Sleep(tickInterval / 2)
		bans.Go(release)
		if view := admitted.getView(); len(view.userIDs) != 3 || len(banned.getView().userIDs) != 0 {
			t.Errorf("the roster is %v right after the job, expected 3 members and none for the banned user", view.userIDs)
		}
		bans.Wait()
		if name := must(a.engine.GetRoom(ctx, roomID, "@owner:a")).Name; name != "second" {
			t.Errorf("the name is %q, expected %q", name, "second")
		}
	})
}

func TestLoadThatFillsAPeersQueueStopsReadingItsLink(t *testing.T) {
	runFederation(t, abc[:2], func(f *testFederation) {
		b := f.servers["b"]
		roomID, _ := f.startCall(abc[:2])
		writer, heads := f.servers["a"].newForger(roomID), b.listHeads(roomID)
		release := b.restartWithBlockedLoad(roomID)
		time.Sleep(10 * time.Second)
		const eventCount = 2 * maxQueuedSize / largeRemovalSize

		var sentCount atomic.Int64
		go func() {
			for range eventCount {
				must(0, f.injectEvents("a", "b", roomID, writer.signLargeRemoval(heads...)))
				sentCount.Add(1)
			}
		}()
		if time.Sleep(time.Second); sentCount.Load() > eventCount/2+1 {
			t.Errorf("%d messages were read during the load, expected at most %d", sentCount.Load(), eventCount/2+1)
		}
		release()
		time.Sleep(time.Second)
		if count := b.countControlUnits(roomID, "a") * graph.UnitSize / largeRemovalSize; count != eventCount {
			t.Errorf("%d events were stored, expected %d", count, eventCount)
		}
	})
}

// The room's only server has lost its disk, and has yet to attach the join that makes it a current replica.
func TestRoomIsNotReportedAbsentWhileItsReplayIsAttached(t *testing.T) {
	runFederation(t, abc[:2], func(f *testFederation) {
		a := f.servers["a"]
		roomID := a.createRoom()
		record := &pb.LogRecord{Events: listSigned(a.listHistory(roomID))}
		a.crash()
		a.disk = vfs.NewCrashableMem()
		a.start()
		release := a.suspendGraph(roomID)
		must(0, a.engine.Replay(wire.Encode(record)))
		time.Sleep(time.Second)
		var joins sync.WaitGroup
		for _, server := range f.servers {
			joins.Go(func() {
				if _, err := server.engine.JoinRoom(context.Background(), roomID, server.getUserID("u")); err != nil {
					t.Errorf("JoinRoom on server %s returned %v, expected it to wait", server.name, err)
				}
			})
		}
		time.Sleep(2 * time.Second)
		release()
		joins.Wait()
	})
}

// P3: the replay may pass through a state in which this server has no member, and which hides the whole roster.
func TestRosterIsFirstPublishedWhenItsReplayIsAttached(t *testing.T) {
	runFederation(t, abc[:2], func(f *testFederation) {
		a := f.servers["a"]
		roomID, _ := f.startCall(abc[:2])
		record := &pb.LogRecord{Events: listSigned(a.newForger(roomID).signJoins(1, a.listHeads(roomID)...))}
		countPublished := func(r *rooms.Room) int { return len(slices.Collect(r.Roster.ListPublished())) }
		a.crash()
		a.start()
		release := a.suspendGraph(roomID)
		must(0, a.engine.Replay(wire.Encode(record)))
		time.Sleep(15 * time.Second)
		countBefore := inspectRoom(a, roomID, countPublished)
		release()
		if count := inspectRoom(a, roomID, countPublished); countBefore != 0 || count != 1 {
			t.Errorf("%d members were published during the replay and %d after it, expected 0 and 1", countBefore, count)
		}
	})
}
