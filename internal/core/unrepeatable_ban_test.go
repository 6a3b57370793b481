package core

import (
	"context"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/core/requests"
)

// healResignedModerator returns a room in which a merge has undone the promotion of @u:c, its ban of @guest:b, and the
// event of resign. device is that of @guest:b.
func (f *testFederation) healResignedModerator(resign func(c *testServer, roomID string)) (roomID string, device *testDevice) {
	c, roomID := f.servers["c"], f.createPromotionRoom()
	device = f.servers["b"].join("guest", roomID)
	f.forkPromotion(roomID, func(a *testServer) {
		must(a.engine.SetPowerLevel(context.Background(), roomID, "@owner:a", "@u:c", 75))
		time.Sleep(time.Second)
		c.applyMemberAction("u", roomID, "@guest:b", requests.ActionBan)
		resign(c, roomID)
	})
	f.connectAllExcept("")
	time.Sleep(20 * time.Second)
	return roomID, device
}

func TestBanThatNoServerCanRepeatAppliesOnItsTargetsServer(t *testing.T) {
	for name, resign := range map[string]func(*testServer, string){
		"no member left": func(c *testServer, roomID string) { c.leaveRoom("u", roomID) },
		"no permission": func(c *testServer, roomID string) {
			must(c.engine.SetPowerLevel(context.Background(), roomID, "@u:c", "@u:c", 0))
		},
	} {
		t.Run(name, func(t *testing.T) {
			runFederation(t, abc, func(f *testFederation) {
				roomID, device := f.healResignedModerator(resign)
				b := f.servers["b"]
				f.expectRoomRemoval(device)
				f.expectRevertedRefusal(b.engine.GetRoom(context.Background(), roomID, "@guest:b"))
				f.expectRevertedRefusal(0, b.joinRoom("guest", roomID))
				f.servers["a"].applyMemberAction("owner", roomID, "@guest:b", requests.ActionUnban)
				time.Sleep(time.Second)
				b.join("guest", roomID)
				time.Sleep(time.Second)
				f.expectRoster(roomID, abc[:2], "@guest:b")
			})
		})
	}
}
