//go:build knownissues

package core

import (
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/core/requests"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// P6: the kick and the invite precede the first join, on the other side of a cut. The user's later member events replace them.
func TestEarlierReversedKickEndsNoRejoin(t *testing.T) {
	runFederation(t, abc, func(f *testFederation) {
		a, b, roomID := f.servers["a"], f.servers["b"], f.shareRoom(abc...)
		must(0, b.joinRoom("other", roomID))
		time.Sleep(time.Second)
		a.isolate()
		a.applyMemberAction("owner", roomID, "@u:b", requests.ActionLeave)
		a.applyMemberAction("owner", roomID, "@u:b", requests.ActionInvite)
		time.Sleep(10 * time.Second)
		b.leaveRoom("u", roomID)
		time.Sleep(time.Second)
		device := b.join("u", roomID)
		device.expireLease()
		device = device.rejoinAfterEnd()
		time.Sleep(time.Second)
		f.expectRoster(roomID, []string{"b"}, "@u:b")
		f.connect("a", "b")
		f.connect("a", "c")
		time.Sleep(15 * time.Second)
		if actual := device.getView().endReason; actual != pb.LeaveReason_LEAVE_REASON_UNSPECIFIED {
			f.t.Errorf("the rejoin has the end reason %v, expected none", actual)
		}
	})
}
