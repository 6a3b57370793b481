package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/rollcall/rollcall/client"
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

// In the following tests, the moderator's server cannot see that change.

func TestUnsavedRestrictionIsWrittenAgainIfAPeerMayHaveLiftedIt(t *testing.T) {
	for _, name := range []string{"kick", "ban", "lock"} {
		for _, cutDuration := range []time.Duration{time.Second, time.Minute} {
			t.Run(fmt.Sprint(name, "/", cutDuration), func(t *testing.T) {
				simulateRoom(t, 3, func(base *fixture) {
					f := newRestrictionFixture(base)
					clerk := f.addModerator(serverB, "clerk").Rooms
					restrict := func() error { return restrictions[name](f.Context(), f) }
					f.sendUnsaved(restrict)
					f.cutServer(serverB)
					switch name {
					case "kick":
						f.requireNoError(getError(clerk.InviteUser(f.Context(), &pb.InviteUserRequest{RoomId: f.roomID, UserId: f.targetID})))
					case "ban":
						f.requireNoError(getError(clerk.UnbanUser(f.Context(), &pb.UnbanUserRequest{RoomId: f.roomID, UserId: f.targetID})))
					case "lock":
						f.requireNoError(getError(clerk.SetJoinRule(f.Context(), &pb.SetJoinRuleRequest{RoomId: f.roomID, JoinRule: pb.JoinRule_JOIN_RULE_PUBLIC})))
					}
					time.Sleep(cutDuration)
					f.requireNoError(f.verifyUnsaved(restrict(), serverB))
					if receipt := client.FindUnsavedReceipt(restrict()); receipt == nil || len(receipt.EventId) > 0 {
						f.Errorf("the third request has the unsaved receipt %v, expected one without an event", receipt)
					}
					f.Network.HealAll()
					time.Sleep(limits.ConvergenceTimeout)
					room, err := clerk.GetRoom(f.Context(), &pb.GetRoomRequest{RoomId: f.roomID})
					f.requireNoError(err)
					actual := pb.RoomMembership_ROOM_MEMBERSHIP_UNSPECIFIED
					for _, member := range room.Members {
						if member.UserId == f.targetID {
							actual = member.Membership
						}
					}
					if !map[string]bool{
						"kick": actual == pb.RoomMembership_ROOM_MEMBERSHIP_LEAVE, "ban": actual == pb.RoomMembership_ROOM_MEMBERSHIP_BAN,
						"lock": room.JoinRule == pb.JoinRule_JOIN_RULE_INVITE,
					}[name] {
						f.Errorf("the target has %v and the room has %v, expected the %s to be in force", actual, room.JoinRule, name)
					}
				})
			})
		}
	}
}

func TestUnsavedRemovalEndsAnUnseenAdmission(t *testing.T) {
	for _, endsCall := range []bool{false, true} {
		for _, variant := range []string{"down", "cut", "healed cut", "cut before the write", "direct"} {
			t.Run(fmt.Sprintf("endsCall=%t/%s", endsCall, variant), func(t *testing.T) {
				// With five servers, serverA keeps a write quorum without serverB.
				simulateRoom(t, 5, func(base *fixture) {
					f := newRestrictionFixture(base)
					clerk := f.addModerator(serverB, "clerk")
					guest, visit := f.addGuest(f.createLink(serverB, clerk, &pb.CreateGuestLinkRequest{}), "guest")
					remove := func() error {
						if endsCall {
							return getError(f.plain.Rooms.EndCall(f.Context(), &pb.EndCallRequest{RoomId: f.roomID}))
						}
						return getError(f.plain.Rooms.RemoveFromCall(f.Context(), &pb.RemoveFromCallRequest{RoomId: f.roomID, UserId: guest.id}))
					}
					if variant == "cut before the write" {
						visit.hangUp()
						f.cutServer(serverB)
						time.Sleep(time.Second)
					}
					mirrors := f.Servers[serverC : serverC+2]
					for _, mirror := range mirrors {
						mirror.Crash()
					}
					if err := remove(); client.FindUnsavedReceipt(err) == nil {
						f.Fatalf("the first request returned %v, expected an unsaved answer", err)
					}
					for _, mirror := range mirrors {
						f.requireNoError(mirror.Start())
					}
					time.Sleep(limits.ConvergenceTimeout)
					switch variant {
					case "down":
						f.Servers[serverA].Crash()
					case "cut", "healed cut":
						f.cutServer(serverB)
					}
					time.Sleep(limits.ConvergenceTimeout)
					switch variant {
					case "direct":
						f.changeSetting("guest_rule", "direct")
						time.Sleep(time.Second)
						guest.knock()
						time.Sleep(time.Second)
						f.changeSetting("guest_rule", "knock")
					case "cut before the write": // The guest still has its first admission.
					default:
						f.admit(clerk, guest.knock())
					}
					time.Sleep(time.Second)
					switch variant {
					case "down":
						f.requireNoError(f.Servers[serverA].Start())
					case "healed cut":
						f.Network.HealAll()
					}
					time.Sleep(limits.ConvergenceTimeout)
					f.requireNoError(remove())
					f.Network.HealAll()
					time.Sleep(limits.ConvergenceTimeout)
					guest.requireRefusedJoin(pb.DenialCause_DENIAL_CAUSE_MUST_KNOCK)
				})
			})
		}
	}
}

