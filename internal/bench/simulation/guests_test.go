package simulation

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

const (
	denialMustKnock = pb.DenialCause_DENIAL_CAUSE_MUST_KNOCK
	denialLocked    = pb.DenialCause_DENIAL_CAUSE_NOT_INVITED
	denialBanned    = pb.DenialCause_DENIAL_CAUSE_BANNED
)

func simulateGuests(t *testing.T, test func(guestFixture)) {
	simulateRoom(t, 3, func(f *fixture) { test(newGuestFixture(f)) })
}

func TestModeratorOnAnotherServerAdmitsAndRefusesGuests(t *testing.T) {
	simulateGuests(t, func(f guestFixture) {
		link, clerk := f.createChairLink(), f.addModerator(serverB, "clerk")
		a, c := f.join(serverA, "a"), f.join(serverC, "c")
		eventCount := f.countControlEvents()
		var guests []*knocker
		for _, name := range []string{"first", "second", "third", "fourth"} {
			guest := f.redeem(link, name)
			guest.requireRefusedJoin(denialMustKnock)
			guests = append(guests, guest.knock())
		}
		f.waitUntil(time.Second, f.verifyKnocks(clerk, "first", "second", "third", "fourth"))
		f.requireThroughout(2*limits.KnockLease, f.verifyKnocks(clerk, "first", "second", "third", "fourth"))
		guests[0].requireRefusedJoin(denialMustKnock)
		if _, err := guests[0].services.Rooms.GetRoster(f.Context(), &pb.GetRosterRequest{RoomId: f.roomID}); getRefusal(err).GetCode() != pb.ErrorCode_ERROR_CODE_FORBIDDEN {
			f.Fatalf("a waiting guest's GetRoster returned %v, expected FORBIDDEN", err)
		}

		_, err := clerk.Guests.RefuseKnocks(f.Context(), &pb.RefuseKnocksRequest{RoomId: f.roomID, UserIds: []string{guests[1].id}})
		f.requireNoError(err)
		f.requireDenial(guests[1].waitForAnswer(time.Second), pb.DenialCause_DENIAL_CAUSE_KNOCK_REFUSED)
		f.requireDenial(guests[1].knock().waitForAnswer(time.Second), pb.DenialCause_DENIAL_CAUSE_KNOCK_REFUSED)
		f.admit(clerk, guests[0])
		first := guests[0].enter()
		f.waitUntil(time.Second, f.verifyKnocks(f.chair, "third", "fourth"))
		response, err := clerk.Guests.AdmitKnocks(f.Context(), &pb.AdmitKnocksRequest{RoomId: f.roomID, All: true})
		if f.requireNoError(err); response.Count != 2 {
			f.Fatalf("admitted %d knocks, expected 2", response.Count)
		}
		f.waitUntil(2*time.Second, f.verifyCall(a, c, first, guests[2].enter(), guests[3].enter()))
		for _, member := range c.GetRoster() {
			if event.IsGuestUserID(member.UserID) && (member.Kind != pb.MemberKind_MEMBER_KIND_GUEST || member.Name != member.DeviceID) {
				f.Errorf("a guest is listed as %+v, expected its kind and name", member)
			}
		}
		if count := f.countControlEvents(); count != eventCount {
			f.Errorf("the room has %d control events, expected %d as before the guests", count, eventCount)
		}
		time.Sleep(limits.KnockRefusalLifetime)
		guests[1].knock()
		f.waitUntil(time.Second, f.verifyKnocks(clerk, "second"))
	})
}

func TestRefusalLastsAMinuteAfterTheClockStepsBack(t *testing.T) {
	simulateGuests(t, func(f guestFixture) {
		guest := f.redeem(f.createChairLink(), "guest").knock()
		f.requireNoError(f.Servers[serverA].SetClockOffset(5 * time.Minute))
		_, err := f.chair.Guests.RefuseKnocks(f.Context(), &pb.RefuseKnocksRequest{RoomId: f.roomID, All: true})
		f.requireNoError(err)
		f.requireNoError(f.Servers[serverA].SetClockOffset(0))
		f.requireDenial(guest.knock().waitForAnswer(time.Second), pb.DenialCause_DENIAL_CAUSE_KNOCK_REFUSED)
		time.Sleep(limits.KnockRefusalLifetime)
		guest.knock()
		// The clock passes the time of the refusal again.
		f.requireThroughout(5*time.Minute, f.verifyKnocks(f.chair, "guest"))
	})
}

