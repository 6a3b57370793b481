package core

import (
	"testing"
	"time"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func TestPastAttendeeCanBeSuspendedBesideAMemberInAnotherCase(t *testing.T) {
	runFederation(t, abc[:1], func(f *testFederation) {
		f.requireRoomVersion4()
		a := f.servers["a"]
		roomID := a.createRoom()
		must(0, a.joinRoom("kim", roomID))
		for _, user := range []string{"Kim", "Lee"} {
			device := a.attend(user, roomID)
			time.Sleep(time.Second)
			device.leave()
		}
		time.Sleep(time.Second)
		for userID, expected := range map[string]bool{"@Kim:a": true, "@Lee:a": true, "@lee:a": false} {
			receipt, err := a.engine.SetAccess(f.t.Context(), &pb.SetAccessRequest{UserId: userID, IsDenied: true})
			if receipt.GetModeration().GetIsKnownUser() != expected {
				t.Errorf("the suspension of %s returned %v and the error %v, expected is_known_user %t", userID, receipt, err, expected)
			}
		}
	})
}

func TestOnlyTheLeaveOfADeviceThatMissedALongOutageIsMarked(t *testing.T) {
	for _, c := range []struct {
		outage, resumedDuration time.Duration
		expected                bool
	}{{time.Second, 0, false}, {70 * time.Second, 0, true}, {70 * time.Second, 5 * time.Second, false}} {
		runFederation(t, abc[:1], func(f *testFederation) {
			a := f.servers["a"]
			roomID := a.createRoom()
			device := a.join("u", roomID)
			time.Sleep(3 * time.Second)
			a.crash()
			time.Sleep(c.outage)
			a.start()
			if c.resumedDuration > 0 {
				device.connect(true)
				time.Sleep(c.resumedDuration)
				device.expireLease()
			}
			time.Sleep(2 * time.Minute)
			var leaves []*pb.CallLeave
			for _, listed := range a.listHistory(roomID) {
				if leave := listed.Body.GetCallLeave(); leave != nil {
					leaves = append(leaves, leave)
				}
			}
			if len(leaves) != 1 || leaves[0].FollowsOutage != c.expected {
				t.Errorf("%+v: the leaves are %v", c, leaves)
			}
		})
	}
}
