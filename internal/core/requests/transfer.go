package requests

import (
	"context"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/room"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func (r *Room) getOwnership() room.Ownership { return room.Ownership{Graph: r.GetState()} }

// TransferRoom makes the user typedID the owner. It commits nothing if that user is the owner.
func (s *Service) TransferRoom(ctx context.Context, roomID, userID, typedID string) (*pb.Receipt, error) {
	return s.commitControls(ctx, roomID, userID, s.findJoinedRoom, func(r *Room, commit func(*pb.Event, error) error) error {
		target, err := r.resolveMember(userID, typedID, []pb.RoomMembership{pb.RoomMembership_ROOM_MEMBERSHIP_JOIN})
		if err != nil {
			return commit(nil, err)
		}
		if target.IsKnownUser && len(target.UserIds) > 1 {
			return commit(nil, apierror.New(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "%.80q names the members %q, and a room has one owner", typedID, target.UserIds))
		}
		if body, err := r.getOwnership().BuildTransfer(userID, target.UserIds[0]); body != nil || err != nil {
			return commit(body, err)
		}
		return nil
	})
}
