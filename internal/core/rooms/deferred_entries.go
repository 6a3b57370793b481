package rooms

import (
	"slices"

	"github.com/rollcall/rollcall/internal/core/preload"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/store"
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

// CountUserEntries implements call.DeferredRooms. It finds the rooms by the user index, and so counts nothing while the first run
// after an upgrade builds that: the alternative is a read of every room for each join.
func (d *DeferredRooms) CountUserEntries(userID string) (entryCount int) {
	if len(d.unregistered) == 0 {
		return 0
	}
	t := d.table
	index, err := store.OpenUserIndex(t.Store, store.HashUserID(userID))
	for after := []byte(nil); err == nil && index.IsComplete(); {
		var hash *store.RoomHash
		if hash, err = index.FindNextRoom(after); hash == nil {
			break
		}
		after = hash[:]
		room := d.unregistered[*hash]
		if room == nil {
			continue
		}
		stored := room.Stored
		if room.Graph == nil {
			stored, err = t.Store.ReadRoomWithoutGraph(*hash)
		}
		for _, entry := range stored.LiveEntries {
			if entry.Body.Sender == userID {
				entryCount++
			}
		}
	}
	t.CheckStore(err)
	return entryCount
}
