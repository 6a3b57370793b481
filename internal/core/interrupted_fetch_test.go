package core

import (
	"context"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/core/requests"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// The peer sends no summary on the new link, since the servers share no room. One of release 0.2 sends none on request either.
func TestFormerServersHistoryRecoversFromAnInterruptedFetch(t *testing.T) {
	runFederation(t, abc[:2], func(f *testFederation) {
		a, b := f.servers["a"], f.servers["b"]
		roomID := f.shareRoom("a", "b")
		a.applyMemberAction("owner", roomID, "@u:b", requests.ActionBan)
		time.Sleep(time.Second)
		a.join("u", roomID)
		time.Sleep(time.Second)
		a.restart() // It sends its former servers a summary, which names the join.
		dropFromA := func(isDropped func(*pb.ReplicationMessage) bool) {
			link := f.getLink("a", "b")
			link.configure(func() { link.isDropped = isDropped })
		}
		dropFromA(func(message *pb.ReplicationMessage) bool { return message.GetHistoryPage() != nil })
		time.Sleep(3 * time.Second)
		f.cut("a", "b")
		listEvents := func() error {
			_, err := b.engine.ListRoomEvents(context.Background(), &pb.ListEventsRequest{RoomId: roomID})
			return err
		}
		if listEvents() == nil {
			t.Fatal("the history is available during the cut, expected an interrupted fetch")
		}
		f.connect("a", "b")
		dropFromA(func(message *pb.ReplicationMessage) bool { return message.GetSummary() != nil })
		if err := listEvents(); err != nil {
			t.Errorf("ListRoomEvents after the heal: %v", err)
		}
	})
}
