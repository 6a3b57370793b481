package core

import (
	"testing"
	"time"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// readCompleteBatch returns the first batch for a new edge that states digests.
func (s *testServer) readCompleteBatch(digests *pb.RosterDigests) *pb.CoreBatch {
	batches := make(chan *pb.CoreBatch, 1)
	link := s.engine.AttachEdge(digests, func(batch *pb.CoreBatch) {
		if batch.IsComplete {
			batches <- batch
		}
	})
	defer link.Close()
	return <-batches
}

func TestCompleteBatchListsOnlyTheRoomsThatDifferFromTheEdge(t *testing.T) {
	runFederation(t, abc[:2], func(f *testFederation) {
		roomID, devices := f.startCall(abc[:2])
		a, b := f.servers["a"], f.servers["b"]
		sendUpdate := func(update *pb.Update) func() {
			return func() {
				must(0, devices[1].request(&pb.ClientMessage{RequestId: 9, Body: &pb.ClientMessage_Update{Update: update}}))
			}
		}
		for _, test := range []struct {
			name       string
			change     func()
			entryCount int
		}{
			{"no change", func() {}, 0},
			{"a join", func() { a.join("joiner", roomID) }, 3},
			{"new application data", sendUpdate(&pb.Update{ApplicationData: []byte("hand")}), 3},
			{"a leave", devices[0].leave, 2},
			{"an unconfirmed member", func() { b.crash(); b.start(); time.Sleep(6 * time.Second) }, 2},
		} {
			digests := a.edge.DigestRosters()
			test.change()
			time.Sleep(time.Second)
			update := a.readCompleteBatch(digests).Rooms[0]
			if len(update.Entries) != test.entryCount || update.HasSameEntries != (test.entryCount == 0) || len(update.Origins) != 2 {
				t.Errorf("after %s the update is %v, expected %d entries and 2 origins", test.name, update, test.entryCount)
			}
		}
		if update := a.readCompleteBatch(&pb.RosterDigests{}).Rooms[0]; update.HasSameEntries || len(update.Entries) != 2 {
			t.Errorf("an edge without the room got %v, expected 2 entries", update)
		}
	})
}