func TestKnockEndsWithItsKnocker(t *testing.T) {
	simulateGuests(t, func(f guestFixture) {
		link, clerk := f.createChairLink(), f.addModerator(serverB, "clerk")
		totalCounts, watchEnded := make(chan uint32, 16), make(chan struct{})
		watchContext, stopWatch := context.WithCancel(f.Context())
		go func() {
			defer close(watchEnded)
			for list, err := range clerk.WatchKnocks(watchContext, f.roomID, 0) {
				if err == nil {
					totalCounts <- list.TotalCount
				}
			}
		}()
		defer func() { stopWatch(); <-watchEnded }()
		requireCount := func(expected uint32, timeout time.Duration) {
			f.Helper()
			for deadline := time.After(timeout); ; {
				select {
				case count := <-totalCounts:
					if count == expected {
						return
					}
				case <-deadline:
					f.Fatalf("the watch has not reported %d knocks within %v", expected, timeout)
				}
			}
		}
		requireCount(0, time.Second)
		ctx, withdraw := context.WithCancel(f.Context())
		f.redeem(link, "leaving").knockUntil(ctx)
		requireCount(1, time.Second)
		withdraw()
		requireCount(0, time.Second)
		_, err := f.redeem(link, "silent").services.Guests.WatchAdmission(f.Context(), &pb.WatchAdmissionRequest{RoomId: f.roomID, ReturnsAtOnce: true})
		f.requireNoError(err)
		requireCount(1, time.Second)
		requireCount(0, limits.KnockLease+2*time.Second)
		f.redeem(link, "cut").knock()
		requireCount(1, time.Second)
		f.cutServer(serverA)
		requireCount(0, 10*time.Second)
		f.Network.HealAll()
		requireCount(1, limits.ConvergenceTimeout)
	})
}

func TestGuestLinkEnds(t *testing.T) {
	simulateGuests(t, func(f guestFixture) {
		requireRefusal := func(link guestLink, expected pb.DenialCause) {
			f.Helper()
			_, err := f.tryRedeem(link, "late")
			f.requireDenial(err, expected)
		}
		once := f.createLink(serverA, f.chair, &pb.CreateGuestLinkRequest{MaxUses: 1})
		brief := f.createLink(serverA, f.chair, &pb.CreateGuestLinkRequest{LifetimeSeconds: 60})
		revoked := f.createChairLink()
		f.redeem(once, "once")
		early := f.redeem(brief, "early")
		_, inside := f.addGuest(revoked, "inside")
		waiting := f.redeem(revoked, "waiting").knock()
		_, err := f.chair.Guests.RevokeGuestLink(f.Context(), &pb.RevokeGuestLinkRequest{RoomId: f.roomID, LinkId: revoked.LinkId})
		f.requireNoError(err)
		f.requireDenial(waiting.waitForAnswer(time.Second), pb.DenialCause_DENIAL_CAUSE_LINK_REVOKED)
		time.Sleep(time.Minute)

		// Only the mirrors have these records now.
		f.restartServer(serverA, (*Server).WipeData)
		requireRefusal(once, pb.DenialCause_DENIAL_CAUSE_LINK_USED_UP)
		requireRefusal(brief, pb.DenialCause_DENIAL_CAUSE_LINK_EXPIRED)
		requireRefusal(revoked, pb.DenialCause_DENIAL_CAUSE_LINK_REVOKED)
		requireRefusal(guestLink{&pb.GuestLink{Secret: once.Secret[:len(once.Secret)-1]}, serverA}, pb.DenialCause_DENIAL_CAUSE_LINK_INVALID)
		requireRefusal(guestLink{once.GuestLink, serverB}, pb.DenialCause_DENIAL_CAUSE_LINK_INVALID)
		f.admit(f.chair, early.knock())
		f.waitUntil(limits.ConvergenceTimeout, f.verifyCall(inside, early.enter()))
		listed, err := f.chair.Guests.ListGuestLinks(f.Context(), &pb.ListGuestLinksRequest{RoomId: f.roomID})
		if f.requireNoError(err); len(listed.Links) != 3 || !listed.Links[0].IsRevoked || listed.Links[0].UseCount != 2 || listed.Links[2].Secret != once.Secret {
			f.Errorf("the links are %v, expected the revoked one with two uses first, and the used one last", listed.Links)
		}

		clerkLink := f.createLink(serverB, f.addModerator(serverB, "clerk"), &pb.CreateGuestLinkRequest{})
		f.redeem(clerkLink, "before")
		_, err = f.chair.Rooms.SetPowerLevel(f.Context(), &pb.SetPowerLevelRequest{RoomId: f.roomID, UserId: f.formatUserID(serverB, "clerk")})
		f.requireNoError(err)
		time.Sleep(time.Second)
		requireRefusal(clerkLink, pb.DenialCause_DENIAL_CAUSE_LINK_REVOKED)
	})
}

