package core

import (
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/store"
)

// Release 0.2 stores a peer's second stay in the room, but leaves the read limit of its first exit.
func TestReadLimitFromBeforeARollbackWithholdsNoStay(t *testing.T) {
	runFederation(t, abc[:2], func(f *testFederation) {
		a, b, roomID := f.servers["a"], f.servers["b"], f.shareRoom("a", "b")
		b.leaveRoom("u", roomID)
		time.Sleep(5 * time.Second)
		firstLimit := must(a.engine.options.Store.FindReadLimit(store.HashRoomID(roomID), "b"))
		must(0, b.joinRoom("u", roomID))
		a.visitCall("visitor", roomID)
		b.leaveRoom("u", roomID)
		time.Sleep(5 * time.Second)
		must(0, a.engine.stage(func() error {
			a.engine.loop.GetWrites().PutReadLimit(store.HashRoomID(roomID), "b", firstLimit)
			return nil
		}))
		a.createRoom() // Its commit syncs that write.
		a.restart()
		time.Sleep(5 * time.Second)
		b.restartWithEmptyDisk()
		time.Sleep(10 * time.Second)
		f.expectCallEventCounts(roomID, "@visitor:a", map[string]int{"a": 2, "b": 2})
	})
}
