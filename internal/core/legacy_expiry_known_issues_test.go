//go:build knownissues

package core

import (
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/federation"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func TestRemovalOfAnUnseenMembershipHoldsOnVersion02(t *testing.T) {
	runFederation(t, abc[:2], func(f *testFederation) {
		f.roomSupports.Store("b", federation.SupportNone)
		a, b, roomID := f.servers["a"], f.servers["b"], f.shareRoom("a", "b")
		a.isolate()
		device := b.join("u", roomID)
		time.Sleep(5 * time.Second)
		device.expireLease()
		must(a.engine.RemoveFromCall(f.t.Context(), roomID, "@owner:a", "@u:b", "phone"))
		f.connect("a", "b")
		time.Sleep(15 * time.Second)
		device.expectNamedRemoval(pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_CALL)
	})
}
