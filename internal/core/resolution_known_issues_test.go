//go:build knownissues

package core

import (
	"context"
	"crypto/ed25519"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/core/requests"
	"github.com/rollcall/rollcall/internal/event"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// Server m shows b a demotion of the moderator, which the creator's demotion of @u:m revokes. That event and the ban
// have a parent of m that b lacks. blockFetches stands for the minutes for which m can delay it.
func TestBanAppliesDespiteARevokedDemotionOfItsSender(t *testing.T) {
	serverNames := []string{"a", "b", "c", "m"}
	for _, moderatorServer := range []string{"a", "c"} {
		runFederation(t, serverNames, func(f *testFederation) {
			a, b, m, ctx, moderator := f.servers["a"], f.servers["b"], f.servers["m"], context.Background(), "@u:"+moderatorServer
			roomID, _ := f.startCall(serverNames)
			must(a.engine.SetPowerLevel(ctx, roomID, "@owner:a", "@u:m", 100))
			must(a.engine.SetPowerLevel(ctx, roomID, "@owner:a", moderator, 50))
			time.Sleep(time.Second)
			f.muteServer("m")
			for _, name := range []string{"a", "c"} {
				f.blockFetches("b", name)
				f.blockFetches(name, "b")
			}
			heads, demotion := a.listHeads(roomID), inspectRoom(a, roomID, func(r *room) *pb.Event { return r.getState().BuildLevelChange(moderator, 0) })
			demotion.Sender = "@u:m"
			must(0, f.injectEvents("m", "a", roomID, m.newForger(roomID).signJoins(1, heads...)...))
			must(0, f.injectEvents("m", "b", roomID, m.newForger(roomID).signEvent(demotion, heads...)))
			must(a.engine.SetPowerLevel(ctx, roomID, "@owner:a", "@u:m", 0))
			time.Sleep(5 * time.Second)
			f.servers[moderatorServer].applyMemberAction("u", roomID, "@u:b", requests.ActionBan)
			if time.Sleep(15 * time.Second); !b.isExcluded(roomID, "@u:b") {
				t.Errorf("the ban does not apply on server b after 15 s, with the moderator %s", moderator)
			}
		})
	}
}

func TestTwoColludersCannotSplitARoom(t *testing.T) {
	setControlQuota(t, testControlQuota)
	runFederation(t, []string{"a", "b", "m", "n"}, func(f *testFederation) {
		roomID, _ := f.startCall([]string{"a", "b", "m", "n"})
		f.muteServer("m")
		f.muteServer("n")
		a, m := f.servers["a"], f.servers["m"]
		f.cut("a", "b")
		f.injectAwaitedChain("b", roomID, m.newForger(roomID).signChain(16*testControlQuota, event.ID{}))
		must(0, f.injectEvents("m", "a", roomID, m.newForger(roomID).signChain(10, a.listHeads(roomID)...)...))
		must(0, a.joinRoom("late", roomID))
		f.connect("a", "b")
		time.Sleep(10 * time.Second)
		f.servers["b"].expectMembership(roomID, "@late:a", pb.RoomMembership_ROOM_MEMBERSHIP_JOIN)
	})
}

// A thief has the retired key of server c, and server m passes its event on.
func TestRetiredKeyCannotLiftABan(t *testing.T) {
	runFederation(t, []string{"a", "c", "m"}, func(f *testFederation) {
		a := f.servers["a"]
		roomID, _ := f.startCall([]string{"a", "c", "m"})
		must(a.engine.SetPowerLevel(context.Background(), roomID, "@owner:a", "@u:c", 50))
		a.applyMemberAction("owner", roomID, "@troll:m", requests.ActionBan)
		time.Sleep(time.Second)
		f.muteServer("m")
		f.servers["c"].crash()
		nextKey, _, _ := ed25519.GenerateKey(nil)
		must(0, f.holder.Install(must(f.holder.Get().RotateKey(f.authority, "c", nextKey)).Encode()))
		unban := event.NewMemberBody("@u:c", "@troll:m", pb.RoomMembership_ROOM_MEMBERSHIP_LEAVE, "")
		unban.Intent = pb.Intent_INTENT_UNBAN
		_ = f.injectEvents("m", "a", roomID, f.servers["c"].newForger(roomID).signEvent(unban, a.listHeads(roomID)...)) // A refusal is right too.
		a.expectMembership(roomID, "@troll:m", pb.RoomMembership_ROOM_MEMBERSHIP_BAN)
	})
}
