package simulation

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// restrictionFixture has a room with a stage on serverA. Its member target has level 10 and the floor, and is in the call.
type restrictionFixture struct {
	guestFixture
	// plain and operator return the server's own answers.
	plain, operator *client.Services
	target          *device
	targetID        string
	link            guestLink
}

func newRestrictionFixture(base *fixture) *restrictionFixture {
	f := &restrictionFixture{
		guestFixture: newGuestFixture(base), targetID: base.formatUserID(serverA, "target"),
		plain:    base.newPlainServices(serverA, base.issueToken(serverA, creatorName)),
		operator: base.newPlainServices(serverA, base.Servers[serverA].identity.Secrets.AdminToken),
	}
	f.changeSetting("send_level", "20")
	f.link = f.createLink(serverA, f.chair, &pb.CreateGuestLinkRequest{MaxUses: 3})
	_, joinError := f.newRoomClient(serverA, "target").JoinRoom(f.Context(), &pb.JoinRoomRequest{RoomId: f.roomID})
	_, inviteError := f.chair.Rooms.InviteUser(f.Context(), &pb.InviteUserRequest{RoomId: f.roomID, UserId: f.formatUserID(serverA, "invited")})
	_, levelError := f.chair.Rooms.SetPowerLevel(f.Context(), &pb.SetPowerLevelRequest{RoomId: f.roomID, UserId: f.targetID, Level: 10})
	_, floorError := f.chair.Stage.GiveFloor(f.Context(), &pb.GiveFloorRequest{RoomId: f.roomID, UserId: f.targetID})
	f.requireNoError(errors.Join(joinError, inviteError, levelError, floorError))
	f.join(serverA, "former").hangUp()
	f.target = f.join(serverA, "target")
	return f
}

func getError[Response any](_ Response, err error) error { return err }

func newSettingRequest(name, value string) func(context.Context, *restrictionFixture) error {
	return func(ctx context.Context, f *restrictionFixture) error {
		return getError(f.plain.Rooms.SetRoomSetting(ctx, &pb.SetRoomSettingRequest{RoomId: f.roomID, Name: name, Value: value}))
	}
}

