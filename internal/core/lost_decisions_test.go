package core

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/core/requests"
	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func TestRevokedEndOfACallForbidsNoLaterRejoin(t *testing.T) {
	for _, hasEarlierEnd := range []bool{false, true} {
		for _, hasLaterEnd := range []bool{false, true} {
			t.Run(fmt.Sprintf("earlier end %t, later end %t", hasEarlierEnd, hasLaterEnd), func(t *testing.T) {
				runFederation(t, abc, func(f *testFederation) {
					a, b, ctx := f.servers["a"], f.servers["b"], context.Background()
					roomID := f.startModeratedRoom()
					if hasEarlierEnd {
						must(b.engine.RemoveFromCall(ctx, roomID, "@bob:b", "", ""))
						time.Sleep(time.Second)
					}
					b.isolate()
					must(a.engine.SetPowerLevel(ctx, roomID, "@owner:a", "@bob:b", 0))
					must(b.engine.RemoveFromCall(ctx, roomID, "@bob:b", "", ""))
					time.Sleep(time.Second)
					expired, rejoined := b.join("expired", roomID), b.join("rejoined", roomID)
					expired.stopKeepAlives()
					rejoined.stopKeepAlives()
					time.Sleep(limits.LeaseDelay + 2*limits.ResumeGrace)
					rejoined = rejoined.rejoinAfterEnd()
					f.connect("a", "b")
					time.Sleep(5 * time.Second)
					f.expectRoster(roomID, abc[:2], "@rejoined:b")
					expected := pb.LeaveReason_LEAVE_REASON_UNSPECIFIED
					if hasLaterEnd {
						expected = pb.LeaveReason_LEAVE_REASON_CALL_ENDED
						must(a.engine.RemoveFromCall(ctx, roomID, "@owner:a", "", ""))
						time.Sleep(time.Second)
					}
					for _, device := range []*testDevice{rejoined, expired.rejoinAfterEnd()} {
						if actual := device.getView().endReason; actual != expected {
							t.Errorf("%s has the end reason %v, expected %v", device.userID, actual, expected)
						}
					}
				})
			})
		}
	}
}

// The kick and its invite both lose to the user's concurrent join of the room.
func TestDelayedJoinUndoesNoKickThatLostWithItsInvite(t *testing.T) {
	for _, isRevoked := range []bool{false, true} {
		t.Run(fmt.Sprint("isRevoked=", isRevoked), func(t *testing.T) {
			runFederation(t, abc, func(f *testFederation) {
				a, b := f.servers["a"], f.servers["b"]
				roomID := f.startModeratedRoom()
				must(a.engine.SetPowerLevel(context.Background(), roomID, "@owner:a", "@bob:b", 60))
				a.applyMemberAction("anna", roomID, "@invitee:b", requests.ActionInvite)
				time.Sleep(time.Second)
				b.isolate()
				must(0, b.joinRoom("invitee", roomID))
				expected := pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_ROOM
				if isRevoked {
					expected = pb.LeaveReason_LEAVE_REASON_UNSPECIFIED
					must(b.engine.SetPowerLevel(context.Background(), roomID, "@bob:b", "@anna:a", 0))
				}
				time.Sleep(3 * time.Second) // The device decides to join in the middle of this.
				a.applyMemberAction("anna", roomID, "@invitee:b", requests.ActionLeave)
				a.applyMemberAction("anna", roomID, "@invitee:b", requests.ActionInvite)
				f.connect("a", "b")
				time.Sleep(3 * time.Second)
				b.expectMembership(roomID, "@invitee:b", pb.RoomMembership_ROOM_MEMBERSHIP_JOIN)

				delayed := &testDevice{server: b, userID: "@invitee:b", roomID: roomID, publicKey: make([]byte, 32), additions: make(map[string]int)}
				delayed.publicKey[0] = 9
				delayed.session = must(b.edge.OpenSession(&pb.SessionOpen{UserId: delayed.userID, DeviceId: "phone"}, delayed))
				message := delayed.newJoin(false)
				message.GetJoin().AgeMs = 4500
				delayed.send(message)
				if actual := delayed.getView().endReason; actual != expected {
					t.Errorf("the delayed join has the end reason %v, expected %v", actual, expected)
				}
			})
		})
	}
}

// The lease of the device expires between two removals of its user, of which the first is revoked.
func TestRemovalAfterARevokedOneForbidsARejoin(t *testing.T) {
	runFederation(t, abc, func(f *testFederation) {
		a, b, ctx := f.servers["a"], f.servers["b"], context.Background()
		roomID := f.startModeratedRoom()
		b.join("invitee", roomID)
		time.Sleep(time.Second)
		b.isolate()
		must(a.engine.SetPowerLevel(ctx, roomID, "@owner:a", "@bob:b", 0))
		must(b.engine.RemoveFromCall(ctx, roomID, "@bob:b", "@invitee:b", ""))
		time.Sleep(time.Second)
		expired := b.join("invitee", roomID)
		expired.stopKeepAlives()
		time.Sleep(limits.LeaseDelay + 2*limits.ResumeGrace)
		f.connect("a", "b")
		time.Sleep(5 * time.Second)
		laptop := &testDevice{server: b, userID: "@invitee:b", roomID: roomID, publicKey: make([]byte, 32), additions: make(map[string]int)}
		laptop.publicKey[0] = 9
		laptop.session = must(b.edge.OpenSession(&pb.SessionOpen{UserId: laptop.userID, DeviceId: "laptop"}, laptop))
		laptop.send(laptop.newJoin(false))
		time.Sleep(time.Second)
		must(a.engine.RemoveFromCall(ctx, roomID, "@owner:a", "@invitee:b", ""))
		time.Sleep(time.Second)
		if actual := expired.rejoinAfterEnd().getView().endReason; actual != pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_CALL {
			t.Errorf("the rejoin has the end reason %v, expected REMOVED_FROM_CALL", actual)
		}
	})
}
