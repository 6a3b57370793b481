package core

import (
	"fmt"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/core/replication"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// Server a dies after it has sent b a checkpoint, and neither its history nor anything to c.
func TestSurvivorsAgreeAfterACheckpointWithoutItsHistory(t *testing.T) {
	runFederation(t, abc, func(f *testFederation) {
		a := f.servers["a"]
		roomID, devices := f.startCall(abc)
		leaver := a.join("leaver", roomID)
		time.Sleep(5 * time.Second)
		a.isolate()
		leaver.leave()
		for index := range replication.CheckpointThreshold {
			visitor := a.join(fmt.Sprint("visitor", index), roomID)
			time.Sleep(10 * time.Millisecond)
			visitor.leave()
		}
		f.connect("a", "b")
		link := f.getLink("a", "b")
		link.configure(func() {
			link.isDropped = func(message *pb.ReplicationMessage) bool { return message.GetHistoryPage() != nil }
		})
		time.Sleep(time.Second / 2)
		a.crash()
		time.Sleep(9 * time.Second)
		for range 20 {
			time.Sleep(time.Second / 2)
			f.expectRoster(roomID, abc[1:], "@u:b", "@u:c")
		}
		if count := devices[1].getView().additions["@u:a"]; count != 1 {
			t.Errorf("@u:a was added %d times, expected 1", count)
		}
	})
}
