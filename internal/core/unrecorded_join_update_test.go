package core

import (
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/core/requests"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// P6: the join preceded the lock, although the entry's update follows it.
func TestRestartEndsNoUnrecordedJoinThatWasUpdatedAfterAnOwnLock(t *testing.T) {
	runFederation(t, abc, func(f *testFederation) {
		device := f.upgradeAfterUnrecordedJoin()
		b := device.server
		b.lockRoom(device.roomID)
		for index, applicationData := range []string{"muted", "unmuted"} {
			eventCount := b.countStoredEvents(device.roomID)
			device.send(&pb.ClientMessage{RequestId: uint32(2 + index), Body: &pb.ClientMessage_Update{Update: &pb.Update{ApplicationData: []byte(applicationData)}}})
			time.Sleep(time.Second)
			if actual := b.countStoredEvents(device.roomID); actual != eventCount+1 {
				t.Errorf("b has %d events after the update to %q, expected %d", actual, applicationData, eventCount+1)
			}
			b.restart()
			time.Sleep(100 * time.Millisecond)
			device.connect(true)
			time.Sleep(15 * time.Second)
			f.expectRoster(device.roomID, abc[1:2], device.userID)
		}
	})
}

// R10: b has received the exit of c before the update. d enters the room later, and so has no read limit for c.
func TestFormerServerFetchesNoLaterUpdateOfAnUnrecordedJoin(t *testing.T) {
	runFederation(t, []string{"a", "b", "c", "d"}, func(f *testFederation) {
		device := f.upgradeAfterUnrecordedJoin()
		b, c, d := f.servers["b"], f.servers["c"], f.servers["d"]
		c.clock = offsetWallClock{f.clock, time.Hour}
		c.restart()
		time.Sleep(10 * time.Second)
		b.lockRoom(device.roomID)
		c.applyMemberAction("u", device.roomID, "@u:c", requests.ActionLeave)
		time.Sleep(10 * time.Second)
		earlierCount := c.countCallEvents(device.roomID, device.userID)
		device.send(&pb.ClientMessage{RequestId: 2, Body: &pb.ClientMessage_Update{Update: &pb.Update{ApplicationData: []byte("muted")}}})
		d.restart()
		time.Sleep(10 * time.Second)
		b.applyMemberAction("u", device.roomID, "@u:d", requests.ActionInvite)
		time.Sleep(time.Second)
		must(0, d.joinRoom("u", device.roomID))
		time.Sleep(10 * time.Second)
		c.restartWithEmptyDisk()
		time.Sleep(30 * time.Second)
		f.expectCallEventCounts(device.roomID, device.userID, map[string]int{"b": earlierCount + 1, "c": earlierCount, "d": earlierCount + 1})
	})
}
