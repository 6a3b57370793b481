package core

import (
	"context"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/core/requests"
	"github.com/rollcall/rollcall/internal/event"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// keepRoomVersion2 makes every later room one of version 2, which no server upgrades.
func (f *testFederation) keepRoomVersion2() { f.setKeepsVersion2(true) }

func (f *testFederation) setKeepsVersion2(keepsVersion2 bool) {
	f.keepsVersion2 = keepsVersion2
	for _, s := range f.servers {
		_ = s.engine.update(func() error { s.engine.options.KeepsVersion2 = keepsVersion2; s.engine.markAllDirty(); return nil }) // It may have crashed.
	}
}

func (s *testServer) getRoomVersion(roomID string) (version uint32) {
	must(0, s.engine.update(func() error {
		version = s.engine.rooms[roomID].getState().GetVersion()
		return nil
	}))
	return version
}

func (f *testFederation) expectRoomVersion(roomID string, serverNames []string, expected uint32) {
	f.t.Helper()
	for _, name := range serverNames {
		if actual := f.servers[name].getRoomVersion(roomID); actual != expected {
			f.t.Fatalf("the room has version %d on %s, expected %d", actual, name, expected)
		}
	}
}

func (f *testFederation) expectJoinRule(roomID string, serverNames []string, expected pb.JoinRule) {
	f.t.Helper()
	for _, name := range serverNames {
		if actual := inspectRoom(f.servers[name], roomID, func(r *room) pb.JoinRule { return r.getState().GetJoinRule() }); actual != expected {
			f.t.Errorf("server %s: the join rule is %v, expected %v", name, actual, expected)
		}
	}
}

// startModeratedRoom returns a public room of a and b, which @owner:a created, with @anna:a and @bob:b at level 50.
func (f *testFederation) startModeratedRoom() string {
	a, ctx := f.servers["a"], context.Background()
	roomID := a.createRoom()
	must(0, a.joinRoom("anna", roomID))
	must(0, f.servers["b"].joinRoom("bob", roomID))
	time.Sleep(time.Second)
	must(a.engine.SetPowerLevel(ctx, roomID, "@owner:a", "@anna:a", 50))
	must(a.engine.SetPowerLevel(ctx, roomID, "@owner:a", "@bob:b", 50))
	must(a.engine.SetJoinRule(ctx, roomID, "@anna:a", pb.JoinRule_JOIN_RULE_PUBLIC))
	time.Sleep(time.Second)
	return roomID
}

func TestModerationSurvivesConcurrentEvents(t *testing.T) {
	for name, isUpgraded := range map[string]bool{"version 3": false, "upgraded": true} {
		t.Run(name, func(t *testing.T) {
			runFederation(t, abc, func(f *testFederation) {
				a, b, ctx := f.servers["a"], f.servers["b"], context.Background()
				f.setKeepsVersion2(isUpgraded)
				roomID := f.startModeratedRoom()
				must(0, a.joinRoom("troll", roomID))
				f.setKeepsVersion2(false)
				time.Sleep(time.Second)
				f.expectRoomVersion(roomID, abc[:2], event.LatestRoomVersion)

				f.cut("a", "b")
				a.applyMemberAction("owner", roomID, "@troll:a", requests.ActionBan)
				must(a.engine.SetJoinRule(ctx, roomID, "@owner:a", pb.JoinRule_JOIN_RULE_INVITE))
				must(a.engine.SetPowerLevel(ctx, roomID, "@owner:a", "@anna:a", 0))
				b.applyMemberAction("bob", roomID, "@troll:a", requests.ActionLeave)
				must(b.engine.SetPowerLevel(ctx, roomID, "@bob:b", "@troll:a", 10))
				f.connect("a", "b")
				time.Sleep(3 * time.Second)
				for server, userID := range map[*testServer]string{a: "@owner:a", b: "@bob:b"} {
					server.expectMembership(roomID, "@troll:a", pb.RoomMembership_ROOM_MEMBERSHIP_BAN)
					state := must(server.engine.GetRoom(ctx, roomID, userID))
					if levels := state.PowerLevels.Users; state.JoinRule != pb.JoinRule_JOIN_RULE_INVITE || levels["@anna:a"] != 0 || levels["@troll:a"] != 10 {
						t.Errorf("%s has the join rule %v and the levels %v, expected the lock and both changes", server.name, state.JoinRule, levels)
					}
				}
			})
		})
	}
}