func TestRepetitionWritesNothingInARoomOfSeveralServers(t *testing.T) {
	for _, name := range []string{"ban", "kick", "lock", "removal", "end of the call", "silence", "send_level"} {
		for _, isCut := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s/isCut=%t", name, isCut), func(t *testing.T) {
				simulateRoom(t, 3, func(base *fixture) {
					f := newRestrictionFixture(base)
					f.addModerator(serverB, "clerk")
					f.addModerator(serverC, "deputy")
					if isCut {
						f.cutServer(serverA)
					} else {
						f.Servers[serverC].Crash()
					}
					time.Sleep(time.Second)
					var restricted []string
					for index := range 10 {
						if err := restrictions[name](f.Context(), f); client.FindUnsavedReceipt(err) == nil {
							f.Fatalf("request %d returned %v, expected an unsaved answer", index, err)
						}
						if time.Sleep(time.Second); index == 0 {
							restricted = f.readState()
						}
					}
					if f.Network.HealAll(); !isCut {
						f.requireNoError(f.Servers[serverC].Start())
					}
					f.waitUntil(30*time.Second, func() error { return restrictions[name](f.Context(), f) })
					f.requireState("after the success", restricted)
				})
			})
		}
	}
}

// Server B gets the ban, and server A gets nothing back. With five servers, server A keeps a write quorum without server B.
func TestSuccessfulRepetitionOverridesAnUnbanBehindAOneWayCut(t *testing.T) {
	for _, delay := range []time.Duration{time.Second, time.Minute} {
		t.Run(fmt.Sprint(delay), func(t *testing.T) {
			simulateRoom(t, 5, func(base *fixture) {
				f := newRestrictionFixture(base)
				clerk, mirrors := f.addModerator(serverB, "clerk").Rooms, f.Servers[serverC:serverC+2]
				ban := func() error { return restrictions["ban"](f.Context(), f) }
				time.Sleep(time.Second)
				for _, server := range f.Servers {
					f.Network.CutOneWay(f.Servers[serverB].Name, server.Name)
				}
				for _, mirror := range mirrors {
					mirror.Crash()
				}
				time.Sleep(defaultRoundTrip)
				if err := ban(); client.FindUnsavedReceipt(err) == nil {
					f.Fatalf("the first ban returned %v, expected an unsaved answer", err)
				}
				f.requireNoError(getError(clerk.UnbanUser(f.Context(), &pb.UnbanUserRequest{RoomId: f.roomID, UserId: f.targetID})))
				for _, mirror := range mirrors {
					f.requireNoError(mirror.Start())
				}
				time.Sleep(delay)
				f.waitUntil(30*time.Second, ban)
				f.Network.HealAll()
				time.Sleep(limits.ConvergenceTimeout)
				if _, err := f.newRoomClient(serverA, "target").JoinRoom(f.Context(), &pb.JoinRoomRequest{RoomId: f.roomID}); err == nil {
					f.Error("the user has joined after the success of the repeated ban")
				}
			})
		})
	}
}

// The first write has made the target absent, and the restart makes the request write again.
func TestRepetitionIsNotRefusedForItsOwnEffect(t *testing.T) {
	t.Parallel()
	for name, restrict := range restrictions {
		t.Run(name, func(t *testing.T) {
			simulateRoom(t, 3, func(base *fixture) {
				f := newRestrictionFixture(base)
				f.addModerator(serverB, "clerk")
				f.sendUnsaved(func() error { return restrict(f.Context(), f) })
				f.restartServer(serverA, nil)
				time.Sleep(limits.ConvergenceTimeout)
				f.requireNoError(restrict(f.Context(), f))
			})
		})
	}
}

// The removal has ended the guest's admission. The last request is the retry of one whose answer was lost.
func TestRepeatedRemovalOfAGuestSucceeds(t *testing.T) {
	simulateRoom(t, 3, func(base *fixture) {
		f := newRestrictionFixture(base)
		guest, _ := f.addGuest(f.createChairLink(), "guest")
		remove := func() error {
			return getError(f.plain.Rooms.RemoveFromCall(f.Context(), &pb.RemoveFromCallRequest{RoomId: f.roomID, UserId: guest.id}))
		}
		f.sendUnsaved(remove)
		f.target.hangUp()
		f.requireNoError(remove())
		f.requireNoError(remove())
	})
}

// Server B lacks the first write, and yet its later floor overrides that.
func TestSuccessfulRepetitionOverridesAFloorBehindACut(t *testing.T) {
	for _, name := range []string{"silence", "floor of one user", "floor of all users"} {
		t.Run(name, func(t *testing.T) {
			simulateRoom(t, 5, func(base *fixture) {
				f := newRestrictionFixture(base)
				clerk, mirrors := f.addModerator(serverB, "clerk"), f.Servers[serverC:serverC+2]
				restrict := func() error { return restrictions[name](f.Context(), f) }
				time.Sleep(time.Second)
				f.cutServer(serverB)
				time.Sleep(20 * time.Second)
				for _, mirror := range mirrors {
					mirror.Crash()
				}
				if err := restrict(); client.FindUnsavedReceipt(err) == nil {
					f.Fatalf("the first request returned %v, expected an unsaved answer", err)
				}
				time.Sleep(time.Second)
				f.requireNoError(f.giveFloorTo(clerk, f.targetID))
				for _, mirror := range mirrors {
					f.requireNoError(mirror.Start())
				}
				time.Sleep(limits.ConvergenceTimeout)
				f.requireNoError(restrict())
				f.Network.HealAll()
				if time.Sleep(limits.ConvergenceTimeout); f.target.GetStage().Role == roleFloor {
					f.Error("the user has the floor after the success of the repetition")
				}
			})
		})
	}
}
