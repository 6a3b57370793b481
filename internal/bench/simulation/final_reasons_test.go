package simulation

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/bench/memnet"
	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

var errMembershipReturned = errors.New("a membership has returned after a final reason")

func isFinalReason(reason pb.LeaveReason) bool {
	return !slices.Contains([]pb.LeaveReason{pb.LeaveReason_LEAVE_REASON_UNSPECIFIED, pb.LeaveReason_LEAVE_REASON_ENTRY_EXPIRED, pb.LeaveReason_LEAVE_REASON_OUT_OF_VIEW}, reason)
}

// verifyEndIsFinal fails if d has added a membership of the device subjectID after its removal with a final reason (P3).
func (d *device) verifyEndIsFinal(subjectID string) error {
	reasons := map[client.MembershipID]pb.LeaveReason{}
	for _, change := range d.getObservations().changes {
		switch reason, hasEnded := reasons[change.Member.ID]; {
		case change.Member.DeviceID != subjectID:
		case hasEnded && change.Kind == client.MemberAdded:
			return fmt.Errorf("%w: device %s added %s again after %v", errMembershipReturned, d.id, subjectID, reason)
		case change.Kind == client.MemberRemoved && isFinalReason(change.Reason):
			reasons[change.Member.ID] = change.Reason
		}
	}
	return nil
}

func (f *fixture) readMembershipState(server int, id client.MembershipID) *pb.MembershipState {
	f.Helper()
	response, err := f.newAdminClient(server).Admin.GetMembershipStates(f.Context(), &pb.GetMembershipStatesRequest{RoomId: f.roomID, MembershipIds: [][]byte{id[:]}})
	f.requireNoError(err)
	return response.States[0]
}

// requireFinalReason checks that each of servers reports the end of the membership id.
func (f *fixture) requireFinalReason(id client.MembershipID, servers ...int) {
	f.Helper()
	for _, server := range servers {
		if state := f.readMembershipState(server, id); state.IsListed || !isFinalReason(state.LeaveReason) {
			f.Fatalf("server %d has the state {%v}, expected a final reason", server, state)
		}
	}
}

func (f guestFixture) changeSettingAs(moderator *client.Services, name, value string) error {
	_, err := moderator.Rooms.SetRoomSetting(f.Context(), &pb.SetRoomSettingRequest{RoomId: f.roomID, Name: name, Value: value})
	return err
}

func (f guestFixture) kickUser(moderator *client.Services, userID string) error {
	_, err := moderator.Rooms.KickUser(f.Context(), &pb.KickUserRequest{RoomId: f.roomID, UserId: userID})
	return err
}

// callExclusions has the requests by which a moderator ends the memberships of a user.
var callExclusions = map[string]func(f guestFixture, moderator *client.Services, userID string) error{
	"ban":  guestFixture.banUser,
	"kick": guestFixture.kickUser,
	"removal": func(f guestFixture, moderator *client.Services, userID string) error {
		_, err := moderator.Rooms.RemoveFromCall(f.Context(), &pb.RemoveFromCallRequest{RoomId: f.roomID, UserId: userID})
		return err
	},
	"end of the call": func(f guestFixture, moderator *client.Services, _ string) error {
		_, err := moderator.Rooms.EndCall(f.Context(), &pb.EndCallRequest{RoomId: f.roomID})
		return err
	},
	"closing": func(f guestFixture, moderator *client.Services, _ string) error {
		return f.changeSettingAs(moderator, "join_call_level", "50")
	},
}