func TestLinkAdmitsNobodyWhileItsCreatorIsSuspended(t *testing.T) {
	simulateGuests(t, func(f guestFixture) {
		link := f.createChairLink()
		f.changeSetting("guest_rule", "direct")
		inside := f.redeem(link, "inside").startDevice().waitJoined()
		f.suspendUser(creatorName)
		_, err := f.tryRedeem(link, "refused")
		f.requireDenial(err, pb.DenialCause_DENIAL_CAUSE_LINK_REVOKED)
		_, err = f.newOperatorClient(serverA).SetAccess(f.Context(), &pb.SetAccessRequest{UserId: f.formatUserID(serverA, creatorName)})
		f.requireNoError(err)
		late := f.redeem(link, "late").startDevice().waitJoined()
		f.waitUntil(2*time.Second, f.verifyCall(inside, late))
	})
}

func TestOnlyModeratorsOfVersion4UseTheWaitingRoom(t *testing.T) {
	simulateGuests(t, func(f guestFixture) {
		link := f.createChairLink()
		f.join(serverA, "resident")
		guest, _ := f.addGuest(link, "guest")
		old, err := f.chair.Rooms.CreateRoom(f.Context(), &pb.CreateRoomRequest{RoomVersion: event.RoomVersion3})
		f.requireNoError(err)
		for roomID, caller := range map[string]*client.Services{f.roomID: f.newUserServices(serverA, "resident"), old.RoomId: f.chair} {
			errs := make([]error, 5)
			_, errs[0] = caller.Guests.CreateGuestLink(f.Context(), &pb.CreateGuestLinkRequest{RoomId: roomID})
			_, errs[1] = caller.Guests.ListGuestLinks(f.Context(), &pb.ListGuestLinksRequest{RoomId: roomID})
			_, errs[2] = caller.Guests.RevokeGuestLink(f.Context(), &pb.RevokeGuestLinkRequest{RoomId: roomID, LinkId: link.LinkId})
			_, errs[3] = caller.Guests.ListKnocks(f.Context(), &pb.ListKnocksRequest{RoomId: roomID})
			_, errs[4] = caller.Guests.AdmitKnocks(f.Context(), &pb.AdmitKnocksRequest{RoomId: roomID, All: true})
			for index, err := range errs {
				if getRefusal(err).GetCode() != pb.ErrorCode_ERROR_CODE_FORBIDDEN {
					f.Errorf("request %d returned %v, expected FORBIDDEN", index, err)
				}
			}
		}
		errs := make([]error, 4)
		_, errs[0] = f.chair.Rooms.InviteUser(f.Context(), &pb.InviteUserRequest{RoomId: f.roomID, UserId: guest.id})
		_, errs[1] = f.chair.Rooms.SetPowerLevel(f.Context(), &pb.SetPowerLevelRequest{RoomId: f.roomID, UserId: guest.id, Level: 50})
		_, errs[2] = f.chair.Guests.AdmitKnocks(f.Context(), &pb.AdmitKnocksRequest{RoomId: f.roomID})
		_, errs[3] = f.newUserServices(serverA, "anyone").Guests.RedeemGuestLink(f.Context(), &pb.RedeemGuestLinkRequest{RoomId: f.roomID, Secret: link.Secret, Name: "\u200b "})
		for index, err := range errs {
			if getRefusal(err).GetCode() != pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT {
				f.Errorf("request %d returned %v, expected INVALID_ARGUMENT", index, err)
			}
		}
	})
}

