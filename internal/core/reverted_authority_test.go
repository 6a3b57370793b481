package core

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/core/requests"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// createPromotionRoom returns a public room of version 2, in which @guest:b has level 50 and @moderator:a has level 0.
func (f *testFederation) createPromotionRoom() string {
	f.keepRoomVersion2()
	return f.addPromotionUsers(f.shareRoom(abc...))
}

// addPromotionUsers returns roomID.
func (f *testFederation) addPromotionUsers(roomID string) string {
	a, ctx := f.servers["a"], context.Background()
	must(0, a.joinRoom("moderator", roomID))
	must(0, f.servers["b"].joinRoom("guest", roomID))
	time.Sleep(time.Second)
	must(a.engine.SetPowerLevel(ctx, roomID, "@owner:a", "@u:b", 100))
	must(a.engine.SetPowerLevel(ctx, roomID, "@owner:a", "@guest:b", 50))
	time.Sleep(time.Second)
	return roomID
}

// forkPromotion cuts b off, promotes @moderator:a and calls moderate. A later level on b makes a merge undo all of that.
func (f *testFederation) forkPromotion(roomID string, moderate func(a *testServer)) {
	a, b, ctx := f.servers["a"], f.servers["b"], context.Background()
	b.isolate()
	must(a.engine.SetPowerLevel(ctx, roomID, "@owner:a", "@moderator:a", 75))
	moderate(a)
	time.Sleep(time.Second)
	must(b.engine.SetPowerLevel(ctx, roomID, "@u:b", "@other:a", 10))
}

// mergeWithoutOrigin merges the fork of forkPromotion while a is down.
func (f *testFederation) mergeWithoutOrigin(roomID string) {
	f.servers["a"].crash()
	f.connect("b", "c")
	time.Sleep(10 * time.Second)
	f.servers["b"].expectMembership(roomID, "@guest:b", pb.RoomMembership_ROOM_MEMBERSHIP_JOIN)
}

func moderateGuest(roomID string, actions ...requests.MemberAction) func(*testServer) {
	return func(a *testServer) {
		for _, action := range actions {
			a.applyMemberAction("moderator", roomID, "@guest:b", action)
		}
	}
}

func (f *testFederation) expectRevertedRefusal(_ any, err error) {
	f.t.Helper()
	if err == nil || !strings.Contains(err.Error(), "has undone") {
		f.t.Errorf("the request returned %v, expected a refusal that names the undone event", err)
	}
}

func (f *testFederation) expectRoomRemoval(device *testDevice) {
	f.t.Helper()
	if actual := device.getView().endReason; actual != pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_ROOM {
		f.t.Errorf("the membership has the end reason %v, expected REMOVED_FROM_ROOM", actual)
	}
}

func TestTargetOfARevertedExclusionIsNotServed(t *testing.T) {
	for expected, actions := range map[pb.RoomMembership][]requests.MemberAction{
		pb.RoomMembership_ROOM_MEMBERSHIP_BAN:    {requests.ActionBan},
		pb.RoomMembership_ROOM_MEMBERSHIP_LEAVE:  {requests.ActionLeave},
		pb.RoomMembership_ROOM_MEMBERSHIP_INVITE: {requests.ActionLeave, requests.ActionInvite},
	} {
		t.Run(expected.String(), func(t *testing.T) {
			runFederation(t, abc, func(f *testFederation) {
				b, ctx, roomID := f.servers["b"], context.Background(), f.createPromotionRoom()
				device := b.join("guest", roomID)
				f.forkPromotion(roomID, moderateGuest(roomID, actions...))
				f.mergeWithoutOrigin(roomID)
				f.expectRoomRemoval(device)
				b.restart()
				time.Sleep(10 * time.Second)
				f.expectRevertedRefusal(b.engine.GetRoom(ctx, roomID, "@guest:b"))
				f.expectRevertedRefusal(b.engine.ChangeMember(ctx, roomID, "@guest:b", "@friend:b", requests.ActionInvite, ""))
				f.expectRevertedRefusal(b.engine.ChangeMember(ctx, roomID, "@guest:b", "@moderator:a", requests.ActionBan, ""))
				f.servers["a"].start()
				f.expectGuestAfterHeal(roomID, expected)
			})
		})
	}
}

func TestTargetOfARevertedDemotionDoesNotModerate(t *testing.T) {
	runFederation(t, abc, func(f *testFederation) {
		b, ctx, roomID := f.servers["b"], context.Background(), f.createPromotionRoom()
		f.forkPromotion(roomID, func(a *testServer) { must(a.engine.SetPowerLevel(ctx, roomID, "@moderator:a", "@guest:b", 20)) })
		f.mergeWithoutOrigin(roomID)
		f.expectRevertedRefusal(b.engine.ChangeMember(ctx, roomID, "@guest:b", "@moderator:a", requests.ActionBan, ""))
		f.expectRevertedRefusal(b.engine.SetPowerLevel(ctx, roomID, "@guest:b", "@guest:b", 50))
		if !must(b.engine.GetRoomView(ctx, roomID, "@guest:b", pb.RoomView_ROOM_VIEW_SETTINGS)).IsRestricted {
			t.Error("the demoted user reads the room as a moderator")
		}
		b.applyMemberAction("guest", roomID, "@friend:b", requests.ActionInvite)
		must(b.engine.SetPowerLevel(ctx, roomID, "@u:b", "@guest:b", 50))
		b.applyMemberAction("guest", roomID, "@friend:b", requests.ActionBan)
	})
}

