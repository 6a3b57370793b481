package account

import (
	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/store"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// CheckRoomCount refuses a further room of a user who is at the limit. It scans the user's rooms only if their number is
// unknown or may be at the limit.
func (t *Table) CheckRoomCount(userID string) error {
	if bound, isKnown := t.roomCountBounds[userID]; isKnown && bound < t.options.MaxRoomsPerUser {
		return nil
	}
	if bound, isKnown := t.options.Store.GetRowCache().FindRoomCountBound(userID); isKnown && bound < t.options.MaxRoomsPerUser {
		return nil
	}
	roomCount, err := t.options.GetStore().CountJoinedRooms(userID)
	t.roomCountBounds[userID] = roomCount
	t.options.CheckStore(err)
	if roomCount >= t.options.MaxRoomsPerUser {
		return apierror.New(pb.ErrorCode_ERROR_CODE_LIMIT_EXCEEDED, "user %s is in %d rooms, which is max_rooms_per_user", userID, roomCount)
	}
	return nil
}

// SetRoomJoined records whether the local user userID is in room.
func (t *Table) SetRoomJoined(userID string, room store.RoomHash, isJoined bool) {
	t.options.Pipeline.GetWrites().SetRoomJoined(userID, room, isJoined)
	if _, isKnown := t.roomCountBounds[userID]; isKnown && isJoined {
		t.roomCountBounds[userID]++
	}
}

// ClearRoomCounts frees the cached counts.
func (t *Table) ClearRoomCounts() {
	t.roomCountBounds = make(map[string]int) // A cleared map keeps the capacity of its largest burst.
}
