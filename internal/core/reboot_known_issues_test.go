//go:build knownissues

package core

import (
	"testing"
	"time"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func TestJoinDuringARebootFollowsAnEarlierCallEnd(t *testing.T) {
	runFederation(t, abc[:1], func(f *testFederation) {
		a := f.servers["a"]
		roomID := a.createRoom()
		must(a.engine.RemoveFromCall(f.t.Context(), roomID, "@owner:a", "", ""))
		a.reboot()
		time.Sleep(time.Second)
		requestedAt := time.Now()
		time.Sleep(time.Minute)
		a.start()
		time.Sleep(5 * time.Second)
		device := a.joinWithAge("u", "", roomID, requestedAt)
		time.Sleep(time.Second)
		device.expectEndReason(pb.LeaveReason_LEAVE_REASON_UNSPECIFIED)
	})
}
