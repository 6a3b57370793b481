package graph

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"syscall"
	"testing"

	"github.com/rollcall/rollcall/internal/graph/graphtest"
	"github.com/rollcall/rollcall/internal/platform/paged"
	"github.com/rollcall/rollcall/internal/room"
	"github.com/rollcall/rollcall/internal/store"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func TestLoadOfALongForkIsLinear(t *testing.T) {
	measureLoad := func(branchLength int) uint64 {
		o, h := newTestOwner(t, nil), newForkedHistory(branchLength)
		return measureAllocatedSize(func() {
			g := must(o.buildGraph(h.RoomID, func(g *Graph) { g.loadStoredRoom(store.Room{ControlEvents: h.Events}) }))
			if count := o.countMembers(g); count != 2*branchLength+3 {
				t.Errorf("the room has %d members, expected %d", count, 2*branchLength+3)
			}
		})
	}
	if shortSize, longSize := measureLoad(200), measureLoad(2000); longSize > 20*shortSize {
		t.Errorf("a fork of 10 times the length allocated %d times the bytes, expected at most 20", longSize/shortSize)
	}
}

func TestLoadOfRepeatedMergesWithAnOldEventIsLinear(t *testing.T) {
	const mergeCount = 1500
	o, h := newTestOwner(t, nil), newMergeHistory(mergeCount)
	g := o.openGraph(h.RoomID)
	arrivalSize := measureAllocatedSize(func() {
		for chunk := range slices.Chunk(h.Events, 10) {
			o.addEvents(g, chunk...)
			o.runTicks(1)
		}
	})
	loadSize := measureAllocatedSize(func() { g = o.loadByJob(h.RoomID) })
	if count := o.countMembers(g); count != mergeCount+2 {
		t.Errorf("the room has %d members, expected %d", count, mergeCount+2)
	}
	// An event replays 750 others on average when it arrives. A load may repeat 128 of those.
	if loadSize > arrivalSize/4 {
		t.Errorf("the load allocated %d bytes, expected at most a quarter of the %d at arrival", loadSize, arrivalSize)
	}
}

// No snapshot covers the merges, as if they had still been waiting at a crash.
func TestSmallRoomWithSlowEventsNeedsAJob(t *testing.T) {
	const mergeCount = 1500
	o, h := newTestOwner(t, nil), newMergeHistory(mergeCount)
	h.StoreEvents(o.store)
	if _, _, err := o.loadInline(h.RoomID); !errors.Is(err, ErrNeedsJob) {
		t.Errorf("LoadInline returned %v, expected ErrNeedsJob", err)
	}
	if count := o.countMembers(o.loadByJob(h.RoomID)); count != mergeCount+2 {
		t.Errorf("the room has %d members, expected %d", count, mergeCount+2)
	}
}

func TestSnapshotOfALargeGraphIsWrittenOverSeveralTicks(t *testing.T) {
	o := newTestOwner(t, nil)
	h, base := newControlHistory()
	appendBranch(h, "m", 6000, base)
	for tip := h.Events[len(h.Events)-1].ID; len(h.Events) < 6150; {
		h.AppendMember("@nonmember:m", "@invited:m", pb.RoomMembership_ROOM_MEMBERSHIP_INVITE, base, tip)
	}
	g := o.openGraph(h.RoomID)
	o.addEvents(g, h.Events...)
	var snapshot []byte
	for range 5 {
		o.runTicks(1)
		previousSize := len(snapshot)
		if snapshot = must(o.store.ReadGraphSnapshot(g.hash)); len(snapshot)-previousSize > snapshotChunkSize+1<<10 {
			t.Errorf("%d bytes were written at once, expected about %d", len(snapshot)-previousSize, snapshotChunkSize)
		}
	}
	restored := must(room.RestoreGraph(h.RoomID, snapshot[1:], g.findStored, nil, nil))
	if !restored.Has(h.Events[len(h.Events)-1].ID) || len(snapshot) < 3*snapshotChunkSize/2 {
		t.Errorf("the snapshot has %d bytes, expected every event in more than one chunk", len(snapshot))
	}
}

func TestSnapshotFromBeforeASuspensionIsNotRestored(t *testing.T) {
	const quota = 100
	o := newTestOwner(t, func(tuning *Tuning, _ paged.File) { tuning.Quota = quota })
	h, base := newControlHistory()
	appendBranch(h, "m", quota, base)
	g := o.openGraph(h.RoomID)
	o.addEvents(g, h.Events[:quota/2]...)
	o.runIteration(func() { g.acquire(); g.startSnapshot() })
	o.runTicks(1)
	o.addEvents(g, h.Events[quota/2:]...)
	if rebuiltCount, loadedCount := o.countMembers(g), o.countMembers(o.loadByJob(h.RoomID)); rebuiltCount != 1 || loadedCount != 1 {
		t.Errorf("the room has %d members after the rebuild and %d after a load, expected only its creator", rebuiltCount, loadedCount)
	}
}

