package requests

import (
	"context"
	"errors"
	"slices"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/core/rooms"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/writeepoch"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// LeaveRoom ends the room membership of userID, ends its admission, or declines its invite. Any other user gets the same error whether or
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
		s.rooms.DeclineInvite(ctx, roomID, userID, func(r *rooms.Room) (*event.Event, error) { return s.hangUpOwnDevices(ctx, &Room{r}, userID) }, finish)
	})
	if isRefusal(err) {
		// A join may have replaced the invite since the first attempt.
		return s.ChangeMember(ctx, roomID, userID, userID, ActionLeave, "")
	}
	return receipt, err
}

// hangUpOwnDevices returns the last of the leaves, or nil.
func (s *Service) hangUpOwnDevices(ctx context.Context, r *Room, userID string) (committed *event.Event, err error) {
	for _, entry := range slices.Collect(r.Own.Entries.ListEntries()) {
		if entry.UserID != userID {
			continue
		}
		if leave := s.rooms.Calls.HangUpDevice(r.Call, userID, entry.Content.DeviceId, writeepoch.GetEpoch(ctx)); leave != nil {
			if committed, err = r.CommitRequest(leave); err != nil {
				return nil, err
			}
		}
	}
	return committed, nil
}

// isRefusal reports whether err says that the user may not enter the room, or that there is no such room.
func isRefusal(err error) bool {
	known, isKnown := errors.AsType[*apierror.Error](err)
	return isKnown && (known.Code == pb.ErrorCode_ERROR_CODE_FORBIDDEN || known.Code == pb.ErrorCode_ERROR_CODE_NOT_FOUND)
}
