package core

import (
	"slices"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/core/requests"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

const stageChairID = "@chair:a"

// createStageRoom returns a public room of server a, with a stage and a member on server b.
func (f *testFederation) createStageRoom() string {
	a, ctx := f.servers["a"], f.t.Context()
	roomID, _, err := a.engine.CreateRoom(ctx, stageChairID, "", pb.JoinRule_JOIN_RULE_PUBLIC, event.RoomVersion4)
	must(0, err)
	must(a.engine.SetRoomSetting(ctx, roomID, stageChairID, "send_level", "0"))
	must(f.servers["b"].engine.JoinRoom(ctx, roomID, "@member:b"))
	time.Sleep(time.Second)
	return roomID
}

func (f *testFederation) expectGrantCount(roomID string, expected int) {
	f.t.Helper()
	for name, s := range f.servers {
		if actual := len(slices.DeleteFunc(s.listHistory(roomID), func(stored *event.Event) bool { return stored.Body.GetCallGrant() == nil })); actual != expected {
			f.t.Errorf("server %s has %d grants, expected %d", name, actual, expected)
		}
	}
}

func TestSilenceIsDeletedOnlyAfterItsEnd(t *testing.T) {
	for name, periods := range map[string]map[string]time.Duration{"erasure": nil, "retention": {"a": shortPeriod, "b": shortPeriod}} {
		t.Run(name, func(t *testing.T) {
			runFederation(t, abc[:2], func(f *testFederation) {
				f.setRetention(periods)
				roomID, stage := f.createStageRoom(), requests.StageRequests{Service: f.servers["a"].engine.Service}
				for _, isSilenced := range []bool{true, false} {
					must(stage.SetSilenced(f.t.Context(), stageChairID, &pb.SetSilencedRequest{RoomId: roomID, UserId: "@zoe:b", IsSilenced: isSilenced}))
				}
				if time.Sleep(time.Second); periods == nil {
					f.servers["b"].eraseUser("zoe")
				}
				time.Sleep(2 * shortPeriod)
				f.expectGrantCount(roomID, 2)
				for _, s := range f.servers {
					s.crash()
				}
				time.Sleep(limits.MaxGrantDuration)
				for _, s := range f.servers {
					s.start()
				}
				time.Sleep(shortPeriod)
				f.expectGrantCount(roomID, 0)
			})
		})
	}
}

func TestErasureKeepsASilenceUnlessTheOwnerHasEndedTheCall(t *testing.T) {
	for enderID, expectedCount := range map[string]int{stageChairID: 1, "@member:b": 2} {
		runFederation(t, abc[:2], func(f *testFederation) {
			f.setRetention(nil)
			roomID, a, ctx := f.createStageRoom(), f.servers["a"], f.t.Context()
			must(a.engine.SetPowerLevel(ctx, roomID, stageChairID, "@member:b", 50))
			must(requests.StageRequests{Service: a.engine.Service}.SetSilenced(ctx, stageChairID, &pb.SetSilencedRequest{RoomId: roomID, UserId: "@zoe:b", IsSilenced: true}))
			time.Sleep(time.Second)
			must(f.servers[event.GetServerName(enderID)].engine.RemoveFromCall(ctx, roomID, enderID, "", ""))
			time.Sleep(time.Second)
			f.servers["b"].eraseUser("zoe")
			time.Sleep(10 * time.Second)
			f.expectGrantCount(roomID, expectedCount)
		})
	}
}

// Release 0.4 bans a guest by a grant.
func TestUnbanLiftsAGuestBanOfThePreviousRelease(t *testing.T) {
	for _, hasMemberBan := range []bool{false, true} {
		runFederation(t, abc[:2], func(f *testFederation) {
			f.setRetention(nil)
			const guest = "=guest-000000000000000000000001"
			a, b, ctx, roomID := f.servers["a"], f.servers["b"], f.t.Context(), f.createStageRoom()
			guestID := b.getUserID(guest)
			expectBan := func(expected bool) {
				time.Sleep(5 * time.Second)
				must(0, b.engine.update(func() error {
					r := b.engine.rooms.Loaded[roomID]
					if actual := r.Admissions.FindBan(guestID) != nil || r.GetState().GetMembership(guestID) == pb.RoomMembership_ROOM_MEMBERSHIP_BAN; actual != expected {
						f.t.Errorf("has_member_ban=%t: the guest is banned: %t, expected %t", hasMemberBan, actual, expected)
					}
					return nil
				}))
			}
			must(0, a.engine.update(func() error {
				_, err := a.engine.rooms.Loaded[roomID].Stage.CommitGrant(stageChairID, &pb.CallGrant{UserId: guestID, GrantedKinds: []pb.GrantKind{pb.GrantKind_GRANT_KIND_GUEST_BAN}})
				return err
			}))
			time.Sleep(time.Second)
			b.eraseUser(guest)
			expectBan(true)
			if hasMemberBan {
				must(a.engine.ChangeMember(ctx, roomID, stageChairID, guestID, requests.ActionBan, ""))
			}
			must(a.engine.ChangeMember(ctx, roomID, stageChairID, guestID, requests.ActionUnban, ""))
			expectBan(false)
		})
	}
}