func TestAdmissionSurvivesReloadsRejoinsAndFaults(t *testing.T) {
	faults := map[string]func(guestFixture){
		"none":     func(guestFixture) {},
		"restart":  func(f guestFixture) { f.restartServer(serverB, nil) },
		"wipe":     func(f guestFixture) { f.restartServer(serverB, (*Server).WipeData) },
		"no chair": func(f guestFixture) { f.Servers[serverA].CutPower() },
	}
	t.Parallel()
	for name, injectFault := range faults {
		for _, rule := range []pb.JoinRule{pb.JoinRule_JOIN_RULE_PUBLIC, pb.JoinRule_JOIN_RULE_INVITE} {
			t.Run(fmt.Sprint(name, " ", rule), func(t *testing.T) {
				simulateGuests(t, func(f guestFixture) {
					c, clerk := f.join(serverC, "c"), f.addModerator(serverB, "clerk")
					time.Sleep(time.Second)
					f.changeJoinRule(rule)
					time.Sleep(time.Second)
					link := f.createLink(serverB, clerk, &pb.CreateGuestLinkRequest{})
					reloading, reloaded := f.addGuest(link, "reloading")
					_, rejoining := f.addGuest(link, "rejoining")
					f.waitUntil(2*time.Second, f.verifyCall(c, reloaded, rejoining))
					reloaded.hangUp()
					expiredID := rejoining.GetMembershipID()
					rejoining.disconnect()
					time.Sleep(5 * time.Minute)
					injectFault(f)
					f.Network.HealAll()
					time.Sleep(limits.ConvergenceTimeout)
					f.waitUntil(limits.ConvergenceTimeout, f.verifyCall(c, reloading.knock().enter(), rejoining))
					if rejoining.GetMembershipID() == expiredID {
						f.Error("the guest's lease has not fired")
					}
				})
			})
		}
	}
}

func TestKnocksAndAdmissionsSurviveAFailover(t *testing.T) {
	simulateNodes(t, func(nodes *nodeFixture) {
		f := newGuestFixture(nodes.fixture)
		link, clerk := f.createChairLink(), f.addModerator(serverB, "clerk")
		admitted, waiting := f.redeem(link, "admitted").knock(), f.redeem(link, "waiting").knock()
		f.admit(clerk, admitted)
		nodes.nodes[0].CutPower()
		time.Sleep(limits.KnockLease) // The knocker's node is silent, so its request must time out.
		f.requireNoError(f.verifyKnocks(clerk, "waiting")())
		late := f.redeem(link, "late").knock()
		f.admit(clerk, waiting, late)
		members := nodes.devices[3:]
		for index, guest := range []*knocker{admitted, waiting, late} {
			f.requireNoError(guest.waitForAnswer(time.Second))
			members = append(members, f.startDevice(deviceOptions{nodeIndex: 1 + index%2, id: guest.name, user: guest.user}).waitJoined())
		}
		f.waitUntil(2*time.Second, verifyDevices(members...))
	})
}

// P8. The pause begins before or after the one probe of a knock's wait.
func TestKnockerOnAPausedNodeLearnsOfItsAdmissionInTime(t *testing.T) {
	t.Parallel()
	for _, pauseDelay := range []time.Duration{0, 6500 * time.Millisecond} {
		t.Run(pauseDelay.String(), func(t *testing.T) {
			simulateNodes(t, func(f *nodeFixture) {
				guests := newGuestFixture(f.fixture)
				guest := guests.redeem(guests.createChairLink(), "guest")
				guest.services = f.newNodeServices(1, f.issueToken(serverA, guest.user))
				guest.knock()
				f.waitUntil(time.Second, guests.verifyKnocks(guests.chair, "guest"))
				time.Sleep(pauseDelay)
				f.requireNoError(f.nodes[1].Pause())
				defer f.nodes[1].host.Resume()
				guests.admit(guests.chair, guest)
				admittedAt := time.Now()
				f.requireNoError(guest.waitForAnswer(time.Minute))
				if delay := time.Since(admittedAt); delay > limits.ConvergenceTimeout {
					f.Errorf("the knocker learnt of its admission after %v", delay)
				}
			})
		})
	}
}

func TestModerationVoidsAnAdmission(t *testing.T) {
	actions := map[string]func(guestFixture, *knocker) error{
		"end of the call": func(f guestFixture, _ *knocker) error {
			_, err := f.chair.Rooms.EndCall(f.Context(), &pb.EndCallRequest{RoomId: f.roomID})
			return err
		},
		"removal": func(f guestFixture, guest *knocker) error {
			_, err := f.chair.Rooms.RemoveFromCall(f.Context(), &pb.RemoveFromCallRequest{RoomId: f.roomID, UserId: guest.id, DeviceId: guest.name})
			return err
		},
		"expiry": func(f guestFixture, _ *knocker) error {
			f.skipTime(serverB, limits.AdmissionLifetime)
			return nil
		},
	}
	t.Parallel()
	for name, act := range actions {
		for _, isPresent := range []bool{true, false} {
			t.Run(fmt.Sprint(name, " present=", isPresent), func(t *testing.T) {
				simulateGuests(t, func(f guestFixture) {
					guest, joined := f.addGuest(f.createLink(serverB, f.addModerator(serverB, "clerk"), &pb.CreateGuestLinkRequest{}), "guest")
					if !isPresent {
						joined.hangUp()
						time.Sleep(2 * time.Minute)
					}
					time.Sleep(time.Second)
					f.requireNoError(act(f, guest))
					time.Sleep(time.Second)
					guest.requireRefusedJoin(denialMustKnock)
					f.admit(f.chair, guest.knock())
					f.waitUntil(time.Second, f.verifyCall(guest.enter()))
				})
			})
		}
	}
}

