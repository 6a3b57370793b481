package core

import (
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/core/requests"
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
			a.expectOnlyLeave(roomID, pb.LeaveReason_LEAVE_REASON_LEASE_EXPIRED, c.expected)
		})
	}
}

// expectOnlyLeave waits for every lease and grace period, and checks the only leave of the room.
func (s *testServer) expectOnlyLeave(roomID string, reason pb.LeaveReason, followsOutage bool) {
	s.federation.t.Helper()
	time.Sleep(2 * time.Minute)
	var leaves []*pb.CallLeave
	for _, listed := range s.listHistory(roomID) {
		if leave := listed.Body.GetCallLeave(); leave != nil {
			leaves = append(leaves, leave)
		}
	}
	if len(leaves) != 1 || leaves[0].Reason != reason || leaves[0].FollowsOutage != followsOutage {
		s.federation.t.Errorf("the leaves are %v, expected one with %v and follows_outage %t", leaves, reason, followsOutage)
	}
}

func TestOutageOfACallWithoutChangesCountsFromTheLastRenewal(t *testing.T) {
	for _, outage := range []time.Duration{time.Second, 70 * time.Second} {
		for _, isBanned := range []bool{false, true} {
			runFederation(t, abc[:2], func(f *testFederation) {
				a, b := f.servers["a"], f.servers["b"]
				roomID, _ := f.startCall(abc[:2])
				must(0, b.joinRoom("other", roomID)) // A server without a user in the room is not told its last renewal.
				time.Sleep(5 * time.Minute)
				b.crash()
				reason := pb.LeaveReason_LEAVE_REASON_LEASE_EXPIRED
				if isBanned {
					a.applyMemberAction("owner", roomID, "@u:b", requests.ActionBan)
					reason = pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_ROOM
				}
				time.Sleep(outage)
				b.start()
				a.expectOnlyLeave(roomID, reason, outage > time.Second)
			})
		}
	}
}

func TestLeaveAfterALongPauseIsMarked(t *testing.T) {
	for _, pause := range []time.Duration{2 * time.Second, 70 * time.Second} {
		runFederation(t, abc[:1], func(f *testFederation) {
			a := f.servers["a"]
			roomID, devices := f.startCall(abc[:1])
			devices[0].stopKeepAlives()
			must(0, a.engine.stage(func() error { time.Sleep(pause); return nil }))
			a.expectOnlyLeave(roomID, pb.LeaveReason_LEAVE_REASON_LEASE_EXPIRED, pause > 2*time.Second)
		})
	}
}

// verifyRestartAfterAnOutage restarts a server whose device has missed a long outage, after the server has run for uptime.
func verifyRestartAfterAnOutage(t *testing.T, uptime time.Duration) {
	runFederation(t, abc[:1], func(f *testFederation) {
		a := f.servers["a"]
		roomID, _ := f.startCall(abc[:1])
		a.crash()
		time.Sleep(70 * time.Second)
		a.start()
		time.Sleep(uptime)
		a.restart()
		a.expectOnlyLeave(roomID, pb.LeaveReason_LEAVE_REASON_LEASE_EXPIRED, true)
	})
}

func TestSecondRestartHidesNoOutage(t *testing.T) { verifyRestartAfterAnOutage(t, 2*time.Second) }
