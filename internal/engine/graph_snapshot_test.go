package engine

import (
	"testing"
	"testing/synctest"
	"time"

	roomgraph "github.com/rollcall/rollcall/internal/room"
	"github.com/rollcall/rollcall/internal/store"
)

func TestSnapshotOfALargeGraphIsWrittenOverSeveralTicks(t *testing.T) {
	runFederation(t, []string{"a", "m"}, func(f *testFederation) {
		roomID, _ := f.startCall([]string{"a", "m"})
		f.muteServer("m")
		a := f.servers["a"]
		must(0, f.injectEvents("m", "a", roomID, f.signSlowEvents(roomID, 6000, 140)...))
		var snapshot []byte
		for range time.Second / time.Millisecond {
			synctest.Wait()
			previousSize := len(snapshot)
			if snapshot = must(a.engine.options.Store.ReadGraphSnapshot(store.HashRoomID(roomID))); len(snapshot)-previousSize > snapshotChunkSize+1<<10 {
				t.Errorf("%d bytes were written at once, expected about %d", len(snapshot)-previousSize, snapshotChunkSize)
			}
			time.Sleep(time.Millisecond)
		}
		restored := inspectRoom(a, roomID, func(r *room) *roomgraph.Graph {
			return must(roomgraph.RestoreGraph(roomID, snapshot[1:], r.control.findStored, nil, nil))
		})
		if count := len(must(listMembers(restored))); count != a.countMembers(roomID) || len(snapshot) < 3*snapshotChunkSize/2 {
			t.Errorf("the snapshot has %d members in %d bytes, expected %d in more than one chunk", count, len(snapshot), a.countMembers(roomID))
		}
	})
}

// BenchmarkSnapshot reports the longest hold of the mutex, including the write to the store.
func BenchmarkSnapshot(b *testing.B) {
	opened := must(store.Open(store.Options{Directory: b.TempDir()}))
	defer opened.Close()
	h, head := newControlHistory()
	h.appendBranch("b", 125_000, head)
	h.appendBranch("c", 125_000, h.events[len(h.events)-1].ID)
	h.storeEvents(opened)
	loaded := loadEngine(opened)
	defer loaded.Close()
	loaded.loaders.Wait()
	r := loaded.rooms[h.roomID]
	var longestHold time.Duration
	measureHold := func(change func()) {
		startedAt := time.Now()
		change()
		loaded.applyWrites()
		longestHold = max(longestHold, time.Since(startedAt))
		must(0, opened.Sync())
		time.Sleep(tickInterval)
	}
	for b.Loop() {
		for measureHold(func() { loaded.startGraphSnapshot(r) }); r.control.snapshot != nil; {
			measureHold(func() { loaded.advanceGraphSnapshot(r) })
		}
	}
	b.ReportMetric(longestHold.Seconds()*1000, "ms/hold")
}