func TestBannedGuestWhoRedeemsAgainWaits(t *testing.T) {
	simulateGuests(t, func(f guestFixture) {
		link, clerk := f.createChairLink(), f.addModerator(serverB, "clerk")
		a, c := f.join(serverA, "a"), f.join(serverC, "c")
		guest, banned := f.addGuest(link, "heckler")
		f.waitUntil(2*time.Second, f.verifyCall(a, c, banned))
		eventCount := f.countControlEvents()
		response, err := clerk.Rooms.BanUser(f.Context(), &pb.BanUserRequest{RoomId: f.roomID, UserId: guest.id})
		if f.requireNoError(err); response.Receipt.Moderation.EndedMembershipCount != 1 || !response.Receipt.Moderation.IsKnownUser {
			f.Errorf("the ban's result is %v, expected one ended membership", response.Receipt.Moderation)
		}
		f.waitUntil(2*time.Second, f.verifyCall(a, c))
		f.requireDenial(banned.GetState().Err, denialBanned)
		f.waitUntil(limits.KeyValidity, func() error { return banned.verifyLockout(a, c) })
		f.restartServer(serverA, nil)
		guest.requireRefusedJoin(denialBanned)
		f.requireDenial(guest.knock().waitForAnswer(time.Second), denialBanned)

		again := f.redeem(link, "again").knock()
		again.requireRefusedJoin(denialMustKnock)
		f.waitUntil(limits.ConvergenceTimeout, f.verifyKnocks(clerk, "again"))
		_, err = clerk.Rooms.BanUser(f.Context(), &pb.BanUserRequest{RoomId: f.roomID, UserId: again.id})
		f.requireNoError(errors.Join(err, f.verifyKnocks(clerk)()))
		f.requireDenial(again.waitForAnswer(limits.KnockPollTimeout+time.Second), denialBanned)
		_, err = clerk.Rooms.UnbanUser(f.Context(), &pb.UnbanUserRequest{RoomId: f.roomID, UserId: again.id})
		f.requireNoError(err)
		f.admit(clerk, again.knock())
		f.waitUntil(2*time.Second, f.verifyCall(a, c, again.enter()))
		if count := f.countControlEvents(); count != eventCount+4 {
			f.Errorf("the room has %d control events, expected the %d from before, two bans, the binding removal of the first and one unban", count, eventCount)
		}

		// A kicked account could enter a public room as a member.
		_, err = clerk.Rooms.KickUser(f.Context(), &pb.KickUserRequest{RoomId: f.roomID, UserId: again.id})
		f.requireNoError(err)
		again.requireRefusedJoin(pb.DenialCause_DENIAL_CAUSE_KICKED)
	})
}

// The guests' server does not learn of the rule, so the other servers must apply it.
func TestEveryServerAppliesTheGuestRule(t *testing.T) {
	simulateGuests(t, func(f guestFixture) {
		link := f.createLink(serverB, f.addModerator(serverB, "clerk"), &pb.CreateGuestLinkRequest{})
		a, c := f.join(serverA, "a"), f.join(serverC, "c")
		_, admitted := f.addGuest(link, "admitted")
		waiting := f.redeem(link, "waiting").knock()
		f.changeSetting("guest_rule", "direct")
		f.requireNoError(waiting.waitForAnswer(time.Second))
		direct := f.redeem(link, "direct")
		directDevice := direct.startDevice().waitJoined()
		f.waitUntil(2*time.Second, f.verifyCall(a, c, admitted, directDevice))
		f.cutServer(serverB)
		f.changeSetting("guest_rule", "knock")
		f.requireThroughout(time.Second, func() error {
			if roster := c.listRoster(); fmt.Sprint(roster) != "[a admitted c direct]" {
				return fmt.Errorf("the roster of c is %v", roster)
			}
			return nil
		})
		f.changeSetting("guest_rule", "refused")
		f.waitUntil(time.Second, func() error { return f.verifyRosters(a, c) })
		f.Network.HealAll()
		time.Sleep(2 * limits.ConvergenceTimeout)
		f.requireDenial(admitted.GetState().Err, pb.DenialCause_DENIAL_CAUSE_GUESTS_REFUSED)
		_, err := f.tryRedeem(link, "late")
		f.requireDenial(err, pb.DenialCause_DENIAL_CAUSE_GUESTS_REFUSED)
		f.changeSetting("guest_rule", "")
		time.Sleep(time.Second)
		direct.requireRefusedJoin(denialMustKnock)
	})
}

