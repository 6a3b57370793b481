package simulation

import (
	"testing"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func TestLaterNameIsNotListedAsTheInitialName(t *testing.T) {
	simulateRoom(t, 1, func(f *fixture) {
		_, err := f.newRoomClient(serverA, creatorName).SetRoomName(f.Context(), &pb.SetRoomNameRequest{RoomId: f.roomID, Name: "Later"})
		f.requireNoError(err)
		listed, err := newNodeAdmin(f.Servers[serverA]).ListRooms(f.Context(), &pb.ListRoomsRequest{})
		f.requireNoError(err)
		if name := listed.Rooms[0].InitialName; name != "" {
			f.Errorf("initial_name is %q, expected none", name)
		}
	})
}
