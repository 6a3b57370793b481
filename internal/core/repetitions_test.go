package core

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/core/requests"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/federation"
	"github.com/rollcall/rollcall/internal/wire"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func (f *testFederation) expectJoinRule(roomID string, serverNames []string, expected pb.JoinRule) {
	f.t.Helper()
	for _, name := range serverNames {
		if actual := inspectRoom(f.servers[name], roomID, func(r *room) pb.JoinRule { return r.getState().GetJoinRule() }); actual != expected {
			f.t.Errorf("server %s: the join rule is %v, expected %v", name, actual, expected)
		}
	}
}

func TestHealOfAVersion2RoomKeepsEarlierJoinsAndBans(t *testing.T) {
	for _, moderator := range []string{"a", "c"} {
		t.Run("moderator on "+moderator, func(t *testing.T) {
			runFederation(t, abc, func(f *testFederation) {
				a, b, c, ctx := f.servers["a"], f.servers["b"], f.servers["c"], context.Background()
				f.keepRoomVersion2()
				roomID, moderatorID := f.shareRoom("a", "b"), f.servers[moderator].getUserID("u")
				must(0, c.joinRoom("u", roomID))
				must(0, a.joinRoom("u", roomID))
				must(0, c.joinRoom("returning", roomID))
				c.leaveRoom("returning", roomID)
				must(a.engine.SetPowerLevel(ctx, roomID, "@owner:a", moderatorID, 50))
				time.Sleep(time.Second)

				b.isolate()
				must(0, b.joinRoom("late", roomID))
				devices := []*testDevice{a.join("early", roomID), c.join("returning", roomID)}
				f.servers[moderator].applyMemberAction("u", roomID, "@troll:a", requests.ActionBan)
				time.Sleep(time.Second)
				must(a.engine.SetJoinRule(ctx, roomID, "@owner:a", pb.JoinRule_JOIN_RULE_INVITE))
				must(a.engine.SetPowerLevel(ctx, roomID, "@owner:a", moderatorID, 0))
				time.Sleep(time.Second)
				f.connect("a", "b")
				f.connect("b", "c")
				time.Sleep(10 * time.Second)
				for _, server := range f.servers {
					server.expectMembership(roomID, "@early:a", pb.RoomMembership_ROOM_MEMBERSHIP_JOIN)
					server.expectMembership(roomID, "@returning:c", pb.RoomMembership_ROOM_MEMBERSHIP_JOIN)
					server.expectMembership(roomID, "@troll:a", pb.RoomMembership_ROOM_MEMBERSHIP_BAN)
					server.expectMembership(roomID, "@late:b", pb.RoomMembership_ROOM_MEMBERSHIP_UNSPECIFIED)
				}
				f.expectRoster(roomID, abc, "@early:a", "@returning:c")
				f.expectSameView(devices...)
			})
		})
	}
}

func TestDroppedUserOfAServerWithoutMembersIsInvited(t *testing.T) {
	runFederation(t, abc, func(f *testFederation) {
		a, b, c := f.servers["a"], f.servers["b"], f.servers["c"]
		f.keepRoomVersion2()
		roomID := f.shareRoom("a", "b")
		b.isolate()
		must(0, b.joinRoom("late", roomID))
		must(0, c.joinRoom("early", roomID))
		time.Sleep(time.Second)
		must(a.engine.SetJoinRule(context.Background(), roomID, "@owner:a", pb.JoinRule_JOIN_RULE_INVITE))
		f.connect("a", "b")
		time.Sleep(10 * time.Second)
		a.expectMembership(roomID, "@early:c", pb.RoomMembership_ROOM_MEMBERSHIP_INVITE)
		must(0, c.joinRoom("early", roomID))
	})
}

func TestLockIsRepeatedAfterARestartMergesTheFork(t *testing.T) {
	runFederation(t, abc, func(f *testFederation) {
		a, b, ctx := f.servers["a"], f.servers["b"], context.Background()
		roomID := f.startModeratedRoom(federation.SupportNone)
		f.cut("a", "b")
		must(a.engine.SetJoinRule(ctx, roomID, "@owner:a", pb.JoinRule_JOIN_RULE_INVITE))
		must(b.engine.SetRoomName(ctx, roomID, "@bob:b", "concurrent"))
		a.restart()
		f.waitForUnloading("a", "b")
		f.expectJoinRule(roomID, abc[:2], pb.JoinRule_JOIN_RULE_INVITE)
	})
}

