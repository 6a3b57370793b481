package edge

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func (d *testDevice) getStageState() (state *pb.StageState) {
	for _, frame := range d.getView().frames {
		for _, message := range frame.Messages {
			if message.GetStageState() != nil {
				state = message.GetStageState()
			}
		}
	}
	return state
}

func TestHandsCauseWritesOnlyToTheirOwnersAndTheModerators(t *testing.T) {
	runCall(t, 1_000_000, func(c *testCall) {
		const handCount = 100
		devices := c.addDevices("a", 2*maxSmallCallSize, false)
		moderator, bystander := devices[handCount], devices[handCount+1]
		c.publish(&pb.RoomUpdate{Moderators: &pb.Moderators{UserIds: []string{moderator.entry.UserId}}})
		for _, d := range devices {
			d.session.device.EnforcesStage = true
		}
		frameCount := len(bystander.waitForView(idleDelay).frames)
		for index, d := range devices[:handCount] {
			d.entry = proto.CloneOf(d.entry)
			d.entry.Content.HandRaisedAtUs, d.entry.Content.Revision = int64(handCount-index), 1
			c.publish(&pb.RoomUpdate{Entries: []*pb.RoomEntry{d.entry}})
			time.Sleep(10 * time.Millisecond)
			if own, seen := d.getStageState(), moderator.getStageState(); own.GetHandPosition() != 1 || int(seen.GetHandCount()) != index+1 {
				c.Fatalf("after hand %d, its owner has %v and the moderator %v, expected position 1 and that count", index+1, own, seen)
			}
		}
		if count := len(bystander.waitForView(idleDelay).frames); count != frameCount {
			c.Errorf("a bystander got %d writes, expected none", count-frameCount)
		}
		devices[0].sendKeepAlive()
		frames := devices[0].waitForView(idleDelay).frames
		if state, size := devices[0].getStageState(), proto.Size(frames[len(frames)-1]); state.HandPosition != handCount || size > 100 {
			c.Errorf("the answer to a keep-alive has %d bytes and %v, expected at most 100 and position %d", size, state, handCount)
		}
		c.removeDevice(devices[1], pb.LeaveReason_LEAVE_REASON_HANG_UP)
		if moderator.waitForView(idleDelay); moderator.getStageState().HandCount != handCount-1 {
			c.Errorf("after a leave the moderator has %v, expected %d hands", moderator.getStageState(), handCount-1)
		}
	})
}
