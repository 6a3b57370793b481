package engine

import (
	"bytes"
	"fmt"
	"runtime/debug"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rollcall/rollcall/internal/paged"
	"github.com/rollcall/rollcall/internal/store"
)

// slowPageFile delays each Trim of a background load that is inside the function functionName.
type slowPageFile struct {
	paged.File
	functionName string
}

func (f slowPageFile) AwaitCapacity() error {
	if stack := debug.Stack(); bytes.Contains(stack, []byte("buildGraph")) && bytes.Contains(stack, []byte(f.functionName)) {
		time.Sleep(100 * time.Millisecond)
	}
	return nil
}

// runWithEmptyEngine gives test an engine that does not run, on virtual time.
func runWithEmptyEngine(t *testing.T, test func(*Engine, *store.Store)) {
	synctest.Test(t, func(*testing.T) {
		opened := must(store.Open(store.Options{Directory: "data", FS: vfs.NewMem()}))
		defer opened.Close()
		e := loadEngine(opened)
		defer e.Close()
		test(e, opened)
	})
}

// storeForkedRoom returns the ID of a room with two branches of branchLength events.
func storeForkedRoom(opened *store.Store, roomIndex, branchLength int) string {
	h, base := newControlHistoryOf(fmt.Sprintf("@creator%d:a", roomIndex))
	h.appendBranch("m", branchLength, base)
	h.appendBranch("n", branchLength, base)
	h.storeEvents(opened)
	return h.roomID
}

// A load is slow either by the number of its events, or by one resolution.
func TestSlowLoadsTakeTurnsWithAnother(t *testing.T) {
	for _, functionName := range []string{"appendEvent", "resolveHeads"} {
		runWithEmptyEngine(t, func(e *Engine, opened *store.Store) {
			const slowCount, branchLength = maxMediumLoadCount + 1, 1000
			e.graphPages = paged.NewCache(slowPageFile{opened.GetPageFile(), functionName}, 1, 16)
			var last *roomLoad
			for index, length := range []int{branchLength, branchLength, branchLength, 1} {
				roomID := storeForkedRoom(opened, index, length)
				must(0, e.stage(func() error { last = e.startLoad(roomID); return nil }))
				synctest.Wait()
			}
			startedAt := time.Now()
			<-last.busy.done
			if elapsed, count := time.Since(startedAt), e.GetStatus().LoadedRoomCount; elapsed > slowCount*loadTurnDuration || count != 1 {
				t.Errorf("slow %s: the last load took %v and %d rooms are loaded, expected at most %v and 1", functionName, elapsed, count, slowCount*loadTurnDuration)
			}
			e.loaders.Wait()
			memberCount := 0
			for _, r := range e.rooms {
				memberCount += len(must(listMembers(r.control.Graph)))
			}
			if expected := slowCount*(2*branchLength+3) + 5; memberCount != expected {
				t.Errorf("slow %s: the rooms have %d members, expected %d", functionName, memberCount, expected)
			}
		})
	}
}

// Each load claims a resolution of a third of the bound.
func TestSuspendedLoadsStayWithinTheirMemoryBound(t *testing.T) {
	runWithEmptyEngine(t, func(e *Engine, opened *store.Store) {
		var mu sync.Mutex
		resolvingCount, peakCount := 0, 0
		addResolving := func(delta int) {
			mu.Lock()
			defer mu.Unlock()
			resolvingCount += delta
			peakCount = max(peakCount, resolvingCount)
		}
		for index := range 10 {
			e.loadInBackground(storeForkedRoom(opened, index, 1), false, func(_ *controlGraph, loader *graphLoader) error {
				addResolving(1)
				defer addResolving(-1)
				for range 3 {
					time.Sleep(loadTurnDuration + time.Duration(index))
					loader.yieldSlot(maxSuspendedLoadSize / 3)
				}
				return nil
			})
		}
		if e.loaders.Wait(); peakCount != maxMediumLoadCount+3 {
			t.Errorf("%d resolutions were in memory at once, expected %d", peakCount, maxMediumLoadCount+3)
		}
	})
}