// The kick leaves server b without a member.
func TestRevokedEventIsNotRepeatedWhenItsSenderReturns(t *testing.T) {
	runFederation(t, abc, func(f *testFederation) {
		a, b, ctx := f.servers["a"], f.servers["b"], context.Background()
		roomID := f.startModeratedRoom(federation.SupportNone)
		must(a.engine.SetJoinRule(ctx, roomID, "@owner:a", pb.JoinRule_JOIN_RULE_INVITE))
		time.Sleep(time.Second)
		f.cut("a", "b")
		a.applyMemberAction("owner", roomID, "@bob:b", requests.ActionLeave)
		must(b.engine.SetJoinRule(ctx, roomID, "@bob:b", pb.JoinRule_JOIN_RULE_PUBLIC))
		f.connect("a", "b")
		time.Sleep(20 * time.Second)
		a.applyMemberAction("owner", roomID, "@bob:b", requests.ActionInvite)
		must(0, b.joinRoom("bob", roomID))
		time.Sleep(5 * time.Second)
		f.expectJoinRule(roomID, abc[:2], pb.JoinRule_JOIN_RULE_INVITE)
	})
}

func TestReplayOfTheMirrorsRepeatsNoRevokedEvent(t *testing.T) {
	runFederation(t, abc, func(f *testFederation) {
		a, b, ctx := f.servers["a"], f.servers["b"], context.Background()
		roomID := f.startModeratedRoom(federation.SupportNone)
		f.cut("a", "b")
		b.applyMemberAction("bob", roomID, "@member:a", requests.ActionBan)
		time.Sleep(time.Second)
		must(a.engine.SetPowerLevel(ctx, roomID, "@owner:a", "@bob:b", 0))
		f.connect("a", "b")
		time.Sleep(5 * time.Second)
		must(a.engine.SetPowerLevel(ctx, roomID, "@owner:a", "@bob:b", 50))
		f.roomSupports.Clear()
		time.Sleep(5 * time.Second)
		history := b.listHistory(roomID)
		// A log is in the order of arrival.
		slices.SortStableFunc(history, func(first, second *event.Event) int {
			return cmp.Compare(first.Body.CreatedAtMs, second.Body.CreatedAtMs)
		})
		b.restartWithEmptyDisk()
		must(0, b.engine.Replay(wire.Encode(&pb.LogRecord{Events: listSigned(history)})))
		time.Sleep(20 * time.Second)
		must(0, b.joinRoom("late", roomID))
		time.Sleep(time.Second)
		if actual := b.countStoredEvents(roomID); actual != len(history)+1 {
			t.Errorf("the restored server has %d events, expected %d", actual, len(history)+1)
		}
		a.expectMembership(roomID, "@member:a", pb.RoomMembership_ROOM_MEMBERSHIP_UNSPECIFIED)
	})
}

func TestRevertedLockEndsAJoinStormOnAnotherServer(t *testing.T) {
	runFederation(t, abc, func(f *testFederation) {
		a, b := f.servers["a"], f.servers["b"]
		roomID := f.startModeratedRoom(federation.SupportNone)
		const lockIndex, roundTripJoinCount = 10, 8
		for index := range 100 {
			if index == lockIndex {
				must(a.engine.SetJoinRule(context.Background(), roomID, "@owner:a", pb.JoinRule_JOIN_RULE_INVITE))
			}
			if err := b.joinRoom(fmt.Sprint("user", index), roomID); err == nil && index > lockIndex+roundTripJoinCount {
				t.Fatalf("join %d after the lock is admitted", index-lockIndex)
			}
			time.Sleep(2 * linkDelay / roundTripJoinCount)
		}
		f.expectJoinRule(roomID, abc[:2], pb.JoinRule_JOIN_RULE_INVITE)
	})
}

