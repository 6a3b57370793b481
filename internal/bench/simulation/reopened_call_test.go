package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// P3: the member's server learns of an exclusion only together with its reversal.
func TestReversedExclusionReturnsNoMember(t *testing.T) {
	t.Parallel()
	for _, exclusion := range []string{"closed call", "ban"} {
		for _, fault := range []string{"pause", "cut"} {
			for _, reversingServer := range []int{serverA, serverC} {
				t.Run(fmt.Sprintf("%s/%s/reversing_server=%d", exclusion, fault, reversingServer), func(t *testing.T) {
					simulateRoom(t, 3, func(f *fixture) { verifyReversedExclusion(f, exclusion == "ban", fault == "pause", reversingServer) })
				})
			}
		}
	}
}

func verifyReversedExclusion(f *fixture, isBan, isPause bool, reversingServer int) {
	moderatorNames := map[int]string{serverA: creatorName, serverB: "clerk", serverC: "deputy"}
	var moderators []*device
	for server := range len(moderatorNames) {
		moderators = append(moderators, f.join(server, moderatorNames[server]))
		if server != serverA {
			_, err := f.newRoomClient(serverA, creatorName).SetPowerLevel(f.Context(), &pb.SetPowerLevelRequest{RoomId: f.roomID, UserId: f.formatUserID(server, moderatorNames[server]), Level: 50})
			f.requireNoError(err)
		}
	}
	member, userID := f.join(serverB, "member"), f.formatUserID(serverB, "member")
	time.Sleep(limits.GracePeriod)
	if isPause {
		f.requireNoError(f.Servers[serverB].Pause())
	} else {
		f.cutServer(serverB)
	}
	time.Sleep(5 * time.Second)
	excluding, reversing := f.newRoomClient(serverA, creatorName), f.newRoomClient(reversingServer, moderatorNames[reversingServer])
	var err error
	if isBan {
		_, err = excluding.BanUser(f.Context(), &pb.BanUserRequest{RoomId: f.roomID, UserId: userID})
	} else {
		_, err = excluding.SetRoomSetting(f.Context(), &pb.SetRoomSettingRequest{RoomId: f.roomID, Name: "join_call_level", Value: "50"})
	}
	f.requireNoError(err)
	time.Sleep(time.Second)
	if isBan {
		_, err = reversing.UnbanUser(f.Context(), &pb.UnbanUserRequest{RoomId: f.roomID, UserId: userID})
	} else {
		_, err = reversing.SetRoomSetting(f.Context(), &pb.SetRoomSettingRequest{RoomId: f.roomID, Name: "join_call_level"})
	}
	f.requireNoError(err)
	time.Sleep(time.Second)
	if f.Network.HealAll(); isPause {
		f.requireNoError(f.Servers[serverB].Resume())
	}
	time.Sleep(limits.ConvergenceTimeout)
	if state := member.GetState(); state.Phase != client.Ended {
		f.Errorf("the member has the state %+v, expected its end", state)
	}
	f.requireNoError(f.verifyCall(moderators...)())
	f.requireSameMembership(moderators...)
	for _, observer := range []*device{moderators[serverA], moderators[serverC]} {
		if count := observer.countChanges(client.MemberAdded, "member"); count != 1 {
			f.Errorf("device %s added the member %d times, expected 1", observer.id, count)
		}
	}
}

// P6: the closing and the opening precede the join, although its server learns of them later.
func TestLateClosingSparesTheNextMeeting(t *testing.T) {
	simulateRoom(t, 2, func(f *fixture) {
		_, err := f.newRoomClient(serverB, "member").JoinRoom(f.Context(), &pb.JoinRoomRequest{RoomId: f.roomID})
		f.requireNoError(err)
		chair := f.join(serverA, creatorName)
		time.Sleep(limits.GracePeriod)
		f.cutServer(serverB)
		f.setSetting("join_call_level", "50")
		f.setSetting("join_call_level", "")
		time.Sleep(limits.ConvergenceTimeout)
		member := f.join(serverB, "member")
		f.Network.HealAll()
		time.Sleep(limits.ConvergenceTimeout)
		f.requireThroughout(limits.ConvergenceTimeout, f.verifyCall(chair, member))
		f.requireSameMembership(member)
	})
}

