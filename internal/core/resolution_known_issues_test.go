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

// The proof of the ban, which would have the promotion of its sender, has not arrived.
func TestBanWithholdsKeysBeforeItsPromotionArrives(t *testing.T) {
	runFederation(t, abm, func(f *testFederation) {
		roomID, _ := f.startCall(abm)
		f.muteServer("m")
		must(0, f.injectEvents("m", "b", roomID, f.signUnattachable(roomID, newBan("@u:m", "@u:a"))))
		time.Sleep(15 * time.Second)
		f.servers["b"].expectSuspects(roomID, "@u:a")
	})
}

func TestTwoColludersCannotSplitARoom(t *testing.T) {
	setControlQuota(t, testControlQuota)
	runFederation(t, []string{"a", "b", "m", "n"}, func(f *testFederation) {
		roomID := f.splitRoom()
		must(0, f.servers["a"].joinRoom("late", roomID))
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