func TestRevertedLockAdmitsNobodyWhileItsServerIsDown(t *testing.T) {
	runFederation(t, []string{"a", "b", "c", "d"}, func(f *testFederation) {
		a, b, c, ctx := f.servers["a"], f.servers["b"], f.servers["c"], context.Background()
		roomID := f.startModeratedRoom(federation.SupportPartial)
		must(0, c.joinRoom("u", roomID))
		time.Sleep(time.Second)
		b.isolate()
		must(b.engine.SetRoomName(ctx, roomID, "@bob:b", "concurrent"))
		must(a.engine.SetJoinRule(ctx, roomID, "@owner:a", pb.JoinRule_JOIN_RULE_INVITE))
		time.Sleep(time.Second)
		a.crash()
		f.connect("b", "c")
		time.Sleep(5 * time.Second)
		b.applyMemberAction("bob", roomID, "@invited:b", requests.ActionInvite)
		must(0, b.joinRoom("invited", roomID))
		c.restart()
		time.Sleep(10 * time.Second)
		for _, name := range []string{"b", "c", "d"} {
			if err := f.servers[name].joinRoom("stranger", roomID); err == nil || !strings.Contains(err.Error(), "has undone the room's lock") {
				t.Errorf("the join on %s returned %v, expected a refusal that names the lock", name, err)
			}
		}
		must(b.engine.SetJoinRule(ctx, roomID, "@bob:b", pb.JoinRule_JOIN_RULE_PUBLIC))
		time.Sleep(time.Second)
		must(0, c.joinRoom("stranger", roomID))
	})
}

// Version 3 would drop the newcomer's join, and so its invite. Version 2 keeps both, and c has written nothing since the kick.
func TestKickIsNotRepeatedAfterItsTargetWasInvitedBack(t *testing.T) {
	runFederation(t, abc, func(f *testFederation) {
		a, b, c, ctx := f.servers["a"], f.servers["b"], f.servers["c"], context.Background()
		f.keepRoomVersion2()
		roomID := f.shareRoom(abc...)
		must(0, b.joinRoom("guest", roomID))
		must(a.engine.SetPowerLevel(ctx, roomID, "@owner:a", "@u:c", 50))
		time.Sleep(time.Second)
		must(c.engine.SetJoinRule(ctx, roomID, "@u:c", pb.JoinRule_JOIN_RULE_PUBLIC))
		c.applyMemberAction("u", roomID, "@guest:b", requests.ActionLeave)
		time.Sleep(time.Second)
		must(a.engine.SetJoinRule(ctx, roomID, "@owner:a", pb.JoinRule_JOIN_RULE_INVITE))
		must(0, b.joinRoom("newcomer", roomID))
		time.Sleep(3 * time.Second)
		b.applyMemberAction("newcomer", roomID, "@guest:b", requests.ActionInvite)
		must(0, b.joinRoom("guest", roomID))
		time.Sleep(time.Second)
		c.restart()
		time.Sleep(10 * time.Second)
		b.expectMembership(roomID, "@guest:b", pb.RoomMembership_ROOM_MEMBERSHIP_JOIN)
	})
}

// An expired membership may be continued only under the join event that it had.
func TestRepeatedJoinContinuesTheUsersStayInTheRoom(t *testing.T) {
	runFederation(t, abc, func(f *testFederation) {
		a, b := f.servers["a"], f.servers["b"]
		f.keepRoomVersion2()
		roomID := f.shareRoom("a", "b")
		getJoinID := func(r *room) event.ID { _, id := roomState{r}.GetMember("@early:a"); return id }
		f.cut("a", "b")
		must(0, b.joinRoom("late", roomID))
		must(0, a.joinRoom("early", roomID))
		originalID := inspectRoom(a, roomID, getJoinID)
		must(a.engine.SetJoinRule(context.Background(), roomID, "@owner:a", pb.JoinRule_JOIN_RULE_INVITE))
		f.connect("a", "b")
		time.Sleep(3 * time.Second)
		if actual := inspectRoom(a, roomID, getJoinID); actual != originalID {
			t.Errorf("the stay has the join %s after its repetition, expected %s", actual, originalID)
		}
		a.applyMemberAction("owner", roomID, "@early:a", requests.ActionLeave)
		a.applyMemberAction("owner", roomID, "@early:a", requests.ActionInvite)
		must(0, a.joinRoom("early", roomID))
		if inspectRoom(a, roomID, getJoinID) == originalID {
			t.Error("the stay after a kick has the join of the earlier one")
		}
	})
}
