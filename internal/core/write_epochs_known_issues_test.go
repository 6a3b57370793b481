//go:build knownissues

package core

import (
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/writeepoch"
)

func TestAbandonedWriteIsRefusedAfterADiskLoss(t *testing.T) {
	runFederation(t, abc[:2], func(f *testFederation) {
		a := f.servers["a"]
		roomID, _ := f.startCall(abc[:2])
		a.expectRenameResult(t, roomID, "epoch=1", nil)
		time.Sleep(time.Second)
		a.restartWithEmptyDisk()
		time.Sleep(20 * time.Second)
		a.expectRenameResult(t, roomID, "epoch=0", writeepoch.ErrSuperseded)
	})
}

func TestAbandonedLeaveEndsNoLaterCall(t *testing.T) {
	runModeratedRoom(t, func(r moderatedRoom) {
		r.enterRoom("@bob:a")
		abandoned := newWriteContext("epoch=0")
		r.join("bob", r.roomID) // It has no field for the client's epoch, which is 1.
		time.Sleep(time.Second)
		if _, err := r.engine.LeaveRoom(abandoned, r.roomID, "@bob:a"); err == nil {
			t.Error("the abandoned LeaveRoom was executed after the join")
		}
	})
}