// restrictions has one request for each restriction of P1.
var restrictions = map[string]func(context.Context, *restrictionFixture) error{
	"ban": func(ctx context.Context, f *restrictionFixture) error {
		return getError(f.plain.Rooms.BanUser(ctx, &pb.BanUserRequest{RoomId: f.roomID, UserId: f.targetID}))
	},
	"ban of an unknown user": func(ctx context.Context, f *restrictionFixture) error {
		return getError(f.plain.Rooms.BanUser(ctx, &pb.BanUserRequest{RoomId: f.roomID, UserId: f.formatUserID(len(f.Servers)-1, "Unknown")}))
	},
	"kick": func(ctx context.Context, f *restrictionFixture) error {
		return getError(f.plain.Rooms.KickUser(ctx, &pb.KickUserRequest{RoomId: f.roomID, UserId: f.targetID}))
	},
	"withdrawal of an invite": func(ctx context.Context, f *restrictionFixture) error {
		return getError(f.plain.Rooms.KickUser(ctx, &pb.KickUserRequest{RoomId: f.roomID, UserId: f.formatUserID(serverA, "invited"), OnlyIfInvited: true}))
	},
	"lock": func(ctx context.Context, f *restrictionFixture) error {
		return getError(f.plain.Rooms.SetJoinRule(ctx, &pb.SetJoinRuleRequest{RoomId: f.roomID, JoinRule: pb.JoinRule_JOIN_RULE_INVITE}))
	},
	"removal": func(ctx context.Context, f *restrictionFixture) error {
		return getError(f.plain.Rooms.RemoveFromCall(ctx, &pb.RemoveFromCallRequest{RoomId: f.roomID, UserId: f.targetID, DeviceId: "target"}))
	},
	"end of the call": func(ctx context.Context, f *restrictionFixture) error {
		return getError(f.plain.Rooms.EndCall(ctx, &pb.EndCallRequest{RoomId: f.roomID, ClosesCall: true}))
	},
	"silence": func(ctx context.Context, f *restrictionFixture) error {
		return getError(f.plain.Stage.SetSilenced(ctx, &pb.SetSilencedRequest{RoomId: f.roomID, UserId: f.targetID, IsSilenced: true}))
	},
	"floor of one user": func(ctx context.Context, f *restrictionFixture) error {
		return getError(f.plain.Stage.TakeFloor(ctx, &pb.TakeFloorRequest{RoomId: f.roomID, UserId: f.targetID}))
	},
	"floor of all users": func(ctx context.Context, f *restrictionFixture) error {
		return getError(f.plain.Stage.TakeFloor(ctx, &pb.TakeFloorRequest{RoomId: f.roomID}))
	},
	"demotion": func(ctx context.Context, f *restrictionFixture) error {
		return getError(f.plain.Rooms.SetPowerLevel(ctx, &pb.SetPowerLevelRequest{RoomId: f.roomID, UserId: f.targetID}))
	},
	"link": func(ctx context.Context, f *restrictionFixture) error {
		return getError(f.plain.Guests.RevokeGuestLink(ctx, &pb.RevokeGuestLinkRequest{RoomId: f.roomID, LinkId: f.link.LinkId}))
	},
	"suspension": func(ctx context.Context, f *restrictionFixture) error {
		return getError(f.operator.Admin.SetAccess(ctx, &pb.SetAccessRequest{UserId: f.targetID, IsDenied: true}))
	},
	"device": func(ctx context.Context, f *restrictionFixture) error {
		return getError(f.operator.Admin.SetAccess(ctx, &pb.SetAccessRequest{UserId: f.targetID, DeviceId: "target", IsDenied: true}))
	},
	"erasure": func(ctx context.Context, f *restrictionFixture) error {
		return getError(f.operator.Admin.EraseUser(ctx, &pb.EraseUserRequest{UserId: f.formatUserID(serverA, "former")}))
	},
	"operator's removal": func(ctx context.Context, f *restrictionFixture) error {
		return getError(f.operator.Admin.RemoveLocalMember(ctx, &pb.RemoveLocalMemberRequest{RoomId: f.roomID, UserId: f.targetID}))
	},
	"operator's end of the call": func(ctx context.Context, f *restrictionFixture) error {
		return getError(f.operator.Admin.EndLocalCall(ctx, &pb.EndLocalCallRequest{RoomId: f.roomID}))
	},
	"join_call_level":      newSettingRequest("join_call_level", "50"),
	"join_call_level of 0": newSettingRequest("join_call_level", "0"),
	"send_level":           newSettingRequest("send_level", "50"),
	"guest_rule":           newSettingRequest("guest_rule", "refused"),
}

// describeState lists what a restriction can write on serverA. It omits the events that devices and erasures change by themselves.
func (f *restrictionFixture) describeState() (lines []string, _ error) {
	events, historyError := f.readHistory(serverA)
	for _, listed := range events {
		if body := listed.Event; body.GetCallEntry() == nil && (body.GetCallLeave() == nil || body.GetCallLeave().Reason >= pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_ROOM) {
			lines = append(lines, fmt.Sprintf("%T %x", body.Content, listed.EventId))
		}
	}
	denials, denialError := f.operator.Admin.ListDenials(f.Context(), &pb.ListDenialsRequest{})
	for _, denial := range denials.GetDenials() {
		lines = append(lines, denial.String())
	}
	links, linkError := f.plain.Guests.ListGuestLinks(f.Context(), &pb.ListGuestLinksRequest{RoomId: f.roomID})
	for _, link := range links.GetLinks() {
		lines = append(lines, fmt.Sprint("link ", link.IsRevoked, link.UseCount))
	}
	if _, err := f.operator.Admin.GetErasure(f.Context(), &pb.GetErasureRequest{UserId: f.formatUserID(serverA, "former")}); err == nil {
		lines = append(lines, "erasure")
	}
	slices.Sort(lines)
	return lines, errors.Join(historyError, denialError, linkError)
}

func (f *restrictionFixture) readState() (lines []string) {
	f.Helper()
	f.waitUntil(30*time.Second, func() (err error) { lines, err = f.describeState(); return err })
	return lines
}

