package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// In each test, an unsaved restriction is followed by a change that gives the same request work to do.

// sendUnsaved sends a restriction while serverC is down, and starts that server again.
func (f *fixture) sendUnsaved(send func() error) {
	f.Helper()
	f.Servers[serverC].Crash()
	f.requireNoError(f.verifyUnsaved(send(), serverC))
	f.requireNoError(f.Servers[serverC].Start())
	time.Sleep(limits.ConvergenceTimeout)
}

func TestUnsavedSilenceIsWrittenAgainAfterAFloor(t *testing.T) {
	simulateRoom(t, 3, func(base *fixture) {
		f := newRestrictionFixture(base)
		silence := func() error { return restrictions["silence"](f.Context(), f) }
		f.sendUnsaved(silence)
		f.requireNoError(f.giveFloorTo(f.chair, f.targetID))
		f.waitUntil(time.Second, verifyRole(f.target, roleFloor, f.target))
		f.requireNoError(silence())
		f.waitUntil(time.Second, verifyRole(f.target, roleSilenced, f.target))
	})
}

func TestUnsavedRemovalIsWrittenAgainForALaterAdmission(t *testing.T) {
	for _, endsCall := range []bool{false, true} {
		for _, variant := range []string{"local guest", "restart", "other moderator", "direct"} {
			t.Run(fmt.Sprintf("endsCall=%t/%s", endsCall, variant), func(t *testing.T) {
				simulateRoom(t, 3, func(base *fixture) {
					f := newRestrictionFixture(base)
					server, moderator := serverA, f.chair
					if variant == "other moderator" || variant == "direct" {
						server, moderator = serverB, f.addModerator(serverB, "clerk")
					}
					guest, _ := f.addGuest(f.createLink(server, moderator, &pb.CreateGuestLinkRequest{}), "guest")
					remove := func() error {
						if endsCall {
							return getError(f.plain.Rooms.EndCall(f.Context(), &pb.EndCallRequest{RoomId: f.roomID}))
						}
						return getError(f.plain.Rooms.RemoveFromCall(f.Context(), &pb.RemoveFromCallRequest{RoomId: f.roomID, UserId: guest.id}))
					}
					f.sendUnsaved(remove)
					if variant == "direct" {
						f.changeSetting("guest_rule", "direct")
						time.Sleep(time.Second)
						guest.knock().enter().hangUp()
						f.changeSetting("guest_rule", "knock")
					} else {
						f.admit(moderator, guest.knock())
					}
					if variant != "local guest" {
						time.Sleep(time.Second)
					}
					if variant == "restart" {
						f.restartServer(serverA, nil)
						time.Sleep(limits.ConvergenceTimeout)
					}
					f.requireNoError(remove())
					time.Sleep(time.Second)
					guest.requireRefusedJoin(pb.DenialCause_DENIAL_CAUSE_MUST_KNOCK)
				})
			})
		}
	}
}

func TestUnsavedErasureIsWrittenAgainForALaterInvitation(t *testing.T) {
	simulateRoom(t, 3, func(base *fixture) {
		f := newRestrictionFixture(base)
		erase := func() error { return restrictions["erasure"](f.Context(), f) }
		invitee := f.newUserServices(serverA, "former")
		verifyInvitations := func(expectedCount int) func() error {
			return func() error {
				for rooms, err := range invitee.WatchMyRooms(f.Context()) {
					if err == nil && len(rooms) != expectedCount {
						return fmt.Errorf("the user's rooms are %v, expected %d invitations", rooms, expectedCount)
					}
					return err
				}
				return f.Context().Err()
			}
		}
		f.sendUnsaved(erase)
		host := f.newRoomClient(serverB, "host")
		created, err := host.CreateRoom(f.Context(), &pb.CreateRoomRequest{})
		f.requireNoError(err)
		f.requireNoError(getError(host.InviteUser(f.Context(), &pb.InviteUserRequest{RoomId: created.RoomId, UserId: f.formatUserID(serverA, "former")})))
		f.waitUntil(limits.ConvergenceTimeout, verifyInvitations(1))
		f.requireNoError(erase())
		f.waitUntil(time.Minute, verifyInvitations(0))
	})
}

func TestInvalidValueRepeatsNoUnsavedSetting(t *testing.T) {
	simulateRoom(t, 3, func(base *fixture) {
		f := newRestrictionFixture(base)
		f.sendUnsaved(func() error { return newSettingRequest("guest_rule", "knock")(f.Context(), f) })
		if err := newSettingRequest("guest_rule", "refuse")(f.Context(), f); getRefusal(err).GetCode() != pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT {
			f.Errorf("the invalid value returned %v, expected INVALID_ARGUMENT", err)
		}
	})
}
