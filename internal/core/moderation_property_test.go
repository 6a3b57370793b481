package core

import (
	"context"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/core/requests"
	"github.com/rollcall/rollcall/internal/core/rooms"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// requestRandomChange makes one request on server, which may be refused.
func requestRandomChange(random *rand.Rand, server *testServer, roomID string) {
	ctx, user := context.Background(), fmt.Sprint("u", random.IntN(2))
	userID, targetID := server.getUserID(user), fmt.Sprintf("@u%d:%s", random.IntN(2), abc[random.IntN(len(abc))])
	switch random.IntN(6) {
	case 0:
		_ = server.joinRoom(user, roomID)
	case 1:
		_, _ = server.engine.SetPowerLevel(ctx, roomID, userID, targetID, int64(25*random.IntN(4)))
	case 2:
		_, _ = server.engine.SetJoinRule(ctx, roomID, userID, pb.JoinRule(1+random.IntN(2)))
	default:
		actions := []requests.MemberAction{requests.ActionInvite, requests.ActionLeave, requests.ActionBan, requests.ActionUnban}
		_, _ = server.engine.ChangeMember(ctx, roomID, userID, targetID, actions[random.IntN(len(actions))], "")
	}
}

// runModerationSchedule has moderators of all servers act across cuts. The owner meanwhile bans users whom nobody else
// names. The room has version 2 until upgradeStep.
func (f *testFederation) runModerationSchedule(random *rand.Rand, upgradeStep int) {
	a, ctx := f.servers["a"], context.Background()
	f.keepRoomVersion2()
	roomID := f.shareRoom(abc...)
	for _, name := range abc {
		for _, user := range []string{"u0", "u1"} {
			must(0, f.servers[name].joinRoom(user, roomID))
			time.Sleep(time.Second)
			must(a.engine.SetPowerLevel(ctx, roomID, "@owner:a", "@"+user+":"+name, int64(50+25*random.IntN(3))))
		}
	}
	var bannedIDs []string
	for step := range 80 {
		if step == upgradeStep {
			f.setKeepsVersion2(false)
		}
		first := random.IntN(len(abc))
		switch name, other := abc[first], abc[(first+1)%len(abc)]; random.IntN(10) {
		case 0, 1:
			f.cut(name, other)
		case 2:
			f.cut(name, other)
			f.connect(name, other)
		case 3:
			bannedIDs = append(bannedIDs, fmt.Sprintf("@banned%d:b", step))
			a.applyMemberAction("owner", roomID, bannedIDs[len(bannedIDs)-1], requests.ActionBan)
		default:
			requestRandomChange(random, f.servers[name], roomID)
		}
		time.Sleep(time.Duration(random.IntN(3)) * linkDelay)
	}
	for index, name := range abc {
		f.cut(name, abc[(index+1)%len(abc)])
		f.connect(name, abc[(index+1)%len(abc)])
	}
	time.Sleep(10 * time.Second)
	eventCount := a.countStoredEvents(roomID)
	if time.Sleep(10 * time.Second); a.countStoredEvents(roomID) != eventCount {
		f.t.Errorf("the servers go on writing events after the first %d", eventCount)
	}
	describeState := func(r *rooms.Room) string {
		return fmt.Sprint(must(listMembers(r.GetState())), r.GetState().GetJoinRule(), r.GetState().GetPowerLevels().Users)
	}
	for _, server := range f.servers {
		if actual, expected := inspectRoom(server, roomID, describeState), inspectRoom(a, roomID, describeState); actual != expected {
			f.t.Errorf("server %s has the state %s, expected %s", server.name, actual, expected)
		}
		for _, userID := range bannedIDs {
			server.expectMembership(roomID, userID, pb.RoomMembership_ROOM_MEMBERSHIP_BAN)
		}
	}
}

func TestRandomModerationSettlesInOneState(t *testing.T) {
	for name, upgradeStep := range map[string]int{"upgraded at once": 0, "upgraded midway": 40, "upgraded at the end": 79} {
		for seed := range uint64(10) {
			t.Run(fmt.Sprintf("%s/seed %d", name, seed), func(t *testing.T) {
				t.Parallel()
				runFederation(t, abc, func(f *testFederation) { f.runModerationSchedule(rand.New(rand.NewPCG(seed, 0)), upgradeStep) })
			})
		}
	}
}
