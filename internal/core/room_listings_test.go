package core

import (
	"context"
	"fmt"
	"io"
	"testing"

	"github.com/rollcall/rollcall/internal/core/requests"
	"github.com/rollcall/rollcall/internal/store"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func TestRoomsOfThePreviousReleaseAreListedWithoutALoad(t *testing.T) {
	runFederation(t, []string{"a"}, func(f *testFederation) {
		s := f.servers["a"]
		const roomCount = 3
		userID := s.getUserID("clerk")
		for index := range roomCount {
			h, head := newControlHistoryOf(s.getUserID(fmt.Sprint("creator", index)))
			h.appendEvent(&pb.Event{Sender: h.events[0].Body.Sender, Content: &pb.Event_Name{Name: &pb.RoomName{Name: "Stored"}}}, h.appendMember(userID, userID, pb.RoomMembership_ROOM_MEMBERSHIP_JOIN, head))
			h.storeEvents(s.engine.options.Store)
			writes := s.engine.options.Store.NewBatch()
			writes.SetRoomJoined(userID, store.HashRoomID(h.roomID), true)
			must(0, s.engine.options.Store.Apply(writes))
		}
		var listed []*pb.MyRoom
		err := requests.MyRoomsRequests{Service: s.engine.Service}.WatchMyRooms(context.Background(), userID, func(response *pb.WatchMyRoomsResponse) error {
			listed = response.Rooms
			return io.EOF
		})
		if loadedCount := s.engine.GetStatus().LoadedRoomCount; len(listed) != roomCount || listed[0].Name != "Stored" || loadedCount > 0 {
			t.Errorf("the list is %v with the error %v, and %d rooms are loaded", listed, err, loadedCount)
		}
	})
}
