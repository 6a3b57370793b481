//go:build knownissues

package core

import (
	"testing"
	"time"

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

func TestStolenKeyOfAServerThatIsDownCannotLiftABan(t *testing.T) {
	runFederation(t, acm, func(f *testFederation) {
		a, c, roomID := f.servers["a"], f.servers["c"], f.startRoomWithABan()
		c.crash()
		f.forgeUnban(c.rotateKey(), roomID, a.listHeads(roomID))
		a.expectMembership(roomID, "@troll:m", pb.RoomMembership_ROOM_MEMBERSHIP_BAN)
	})
}