func TestLockHoldsAgainstLinksKnocksAndAdmissions(t *testing.T) {
	simulateGuests(t, func(f guestFixture) {
		clerk := f.addModerator(serverB, "clerk")
		link, c := f.createLink(serverB, clerk, &pb.CreateGuestLinkRequest{}), f.join(serverC, "c")
		inside, insideDevice := f.addGuest(link, "inside")
		unused, waiting, concurrent := f.redeem(link, "unused").knock(), f.redeem(link, "waiting").knock(), f.redeem(link, "concurrent").knock()
		f.admit(f.chair, unused)
		f.waitUntil(time.Second, f.verifyKnocks(f.chair, "waiting", "concurrent"))

		f.cutServer(serverB)
		f.changeJoinRule(pb.JoinRule_JOIN_RULE_INVITE)
		f.requireNoError(f.verifyKnocks(f.chair)())
		f.admit(clerk, concurrent)
		concurrent.enter()
		f.Network.HealAll()
		f.requireDenial(waiting.waitForAnswer(limits.ConvergenceTimeout), denialLocked)
		time.Sleep(limits.ConvergenceTimeout)
		f.requireNoError(f.verifyCall(c, insideDevice)())
		unused.requireRefusedJoin(denialLocked)
		concurrent.requireRefusedJoin(denialLocked)
		_, err := f.tryRedeem(link, "late")
		f.requireDenial(err, denialLocked)
		insideDevice.hangUp()
		insideDevice = inside.knock().enter()

		// A link under the lock passes it, also after the lock is repeated, but not the next one.
		later := f.createLink(serverB, clerk, &pb.CreateGuestLinkRequest{})
		invited, invitedDevice := f.addGuest(later, "invited")
		f.changeJoinRule(pb.JoinRule_JOIN_RULE_INVITE)
		f.changeSetting("guest_rule", "direct")
		time.Sleep(time.Second)
		f.waitUntil(2*time.Second, f.verifyCall(c, insideDevice, invitedDevice, f.redeem(later, "direct").startDevice().waitJoined()))
		waiting.requireRefusedJoin(denialLocked)
		invitedDevice.hangUp()
		time.Sleep(2 * time.Minute)
		f.changeJoinRule(pb.JoinRule_JOIN_RULE_PUBLIC)
		f.changeJoinRule(pb.JoinRule_JOIN_RULE_INVITE)
		time.Sleep(time.Second)
		invited.requireRefusedJoin(denialLocked)
	})
}

func TestAccountsKnockAtAnInviteOnlyRoom(t *testing.T) {
	simulate(t, Options{ServerCount: 3, RoundTrip: defaultRoundTrip}, func(base *fixture) {
		f := newGuestFixture(base)
		created, err := f.chair.Rooms.CreateRoom(f.Context(), &pb.CreateRoomRequest{})
		f.requireNoError(err)
		f.roomID = created.RoomId
		clerk := f.addModerator(serverB, "clerk")
		clerkDevice := f.join(serverB, "clerk")
		local, outside, other := f.newKnocker(serverA, "local", "local"), f.newKnocker(serverC, "outside", "outside"), f.newKnocker(serverC, "other", "other")
		f.requireDenial(local.knock().waitForAnswer(time.Second), denialLocked)
		f.requireDenial(outside.knock().waitForAnswer(time.Second), denialLocked)

		f.changeSetting("knock_when_locked", "true")
		outside.requireRefusedJoin(denialMustKnock)
		local.knock()
		outside.knock()
		other.knock()
		time.Sleep(2 * limits.KnockLease)
		if _, err := f.readHistory(serverC); err == nil && len(f.listEvents(serverC, "")) > 0 {
			f.Error("the server of a knocker has events of the room")
		}
		f.admit(clerk, local, outside)
		members := []*device{clerkDevice, local.enter(), outside.enter()}
		f.waitUntil(2*time.Second, f.verifyCall(members...))
		other.requireRefusedJoin(denialMustKnock)
		f.requireNoError(f.verifyKnocks(f.chair, "")())
		if _, err := outside.services.Rooms.JoinRoom(f.Context(), &pb.JoinRoomRequest{RoomId: f.roomID}); getRefusal(err).GetCode() != pb.ErrorCode_ERROR_CODE_FORBIDDEN {
			f.Errorf("JoinRoom after an admission returned %v, expected FORBIDDEN", err)
		}

		// An admission through a lock lasts while its moderator does.
		f.admit(f.chair, other)
		otherDevice := other.enter()
		_, err = f.chair.Rooms.SetPowerLevel(f.Context(), &pb.SetPowerLevelRequest{RoomId: f.roomID, UserId: f.formatUserID(serverB, "clerk")})
		f.requireNoError(err)
		f.waitUntil(2*time.Second, f.verifyCall(clerkDevice, otherDevice))
		outside.requireRefusedJoin(denialMustKnock)
	})
}

