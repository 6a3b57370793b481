package simulation

import (
	"slices"
	"testing"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func TestRoomViewSelectsMembersAndEntries(t *testing.T) {
	simulateRoom(t, 1, func(f *fixture) {
		f.join(serverA, "a")
		rooms, suffix := f.newRoomClient(serverA, creatorName), ":"+f.Servers[serverA].Name
		_, err := rooms.BanUser(f.Context(), &pb.BanUserRequest{RoomId: f.roomID, UserId: "@banned" + suffix})
		f.requireNoError(err)
		_, err = rooms.InviteUser(f.Context(), &pb.InviteUserRequest{RoomId: f.roomID, UserId: "@invited" + suffix})
		f.requireNoError(err)

		for _, test := range []struct {
			view               pb.RoomView
			expectedUserIDs    []string
			expectedEntryCount int
		}{
			{pb.RoomView_ROOM_VIEW_UNSPECIFIED, []string{"@a" + suffix, "@banned" + suffix, "@" + creatorName + suffix, "@invited" + suffix}, 1},
			{pb.RoomView_ROOM_VIEW_SETTINGS, nil, 0},
			{pb.RoomView_ROOM_VIEW_INVITES_AND_BANS, []string{"@banned" + suffix, "@invited" + suffix}, 0},
		} {
			room, err := rooms.GetRoom(f.Context(), &pb.GetRoomRequest{RoomId: f.roomID, View: test.view})
			f.requireNoError(err)
			var userIDs []string
			for _, member := range room.Members {
				userIDs = append(userIDs, member.UserId)
			}
			if !slices.Equal(userIDs, test.expectedUserIDs) || len(room.Entries) != test.expectedEntryCount || room.Creator != "@"+creatorName+suffix {
				f.Errorf("%v: got %v, expected the members %v, %d entries and the creator", test.view, room, test.expectedUserIDs, test.expectedEntryCount)
			}
			_, err = f.newRoomClient(serverA, "banned").GetRoom(f.Context(), &pb.GetRoomRequest{RoomId: f.roomID, View: test.view})
			if getRefusal(err).GetCode() != pb.ErrorCode_ERROR_CODE_FORBIDDEN {
				f.Errorf("%v of a banned user: got %v, expected FORBIDDEN", test.view, err)
			}
		}
		_, err = rooms.GetRoom(f.Context(), &pb.GetRoomRequest{RoomId: f.roomID, View: 99})
		if getRefusal(err).GetCode() != pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT {
			f.Errorf("view 99: got %v, expected INVALID_ARGUMENT", err)
		}
	})
}
