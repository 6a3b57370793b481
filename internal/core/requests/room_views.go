package requests

import (
	"context"
	"slices"

	"github.com/rollcall/rollcall/internal/apierror"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// GetRoomView returns the part of a room's resolved state that view selects.
func (s *Service) GetRoomView(ctx context.Context, roomID, userID string, view pb.RoomView) (response *pb.GetRoomResponse, err error) {
	switch view {
	case pb.RoomView_ROOM_VIEW_UNSPECIFIED:
		return s.getReadableRoom(ctx, roomID, userID)
	case pb.RoomView_ROOM_VIEW_SETTINGS:
		err = s.readRoom(ctx, roomID, userID, func(r *Room) {
			response = describeSettings(r)
			response.IsRestricted = !r.isModerator(userID)
		})
		return response, err
	case pb.RoomView_ROOM_VIEW_INVITES_AND_BANS:
		response, err = s.getReadableRoom(ctx, roomID, userID)
		if err != nil {
			return nil, err
		}
		response.Entries = nil
		response.Members = slices.DeleteFunc(response.Members, hasEnteredRoom)
		return response, nil
	}
	return nil, apierror.New(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "view %d is unknown", view)
}

// getReadableRoom is like GetRoom, but shows a non-moderator no member who has entered the room and is not in the
// call now. Joining the call also joins the room, so that list would reveal past attendance.
func (s *Service) getReadableRoom(ctx context.Context, roomID, userID string) (*pb.GetRoomResponse, error) {
	response, err := s.GetRoom(ctx, roomID, userID)
	if err != nil {
		return nil, err
	}
	err = s.readRoom(ctx, roomID, userID, func(r *Room) { response.IsRestricted = !r.isModerator(userID) })
	if err != nil {
		return nil, err
	}
	if response.IsRestricted {
		isReadable := map[string]bool{userID: true}
		for _, entry := range response.Entries {
			isReadable[entry.UserId] = true
		}
		response.Members = slices.DeleteFunc(response.Members, func(member *pb.RoomMember) bool { return hasEnteredRoom(member) && !isReadable[member.UserId] })
	}
	return response, nil
}

// hasEnteredRoom reports whether member's state suggests that the user has been in the room. An invite or a ban
// does not, because another user sets it.
func hasEnteredRoom(member *pb.RoomMember) bool {
	return member.Membership != pb.RoomMembership_ROOM_MEMBERSHIP_INVITE && member.Membership != pb.RoomMembership_ROOM_MEMBERSHIP_BAN
}

// describeSettings returns the settings of r, without its member list and call entries.
func describeSettings(r *Room) *pb.GetRoomResponse {
	return &pb.GetRoomResponse{
		Name:        r.GetState().GetName(),
		Creator:     r.GetState().GetCreator(),
		Owner:       r.getOwnership().GetOwner(),
		JoinRule:    r.GetState().GetEnforcedJoinRule(),
		PowerLevels: r.GetState().GetPowerLevels(),
		Servers:     r.GetState().ListServers(),
		RoomVersion: r.GetState().GetVersion(),
		Settings:    r.GetSettings().ListValues(),
	}
}