func TestFloodOfGuestsIsLimitedAndDelaysNoCall(t *testing.T) {
	simulateGuests(t, func(f guestFixture) {
		link, other := f.createChairLink(), f.createChairLink()
		members := []*device{f.join(serverA, "a"), f.join(serverB, "b")}
		anyone := f.newUserServices(serverA, "anyone")
		ctx, stop := context.WithCancelCause(f.Context())
		defer stop(nil)
		for range 200 {
			go func() {
				for ctx.Err() == nil {
					if _, err := anyone.Guests.RedeemGuestLink(ctx, &pb.RedeemGuestLinkRequest{RoomId: f.roomID, Secret: link.Secret, Name: "flood"}); err != nil {
						stop(err)
					}
				}
			}()
		}
		f.waitUntil(time.Second, f.verifyCall(members...))
		for startedAt := time.Now(); ctx.Err() == nil && time.Since(startedAt) < time.Minute; time.Sleep(100 * time.Millisecond) {
			f.requireNoError(verifyMedia(members, members))
		}
		if refusal := getRefusal(context.Cause(ctx)); refusal.GetCode() != pb.ErrorCode_ERROR_CODE_RATE_LIMITED || refusal.RetryAfterMs == 0 {
			f.Fatalf("the flood ended with %v, expected RATE_LIMITED with a retry hint", context.Cause(ctx))
		}
		_, guest := f.addGuest(other, "resident")
		f.waitUntil(time.Second, f.verifyCall(append(members, guest)...))
	})
}

// Each such leave is a write, also from a guest whom nobody has admitted.
func TestGuestsOfALinkShareOneLimitOfUnjoinedLeaves(t *testing.T) {
	simulateGuests(t, func(f guestFixture) {
		link := f.createChairLink()
		var senders []*rawDevice
		for range 100 {
			senders = append(senders, f.connectRawDevice(serverA, f.redeem(link, "flood").user))
		}
		for _, sender := range senders {
			for keyNumber := range 30 {
				f.requireNoError(sender.send(f.newLeave(keyNumber)))
			}
		}
		for _, sender := range senders {
			for range 30 {
				if strings.Contains(sender.readReply().GetError().GetMessage(), "guest link "+link.LinkId) {
					return
				}
			}
		}
		f.Error("no leave was refused for the link's limit")
	})
}

func TestExpiredLinksAndDecisionsAreDeleted(t *testing.T) {
	simulateGuests(t, func(f guestFixture) {
		brief := f.createLink(serverA, f.chair, &pb.CreateGuestLinkRequest{LifetimeSeconds: 3600})
		f.createChairLink()
		f.changeSetting("guest_rule", "direct")
		var guests []*knocker
		for range 300 { // More than one step of a sweep reads.
			guests = append(guests, f.redeem(brief, "guest"))
		}
		requireStored := func(linkCount, decisionCount int) {
			f.Helper()
			listed, err := f.chair.Guests.ListGuestLinks(f.Context(), &pb.ListGuestLinksRequest{RoomId: f.roomID})
			f.requireNoError(err)
			storedCount := 0
			for _, guest := range guests {
				exported, err := f.newOperatorClient(serverA).ListUserEvents(f.Context(), &pb.ListUserEventsRequest{UserId: guest.id})
				f.requireNoError(err)
				storedCount += len(exported.KnockDecisions)
			}
			if len(listed.Links) != linkCount || storedCount != decisionCount {
				f.Fatalf("the server has %d links and %d decisions, expected %d and %d", len(listed.Links), storedCount, linkCount, decisionCount)
			}
		}
		time.Sleep(11 * time.Minute)
		requireStored(2, len(guests))
		f.skipTime(serverA, time.Hour+limits.GuestTokenLifetime)
		time.Sleep(11 * time.Minute)
		f.requireNoError(f.Servers[serverA].SetClockOffset(0))
		requireStored(2, len(guests)) // A wrong wall clock deletes nothing.
		for _, server := range f.Servers {
			server.Crash() // The elapsed clock counts this downtime.
		}
		time.Sleep(time.Hour + limits.GuestTokenLifetime)
		for _, server := range f.Servers {
			f.requireNoError(server.Start())
		}
		time.Sleep(11 * time.Minute)
		requireStored(1, 0)
	})
}

