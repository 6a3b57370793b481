package core

import (
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/core/replication"
	"github.com/rollcall/rollcall/internal/federation"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// The history lane delays the empty page that b was served as a former server, until it has entered the room again.
func TestLateEmptyHistoryPageCancelsNoLaterOffer(t *testing.T) {
	runFederation(t, abc[:2], func(f *testFederation) {
		roomID, a, b := f.shareRoom("a", "b"), f.servers["a"], f.servers["b"]
		b.leaveRoom("u", roomID)
		time.Sleep(5 * time.Second)
		for range replication.CheckpointThreshold {
			a.visitCall("owner", roomID)
		}
		a.restart()
		link, pages := f.getLink("a", "b"), make(chan *pb.ReplicationMessage, 1)
		link.configure(func() {
			link.isDropped = func(message *pb.ReplicationMessage) bool {
				isDelayed := message.GetHistoryPage() != nil && len(pages) == 0
				if isDelayed {
					pages <- message
				}
				return isDelayed
			}
		})
		var page *pb.ReplicationMessage
		select {
		case page = <-pages:
		case <-time.After(10 * time.Second):
			f.t.Fatal("server b has fetched no page as a former server")
		}
		link.configure(func() { link.isDropped = nil })
		must(0, b.joinRoom("u", roomID))
		time.Sleep(time.Second / 2)
		link.Send(federation.LaneHistory, replication.EncodeFrame(page))
		time.Sleep(10 * time.Second)
		f.expectCallEventCounts(roomID, "@owner:a", map[string]int{"b": 2 * replication.CheckpointThreshold})
	})
}