// P3: the owner demotes the moderator on the member's server, which is cut off. P6: the device rejoins, and a device that has joined
// after the demotion keeps its membership.
func TestRevokedExclusionEndsTheMembershipAndNotTheStay(t *testing.T) {
	t.Parallel()
	for name, exclude := range callExclusions {
		for version, simulateVersion := range map[int]func(*testing.T, int, func(*fixture)){3: simulateMemberRoom, 4: simulateRoom} {
			if version == 3 && name == "closing" {
				continue
			}
			t.Run(fmt.Sprintf("%s/version=%d", name, version), func(t *testing.T) {
				simulateVersion(t, 3, func(base *fixture) {
					f := newGuestFixture(base)
					deputy, member := f.addModerator(serverB, "deputy"), f.join(serverA, "member")
					f.addModerator(serverC, "observer")
					observer, id := f.join(serverC, "observer"), member.GetMembershipID()
					time.Sleep(limits.GracePeriod)
					f.cutServer(serverA)
					f.requireNoError(errors.Join(exclude(f, deputy, member.client.GetUserID()), f.changeLevel(f.chair, f.formatUserID(serverB, "deputy"), 0)))
					_, err := member.Update(f.Context(), true, []byte("its entry now follows the demotion"))
					f.requireNoError(err)
					later := f.startDevice(deviceOptions{server: serverA, id: "later", user: "member"}).waitJoined()
					time.Sleep(time.Second)
					f.requireFinalReason(id, serverB, serverC)
					f.Network.HealAll()
					// The SDK ignores the return of a leaver, so the observer cannot show a brief one.
					for healedAt := time.Now(); time.Since(healedAt) < 2*limits.ConvergenceTimeout; time.Sleep(50 * time.Millisecond) {
						if f.readMembershipState(serverB, id).IsListed || f.readMembershipState(serverC, id).IsListed {
							f.Fatalf("%v after the heal, the membership is listed again", time.Since(healedAt))
						}
					}
					f.requireFinalReason(id, serverA, serverB, serverC)
					f.requireNoError(errors.Join(observer.verifyEndIsFinal("member"), verifyMedia([]*device{member}, []*device{later})))
					f.requireSameMembership(later)
				})
			})
		}
	}
}

// guestExclusions has the ways to exclude a guest of serverB whom deputy has admitted behind a lock, and to reverse that.
var guestExclusions = map[string]func(f guestFixture, guestID string, isReversal bool) error{
	"ban": func(f guestFixture, guestID string, isReversal bool) error {
		if isReversal {
			return f.unbanUser(f.chair, guestID)
		}
		return f.banUser(f.chair, guestID)
	},
	"guest_rule": func(f guestFixture, _ string, isReversal bool) error {
		return f.changeSettingAs(f.chair, "guest_rule", map[bool]string{false: "refused"}[isReversal])
	},
	"closing": func(f guestFixture, _ string, isReversal bool) error {
		return f.changeSettingAs(f.chair, "join_call_level", map[bool]string{false: "50"}[isReversal])
	},
	"admitter's demotion": func(f guestFixture, _ string, isReversal bool) error {
		return f.changeLevel(f.chair, f.formatUserID(serverA, "deputy"), map[bool]int64{true: 50}[isReversal])
	},
	"server user's kick": func(f guestFixture, _ string, isReversal bool) error {
		if isReversal {
			_, err := f.chair.Rooms.InviteUser(f.Context(), &pb.InviteUserRequest{RoomId: f.roomID, UserId: f.formatUserID(serverB, "=server")})
			return err
		}
		return f.kickUser(f.chair, f.formatUserID(serverB, "=server"))
	},
}

