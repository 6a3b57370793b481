package edge

import (
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/internal/budget"
	"github.com/rollcall/rollcall/internal/platform/clock"
	"github.com/rollcall/rollcall/internal/wire"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// roomStateField is in ServerMessage, and ownLevelField in RoomState.
const roomStateField, ownLevelField protowire.Number = 60, 7

// describedState is the source of a room's RoomState messages. The room's mutex guards it.
type describedState struct {
	// description is nil before the room's first update.
	description *pb.RoomDescription
	// encoded is description.State, which all devices share.
	encoded []byte
}

// stateSubscription is an outbox's part of describedState.
type stateSubscription struct {
	// acceptsRoomState is Join.accepts_room_state. needsRoomState is set until the device is written the present state.
	acceptsRoomState, needsRoomState bool
}

// setDescription applies RoomUpdate.description, which is nil if it has not changed. A change of a level below
// that of a moderator causes a write to its user's devices alone.
func (r *room) setDescription(description *pb.RoomDescription, now clock.Time) {
	previous := r.described.description
	if description == nil || proto.Equal(description, previous) {
		return
	}
	r.described = describedState{description: description, encoded: wire.Encode(description.State)}
	isChangedForAll := !proto.Equal(description.State, previous.GetState())
	for _, own := range r.outboxes {
		if !own.acceptsRoomState || own.session == nil {
			continue
		}
		userID := own.session.userID
		isLevelChanged := getDescribedLevel(description, userID) != getDescribedLevel(previous, userID)
		own.needsRoomState = own.needsRoomState || isLevelChanged || isChangedForAll
		if isLevelChanged || isChangedForAll && len(r.byHandle) <= maxSmallCallSize {
			own.writeBy(r.reserveUrgentTime(now), budget.Update, now)
		} else if isChangedForAll {
			own.writeBy(r.reserveIdleTime(now), budget.Update, now)
		}
	}
}

// appendRoomState appends the RoomState of the attached device if it lacks that.
func (o *outbox) appendRoomState(frame *frameBuffer) {
	if described := &o.room.described; o.needsRoomState && described.description != nil {
		level := getDescribedLevel(described.description, o.session.userID)
		frame.scratch = wire.AppendVarint(append(frame.scratch[:0], described.encoded...), ownLevelField, uint64(level))
		frame.appendBody(roomStateField, frame.scratch)
		o.needsRoomState = false
	}
}

// getDescribedLevel returns the power level of a user of this server. description may be nil.
func getDescribedLevel(description *pb.RoomDescription, userID string) int64 {
	return description.GetState().GetModeratorLevels()[userID] + description.GetLocalLevels()[userID]
}
