package core

import (
	"fmt"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/core/requests"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// R7: a revoked kick or ban stays revoked when its sender is promoted again.
func TestRevokedExclusionEndsNoRejoin(t *testing.T) {
	for _, action := range []requests.MemberAction{requests.ActionLeave, requests.ActionBan} {
		t.Run(fmt.Sprint("action ", action), func(t *testing.T) {
			runFederation(t, abc, func(f *testFederation) {
				a, b, roomID := f.servers["a"], f.servers["b"], f.startModeratedRoom()
				device := a.join("u", roomID)
				time.Sleep(time.Second)
				b.isolate()
				must(a.engine.SetPowerLevel(f.t.Context(), roomID, "@owner:a", "@bob:b", 0))
				b.applyMemberAction("bob", roomID, "@u:a", action)
				device.expireLease()
				device.rejoinAfterEnd()
				f.connect("a", "b")
				time.Sleep(10 * time.Second)
				must(a.engine.SetPowerLevel(f.t.Context(), roomID, "@owner:a", "@bob:b", 50))
				a.applyMemberAction("owner", roomID, "@anna:a", requests.ActionLeave)
				time.Sleep(10 * time.Second)
				f.expectRoster(roomID, abc[:2], "@u:a")
			})
		})
	}
}

// runWithdrawalSchedule withdraws and renews the invite of @invitee:b on a, which is cut off, and heals after that user's rejoin.
func (f *testFederation) runWithdrawalSchedule(schedule removalSchedule) {
	a, b, roomID := f.servers["a"], f.servers["b"], f.shareRoomWithClockOffset(schedule.moderatorOffset)
	var device *testDevice
	runStep := func(step string) {
		if time.Sleep(time.Second); step == schedule.joinStep {
			device = b.join("invitee", roomID)
			device.expireLease()
		}
	}
	a.applyMemberAction("owner", roomID, "@invitee:b", requests.ActionInvite)
	runStep("before the cut")
	a.isolate()
	runStep("before the removal")
	a.applyMemberAction("owner", roomID, "@invitee:b", requests.ActionLeave)
	a.applyMemberAction("owner", roomID, "@invitee:b", requests.ActionInvite)
	runStep("after the removal")
	device = device.rejoinAfterEnd()
	f.connect("a", "b")
	time.Sleep(10 * time.Second)
	if reason := device.getView().endReason; (reason != pb.LeaveReason_LEAVE_REASON_UNSPECIFIED) != schedule.isEnded {
		f.t.Errorf("the rejoin has the end reason %v, expected isEnded = %t", reason, schedule.isEnded)
	}
}

func TestRenewedInviteEndsARejoinOnlyAfterAKick(t *testing.T) {
	for name, schedule := range map[string]removalSchedule{
		"later join":                 {joinStep: "after the removal"},
		"earlier join":               {joinStep: "before the removal"},
		"kick under a lagging clock": {joinStep: "before the cut", moderatorOffset: -time.Hour, isEnded: true},
	} {
		t.Run(name, func(t *testing.T) {
			runFederation(t, abc, func(f *testFederation) { f.runWithdrawalSchedule(schedule) })
		})
	}
}

// P6: the context of the lost join proves that the exit preceded it.
func TestEarlierExitThatAPeerReturnsLateEndsNoRejoin(t *testing.T) {
	for _, test := range []struct{ isKick, hasExpiredRejoin bool }{{false, false}, {true, false}, {false, true}, {true, true}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			runFederation(t, abc[:2], func(f *testFederation) {
				a, b := f.servers["a"], f.servers["b"]
				roomID := a.createRoom()
				must(0, b.joinRoom("other", roomID))
				rollBack := b.prepareRollback()
				must(0, b.joinRoom("u", roomID))
				if time.Sleep(time.Second); test.isKick {
					a.applyMemberAction("owner", roomID, "@u:b", requests.ActionLeave)
				} else {
					b.leaveRoom("u", roomID)
				}
				time.Sleep(time.Second)
				device := b.join("u", roomID)
				time.Sleep(time.Second)
				rollBack()
				b.isolate()
				time.Sleep(time.Minute)
				if device = device.rejoinWithContext(); test.hasExpiredRejoin {
					device.expireLease()
					device.rejoinAfterEnd()
				}
				time.Sleep(10 * time.Second)
				f.connect("a", "b")
				time.Sleep(10 * time.Second)
				f.expectRoster(roomID, abc[:2], "@u:b")
			})
		})
	}
}
