//go:build knownissues

package core

import (
	"testing"
	"time"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// R8: the join is requested after the end of the call, and before its repetition.
func TestRepetitionOfAnUnattachedCallEndRefusesNoLaterJoin(t *testing.T) {
	runFederation(t, abc, func(f *testFederation) {
		b, roomID := f.servers["b"], f.startCallEndFork()
		time.Sleep(10 * time.Second)
		release := b.suspendGraph(roomID)
		f.connectAllExcept("")
		time.Sleep(3 * time.Second)
		release()
		delayed := &testDevice{server: b, userID: "@u:b", roomID: roomID, publicKey: make([]byte, 32), additions: make(map[string]int), ageMs: 8000}
		delayed.connect(false)
		time.Sleep(10 * time.Second)
		if reason := delayed.getView().endReason; reason != pb.LeaveReason_LEAVE_REASON_UNSPECIFIED {
			f.t.Errorf("the pending join ended with %v, expected no end", reason)
		}
	})
}
