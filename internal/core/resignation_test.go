package core

import (
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/core/requests"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/federation"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// createResignationRoom returns a room of version 2 in which @moderator:a has level 75. No server runs release 0.2. Server d is in
// the directory, and has never been reached.
func (f *testFederation) createResignationRoom() string {
	f.roomSupports.Store("d", federation.SupportUnreachable)
	f.servers["d"].crash()
	a, ctx, roomID := f.servers["a"], f.t.Context(), f.shareRoom(abc...)
	must(0, a.joinRoom("moderator", roomID))
	must(a.engine.SetPowerLevel(ctx, roomID, "@owner:a", "@moderator:a", 75))
	must(a.engine.SetPowerLevel(ctx, roomID, "@owner:a", "@u:c", 50))
	return roomID
}

// healResignation merges a fork that spans the join of @guest:b, action on that user, and the resignation of @moderator:a.
func (f *testFederation) healResignation(roomID string, action requests.MemberAction) {
	a, b, c, ctx := f.servers["a"], f.servers["b"], f.servers["c"], f.t.Context()
	time.Sleep(time.Second)
	c.isolate()
	must(c.engine.SetRoomName(ctx, roomID, "@u:c", "concurrent"))
	must(0, b.joinRoom("guest", roomID))
	time.Sleep(time.Second)
	a.applyMemberAction("moderator", roomID, "@guest:b", action)
	must(a.engine.SetPowerLevel(ctx, roomID, "@moderator:a", "@moderator:a", 0))
	f.connect("a", "c")
	f.connect("b", "c")
	time.Sleep(20 * time.Second)
}

// expectRepetition checks that the room's only repetition has expectedSender, and that the resignation stays in force.
func (f *testFederation) expectRepetition(roomID, expectedSender string) {
	f.t.Helper()
	for _, name := range abc {
		var repetitions []*event.Event
		for _, stored := range f.servers[name].listHistory(roomID) {
			if stored.Body.RepeatedEvent != nil {
				repetitions = append(repetitions, stored)
			}
		}
		if len(repetitions) != 1 || repetitions[0].Body.Sender != expectedSender {
			f.t.Errorf("server %s has the repetitions %v, expected one by %s", name, repetitions, expectedSender)
		}
		if level := inspectRoom(f.servers[name], roomID, func(r *room) int64 { return r.getState().GetPowerLevels().GetUsers()["@moderator:a"] }); level != 0 {
			f.t.Errorf("server %s: the level of @moderator:a is %d, expected 0", name, level)
		}
	}
}

func TestBanSurvivesItsSendersResignationInARoomOfVersion2(t *testing.T) {
	for action, expected := range map[requests.MemberAction]pb.RoomMembership{
		requests.ActionBan:   pb.RoomMembership_ROOM_MEMBERSHIP_BAN,
		requests.ActionLeave: pb.RoomMembership_ROOM_MEMBERSHIP_LEAVE,
	} {
		t.Run(expected.String(), func(t *testing.T) {
			runFederation(t, []string{"a", "b", "c", "d"}, func(f *testFederation) {
				roomID := f.createResignationRoom()
				f.healResignation(roomID, action)
				for _, name := range abc {
					f.servers[name].expectMembership(roomID, "@guest:b", expected)
				}
				f.expectRepetition(roomID, "@owner:a")
			})
		})
	}
}

func TestSubstituteAfterResignationIsJoinedAndPermitted(t *testing.T) {
	runFederation(t, []string{"a", "b", "c", "d"}, func(f *testFederation) {
		a, roomID := f.servers["a"], f.createResignationRoom()
		for user, level := range map[string]int64{"helper": 49, "substitute": 50} {
			must(0, a.joinRoom(user, roomID))
			must(a.engine.SetPowerLevel(f.t.Context(), roomID, "@owner:a", a.getUserID(user), level))
		}
		a.leaveRoom("owner", roomID)
		f.healResignation(roomID, requests.ActionBan)
		a.expectMembership(roomID, "@guest:b", pb.RoomMembership_ROOM_MEMBERSHIP_BAN)
		f.expectRepetition(roomID, "@substitute:a")
	})
}

func TestLockSurvivesItsSendersResignationAndLostPromotion(t *testing.T) {
	runFederation(t, abc, func(f *testFederation) {
		roomID := f.createPromotionRoom()
		f.forkPromotion(roomID, func(a *testServer) {
			must(a.engine.SetJoinRule(f.t.Context(), roomID, "@moderator:a", pb.JoinRule_JOIN_RULE_INVITE))
			must(a.engine.SetPowerLevel(f.t.Context(), roomID, "@moderator:a", "@moderator:a", 0))
		})
		f.connectAllExcept("")
		time.Sleep(20 * time.Second)
		for name, server := range f.servers {
			if actual := inspectRoom(server, roomID, func(r *room) pb.JoinRule { return r.getState().GetJoinRule() }); actual != pb.JoinRule_JOIN_RULE_INVITE {
				f.t.Errorf("server %s has the join rule %s, expected JOIN_RULE_INVITE", name, actual)
			}
		}
	})
}
