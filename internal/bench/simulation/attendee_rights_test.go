package simulation

import (
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// admitAccount locks the room, and returns an account of server that the chair has admitted.
func (f guestFixture) admitAccount(server int, name string) *knocker {
	f.Helper()
	f.changeJoinRule(pb.JoinRule_JOIN_RULE_INVITE)
	f.changeSetting("knock_when_locked", "true")
	time.Sleep(time.Second)
	account := f.newKnocker(server, name, name).knock()
	f.admit(f.chair, account)
	return account
}

func (f guestFixture) promoteUser(userID string) {
	f.Helper()
	_, err := f.chair.Rooms.SetPowerLevel(f.Context(), &pb.SetPowerLevelRequest{RoomId: f.roomID, UserId: userID, Level: moderatorLevel})
	f.requireNoError(err)
	time.Sleep(time.Second)
}

func TestOnlyTheFirstDecisionOnAKnockCounts(t *testing.T) {
	simulateGuests(t, func(f guestFixture) {
		link, clerk := f.createChairLink(), f.addModerator(serverA, "clerk")
		f.Servers[serverA].SetSyncDelay(50 * time.Millisecond) // Both requests select the knock before either is committed.
		guest := f.redeem(link, "guest").knock()
		var admitted *pb.AdmitKnocksResponse
		var requests sync.WaitGroup
		requests.Go(func() {
			admitted, _ = clerk.Guests.AdmitKnocks(f.Context(), &pb.AdmitKnocksRequest{RoomId: f.roomID, All: true})
		})
		refused, err := f.chair.Guests.RefuseKnocks(f.Context(), &pb.RefuseKnocksRequest{RoomId: f.roomID, All: true})
		requests.Wait()
		f.requireNoError(err)
		if answer := guest.waitForAnswer(time.Second); admitted.GetCount()+refused.Count != 1 || (answer == nil) != (refused.Count == 0) {
			f.Errorf("%d admissions and %d refusals gave the answer %v, expected one decision", admitted.GetCount(), refused.Count, answer)
		}
	})
}

func TestRefusedRequestOfAnAttendeeWritesNothing(t *testing.T) {
	simulateGuests(t, func(f guestFixture) {
		f.changeSetting("invite_level", "0")
		f.join(serverA, "ann")
		eventCount := f.countControlEvents()
		for _, target := range []string{creatorName, "ann"} {
			_, err := f.newRoomClient(serverA, "ann").InviteUser(f.Context(), &pb.InviteUserRequest{RoomId: f.roomID, UserId: f.formatUserID(serverA, target)})
			f.expectNamedRefusal(err, pb.ErrorCode_ERROR_CODE_FORBIDDEN, "already joined")
		}
		if count := f.countControlEvents(); count != eventCount {
			f.Errorf("the room has %d control events, expected the %d from before the refusals", count, eventCount)
		}
	})
}

func TestAbsentAdmittedAccountCanBeRemoved(t *testing.T) {
	t.Parallel()
	for _, server := range []int{serverA, serverB} {
		for _, hasEntered := range []bool{true, false} {
			t.Run(fmt.Sprintf("server=%d entered=%t", server, hasEntered), func(t *testing.T) {
				simulateGuests(t, func(f guestFixture) {
					kicked, removed := f.admitAccount(server, "kicked"), f.admitAccount(server, "removed")
					if hasEntered {
						kicked.enter().hangUp()
						removed.enter().hangUp()
						time.Sleep(time.Second)
					}
					_, kickError := f.chair.Rooms.KickUser(f.Context(), &pb.KickUserRequest{RoomId: f.roomID, UserId: kicked.id})
					_, removalError := f.chair.Rooms.RemoveFromCall(f.Context(), &pb.RemoveFromCallRequest{RoomId: f.roomID, UserId: removed.id})
					f.requireNoError(errors.Join(kickError, removalError))
					time.Sleep(time.Second)
					kicked.requireRefusedJoin(denialLocked)
					removed.requireRefusedJoin(denialMustKnock)
				})
			})
		}
	}
}

func TestAdmittedAccountLeavesBeforeItsServerHasTheRoom(t *testing.T) {
	simulateGuests(t, func(f guestFixture) {
		resident := f.admitAccount(serverB, "resident")
		_, err := resident.services.Rooms.LeaveRoom(f.Context(), &pb.LeaveRoomRequest{RoomId: f.roomID})
		f.requireNoError(err)
		resident.requireRefusedJoin(denialMustKnock)
		f.admit(f.chair, resident.knock())
		resident.enter()
	})
}

func TestAdmittedAccountLeavesAndModerates(t *testing.T) {
	simulateGuests(t, func(f guestFixture) {
		resident, clerk := f.admitAccount(serverB, "resident"), f.admitAccount(serverB, "clerk")
		resident.enter()
		clerkDevice := clerk.enter()
		_, err := resident.services.Rooms.LeaveRoom(f.Context(), &pb.LeaveRoomRequest{RoomId: f.roomID})
		f.requireNoError(err)
		f.waitUntil(2*time.Second, f.verifyCall(clerkDevice))
		resident.requireRefusedJoin(denialMustKnock)

		f.promoteUser(clerk.id)
		f.promoteUser(f.formatUserID(serverC, "deputy")) // Its promotion precedes its knock.
		deputy := f.admitAccount(serverC, "deputy")
		f.waitUntil(2*time.Second, f.verifyCall(clerkDevice, deputy.enter()))
		for _, moderator := range []*knocker{clerk, deputy} {
			_, err = moderator.services.Rooms.SetRoomName(f.Context(), &pb.SetRoomNameRequest{RoomId: f.roomID, Name: moderator.name})
			f.requireNoError(err)
		}
	})
}

func TestPromotedAttendeeCanOwnTheRoom(t *testing.T) {
	t.Parallel()
	for _, isPresent := range []bool{true, false} {
		t.Run(fmt.Sprint("present=", isPresent), func(t *testing.T) {
			simulateGuests(t, func(f guestFixture) {
				userID := f.formatUserID(serverB, "deputy")
				if !isPresent {
					f.promoteUser(userID)
				}
				deputy := f.join(serverB, "deputy")
				if time.Sleep(time.Second); isPresent {
					f.promoteUser(userID)
				}
				_, err := f.chair.Rooms.TransferRoom(f.Context(), &pb.TransferRoomRequest{RoomId: f.roomID, UserId: userID})
				f.requireNoError(errors.Join(err, f.verifyCall(deputy)()))
			})
		})
	}
}

func TestDeclinedInvitationKeepsAnAttendee(t *testing.T) {
	simulateGuests(t, func(f guestFixture) {
		ann, present := f.newListUser(serverB, "ann"), f.join(serverB, "ann")
		inviteAndDecline := func() {
			_, err := f.chair.Rooms.InviteUser(f.Context(), &pb.InviteUserRequest{RoomId: f.roomID, UserId: ann.userID})
			f.requireNoError(err)
			time.Sleep(time.Second)
			_, err = ann.MyRooms.DeclineInvitation(f.Context(), &pb.DeclineInvitationRequest{RoomId: f.roomID})
			f.requireNoError(err)
			ann.awaitList()
		}
		inviteAndDecline()
		f.requireThroughout(time.Second, f.verifyCall(present))
		f.changeJoinRule(pb.JoinRule_JOIN_RULE_INVITE)
		present.hangUp()
		time.Sleep(2 * time.Minute)
		inviteAndDecline()
		f.join(serverB, "ann")
	})
}

func TestKnockRuleKeepsTheGuestsWhoHaveEntered(t *testing.T) {
	t.Parallel()
	for _, rule := range []pb.JoinRule{pb.JoinRule_JOIN_RULE_PUBLIC, pb.JoinRule_JOIN_RULE_INVITE} {
		t.Run(rule.String(), func(t *testing.T) {
			simulateGuests(t, func(f guestFixture) {
				clerk, c := f.addModerator(serverB, "clerk"), f.join(serverC, "c")
				time.Sleep(time.Second)
				f.changeJoinRule(rule)
				f.changeSetting("guest_rule", "direct")
				time.Sleep(time.Second)
				link := f.createLink(serverB, clerk, &pb.CreateGuestLinkRequest{})
				reloading, late := f.redeem(link, "reloading"), f.redeem(link, "late")
				reloaded := reloading.startDevice().waitJoined()
				f.waitUntil(2*time.Second, f.verifyCall(c, reloaded))
				f.changeSetting("guest_rule", "knock")
				f.requireThroughout(limits.ConvergenceTimeout, f.verifyCall(c, reloaded))
				late.requireRefusedJoin(denialMustKnock)
				reloaded.hangUp()
				f.waitUntil(2*time.Second, f.verifyCall(c, reloading.startDevice().waitJoined()))
			})
		})
	}
}

func TestAdmittedGuestEntersAfterItsServerHasLeft(t *testing.T) {
	simulateGuests(t, func(f guestFixture) {
		clerk := f.addModerator(serverB, "clerk")
		guest := f.redeem(f.createLink(serverB, clerk, &pb.CreateGuestLinkRequest{}), "guest").knock()
		f.admit(f.chair, guest)
		_, err := clerk.Rooms.LeaveRoom(f.Context(), &pb.LeaveRoomRequest{RoomId: f.roomID})
		f.requireNoError(err)
		time.Sleep(time.Second)
		f.waitUntil(2*time.Second, f.verifyCall(f.join(serverA, "a"), guest.enter()))
	})
}