func (f *restrictionFixture) requireState(step string, expected []string) {
	f.Helper()
	if actual := f.readState(); !slices.Equal(actual, expected) {
		f.Fatalf("%s, the state is %q, expected %q", step, actual, expected)
	}
}

// verifyUnsaved checks that err is the retryable answer that names exactly mirrors.
func (f *fixture) verifyUnsaved(err error, mirrors ...int) error {
	var names []string
	for _, mirror := range mirrors {
		names = append(names, f.Servers[mirror].Name)
	}
	if unsaved := client.FindUnsavedReceipt(err); unsaved == nil || unsaved.IsMirrored || !slices.Equal(unsaved.MissingMirrors, names) ||
		!strings.Contains(err.Error(), "not saved yet") || !strings.Contains(err.Error(), strings.Join(names, ", ")) {
		return fmt.Errorf("the answer is %w with the receipt %v, expected one that is not saved on %q", err, unsaved, names)
	}
	return nil
}

func TestRestrictionSucceedsOnlyOnceItIsSaved(t *testing.T) {
	for name, send := range restrictions {
		for _, nodeCount := range []int{1, 3} {
			t.Run(fmt.Sprintf("%s/nodes=%d", name, nodeCount), func(t *testing.T) {
				simulate(t, Options{ServerCount: 3, NodeCounts: []int{nodeCount}, RoundTrip: defaultRoundTrip}, func(base *fixture) {
					base.createRoom()
					f := newRestrictionFixture(base)
					original := f.readState()
					f.Servers[serverC].Crash()

					err := send(f.Context(), f)
					f.requireNoError(f.verifyUnsaved(err, serverC))
					if connect.CodeOf(err) != connect.CodeUnavailable || !strings.Contains(err.Error(), "in force here, not saved yet") {
						f.Fatalf("the answer is %v, expected a retryable one that is in force", err)
					}
					restricted := f.readState()
					if slices.Equal(restricted, original) {
						f.Fatal("the unsaved restriction has changed nothing")
					}
					f.requireNoError(f.verifyUnsaved(send(f.Context(), f), serverC))
					f.requireState("after a repetition", restricted)

					if nodeCount == 1 {
						f.restartServer(serverA, nil)
					} else {
						f.restartLeader(serverA)
					}
					for range 20 {
						if time.Sleep(time.Second); send(f.Context(), f) == nil {
							f.Fatal("a repetition after the restart has succeeded without a write quorum")
						}
					}
					f.requireNoError(f.verifyUnsaved(send(f.Context(), f), serverC))

					f.requireNoError(f.Servers[serverC].Start())
					f.waitUntil(30*time.Second, func() error { return send(f.Context(), f) })
					// Only the mirror that the success has waited for keeps its disk.
					lost := append(slices.Clone(f.Servers[serverA].Nodes), f.Servers[serverB])
					for _, node := range lost {
						node.CutPower()
					}
					for _, node := range lost {
						f.requireNoError(errors.Join(node.WipeData(), node.Start()))
					}
					time.Sleep(time.Minute)
					f.requireState("after the success and the loss of two disks", restricted)
				})
			})
		}
	}
}

func TestRestrictionSucceedsOnAServerWithoutPeers(t *testing.T) {
	for name, send := range restrictions {
		t.Run(name, func(t *testing.T) {
			simulateRoom(t, 1, func(base *fixture) {
				f := newRestrictionFixture(base)
				f.requireNoError(send(f.Context(), f))
			})
		})
	}
}

func TestRestrictionSucceedsWithTwoOfThreeMirrors(t *testing.T) {
	simulateRoom(t, 4, func(base *fixture) {
		f := newRestrictionFixture(base)
		f.Servers[serverC].Crash()
		f.requireNoError(restrictions["ban"](f.Context(), f))
		f.cutServer(serverB)
		f.requireNoError(f.verifyUnsaved(restrictions["lock"](f.Context(), f), serverB, serverC))
	})
}

