package core

import (
	"testing"
	"time"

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
