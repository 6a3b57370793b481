package core

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/core/replication"
	"github.com/rollcall/rollcall/internal/core/requests"
	"github.com/rollcall/rollcall/internal/core/rooms"
	"github.com/rollcall/rollcall/internal/event"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func TestInviteIsDeclinedOnAnyServer(t *testing.T) {
	for _, fault := range []string{"none", "cut", "cut and restart"} {
		t.Run(fault, func(t *testing.T) {
			runFederation(t, abc, func(f *testFederation) {
				a, b, c, ctx := f.servers["a"], f.servers["b"], f.servers["c"], context.Background()
				roomID := a.createPrivateRoom()
				invitees := map[string]*testServer{"@anna:a": a, "@carol:c": c}
				for _, userID := range []string{"@anna:a", "@bob:b", "@carol:c"} {
					a.applyMemberAction("owner", roomID, userID, requests.ActionInvite)
				}
				must(0, b.joinRoom("bob", roomID))
				time.Sleep(time.Second)
				must(a.engine.LeaveRoom(ctx, roomID, "@anna:a"))
				must(c.engine.LeaveRoom(ctx, roomID, "@carol:c"))
				if fault != "none" {
					c.isolate() // The leave is in flight.
					if time.Sleep(2 * rooms.IdleTimeout); fault == "cut and restart" {
						c.restart()
					} else {
						f.connect("a", "c")
					}
				}
				time.Sleep(10 * time.Second)
				for userID, home := range invitees {
					for _, server := range []*testServer{a, b} {
						server.expectMembership(roomID, userID, pb.RoomMembership_ROOM_MEMBERSHIP_LEAVE)
					}
					if _, err := home.engine.JoinRoom(ctx, roomID, userID); err == nil {
						t.Errorf("%s joined with a declined invite", userID)
					}
				}
			})
		})
	}
}

func TestLeaveWithoutAnInviteDoesNotShowWhetherTheRoomExists(t *testing.T) {
	runFederation(t, abc[:2], func(f *testFederation) {
		publicID, privateID := f.servers["a"].createRoom(), f.servers["a"].createPrivateRoom()
		for _, server := range f.servers {
			for _, roomID := range []string{publicID, privateID, "!" + strings.Repeat("A", 43) + ":a"} {
				_, err := server.engine.LeaveRoom(context.Background(), roomID, server.getUserID("nonmember"))
				if err == nil || !strings.Contains(err.Error(), "is not in room") {
					t.Errorf("LeaveRoom on %s returned %v, expected that the user is not in the room", server.name, err)
				}
			}
		}
	})
}

// inviteUsers invites inviteeCount users of b, and @bob:b, to a new private room of a.
func (f *testFederation) inviteUsers(inviteeCount int) string {
	a := f.servers["a"]
	roomID := a.createPrivateRoom()
	for index := range inviteeCount {
		a.applyMemberAction("owner", roomID, fmt.Sprintf("@invitee%d:b", index), requests.ActionInvite)
	}
	a.applyMemberAction("owner", roomID, "@bob:b", requests.ActionInvite)
	return roomID
}

func TestDeclinesDoNotKeepTheirServerOutOfTheRoom(t *testing.T) {
	const inviteeCount = replication.MaxNonMemberEventCount + 10
	for _, roomVersion := range []uint32{event.RoomVersion, event.RoomVersion3} {
		runFederation(t, abc[:2], func(f *testFederation) {
			a, b := f.servers["a"], f.servers["b"]
			if roomVersion == event.RoomVersion {
				f.keepRoomVersion2()
			}
			roomID, declineCount := f.inviteUsers(inviteeCount), 0
			for index := range inviteeCount {
				if _, err := b.engine.LeaveRoom(context.Background(), roomID, fmt.Sprintf("@invitee%d:b", index)); err == nil {
					declineCount++
				}
			}
			must(0, b.joinRoom("bob", roomID))
			if time.Sleep(10 * time.Second); declineCount != inviteeCount {
				t.Errorf("%d declines succeeded in version %d, expected %d", declineCount, roomVersion, inviteeCount)
			}
			a.expectMembership(roomID, fmt.Sprintf("@invitee%d:b", inviteeCount-1), pb.RoomMembership_ROOM_MEMBERSHIP_LEAVE)
			a.expectMembership(roomID, "@bob:b", pb.RoomMembership_ROOM_MEMBERSHIP_JOIN)
		})
	}
}

func TestServerThatDeclinedInAnEmptyRoomLearnsOfTheNextJoin(t *testing.T) {
	runFederation(t, abc, func(f *testFederation) {
		a, c, roomID := f.servers["a"], f.servers["c"], f.inviteUsers(0)
		a.applyMemberAction("owner", roomID, "@carol:c", requests.ActionInvite)
		a.leaveRoom("owner", roomID)
		must(c.engine.LeaveRoom(context.Background(), roomID, "@carol:c"))
		time.Sleep(40 * time.Second)
		must(0, f.servers["b"].joinRoom("bob", roomID))
		time.Sleep(10 * time.Second)
		c.expectMembership(roomID, "@bob:b", pb.RoomMembership_ROOM_MEMBERSHIP_JOIN)
	})
}