func TestHallRunsWhileOneOfThreeServersIsDown(t *testing.T) {
	simulate(t, Options{ServerCount: 3, RoundTrip: defaultRoundTrip}, func(base *fixture) {
		base.Servers[serverC].Crash()
		base.createRoom()
		f := guestFixture{base, base.newPlainServices(serverA, base.issueToken(serverA, creatorName))}
		f.join(serverA, creatorName)
		for _, setting := range [][2]string{{"send_level", "50"}, {"join_call_level", "50"}, {"guest_rule", "refused"}, {"guest_rule", "knock"}, {"join_call_level", ""}} {
			f.changeSetting(setting[0], setting[1])
		}
		f.changeJoinRule(pb.JoinRule_JOIN_RULE_PUBLIC)
		f.addModerator(serverB, "clerk")
		guest, _ := f.addGuest(f.createChairLink(), "guest")
		listener, listenerID := f.startDevice(deviceOptions{server: serverB, id: "listener", isListener: true}).waitJoined(), f.formatUserID(serverB, "listener")
		f.changeSetting("send_level", "10")
		f.changeSetting("join_call_level", "")
		f.changeSetting("invite_level", "60")
		f.requireNoError(errors.Join(
			getError(f.chair.Stage.GiveFloor(f.Context(), &pb.GiveFloorRequest{RoomId: f.roomID, UserId: guest.id})),
			getError(f.chair.Stage.GiveFloor(f.Context(), &pb.GiveFloorRequest{RoomId: f.roomID, UserId: listenerID})),
			getError(f.chair.Stage.LowerHand(f.Context(), &pb.LowerHandRequest{RoomId: f.roomID})),
			getError(f.chair.Stage.SetSilenced(f.Context(), &pb.SetSilencedRequest{RoomId: f.roomID, UserId: listenerID})),
			getError(f.chair.Rooms.RemoveFromCall(f.Context(), &pb.RemoveFromCallRequest{RoomId: f.roomID, UserId: f.formatUserID(serverA, creatorName), DeviceId: creatorName})),
			getError(f.newPlainServices(serverB, f.issueToken(serverB, "clerk")).Rooms.LeaveRoom(f.Context(), &pb.LeaveRoomRequest{RoomId: f.roomID})),
		))
		listener.hangUp()
		_, err := f.chair.Rooms.SetRoomSetting(f.Context(), &pb.SetRoomSettingRequest{RoomId: f.roomID, Name: "send_level", Value: "50"})
		f.requireNoError(f.verifyUnsaved(err, serverC))
	})
}

func TestSecondModeratorsRestrictionOfTheSameStateIsNotSavedEither(t *testing.T) {
	for _, name := range []string{"ban", "lock", "demotion", "link", "send_level", "guest_rule", "silence", "floor of all users"} {
		t.Run(name, func(t *testing.T) {
			simulateRoom(t, 3, func(base *fixture) {
				f := newRestrictionFixture(base)
				f.addModerator(serverA, "clerk")
				f.Servers[serverC].Crash()
				f.requireNoError(f.verifyUnsaved(restrictions[name](f.Context(), f), serverC))
				f.plain = f.newPlainServices(serverA, f.issueToken(serverA, "clerk"))
				f.requireNoError(f.verifyUnsaved(restrictions[name](f.Context(), f), serverC))
			})
		})
	}
}

func TestUnsavedRemovalIsWrittenAgainForALaterJoin(t *testing.T) {
	for _, name := range []string{"kick", "removal", "operator's removal", "operator's end of the call"} {
		for _, hasExpired := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s/hasExpired=%t", name, hasExpired), func(t *testing.T) {
				simulateRoom(t, 3, func(base *fixture) {
					f := newRestrictionFixture(base)
					f.Servers[serverC].Crash()
					f.requireNoError(f.verifyUnsaved(restrictions[name](f.Context(), f), serverC))
					later := f.startDevice(deviceOptions{id: "target", hostName: "later"}).waitJoined()
					if hasExpired {
						later.disconnect()
						time.Sleep(limits.LeaseDelay + limits.KeepAliveInterval)
					}
					f.requireNoError(f.verifyUnsaved(restrictions[name](f.Context(), f), serverC))
					f.Network.HealAll()
					time.Sleep(20 * time.Second)
					if state := later.GetState(); state.Phase != client.Ended {
						f.Errorf("the device has the state %+v after the second request, expected it to have ended", state)
					}
				})
			})
		}
	}
}

