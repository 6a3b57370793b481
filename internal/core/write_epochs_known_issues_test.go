//go:build knownissues

package core

import (
	"bytes"
	"context"
	"net/url"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/writeepoch"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func TestAbandonedLeaveRefusesNoPendingJoin(t *testing.T) {
	runModeratedRoom(t, func(r moderatedRoom) {
		r.enterRoom("@bob:a")
		time.Sleep(2 * time.Second) // The user asks to join 1 s before the LeaveRoom arrives, and the Join arrives 1 s after it.
		abandoned := must(writeepoch.ParseWrite("@bob:a", url.Values{"client": {"c"}, "epoch": {"0"}}))
		must(r.engine.LeaveRoom(writeepoch.WithWrite(context.Background(), abandoned), r.roomID, "@bob:a"))
		time.Sleep(time.Second)
		device := &testDevice{server: r.testServer, userID: "@bob:a", roomID: r.roomID, publicKey: bytes.Repeat([]byte{1}, 32), additions: make(map[string]int)}
		device.ageMs, device.writeEpoch = 2000, &pb.WriteEpoch{ClientId: "c", Epoch: 1}
		device.connect(false)
		time.Sleep(time.Second)
		if reason := device.getView().endReason; reason != pb.LeaveReason_LEAVE_REASON_UNSPECIFIED {
			t.Errorf("the pending join ended with %v", reason)
		}
	})
}
