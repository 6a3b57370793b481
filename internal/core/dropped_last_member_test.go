package core

import (
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/core/requests"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// Server b has left the room with its only user, so it reports LEASE_EXPIRED, and the rejoin's bootstrap decides.
func TestLastMemberWhomAConcurrentLockDropsCannotRejoin(t *testing.T) {
	runFederation(t, abc, func(f *testFederation) {
		a, b, roomID := f.servers["a"], f.servers["b"], f.shareRoom("a", "c")
		must(0, b.joinRoom("invitee", roomID))
		time.Sleep(time.Second)
		a.applyMemberAction("owner", roomID, "@invitee:b", requests.ActionLeave)
		time.Sleep(time.Second)
		a.isolate()
		must(a.engine.SetJoinRule(f.t.Context(), roomID, "@owner:a", pb.JoinRule_JOIN_RULE_INVITE))
		device := b.join("invitee", roomID)
		time.Sleep(3 * time.Second)
		f.expectRoster(roomID, abc[1:], "@invitee:b")
		f.connectAllExcept("")
		time.Sleep(10 * time.Second)
		if reason := device.getView().endReason; reason != pb.LeaveReason_LEAVE_REASON_LEASE_EXPIRED {
			f.t.Errorf("the membership ended with %v, expected LEAVE_REASON_LEASE_EXPIRED", reason)
		}
		device.rejoinWithContext()
		time.Sleep(10 * time.Second)
		f.expectRoster(roomID, abc)
	})
}
