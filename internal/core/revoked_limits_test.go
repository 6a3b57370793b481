package core

import (
	"context"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// expireAfterRevokedRemovals has a cut-off moderator remove targetID, or end the call for "", earlierCount times before
// a lease of @visitor:b expires and laterCount times after it. It returns that device once the removals are revoked.
func (f *testFederation) expireAfterRevokedRemovals(targetID string, earlierCount, laterCount int) *testDevice {
	a, b, ctx := f.servers["a"], f.servers["b"], context.Background()
	roomID := f.startModeratedRoom()
	b.isolate()
	must(a.engine.SetPowerLevel(ctx, roomID, "@owner:a", "@bob:b", 0))
	removeTarget := func(removalCount int) {
		for range removalCount {
			if targetID != "" {
				b.join("visitor", roomID)
				time.Sleep(time.Second)
			}
			must(b.engine.RemoveFromCall(ctx, roomID, "@bob:b", targetID, ""))
			time.Sleep(10 * time.Millisecond)
		}
	}
	removeTarget(earlierCount)
	time.Sleep(time.Second)
	expired := b.join("visitor", roomID)
	expired.stopKeepAlives()
	time.Sleep(limits.LeaseDelay + 2*limits.ResumeGrace)
	removeTarget(laterCount)
	f.connect("a", "b")
	time.Sleep(10 * time.Second)
	return expired
}

// P6 holds for any number of revoked ends.
func TestManyRevokedEndsOfACallForbidNoRejoin(t *testing.T) {
	runFederation(t, abc, func(f *testFederation) {
		rejoined := f.expireAfterRevokedRemovals("", 1, 1100).rejoinAfterEnd()
		if actual := rejoined.getView().endReason; actual != pb.LeaveReason_LEAVE_REASON_UNSPECIFIED {
			t.Errorf("the rejoin has the end reason %v, expected none", actual)
		}
	})
}

// R9: the revoked removals exceed the markers that a new one repeats.
func TestRemovalAfterManyRevokedOnesForbidsARejoin(t *testing.T) {
	runFederation(t, abc, func(f *testFederation) {
		expired := f.expireAfterRevokedRemovals("@visitor:b", 70, 0)
		laptop := &testDevice{server: expired.server, userID: expired.userID, roomID: expired.roomID, publicKey: make([]byte, 32), additions: make(map[string]int)}
		laptop.publicKey[0] = 9
		laptop.session = must(laptop.server.edge.OpenSession(&pb.SessionOpen{UserId: laptop.userID, DeviceId: "laptop"}, laptop))
		laptop.send(laptop.newJoin(false))
		time.Sleep(time.Second)
		must(f.servers["a"].engine.RemoveFromCall(context.Background(), expired.roomID, "@owner:a", "@visitor:b", ""))
		time.Sleep(time.Second)
		if actual := expired.rejoinAfterEnd().getView().endReason; actual != pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_CALL {
			t.Errorf("the rejoin has the end reason %v, expected REMOVED_FROM_CALL", actual)
		}
	})
}

// R9: the removal of one device replaces the revoked removal, so the next removal of all devices has the same marker.
func TestRemovalThatReusesARevokedMarkerForbidsARejoin(t *testing.T) {
	runFederation(t, abc, func(f *testFederation) {
		a, b, expired := f.servers["a"], f.servers["b"], f.expireAfterRevokedRemovals("@visitor:b", 1, 0)
		keyNumber := byte(0)
		joinAndRemove := func(s *testServer, moderatorID, deviceID string) {
			laptop := &testDevice{server: b, userID: expired.userID, deviceID: "laptop", roomID: expired.roomID, publicKey: make([]byte, 32), additions: make(map[string]int)}
			keyNumber++
			laptop.publicKey[1] = keyNumber
			laptop.connect(false)
			time.Sleep(time.Second)
			must(s.engine.RemoveFromCall(context.Background(), expired.roomID, moderatorID, expired.userID, deviceID))
			time.Sleep(2 * time.Second)
		}
		must(a.engine.SetPowerLevel(context.Background(), expired.roomID, "@owner:a", "@bob:b", 50))
		joinAndRemove(b, "@bob:b", "laptop")
		joinAndRemove(a, "@owner:a", "")
		if actual := expired.rejoinAfterEnd().getView().endReason; actual != pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_CALL {
			t.Errorf("the rejoin has the end reason %v, expected REMOVED_FROM_CALL", actual)
		}

		// P6: removals of another device only copy the marker.
		expired = b.join("visitor", expired.roomID)
		expired.expireLease()
		joinAndRemove(b, "@bob:b", "laptop")
		joinAndRemove(a, "@owner:a", "laptop")
		if actual := expired.rejoinAfterEnd().getView().endReason; actual != pb.LeaveReason_LEAVE_REASON_UNSPECIFIED {
			t.Errorf("the rejoin of a later membership has the end reason %v, expected none", actual)
		}
	})
}
