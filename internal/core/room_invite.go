package core

import (
	"cmp"
	"context"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/core/roomsync"
	"github.com/rollcall/rollcall/internal/event"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// DeclineInvite bootstraps the room if this server is not in it, because only the room's servers know of the invite.
func (e requestHost) DeclineInvite(ctx context.Context, roomID, userID string, finish func(*event.Event, error)) {
	request := e.request
	e.writeInResidentRoom(ctx, roomID, userID, func(r *room, err error) {
		if err == nil && r.getState().GetMembership(userID) != pb.RoomMembership_ROOM_MEMBERSHIP_INVITE {
			err = cmp.Or[error](r.checkIdle(), r.requireOperation(roomsync.RefuseRequest, request), apierror.New(pb.ErrorCode_ERROR_CODE_FORBIDDEN, "user %s is not invited to room %s", userID, roomID))
		}
		if err == nil && r.hasPendingReplay() {
			err = newBusyError(roomID)
		}
		if err != nil {
			finish(nil, err)
			return
		}
		finish(e.commitEvent(r, event.NewMemberBody(userID, userID, pb.RoomMembership_ROOM_MEMBERSHIP_LEAVE, "")))
	})
}