func TestUnsavedEndOfACallIsNotRepeatedByTheNextMeetings(t *testing.T) {
	simulateRoom(t, 3, func(base *fixture) {
		f := newRestrictionFixture(base)
		f.Servers[serverC].Crash()
		var eventIDs []string
		for _, delay := range []time.Duration{0, time.Minute, time.Hour} {
			time.Sleep(delay)
			err := restrictions["end of the call"](f.Context(), f)
			f.requireNoError(f.verifyUnsaved(err, serverC))
			eventIDs = append(eventIDs, string(client.FindUnsavedReceipt(err).EventId))
		}
		if eventIDs[0] == "" || eventIDs[1] != "" || eventIDs[2] == "" {
			f.Errorf("the requests have written the events %x, expected none only for the second", eventIDs)
		}
	})
}

func TestRepetitionWritesALostRestrictionAgain(t *testing.T) {
	for name, changeDisk := range map[string]func(*Server) error{"snapshot": restoreFirstCopy, "wipe": (*Server).WipeData} {
		t.Run(name, func(t *testing.T) {
			simulateRoom(t, 3, func(base *fixture) {
				f := newRestrictionFixture(base)
				sender := f.join(serverB, "sender")
				f.requireNoError(getError(f.chair.Stage.GiveFloor(f.Context(), &pb.GiveFloorRequest{RoomId: f.roomID, UserId: f.formatUserID(serverB, "sender"), KeepsOthers: true})))
				f.waitUntil(10*time.Second, f.verifyCall(f.target, sender))
				f.cutServer(serverA)
				f.requireNoError(f.Servers[serverA].CopyData(0))
				f.target.disconnect()
				f.requireNoError(f.verifyUnsaved(restrictions["removal"](f.Context(), f), serverB, serverC))
				f.restartServer(serverA, changeDisk)
				f.Network.HealAll()
				f.waitUntil(30*time.Second, func() error { return restrictions["removal"](f.Context(), f) })
				time.Sleep(15 * time.Second)
				f.requireThroughout(20*time.Second, func() error { return f.target.verifyLockout(sender) })
			})
		})
	}
}

// redeemAll sends requestCount concurrent redemptions, and returns how many got a token, and the errors of the others.
func (f *restrictionFixture) redeemAll(requestCount int) (tokenCount int, failures []error) {
	var group sync.WaitGroup
	results := make([]error, requestCount)
	for index := range results {
		group.Go(func() {
			_, results[index] = f.plain.Guests.RedeemGuestLink(f.Context(), &pb.RedeemGuestLinkRequest{RoomId: f.roomID, Secret: f.link.Secret, Name: "guest"})
		})
	}
	group.Wait()
	failures = slices.DeleteFunc(results, func(err error) bool { return err == nil })
	return requestCount - len(failures), failures
}

func (f *restrictionFixture) requireRemainingUses(expected int) {
	f.Helper()
	tokenCount, failures := f.redeemAll(10)
	for _, err := range failures {
		f.requireDenial(err, pb.DenialCause_DENIAL_CAUSE_LINK_USED_UP)
	}
	if tokenCount != expected {
		f.Fatalf("the link has issued %d tokens, expected %d", tokenCount, expected)
	}
}