func TestJoinOverARevertedKickStartsANewMembership(t *testing.T) {
	for name, actions := range map[string][]requests.MemberAction{"kick": {requests.ActionLeave}, "kick and invite": {requests.ActionLeave, requests.ActionInvite}} {
		t.Run(name, func(t *testing.T) {
			runFederation(t, abc, func(f *testFederation) {
				b, roomID := f.servers["b"], f.createPromotionRoom()
				kicked := b.join("guest", roomID)
				f.forkPromotion(roomID, moderateGuest(roomID, actions...))
				f.servers["a"].crash()
				f.connect("b", "c")
				// The join arrives while b still defers its decisions for the heal.
				for range 10_000 {
					if len(b.listHeads(roomID)) > 1 {
						break
					}
					time.Sleep(time.Millisecond)
				}
				must(0, b.joinRoom("guest", roomID))
				time.Sleep(5 * time.Second)
				f.expectRoomRemoval(kicked)
				b.join("guest", roomID)
				f.servers["a"].start()
				f.expectGuestAfterHeal(roomID, pb.RoomMembership_ROOM_MEMBERSHIP_JOIN)
				f.expectRoster(roomID, abc, "@guest:b")
			})
		})
	}
}

func TestKickIsRepeatedAheadOfTheInviteThatFollowedIt(t *testing.T) {
	for name, actions := range map[string][]requests.MemberAction{
		"kick":          {requests.ActionLeave, requests.ActionInvite},
		"ban and unban": {requests.ActionBan, requests.ActionUnban, requests.ActionInvite},
	} {
		t.Run(name, func(t *testing.T) {
			runFederation(t, abc, func(f *testFederation) {
				roomID := f.createPromotionRoom()
				device := f.servers["b"].join("guest", roomID)
				f.forkPromotion(roomID, moderateGuest(roomID, actions...))
				f.expectGuestAfterHeal(roomID, pb.RoomMembership_ROOM_MEMBERSHIP_INVITE)
				f.expectRoomRemoval(device)
			})
		})
	}
}

func TestBanIsRepeatedIfAForkSpansItsSendersPromotionAndDemotion(t *testing.T) {
	for name, levels := range map[string][]int64{"demoted": {0}, "demoted and promoted again": {0, 10}} {
		t.Run(name, func(t *testing.T) {
			runFederation(t, abc, func(f *testFederation) {
				roomID := f.createPromotionRoom()
				f.forkPromotion(roomID, func(a *testServer) {
					a.applyMemberAction("moderator", roomID, "@guest:b", requests.ActionBan)
					for _, level := range levels {
						must(a.engine.SetPowerLevel(context.Background(), roomID, "@owner:a", "@moderator:a", level))
					}
				})
				f.expectGuestAfterHeal(roomID, pb.RoomMembership_ROOM_MEMBERSHIP_BAN)
			})
		})
	}
}

func TestBanIsRepeatedIfItsSendersRemovalWasReplaced(t *testing.T) {
	for name, actions := range map[string][]requests.MemberAction{
		"kick and invite": {requests.ActionLeave, requests.ActionInvite},
		"ban and unban":   {requests.ActionBan, requests.ActionUnban},
	} {
		t.Run(name, func(t *testing.T) {
			runFederation(t, abc, func(f *testFederation) {
				a, b, ctx, roomID := f.servers["a"], f.servers["b"], context.Background(), f.createPromotionRoom()
				must(a.engine.SetPowerLevel(ctx, roomID, "@owner:a", "@moderator:a", 75))
				time.Sleep(time.Second)
				b.isolate()
				a.applyMemberAction("moderator", roomID, "@guest:b", requests.ActionBan)
				for _, action := range actions {
					a.applyMemberAction("owner", roomID, "@moderator:a", action)
				}
				must(b.engine.SetRoomName(ctx, roomID, "@u:b", "concurrent"))
				f.expectGuestAfterHeal(roomID, pb.RoomMembership_ROOM_MEMBERSHIP_BAN)
			})
		})
	}
}

func TestModeratorInvitesTheTargetOfARevertedKick(t *testing.T) {
	runFederation(t, abc, func(f *testFederation) {
		a, b, roomID := f.servers["a"], f.servers["b"], f.startRevertedExclusion(requests.ActionLeave)
		f.expectRevertedRefusal(b.engine.ChangeMember(context.Background(), roomID, "@u:b", "@guest:b", requests.ActionInvite, ""))
		a.applyMemberAction("owner", roomID, "@guest:b", requests.ActionInvite)
		time.Sleep(time.Second)
		must(0, b.joinRoom("guest", roomID))
		f.servers["c"].start()
		f.expectGuestAfterHeal(roomID, pb.RoomMembership_ROOM_MEMBERSHIP_JOIN)
	})
}