func TestLoadWithoutASlotKeepsNoPagesOrEvents(t *testing.T) {
	const sizeLimit = 256 << 10 // The graph has 4 MiB of pages, and its events 10 MiB.
	opened := must(store.Open(store.Options{Directory: t.TempDir()}))
	e := loadEngine(opened)
	e.loadInBackground(storeForkedRoom(opened, 0, 7000), false, func(graph *controlGraph, loader *graphLoader) error {
		loader.runWithoutSlot(func() {
			must(0, opened.Close()) // The page writes finish.
			sizeBefore := readHeapSize()
			*graph, *loader.pages, loader.cached = controlGraph{}, paged.Cache{}, scanCache{}
			if size := sizeBefore - readHeapSize(); size > sizeLimit {
				t.Errorf("the load retains %d KiB, expected at most %d", size>>10, sizeLimit>>10)
			}
		})
		return nil
	})
	e.loaders.Wait()
}

func TestLoadThatOverrunsItsTurnsGetsNoMoreTimeThanAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const workTime, longStep = 10 * time.Second, 20 * time.Second
		scheduler, startedAt := &loadScheduler{freeSlotCount: 1}, time.Now()
		runSteps := func(stepCount int, stepDuration time.Duration) {
			scheduler.acquireSlot(0)
			defer scheduler.releaseSlot()
			for range stepCount {
				if time.Sleep(stepDuration); !scheduler.renewTurn(stepDuration) {
					scheduler.releaseSlot()
					scheduler.acquireSlot(stepDuration)
				}
			}
		}
		var slow sync.WaitGroup
		defer slow.Wait()
		slow.Go(func() { runSteps(30, longStep) })
		synctest.Wait()
		if runSteps(int(workTime/loadTurnDuration), loadTurnDuration); time.Since(startedAt) != longStep+workTime {
			t.Errorf("the load ended after %v, expected %v", time.Since(startedAt), longStep+workTime)
		}
	})
}

func TestRebuildWaitsForThePreviousGraphWithoutASlot(t *testing.T) {
	runFederation(t, abc[:1], func(f *testFederation) {
		a := f.servers["a"]
		isRebuilding := func(roomID string) bool {
			return inspectRoom(a, roomID, func(r *room) bool { return r.rebuild != nil })
		}
		releases := make(map[string]func())
		for range maxMediumLoadCount {
			roomID := a.createRoom()
			releases[roomID] = a.suspendGraph(roomID)
			a.rebuildGraph(roomID)
		}
		otherRoomID := a.createRoom()
		if a.rebuildGraph(otherRoomID); isRebuilding(otherRoomID) {
			t.Error("the load of another room waits, expected it to have ended")
		}
		for roomID, release := range releases {
			wasRebuilding := isRebuilding(roomID)
			if release(); !wasRebuilding || isRebuilding(roomID) || a.countMembers(roomID) != 1 {
				t.Errorf("expected the rebuild to end with the task and 1 member, and wasRebuilding is %t", wasRebuilding)
			}
		}
	})
}

// No snapshot covers the merges, as if they had still been waiting at a crash.
func TestSmallRoomWithSlowEventsLoadsInTheBackground(t *testing.T) {
	const mergeCount = 1500
	for name, load := range map[string]func(*Engine, string){
		"start":   func(e *Engine, roomID string) { must(0, e.loadActiveRoom(roomID)) },
		"request": func(e *Engine, roomID string) { _ = e.stage(func() error { _, err := e.findRoom(roomID); return err }) },
	} {
		runWithEmptyEngine(t, func(e *Engine, opened *store.Store) {
			h, base := newControlHistory()
			h.appendBranch("m", mergeCount, base, base)
			h.storeEvents(opened)
			server := &testServer{engine: e}
			release := server.blockLoads()
			if load(e, h.roomID); e.GetStatus().LoadedRoomCount != 0 {
				t.Errorf("the %s has loaded the room, expected a background load", name)
			}
			release()
			if count := server.countMembers(h.roomID); count != mergeCount+2 {
				t.Errorf("the room has %d members, expected %d", count, mergeCount+2)
			}
		})
	}
}
