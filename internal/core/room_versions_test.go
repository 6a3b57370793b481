package core

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/core/requests"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/federation"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func (s *testServer) getRoomVersion(roomID string) (version uint32) {
	must(0, s.engine.update(func() error {
		version = s.engine.rooms[roomID].getState().GetVersion()
		return nil
	}))
	return version
}

// keepRoomVersion2 makes every later room one of version 2.
func (f *testFederation) keepRoomVersion2() { f.roomSupports.Store("a", federation.SupportPartial) }

func (f *testFederation) expectRoomVersion(roomID string, serverNames []string, expected uint32) {
	f.t.Helper()
	for _, name := range serverNames {
		if actual := f.servers[name].getRoomVersion(roomID); actual != expected {
			f.t.Fatalf("the room has version %d on %s, expected %d", actual, name, expected)
		}
	}
}

// startModeratedRoom returns a public room of a and b, which @owner:a created, with @anna:a and @bob:b at level 50.
// Server c has the given support.
func (f *testFederation) startModeratedRoom(support federation.RoomSupport) string {
	f.roomSupports.Store("c", support)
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
	for name, supports := range map[string][2]federation.RoomSupport{
		"version 3": {federation.SupportFull, federation.SupportFull},
		"upgraded":  {federation.SupportNone, federation.SupportFull},
		"version 2": {federation.SupportNone, federation.SupportNone},
	} {
		t.Run(name, func(t *testing.T) {
			runFederation(t, abc, func(f *testFederation) {
				a, b, ctx := f.servers["a"], f.servers["b"], context.Background()
				roomID := f.startModeratedRoom(supports[0])
				must(0, a.joinRoom("troll", roomID))
				f.roomSupports.Store("c", supports[1])
				time.Sleep(time.Second)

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

func TestRepetitionNeedsThePermissionOfItsSender(t *testing.T) {
	runFederation(t, abc, func(f *testFederation) {
		a, b := f.servers["a"], f.servers["b"]
		roomID := f.startModeratedRoom(federation.SupportNone)
		must(0, a.joinRoom("member", roomID))
		time.Sleep(time.Second)
		f.cut("a", "b")
		b.applyMemberAction("bob", roomID, "@member:a", requests.ActionBan)
		must(a.engine.SetPowerLevel(context.Background(), roomID, "@owner:a", "@bob:b", 0))
		f.connect("a", "b")
		time.Sleep(3 * time.Second)
		b.expectMembership(roomID, "@member:a", pb.RoomMembership_ROOM_MEMBERSHIP_JOIN)
	})
}

func TestRoomIsUpgradedOnlyOnceEveryServerSupportsIt(t *testing.T) {
	runFederation(t, abc, func(f *testFederation) {
		roomID := f.startModeratedRoom(federation.SupportNone)
		for _, support := range []federation.RoomSupport{federation.SupportUnknown, federation.SupportUnreachable, federation.SupportPartial} {
			f.roomSupports.Store("c", support)
			time.Sleep(time.Second)
			f.expectRoomVersion(roomID, abc[:2], event.RoomVersion)
			f.expectRoomVersion(f.servers["a"].createRoom(), abc[:1], event.RoomVersion)
		}
		f.roomSupports.Delete("c")
		time.Sleep(time.Second)
		f.expectRoomVersion(roomID, abc[:2], event.LatestRoomVersion)

		for _, support := range []federation.RoomSupport{federation.SupportUnreachable, federation.SupportUnknown} {
			f.roomSupports.Store("c", support)
			f.servers["a"].restart()
			time.Sleep(5 * time.Second)
			f.expectRoomVersion(f.servers["a"].createRoom(), abc[:1], event.LatestRoomVersion)
		}
	})
}

func TestRoomOfAnUnreachableServerIsNotUpgraded(t *testing.T) {
	runFederation(t, abc, func(f *testFederation) {
		f.servers["a"].createRoom() // It has the latest version.
		roomID := f.startModeratedRoom(federation.SupportNone)
		must(0, f.servers["c"].joinRoom("carol", roomID))
		time.Sleep(time.Second)
		f.roomSupports.Store("c", federation.SupportUnreachable)
		time.Sleep(time.Second)
		f.expectRoomVersion(roomID, abc, event.RoomVersion)
	})
}

// The server that has not answered may have entered the room while this one was down.
func TestNoRoomIsUpgradedBeforeTheFirstProbesEnd(t *testing.T) {
	runFederation(t, abc, func(f *testFederation) {
		f.servers["a"].createRoom() // It has the latest version.
		roomID := f.startModeratedRoom(federation.SupportNone)
		f.roomSupports.Store("c", federation.SupportUnknown)
		time.Sleep(time.Second)
		f.expectRoomVersion(roomID, abc[:2], event.RoomVersion)
	})
}

func TestRoomOfVersion3IsRefusedToAnEarlierRelease(t *testing.T) {
	runFederation(t, abc, func(f *testFederation) {
		a, b := f.servers["a"], f.servers["b"]
		roomID := f.shareRoom("a", "b")
		f.cut("a", "b")
		f.roomSupports.Store("b", federation.SupportNone)
		f.roomSupports.Store("c", federation.SupportNone)
		f.connect("a", "b")
		eventCount := b.countStoredEvents(roomID)
		must(0, a.joinRoom("late", roomID))
		if err := f.servers["c"].joinRoom("u", roomID); err == nil || !strings.Contains(err.Error(), "has version 3") {
			t.Errorf("the join returned %v, expected a refusal that names the version", err)
		}
		time.Sleep(5 * time.Second)
		if actual := b.countStoredEvents(roomID); actual != eventCount {
			t.Errorf("the server of an earlier release has %d events, expected %d", actual, eventCount)
		}
	})
}

// The last server is first heard with its new release when the cut ends.
func TestForkFromBeforeTheUpgradeDropsNoEarlierJoinOrBan(t *testing.T) {
	runFederation(t, abc, func(f *testFederation) {
		a, b, ctx := f.servers["a"], f.servers["b"], context.Background()
		roomID := f.startModeratedRoom(federation.SupportNone)
		f.cut("a", "b")
		f.roomSupports.Store("b", federation.SupportUnreachable)
		f.roomSupports.Delete("c")
		must(0, b.joinRoom("late", roomID))
		must(0, a.joinRoom("early", roomID))
		a.applyMemberAction("anna", roomID, "@troll:a", requests.ActionBan)
		must(a.engine.SetJoinRule(ctx, roomID, "@owner:a", pb.JoinRule_JOIN_RULE_INVITE))
		must(a.engine.SetPowerLevel(ctx, roomID, "@owner:a", "@anna:a", 0))
		f.roomSupports.Delete("b")
		f.connect("a", "b")
		time.Sleep(3 * time.Second)
		for _, server := range []*testServer{a, b} {
			server.expectMembership(roomID, "@early:a", pb.RoomMembership_ROOM_MEMBERSHIP_JOIN)
			server.expectMembership(roomID, "@troll:a", pb.RoomMembership_ROOM_MEMBERSHIP_BAN)
			server.expectMembership(roomID, "@late:b", pb.RoomMembership_ROOM_MEMBERSHIP_UNSPECIFIED)
		}
	})
}

func TestRoomIsUpgradedWithItsFirstModerationEvent(t *testing.T) {
	runFederation(t, abc[:2], func(f *testFederation) {
		f.keepRoomVersion2()
		roomID := f.shareRoom("a", "b")
		f.roomSupports.Clear()
		time.Sleep(time.Second)
		f.expectRoomVersion(roomID, abc[:2], event.RoomVersion)
		f.servers["a"].applyMemberAction("owner", roomID, "@troll:a", requests.ActionBan)
		time.Sleep(time.Second)
		f.expectRoomVersion(roomID, abc[:2], event.LatestRoomVersion)
	})
}

// The stopped server's operator may be rolling it back.
func TestRoomIsNotUpgradedWhileAParticipantHasNoLink(t *testing.T) {
	runFederation(t, abc[:2], func(f *testFederation) {
		f.keepRoomVersion2()
		roomID := f.shareRoom("a", "b")
		f.roomSupports.Clear()
		f.cut("a", "b")
		f.servers["a"].applyMemberAction("owner", roomID, "@anna:a", requests.ActionInvite)
		time.Sleep(time.Second)
		f.expectRoomVersion(roomID, abc[:2], event.RoomVersion)
		f.connect("a", "b")
		time.Sleep(time.Second)
		f.expectRoomVersion(roomID, abc[:2], event.LatestRoomVersion)
	})
}

func TestLockIsRepeatedAfterItsSenderHasLeft(t *testing.T) {
	runFederation(t, abc, func(f *testFederation) {
		a, b, ctx := f.servers["a"], f.servers["b"], context.Background()
		roomID := f.startModeratedRoom(federation.SupportNone)
		f.cut("a", "b")
		must(a.engine.SetJoinRule(ctx, roomID, "@owner:a", pb.JoinRule_JOIN_RULE_INVITE))
		a.leaveRoom("owner", roomID)
		must(b.engine.SetRoomName(ctx, roomID, "@bob:b", "concurrent"))
		f.connect("a", "b")
		time.Sleep(3 * time.Second)
		if actual := must(b.engine.GetRoom(ctx, roomID, "@bob:b")).JoinRule; actual != pb.JoinRule_JOIN_RULE_INVITE {
			t.Errorf("the join rule is %v, expected the lock", actual)
		}
		b.expectMembership(roomID, "@owner:a", pb.RoomMembership_ROOM_MEMBERSHIP_LEAVE)
	})
}

func TestServerWithAnOlderNodeStoresNoEventOfVersion3(t *testing.T) {
	runFederation(t, abc, func(f *testFederation) {
		c := f.servers["c"]
		upgradedID := f.startModeratedRoom(federation.SupportNone)
		f.roomSupports.Clear()
		roomIDs, hasOlderNode := []string{upgradedID, f.shareRoom("a", "b")}, true
		must(0, c.engine.stage(func() error { c.engine.options.HasOlderNode = func() bool { return hasOlderNode }; return nil }))
		for _, roomID := range roomIDs {
			if err := c.joinRoom("u", roomID); err == nil || !strings.Contains(err.Error(), "must upgrade every node") {
				t.Errorf("the join returned %v, expected a refusal that names the nodes", err)
			}
		}
		time.Sleep(10 * time.Second)
		if c.engine.options.Store.HasLatestRooms() {
			t.Error("the store has an event of version 3")
		}
		must(0, c.engine.stage(func() error { hasOlderNode = false; return nil }))
		for _, roomID := range roomIDs {
			must(0, c.joinRoom("u", roomID))
		}
	})
}

func TestOutdatedSupportDelaysOnlyTheFirstRoomOfTheLatestVersion(t *testing.T) {
	runFederation(t, abc[:2], func(f *testFederation) {
		for _, step := range []struct {
			support  federation.RoomSupport
			expected uint32
		}{
			{federation.SupportOutdated, event.RoomVersion}, {federation.SupportFull, event.LatestRoomVersion}, {federation.SupportOutdated, event.LatestRoomVersion},
		} {
			f.roomSupports.Store("b", step.support)
			f.expectRoomVersion(f.servers["a"].createRoom(), abc[:1], step.expected)
		}
	})
}