type unreadablePageFile struct{ paged.File }

func (unreadablePageFile) ReadPage(uint32, *paged.Page) error { return syscall.EIO }

func TestUnreadablePageFailsALoad(t *testing.T) {
	o := newTestOwner(t, func(tuning *Tuning, file paged.File) { tuning.Pages = paged.NewCache(unreadablePageFile{file}, 1, 0) })
	h := newForkedHistory(10)
	h.StoreEvents(o.store)
	_, _, inlineErr := o.loadInline(h.RoomID)
	if g := o.loadByJob(h.RoomID); g != nil || !errors.Is(o.err, syscall.EIO) || !errors.Is(inlineErr, syscall.EIO) {
		t.Errorf("the job failed with %v and LoadInline with %v, expected EIO", o.err, inlineErr)
	}
}

func TestUnreadablePageOfAResolutionFailsTheNextIteration(t *testing.T) {
	o := newTestOwner(t, func(tuning *Tuning, file paged.File) {
		tuning.MaxInlineTime, tuning.Pages = 0, paged.NewCache(unreadablePageFile{file}, 1, maxPageCount)
	})
	h := newForkedHistory(1000)
	g := o.openGraph(h.RoomID)
	o.addEvents(g, h.Events[:len(h.Events)-1]...)
	o.options.RunIteration = func(change func()) {
		defer func() { o.err = paged.ConvertPanic(recover()) }()
		o.runIteration(change)
	}
	o.tuning.Throttle = func(context.Context, string, JobKind) {
		o.runIteration(func() {
			g.acquire()
			for range 3 {
				g.pages.Sweep(maxPageCount)
			}
		})
	}
	o.addEvents(g, h.Events[len(h.Events)-1])
	if !errors.Is(o.err, syscall.EIO) {
		t.Errorf("the iteration after the job failed with %v, expected EIO", o.err)
	}
}

func TestOversizedLoadsDelayNoOrdinaryOne(t *testing.T) {
	const ordinaryUnitCount, oversizedRoomCount = 20, 5
	o := newTestOwner(t, func(tuning *Tuning, _ paged.File) { tuning.MaxOrdinaryUnitCount = ordinaryUnitCount })
	// A load that never ends has the slot for oversized graphs.
	must(0, o.oversizedSlots[JobLoad].Acquire(t.Context(), slotCounts[JobLoad].oversized))
	loaded := make(chan int, oversizedRoomCount+1)
	for index := range oversizedRoomCount + 1 {
		h, base := graphtest.NewHistory(fmt.Sprintf("@creator%d:a", index))
		if index < oversizedRoomCount {
			appendBranch(h, "m", ordinaryUnitCount, base)
		}
		h.StoreEvents(o.store)
		o.runIteration(func() { o.StartLoad(h.RoomID, func(g *Graph, _ store.Room) { g.Open(); loaded <- index }) })
	}
	if index := <-loaded; index != oversizedRoomCount {
		t.Errorf("room %d was loaded first, expected the ordinary room %d", index, oversizedRoomCount)
	}
	o.oversizedSlots[JobLoad].Release(slotCounts[JobLoad].oversized)
	o.jobs.Wait()
	if len(loaded) != oversizedRoomCount {
		t.Errorf("%d oversized rooms were loaded, expected %d", len(loaded), oversizedRoomCount)
	}
}

func TestOversizedResolutionsDelayNoOrdinaryOne(t *testing.T) {
	const ordinaryUnitCount = 20
	o := newTestOwner(t, func(tuning *Tuning, _ paged.File) {
		tuning.MaxInlineUnitCount, tuning.MaxOrdinaryUnitCount = 0, ordinaryUnitCount
	})
	must(0, o.oversizedSlots[JobResolution].Acquire(t.Context(), slotCounts[JobResolution].oversized))
	h := newForkedHistory(ordinaryUnitCount)
	g := o.openGraph(h.RoomID)
	o.addEvents(g, h.Events[:ordinaryUnitCount]...)
	o.runIteration(func() {
		g.Add(h.Events[ordinaryUnitCount], FromPeer)
		if !g.IsBusy() {
			t.Error("an oversized graph was resolved without a slot for it")
		}
	})
}