// P3: a third server cannot date the join, but its home server spares it.
func TestClosingThatTheHomeServerDoesNotApplyHidesNoMemberForGood(t *testing.T) {
	simulateRoom(t, 3, func(f *fixture) {
		_, err := f.newRoomClient(serverA, creatorName).SetPowerLevel(f.Context(), &pb.SetPowerLevelRequest{RoomId: f.roomID, UserId: f.formatUserID(serverC, "deputy"), Level: 50})
		f.requireNoError(err)
		_, err = f.newRoomClient(serverB, "member").JoinRoom(f.Context(), &pb.JoinRoomRequest{RoomId: f.roomID})
		f.requireNoError(err)
		chair, deputy := f.join(serverA, creatorName), f.join(serverC, "deputy")
		time.Sleep(limits.GracePeriod)
		f.cutServer(serverA)
		f.setSetting("join_call_level", "50")
		f.setSetting("join_call_level", "")
		time.Sleep(limits.ConvergenceTimeout)
		member := f.join(serverB, "member")
		time.Sleep(time.Second)
		f.Network.HealAll()
		time.Sleep(limits.ConvergenceTimeout)
		f.requireThroughout(limits.ConvergenceTimeout, f.verifyCall(chair, deputy, member))
		f.requireSameMembership(member)
		if count := deputy.countChanges(client.MemberRemoved, "member"); count != 0 {
			f.Errorf("a device of the third server removed the member %d times, expected none (P6)", count)
		}
	})
}

// P3: the join follows both events. Its home server gets them at once, and the observer's server gets them apart.
func TestLateClosingEndsNoLaterJoinerOnAThirdServer(t *testing.T) {
	const serverD = 3
	simulateRoom(t, 4, func(f *fixture) {
		_, err := f.newRoomClient(serverB, "member").JoinRoom(f.Context(), &pb.JoinRoomRequest{RoomId: f.roomID})
		f.requireNoError(err)
		chair, observer, opener := f.join(serverA, creatorName), f.join(serverC, "observer"), f.join(serverD, "opener")
		f.setLevel(observer, 50)
		f.setLevel(opener, 50)
		time.Sleep(limits.GracePeriod)
		for _, server := range []int{serverB, serverC} {
			f.Network.Cut(f.Servers[server].Name, f.Servers[serverA].Name)
			f.Network.Cut(f.Servers[server].Name, f.Servers[serverD].Name)
		}
		f.setSetting("join_call_level", "50")
		time.Sleep(time.Second)
		f.cutServer(serverA)
		_, err = f.newRoomClient(serverD, "opener").SetRoomSetting(f.Context(), &pb.SetRoomSettingRequest{RoomId: f.roomID, Name: "join_call_level"})
		f.requireNoError(err)
		time.Sleep(limits.ConvergenceTimeout)
		member := f.join(serverB, "member")
		time.Sleep(time.Second)
		f.cutServer(serverB)
		f.Network.Heal(f.Servers[serverC].Name, f.Servers[serverA].Name)
		time.Sleep(5 * time.Second)
		f.Network.Heal(f.Servers[serverC].Name, f.Servers[serverD].Name)
		f.Network.Heal(f.Servers[serverA].Name, f.Servers[serverD].Name)
		time.Sleep(5 * time.Second)
		f.Network.HealAll()
		time.Sleep(2 * limits.ConvergenceTimeout)
		f.requireNoError(observer.verifyEndIsFinal("member"))
		f.requireNoError(f.verifyCall(chair, observer, opener, member)())
		f.requireSameMembership(member)
	})
}

// P3: the observer's server restarts between the closing and the member's leave.
func TestRestartReturnsNoMemberOfAClosedCall(t *testing.T) {
	simulateRoom(t, 2, func(f *fixture) {
		chair, _ := f.join(serverA, creatorName), f.join(serverB, "member")
		time.Sleep(limits.GracePeriod)
		f.cutServer(serverB)
		f.setSetting("join_call_level", "50")
		time.Sleep(time.Second)
		f.setSetting("join_call_level", "")
		f.restartServer(serverA, nil)
		time.Sleep(limits.ConvergenceTimeout)
		f.Network.HealAll()
		time.Sleep(limits.ConvergenceTimeout)
		f.requireNoError(chair.verifyEndIsFinal("member"))
		f.requireNoError(f.verifyCall(chair)())
	})
}

// P3: the member's server learns of an exclusion by join_call_level only together with the promotion that reverses it.
func TestPromotionReturnsNoEndedMember(t *testing.T) {
	for _, exclusion := range []string{"demotion", "closing"} {
		t.Run(exclusion, func(t *testing.T) {
			simulateRoom(t, 2, func(f *fixture) {
				chair, member := f.join(serverA, creatorName), f.join(serverB, "member")
				if exclusion == "demotion" {
					f.setLevel(member, 50)
					f.setSetting("join_call_level", "50")
				}
				time.Sleep(limits.GracePeriod)
				f.cutServer(serverB)
				if exclusion == "demotion" {
					f.setLevel(member, 0)
				} else {
					f.setSetting("join_call_level", "50")
				}
				time.Sleep(time.Second)
				f.setLevel(member, 50)
				time.Sleep(time.Second)
				f.Network.HealAll()
				time.Sleep(limits.ConvergenceTimeout)
				f.requireNoError(chair.verifyEndIsFinal("member"))
			})
		})
	}
}
