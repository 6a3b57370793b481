package rooms

import (
	"slices"

	"github.com/rollcall/rollcall/internal/core/preload"
	"github.com/rollcall/rollcall/internal/event"
)

// ListRoomsWithEntry returns the preloaded rooms that have a selected live entry, with only their ID and Graph.
func (d *DeferredRooms) ListRoomsWithEntry(isSelected func(event.MembershipID) bool) (rooms []preload.Room) {
	for _, deferred := range d.rooms.ByID {
		if slices.ContainsFunc(deferred.Stored.LiveEntries, func(entry *event.Event) bool { return isSelected(entry.MembershipID) }) {
			rooms = append(rooms, preload.Room{ID: deferred.ID, Graph: deferred.Graph})
		}
	}
	return rooms
}
