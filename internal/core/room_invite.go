package core

import (
	"cmp"
	"context"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/core/replication"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/stream"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// maxVersion2DeclineCount keeps a server outside a room within replication.MaxOutsiderEventCount, with room for a join.
// Release 0.2 applies that limit to a server whose users have only declined.
const maxVersion2DeclineCount = replication.MaxOutsiderEventCount / 2

// DeclineInvite bootstraps the room if this server is not in it, because only the room's servers know of the invite.
func (e requestHost) DeclineInvite(ctx context.Context, roomID, userID string, finish func(*event.Event, error)) {
	e.writeInResidentRoom(ctx, roomID, userID, func(r *room, err error) {
		if err == nil && r.getState().GetMembership(userID) != pb.RoomMembership_ROOM_MEMBERSHIP_INVITE {
			err = cmp.Or[error](r.checkIdle(), apierror.New(pb.ErrorCode_ERROR_CODE_FORBIDDEN, "user %s is not invited to room %s", userID, roomID))
		}
		if err == nil && r.hasPendingReplay() {
			err = newBusyError(roomID)
		}
		if err == nil && !r.Own.IsParticipant && r.getState().GetVersion() == event.RoomVersion &&
			r.control.Usage.GetUnitCount(e.options.ServerName) >= maxVersion2DeclineCount && !e.hasWrittenJoin(r) {
			err = apierror.New(pb.ErrorCode_ERROR_CODE_LIMIT_EXCEEDED, "room %s has version %d, in which a server that never had a member can decline only %d invites; join and leave it instead",
				roomID, event.RoomVersion, maxVersion2DeclineCount)
		}
		if err != nil {
			finish(nil, err)
			return
		}
		finish(e.commitEvent(r, event.NewMemberBody(userID, userID, pb.RoomMembership_ROOM_MEMBERSHIP_LEAVE, "")))
	})
}

// hasWrittenJoin reports whether a user of this server has ever joined r. Only declines can precede the first join, so it
// reads just the start of each control stream.
func (e *Engine) hasWrittenJoin(r *room) (hasJoin bool) {
	for _, position := range r.Own.Streams {
		if position.Stream.Class == event.ClassControl && !hasJoin {
			e.checkStore(e.getStore().ScanEventRange(r.hash, position.Stream, stream.Range{First: 1, Last: replication.MaxOutsiderEventCount}, func(stored *event.Event) {
				hasJoin = hasJoin || stored.Body.GetMember().GetMembership() == pb.RoomMembership_ROOM_MEMBERSHIP_JOIN
			}))
		}
	}
	return hasJoin
}
