package core

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/core/requests"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// createRevertingRoom returns a public room of version 2, whose history makes a merge undo a ban or kick of @guest:b by @moderator:c.
func (f *testFederation) createRevertingRoom() string {
	a, b, c, ctx := f.servers["a"], f.servers["b"], f.servers["c"], context.Background()
	f.keepRoomVersion2()
	roomID := f.shareRoom(abc...)
	must(0, c.joinRoom("moderator", roomID))
	must(0, b.joinRoom("guest", roomID))
	time.Sleep(time.Second)
	must(a.engine.SetPowerLevel(ctx, roomID, "@owner:a", "@moderator:c", 100))
	must(a.engine.SetPowerLevel(ctx, roomID, "@owner:a", "@guest:b", 50))
	time.Sleep(time.Second)
	must(b.engine.SetPowerLevel(ctx, roomID, "@guest:b", "@newcomer:b", 10))
	time.Sleep(time.Second)
	c.leaveRoom("moderator", roomID)
	must(0, c.joinRoom("moderator", roomID))
	time.Sleep(time.Second)
	return roomID
}

// startExclusionFork returns an invite-only room of createRevertingRoom, in which b is cut off with a join, and
// @moderator:c has concurrently applied action to @guest:b.
func (f *testFederation) startExclusionFork(action requests.MemberAction) string {
	a, b, c, roomID := f.servers["a"], f.servers["b"], f.servers["c"], f.createRevertingRoom()
	must(a.engine.SetJoinRule(context.Background(), roomID, "@owner:a", pb.JoinRule_JOIN_RULE_INVITE))
	a.applyMemberAction("owner", roomID, "@newcomer:b", requests.ActionInvite)
	time.Sleep(time.Second)
	b.isolate()
	must(0, b.joinRoom("newcomer", roomID))
	c.applyMemberAction("moderator", roomID, "@guest:b", action)
	time.Sleep(time.Second)
	return roomID
}

// startRevertedExclusion merges the fork of startExclusionFork while c is down.
func (f *testFederation) startRevertedExclusion(action requests.MemberAction) string {
	roomID := f.startExclusionFork(action)
	f.servers["c"].crash()
	f.connect("a", "b")
	time.Sleep(10 * time.Second)
	f.servers["b"].expectMembership(roomID, "@guest:b", pb.RoomMembership_ROOM_MEMBERSHIP_JOIN)
	return roomID
}

// connectAllExcept links each pair of running servers of abc, and isolates the server isolatedName unless that is "".
func (f *testFederation) connectAllExcept(isolatedName string) {
	if isolatedName != "" {
		f.servers[isolatedName].isolate()
	}
	isReachable := func(name string) bool { return name != isolatedName && f.servers[name].stop != nil }
	for index, first := range abc {
		for _, second := range abc[:index] {
			if isReachable(first) && isReachable(second) && f.getLink(first, second) == nil {
				f.connect(first, second)
			}
		}
	}
}

// expectGuestAfterHeal restores every link, and checks the membership of @guest:b on every server.
func (f *testFederation) expectGuestAfterHeal(roomID string, expected pb.RoomMembership) {
	f.t.Helper()
	f.connectAllExcept("")
	time.Sleep(20 * time.Second)
	for _, name := range abc {
		f.servers[name].expectMembership(roomID, "@guest:b", expected)
	}
}

func TestUnlockSupersedesAConcurrentRepetitionOfItsLock(t *testing.T) {
	runFederation(t, abc, func(f *testFederation) {
		a, b, c, ctx := f.servers["a"], f.servers["b"], f.servers["c"], context.Background()
		f.keepRoomVersion2()
		roomID := f.shareRoom(abc...)
		must(a.engine.SetPowerLevel(ctx, roomID, "@owner:a", "@u:c", 50))
		time.Sleep(time.Second)
		must(c.engine.SetJoinRule(ctx, roomID, "@u:c", pb.JoinRule_JOIN_RULE_PUBLIC))
		time.Sleep(time.Second)
		b.isolate()
		must(0, b.joinRoom("newcomer", roomID))
		must(a.engine.SetJoinRule(ctx, roomID, "@owner:a", pb.JoinRule_JOIN_RULE_INVITE))
		time.Sleep(time.Second)
		c.isolate()
		f.connect("a", "b")
		time.Sleep(5 * time.Second)
		must(c.engine.SetJoinRule(ctx, roomID, "@u:c", pb.JoinRule_JOIN_RULE_PUBLIC))
		must(0, c.joinRoom("guest", roomID))
		f.connect("a", "c")
		f.connect("b", "c")
		time.Sleep(20 * time.Second)
		f.expectJoinRule(roomID, abc, pb.JoinRule_JOIN_RULE_PUBLIC)
		a.expectMembership(roomID, "@guest:c", pb.RoomMembership_ROOM_MEMBERSHIP_JOIN)
	})
}

