package driver

import (
	"context"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/event"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// mayHaveAttendees is false if the room keeps version 3, in which each user who has been in the call can read the room.
func (c *call) mayHaveAttendees() bool {
	return c.Group.RoomVersion != event.RoomVersion3 || len(c.Group.RoomChanges) > 0
}

// playRoomChanges repeats the upgrade before each setting, since a lost disk may have undone it. The checker requires each
// acknowledged event on every server of the room.
func (c *call) playRoomChanges() {
	d := c.driver
	for _, change := range c.Group.RoomChanges {
		if d.Clock.WaitUntil(d.ctx, change.At.ToDuration()) != nil {
			return
		}
		c.requestAsCreator("change the room", func(ctx context.Context, services *client.Services) error {
			upgrade, err := services.Rooms.UpgradeRoom(ctx, &pb.UpgradeRoomRequest{RoomId: c.roomID})
			if c.checker.RecordReceipt(d.Clock.GetElapsed(), c.Servers[0], upgrade.GetReceipt()); err != nil || change.Name == "" {
				return err
			}
			setting, err := services.Rooms.SetRoomSetting(ctx, &pb.SetRoomSettingRequest{RoomId: c.roomID, Name: change.Name, Value: change.Value})
			receipt := setting.GetReceipt()
			if unsaved := client.FindUnsavedReceipt(err); unsaved != nil {
				receipt, err = unsaved, nil // It is in force, and the next change is due whether or not the mirrors return.
			}
			c.checker.RecordReceipt(d.Clock.GetElapsed(), c.Servers[0], receipt)
			return err
		})
	}
}
