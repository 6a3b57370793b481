//go:build knownissues

package core

import (
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/core/requests"
	"github.com/rollcall/rollcall/internal/federation"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// createTwoModeratorRoom returns a room of version 2 that @owner:a has created. @senior:b has level 70, @junior:b 60 and @guest:b none.
func (f *testFederation) createTwoModeratorRoom() string {
	f.roomSupports.Store("c", federation.SupportUnreachable)
	f.servers["c"].crash()
	roomID := f.shareRoom("a", "b")
	for _, user := range []string{"senior", "junior", "guest"} {
		must(0, f.servers["b"].joinRoom(user, roomID))
	}
	time.Sleep(time.Second)
	must(f.servers["a"].engine.SetPowerLevel(f.t.Context(), roomID, "@owner:a", "@senior:b", 70))
	must(f.servers["a"].engine.SetPowerLevel(f.t.Context(), roomID, "@owner:a", "@junior:b", 60))
	time.Sleep(time.Second)
	return roomID
}

func TestBanRevokesAConcurrentPromotionThatALaterLevelChangeCopies(t *testing.T) {
	runFederation(t, abc, func(f *testFederation) {
		a, b, roomID := f.servers["a"], f.servers["b"], f.createTwoModeratorRoom()
		f.cut("a", "b")
		must(b.engine.SetPowerLevel(f.t.Context(), roomID, "@senior:b", "@guest:b", 50))
		must(b.engine.SetPowerLevel(f.t.Context(), roomID, "@junior:b", "@other:b", 10))
		a.applyMemberAction("owner", roomID, "@senior:b", requests.ActionBan)
		f.connect("a", "b")
		time.Sleep(20 * time.Second)
		if level := inspectRoom(a, roomID, func(r *room) int64 { return r.getState().GetPowerLevels().GetUsers()["@guest:b"] }); level != 0 {
			f.t.Errorf("the level of @guest:b is %d, expected 0", level)
		}
	})
}

func TestSecondBanSurvivesAConcurrentPromotionOfItsTarget(t *testing.T) {
	runFederation(t, abc, func(f *testFederation) {
		a, b, roomID := f.servers["a"], f.servers["b"], f.createTwoModeratorRoom()
		b.applyMemberAction("senior", roomID, "@guest:b", requests.ActionBan)
		time.Sleep(time.Second)
		f.cut("a", "b")
		b.applyMemberAction("senior", roomID, "@guest:b", requests.ActionBan)
		must(a.engine.SetPowerLevel(f.t.Context(), roomID, "@owner:a", "@guest:b", 75))
		f.connect("a", "b")
		time.Sleep(20 * time.Second)
		a.expectMembership(roomID, "@guest:b", pb.RoomMembership_ROOM_MEMBERSHIP_BAN)
	})
}

func TestInviteSurvivesItsSendersLaterKickAndAConcurrentRename(t *testing.T) {
	runFederation(t, abc, func(f *testFederation) {
		a, b, roomID := f.servers["a"], f.servers["b"], f.createTwoModeratorRoom()
		f.cut("a", "b")
		must(0, b.joinRoom("inviter", roomID))
		b.applyMemberAction("inviter", roomID, "@invited:b", requests.ActionInvite)
		b.applyMemberAction("senior", roomID, "@inviter:b", requests.ActionLeave)
		must(a.engine.SetRoomName(f.t.Context(), roomID, "@owner:a", "concurrent"))
		f.connect("a", "b")
		time.Sleep(20 * time.Second)
		a.expectMembership(roomID, "@invited:b", pb.RoomMembership_ROOM_MEMBERSHIP_INVITE)
	})
}