func TestUnbanSupersedesAConcurrentRepetitionOfItsBan(t *testing.T) {
	runFederation(t, abc, func(f *testFederation) {
		a, roomID := f.servers["a"], f.startExclusionFork(requests.ActionBan)
		a.isolate()
		f.connect("b", "c")
		time.Sleep(5 * time.Second)
		a.applyMemberAction("owner", roomID, "@guest:b", requests.ActionUnban)
		a.applyMemberAction("owner", roomID, "@guest:b", requests.ActionInvite)
		f.expectGuestAfterHeal(roomID, pb.RoomMembership_ROOM_MEMBERSHIP_INVITE)
	})
}

// Only a has the unban and the invite to repeat, and only b the join.
func TestJoinAfterAnUnbanSurvivesAConcurrentRepetitionOfTheBan(t *testing.T) {
	runFederation(t, abc, func(f *testFederation) {
		a, b, roomID := f.servers["a"], f.servers["b"], f.startExclusionFork(requests.ActionBan)
		a.isolate()
		f.connect("b", "c")
		time.Sleep(5 * time.Second)
		f.servers["c"].isolate()
		a.applyMemberAction("owner", roomID, "@guest:b", requests.ActionUnban)
		a.applyMemberAction("owner", roomID, "@guest:b", requests.ActionInvite)
		f.connect("a", "b")
		time.Sleep(10 * time.Second)
		must(0, b.joinRoom("guest", roomID))
		f.expectGuestAfterHeal(roomID, pb.RoomMembership_ROOM_MEMBERSHIP_JOIN)
	})
}

func TestRevertedKickIsReplacedOnlyByARequestedJoin(t *testing.T) {
	for name, isRejoin := range map[string]bool{"requested join": false, "automatic rejoin": true} {
		t.Run(name, func(t *testing.T) {
			runFederation(t, abc, func(f *testFederation) {
				a, b, roomID := f.servers["a"], f.servers["b"], f.startRevertedExclusion(requests.ActionLeave)
				if err := b.joinRoom("guest", roomID); err == nil || !strings.Contains(err.Error(), "has undone that kick") {
					t.Errorf("the join of the invite-only room returned %v, expected a refusal that names the kick", err)
				}
				must(a.engine.SetJoinRule(context.Background(), roomID, "@owner:a", pb.JoinRule_JOIN_RULE_PUBLIC))
				time.Sleep(time.Second)
				expected := pb.RoomMembership_ROOM_MEMBERSHIP_JOIN
				if isRejoin {
					expected = pb.RoomMembership_ROOM_MEMBERSHIP_LEAVE
					f.expectRevertedRefusal(0, inspectRoom(b, roomID, func(r *room) error { _, err := b.engine.joinRoom(r, "@guest:b", true); return err }))
				} else {
					must(0, b.joinRoom("guest", roomID))
				}
				f.servers["c"].start()
				f.expectGuestAfterHeal(roomID, expected)
			})
		})
	}
}

