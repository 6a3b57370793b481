package core

import (
	"testing"
	"time"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// startCallWithManyStreams returns a call of a, b and c, in whose room each has written in 30 runs.
func (f *testFederation) startCallWithManyStreams() (roomID string, devices []*testDevice) {
	roomID, devices = f.startCall(abc)
	for _, name := range abc {
		f.servers[name].writeAsRuns(roomID, 30)
	}
	time.Sleep(10 * time.Second)
	return roomID, devices
}

func TestPeriodicComparisonDoesNotGrowWithEarlierRuns(t *testing.T) {
	runFederation(t, abc, func(f *testFederation) {
		roomID, _ := f.startCallWithManyStreams()
		link := f.getLink("a", "b")
		link.configure(func() { link.sentSize = 0 })
		for range 10 {
			f.servers["c"].visitCall("visitor", roomID)
		}
		link.configure(func() {
			if link.sentSize > 10<<10 {
				t.Errorf("a sent b %d bytes during 10 visits of a user of c, expected at most 10 KiB", link.sentSize)
			}
		})
	})
}

func TestChangedWatermarksFillTheGapOfADeadOrigin(t *testing.T) {
	runFederation(t, abc, func(f *testFederation) {
		roomID, devices := f.startCallWithManyStreams()
		link := f.getLink("a", "b")
		link.configure(func() {
			link.isDropped = func(message *pb.ReplicationMessage) bool { return message.GetSummary() != nil }
		})
		f.dropMessages("c", "b")
		devices[2].leave()
		time.Sleep(2 * linkDelay)
		f.servers["c"].crash()
		time.Sleep(5 * time.Second)
		f.expectRoster(roomID, abc[:2], "@u:a", "@u:b")
	})
}