func TestLimitedLinkIssuesTokensOnlyForSavedUses(t *testing.T) {
	for name, fault := range map[string]func(*restrictionFixture){
		"cut":        func(*restrictionFixture) {},
		"power loss": func(f *restrictionFixture) { f.restartServer(serverA, nil) },
		"snapshot during the cut": func(f *restrictionFixture) {
			// The mirrors must first close the silent links. A use that reaches one counts after a restore, since its token may have been issued.
			time.Sleep(5 * time.Second)
			f.restartServer(serverA, restoreFirstCopy)
		},
		"wipe after the cut": func(f *restrictionFixture) {
			f.Network.HealAll()
			time.Sleep(20 * time.Second)
			f.restartServer(serverA, (*Server).WipeData)
		},
	} {
		t.Run(name, func(t *testing.T) {
			simulateRoom(t, 3, func(base *fixture) {
				f := newRestrictionFixture(base)
				f.redeem(f.link, "first")
				time.Sleep(time.Second)
				f.requireNoError(f.Servers[serverA].CopyData(0))
				f.cutServer(serverA)
				for range 2 {
					tokenCount, failures := f.redeemAll(5)
					if tokenCount > 0 {
						f.Fatalf("the link has issued %d tokens without a mirror", tokenCount)
					}
					for _, err := range failures {
						f.requireNoError(f.verifyUnsaved(err, serverB, serverC))
					}
				}
				_, err := f.tryRedeem(f.link, "through the SDK") // It would never return if the SDK retried.
				f.requireNoError(f.verifyUnsaved(err, serverB, serverC))
				fault(f)
				f.Network.HealAll()
				time.Sleep(30 * time.Second)
				f.requireRemainingUses(2)
				f.restartServer(serverA, restoreFirstCopy)
				time.Sleep(30 * time.Second)
				f.requireRemainingUses(0)
			})
		})
	}
}

func TestUnsavedRemovalEndsARejoinAfterAnOutage(t *testing.T) {
	for name, decision := range map[string]moderation{"end of the call": callEnd, "removal": newRemoval("")} {
		for _, linkDelay := range []time.Duration{0, 3 * time.Second} {
			t.Run(fmt.Sprint(name, "/", linkDelay), func(t *testing.T) {
				simulateRoom(t, 2, func(f *fixture) {
					chair, removed := f.join(serverA, creatorName), f.join(serverB, "a")
					f.waitUntil(3*time.Second, f.verifyCall(chair, removed))
					f.cutServer(serverB)
					removed.disconnect()
					time.Sleep(5 * time.Second)
					decision.decide(f)
					time.Sleep(20 * time.Second)
					f.Network.Heal(removed.hostName, f.Servers[serverB].Name)
					time.Sleep(linkDelay)
					f.Network.HealAll()
					f.waitUntil(20*time.Second, removed.verifyRemoved(decision.expected, client.Denial{}))
				})
			})
		}
	}
}

func TestUnsavedBanOfAServersLastMemberOutlastsItsOrigin(t *testing.T) {
	simulateRoom(t, 3, func(f *fixture) {
		chair, b, banned := f.join(serverA, creatorName), f.join(serverB, "b"), f.join(serverC, "banned")
		f.waitUntil(5*time.Second, f.verifyCall(chair, b, banned))
		f.Network.Cut(f.Servers[serverA].Name, f.Servers[serverC].Name)
		// The crash precedes the answer, so that no relay can carry the ban to serverC.
		go func() {
			_, _ = f.newRoomClient(serverA, creatorName).BanUser(f.Context(), &pb.BanUserRequest{RoomId: f.roomID, UserId: f.formatUserID(serverC, "banned")})
		}()
		f.waitUntil(time.Second, func() error { return f.verifyRosters(chair, b) })
		f.Servers[serverA].Crash()
		f.waitUntil(10*time.Second, banned.verifyRemoved(pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_ROOM, client.Denial{Cause: pb.DenialCause_DENIAL_CAUSE_BANNED, ModeratorID: f.formatUserID(serverA, creatorName)}))
	})
}

func TestUnsavedLockReachesTheServerWhoseOnlyJoinItDrops(t *testing.T) {
	simulateMemberRoom(t, 3, func(f *fixture) {
		chair, b := f.join(serverA, creatorName), f.join(serverB, "b")
		f.waitUntil(3*time.Second, f.verifyCall(chair, b))
		f.cutServer(serverB)
		f.requireNoError(getError(f.newRoomClient(serverB, "other").JoinRoom(f.Context(), &pb.JoinRoomRequest{RoomId: f.roomID})))
		late := f.join(serverC, "late")
		time.Sleep(3 * time.Second)
		newGuestFixture(f).changeJoinRule(pb.JoinRule_JOIN_RULE_INVITE)
		time.Sleep(3 * time.Second)
		f.Network.HealAll()
		f.waitUntil(15*time.Second, func() error {
			if late.GetState().Phase == client.Ended {
				return f.verifyRosters(chair, b)
			}
			return f.verifyRosters(chair, b, late)
		})
	})
}