func TestRevertedBanRefusesAnInviteUntilItIsLifted(t *testing.T) {
	runFederation(t, abc, func(f *testFederation) {
		a, b, roomID := f.servers["a"], f.servers["b"], f.startRevertedExclusion(requests.ActionBan)
		b.leaveRoom("guest", roomID)
		time.Sleep(time.Second)
		if _, err := a.engine.ChangeMember(context.Background(), roomID, "@owner:a", "@guest:b", requests.ActionInvite, ""); err == nil || !strings.Contains(err.Error(), "is banned") {
			t.Errorf("the invite returned %v, expected a refusal that names the ban", err)
		}
		a.applyMemberAction("owner", roomID, "@guest:b", requests.ActionUnban)
		a.applyMemberAction("owner", roomID, "@guest:b", requests.ActionInvite)
		time.Sleep(time.Second)
		must(0, b.joinRoom("guest", roomID))
		f.servers["c"].start()
		f.expectGuestAfterHeal(roomID, pb.RoomMembership_ROOM_MEMBERSHIP_JOIN)
	})
}

// Each merge of a lock by a and a ban by c undoes both, and so does each merge of their repetitions.
func TestConcurrentRepetitionsTerminate(t *testing.T) {
	for name, isCrashing := range map[string]bool{"both servers run": false, "the preceding server crashes": true} {
		t.Run(name, func(t *testing.T) {
			runFederation(t, abc, func(f *testFederation) {
				a, c, ctx, roomID := f.servers["a"], f.servers["c"], context.Background(), f.createRevertingRoom()
				must(f.servers["b"].engine.SetJoinRule(ctx, roomID, "@guest:b", pb.JoinRule_JOIN_RULE_PUBLIC))
				time.Sleep(time.Second)
				previousCount := c.countStoredEvents(roomID)
				must(a.engine.SetJoinRule(ctx, roomID, "@owner:a", pb.JoinRule_JOIN_RULE_INVITE))
				c.applyMemberAction("moderator", roomID, "@guest:b", requests.ActionBan)
				if time.Sleep(3 * linkDelay / 2); isCrashing {
					f.dropMessages("c", "a")
					f.cut("a", "b")
					time.Sleep(linkDelay)
					a.crash()
				}
				time.Sleep(contentionTimeout + time.Second)
				if actual := c.countStoredEvents(roomID) - previousCount; actual > 6 {
					t.Errorf("the two requests have led to %d events, expected at most 6", actual)
				}
				c.expectMembership(roomID, "@guest:b", pb.RoomMembership_ROOM_MEMBERSHIP_BAN)
				if !isCrashing {
					f.expectJoinRule(roomID, abc, pb.JoinRule_JOIN_RULE_INVITE)
				}
			})
		})
	}
}

// startCallAfterUnban returns the device of @guest:b, whom @owner:a has unbanned and invited. Server c is cut off, and has
// concurrently repeated the ban.
func (f *testFederation) startCallAfterUnban() (roomID string, device *testDevice) {
	a, b := f.servers["a"], f.servers["b"]
	roomID = f.startExclusionFork(requests.ActionBan)
	a.isolate()
	f.connect("b", "c")
	f.dropMessages("c", "b")
	must(0, f.injectEvents("b", "c", roomID, b.listHistory(roomID)...))
	f.servers["c"].isolate()
	a.applyMemberAction("owner", roomID, "@guest:b", requests.ActionUnban)
	a.applyMemberAction("owner", roomID, "@guest:b", requests.ActionInvite)
	f.connect("a", "b")
	time.Sleep(10 * time.Second)
	return roomID, b.join("guest", roomID)
}

// expectRejoin rejoins as an SDK does if the membership has ended, and fails if its reason forbids that.
func (f *testFederation) expectRejoin(device *testDevice) {
	f.t.Helper()
	switch reason := device.getView().endReason; reason {
	case pb.LeaveReason_LEAVE_REASON_UNSPECIFIED:
	case pb.LeaveReason_LEAVE_REASON_LEASE_EXPIRED:
		device.rejoinAfterEnd()
		time.Sleep(time.Second)
	default:
		f.t.Fatalf("the device's call has ended with %v", reason)
	}
}

func TestSupersededBanLetsTheDeviceRejoin(t *testing.T) {
	runFederation(t, abc, func(f *testFederation) {
		roomID, device := f.startCallAfterUnban()
		f.expectGuestAfterHeal(roomID, pb.RoomMembership_ROOM_MEMBERSHIP_JOIN)
		f.expectRejoin(device)
		f.expectRoster(roomID, abc, "@guest:b")
	})
}
