package rooms

import (
	"cmp"
	"slices"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/event"
	roomgraph "github.com/rollcall/rollcall/internal/room"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// selectRoomVersion returns the version of a new room. requested is zero for the default.
func (t *Table) selectRoomVersion(requested uint32) (uint32, error) {
	switch {
	case requested != 0 && (requested < event.RoomVersion3 || requested > event.LatestRoomVersion):
		return 0, apierror.New(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "room_version is %d, expected %d to %d", requested, event.RoomVersion3, event.LatestRoomVersion)
	case t.KeepsVersion2:
		return event.RoomVersion, nil
	}
	return cmp.Or(requested, t.Directory.Get().GetMinimumRoomVersion()), nil
}

// SupportsEvents reports whether every server that may read the room can decode events. A peer's other events are not stored,
// since serving even a rejected one would close the link with such a server. A peer sends its directory ahead of its events.
func (r *Room) SupportsEvents(events ...*event.Event) bool {
	supported := max(r.GetState().GetVersion(), r.table.Directory.Get().GetMinimumRoomVersion())
	return !slices.ContainsFunc(events, func(checked *event.Event) bool {
		return event.GetRequiredVersion(checked.Body) > supported && checked.Body.GetCreate() == nil
	})
}

// BuildUpgrade returns the unsigned upgrade to version 4 by the joined user senderID, or nil if the room has that version. It
// fails unless the directory requires that version, because a server of the room could otherwise lack it.
func (r *Room) BuildUpgrade(senderID string) (*pb.Event, error) {
	if r.GetState().GetVersion() >= event.RoomVersion4 {
		return nil, nil
	}
	if minimum := r.table.Directory.Get().GetMinimumRoomVersion(); minimum < event.RoomVersion4 {
		return nil, apierror.New(pb.ErrorCode_ERROR_CODE_FORBIDDEN,
			"the directory's minimum room version is %d; its authority must run `rollcall directory set-minimum-room-version %d` before room %s can be upgraded", minimum, event.RoomVersion4, r.ID)
	}
	return roomgraph.NewUpgradeBody(senderID, event.RoomVersion4), nil
}

// GetSettings returns the settings of GetState.
func (r *Room) GetSettings() roomgraph.Settings { return roomgraph.Settings{Graph: r.GetState()} }
