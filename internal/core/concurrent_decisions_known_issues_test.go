//go:build knownissues

package core

import (
	"crypto/rand"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/core/requests"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// Both removals have the same marker. The second follows the join and its expiry, but its server lacks them.
func TestLaterOfTwoConcurrentRemovalsForbidsARejoin(t *testing.T) {
	runFederation(t, abc, func(f *testFederation) {
		a, b, c, roomID := f.servers["a"], f.servers["b"], f.servers["c"], f.shareRoom(abc...)
		must(a.engine.SetPowerLevel(f.t.Context(), roomID, "@owner:a", "@u:c", 50))
		laptop := &testDevice{server: b, userID: "@u:b", deviceID: "laptop", roomID: roomID, publicKey: make([]byte, 32), additions: make(map[string]int)}
		rand.Read(laptop.publicKey)
		laptop.connect(false)
		time.Sleep(time.Second)
		a.isolate()
		must(c.engine.RemoveFromCall(f.t.Context(), roomID, "@u:c", "@u:b", ""))
		time.Sleep(time.Second)
		device := b.join("u", roomID)
		device.expireLease()
		must(a.engine.RemoveFromCall(f.t.Context(), roomID, "@owner:a", "@u:b", ""))
		f.connect("a", "b")
		f.connect("a", "c")
		time.Sleep(10 * time.Second)
		if actual := device.rejoinAfterEnd().getView().endReason; actual != pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_CALL {
			f.t.Errorf("the rejoin has the end reason %v, expected REMOVED_FROM_CALL", actual)
		}
	})
}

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