func listMethods() (methods []protoreflect.MethodDescriptor) {
	protoregistry.GlobalFiles.RangeFilesByPackage("rollcall.v1", func(file protoreflect.FileDescriptor) bool {
		for serviceIndex := range file.Services().Len() {
			for index, all := 0, file.Services().Get(serviceIndex).Methods(); index < all.Len(); index++ {
				methods = append(methods, all.Get(index))
			}
		}
		return true
	})
	return methods
}

// P9, for every RPC and device message of the protocol, later ones included.
func TestGuestTokenOpensOneRoomAndNothingElse(t *testing.T) {
	permitted := []protoreflect.Name{"WatchAdmission", "WithdrawKnock", "GetRoom", "GetRoster", "GetSfuTicket", "ListHands"}
	simulateGuests(t, func(f guestFixture) {
		guest, _ := f.addGuest(f.createChairLink(), "guest")
		ownRoomID, endpoint := f.roomID, f.GetEndpoint(serverA)
		f.createRoom()
		isRefusedForToken := func(method protoreflect.MethodDescriptor, roomID string) bool {
			body := "{}"
			if method.Input().Fields().ByName("room_id") != nil {
				body = fmt.Sprintf(`{"roomId": %q}`, roomID)
			}
			request, err := http.NewRequestWithContext(f.Context(), http.MethodPost, fmt.Sprintf("%s/%s/%s", endpoint.URL, method.Parent().FullName(), method.Name()), strings.NewReader(body))
			f.requireNoError(err)
			request.Header = http.Header{"Content-Type": {"application/json"}, "Authorization": {"Bearer " + f.issueToken(serverA, guest.user)}}
			response, err := endpoint.HTTPClient.Do(request)
			f.requireNoError(err)
			defer response.Body.Close()
			answer, err := io.ReadAll(response.Body)
			f.requireNoError(err)
			f.Logf("%s: %d %s", method.Name(), response.StatusCode, answer)
			return response.StatusCode == http.StatusUnauthorized || response.StatusCode == http.StatusNotFound ||
				response.StatusCode == http.StatusForbidden && strings.Contains(string(answer), "token")
		}
		for _, method := range listMethods() {
			if method.Name() == "RedeemGuestLink" {
				continue
			}
			time.Sleep(time.Second) // The account has a request rate.
			if !isRefusedForToken(method, f.roomID) {
				f.Errorf("%s accepts a guest's token for another room", method.FullName())
			}
			if isPermitted := !isRefusedForToken(method, ownRoomID); isPermitted != slices.Contains(permitted, method.Name()) {
				f.Errorf("%s accepts a guest's token for its own room: %t", method.FullName(), isPermitted)
			}
		}

		raw, bodies := f.connectRawDevice(serverA, guest.user), (&pb.ClientMessage{}).ProtoReflect().Descriptor().Oneofs().ByName("body").Fields()
		for index := range bodies.Len() {
			message, body := &pb.ClientMessage{RequestId: 1}, bodies.Get(index)
			if roomField := body.Message().Fields().ByName("room_id"); roomField != nil {
				message.ProtoReflect().Mutable(body).Message().Set(roomField, protoreflect.ValueOfString(f.roomID))
				if refusal := raw.request(message); refusal.GetCode() != pb.ErrorCode_ERROR_CODE_FORBIDDEN || !strings.Contains(refusal.Message, "token") {
					f.Errorf("the message %s for another room returned %v, expected a refusal of the token", body.Name(), refusal)
				}
			}
		}
	})
}