// P3, P9: with a fault, the guest's server learns of the exclusion only together with its reversal.
func TestReversedExclusionReturnsNeitherAGuestNorItsAdmission(t *testing.T) {
	t.Parallel()
	for name, change := range guestExclusions {
		for _, fault := range []string{"none", "cut", "restart"} {
			t.Run(name+"/"+fault, func(t *testing.T) {
				simulateGuests(t, func(f guestFixture) {
					chair, deputy, host := f.join(serverA, creatorName), f.addModerator(serverA, "deputy"), f.addModerator(serverB, "host")
					f.changeJoinRule(pb.JoinRule_JOIN_RULE_INVITE)
					time.Sleep(time.Second)
					guest := f.redeem(f.createLink(serverB, host, &pb.CreateGuestLinkRequest{}), "guest").knock()
					f.admit(deputy, guest)
					visit := guest.enter()
					id := visit.GetMembershipID()
					time.Sleep(limits.GracePeriod)
					switch fault {
					case "cut":
						f.cutServer(serverB)
					case "restart":
						f.Servers[serverB].Crash()
					}
					f.requireNoError(change(f, guest.id, false))
					f.requireFinalReason(id, serverA)
					time.Sleep(time.Second)
					f.requireNoError(change(f, guest.id, true))
					if f.Network.HealAll(); fault == "restart" {
						f.requireNoError(f.Servers[serverB].Start())
					}
					time.Sleep(2 * limits.ConvergenceTimeout)
					f.requireFinalReason(id, serverA, serverB)
					if state := visit.GetState(); state.Phase != client.Ended {
						f.Errorf("the guest has the state %+v, expected its end", state)
					}
					f.requireNoError(errors.Join(chair.verifyEndIsFinal("guest"), f.verifyCall(chair)()))
					guest.requireRefusedJoin(denialMustKnock)
					f.admit(deputy, guest.knock())
					f.waitUntil(2*time.Second, f.verifyCall(chair, guest.enter()))
				})
			})
		}
	}
}

// The member joins while the chair's server is cut off and locked. serverC gets the lock before the unlock, and serverB both at once.
func TestReversedLockEndsNoConcurrentJoiner(t *testing.T) {
	simulateGuests(t, func(f guestFixture) {
		chair, early, observer := f.join(serverA, creatorName), f.join(serverB, "early"), f.join(serverC, "observer")
		time.Sleep(limits.GracePeriod)
		f.cutServer(serverA)
		f.changeJoinRule(pb.JoinRule_JOIN_RULE_INVITE)
		member := f.join(serverB, "member")
		time.Sleep(time.Second)
		f.cutServer(serverB)
		f.Network.Heal(f.Servers[serverC].Name, f.Servers[serverA].Name)
		time.Sleep(12 * time.Second)
		if state := f.readMembershipState(serverC, member.GetMembershipID()); state.IsListed || isFinalReason(state.LeaveReason) {
			f.Errorf("the locked server has the state {%v}, expected neither a listing nor a final reason", state)
		}
		f.changeJoinRule(pb.JoinRule_JOIN_RULE_PUBLIC)
		time.Sleep(time.Second)
		f.Network.HealAll()
		time.Sleep(2 * limits.ConvergenceTimeout)
		f.requireNoError(errors.Join(observer.verifyEndIsFinal("member"), f.verifyCall(chair, early, observer, member)()))
		f.requireSameMembership(member)
	})
}

// P6: serverA has the member's entry before the opening that admits it, when its owner changes another setting.
func TestUnrelatedSettingRemovesNoMemberWhoseAdmissionIsInTransit(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{70 * time.Millisecond, 120 * time.Millisecond, 200 * time.Millisecond} {
		t.Run(delay.String(), func(t *testing.T) {
			simulateGuests(t, func(f guestFixture) {
				clerk := f.addModerator(serverC, "clerk")
				f.addModerator(serverB, "usher")
				members := []*device{f.join(serverA, creatorName), f.join(serverB, "usher"), f.join(serverC, "clerk")}
				f.changeSetting("join_call_level", "50")
				time.Sleep(limits.GracePeriod)
				f.Network.SetConditions(f.Servers[serverA].Name, f.Servers[serverC].Name, memnet.Conditions{Latency: 400 * time.Millisecond})
				time.Sleep(3 * time.Second)
				opened := make(chan error)
				go func() { opened <- f.changeSettingAs(clerk, "join_call_level", "") }()
				time.Sleep(100 * time.Millisecond)
				member := f.startDevice(deviceOptions{server: serverB, id: "member"})
				time.Sleep(delay)
				f.changeSetting("lobby_shows_names", "true")
				f.requireNoError(<-opened)
				time.Sleep(limits.ConvergenceTimeout)
				f.requireNoError(f.verifyCall(append(members, member)...)())
				f.requireSameMembership(member)
			})
		})
	}
}
