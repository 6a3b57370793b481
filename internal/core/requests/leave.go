package requests

import (
	"context"
	"errors"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/event"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// LeaveRoom ends the room membership of userID, or declines its invite. Any other user gets the same error whether or
// not the room exists.
func (s *Service) LeaveRoom(ctx context.Context, roomID, userID string) (*pb.Receipt, error) {
	receipt, leaveErr := s.ChangeMember(ctx, roomID, userID, userID, ActionLeave, "")
	if !isRefusal(leaveErr) {
		return receipt, leaveErr
	}
	receipt, err := s.host.Write(ctx, func(finish func(*event.Event, error)) {
		if err := s.rooms.Accounts.CheckAccess(userID, ""); err != nil {
			finish(nil, err)
			return
		}
		s.rooms.DeclineInvite(ctx, roomID, userID, finish)
	})
	if isRefusal(err) {
		// A join may have replaced the invite since the first attempt.
		return s.ChangeMember(ctx, roomID, userID, userID, ActionLeave, "")
	}
	return receipt, err
}

// isRefusal reports whether err says that the user may not enter the room, or that there is no such room.
func isRefusal(err error) bool {
	known, isKnown := errors.AsType[*apierror.Error](err)
	return isKnown && (known.Code == pb.ErrorCode_ERROR_CODE_FORBIDDEN || known.Code == pb.ErrorCode_ERROR_CODE_NOT_FOUND)
}
