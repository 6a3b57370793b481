package rooms

import (
	"slices"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/store"
)

// HasEntry reports whether a room is deferred and preloaded, and has a selected live entry.
func (d *DeferredRooms) HasEntry(roomID string, isSelected func(event.MembershipID) bool) bool {
	deferred := d.rooms.ByID[roomID]
	return deferred != nil && slices.ContainsFunc(deferred.Stored.LiveEntries, func(entry *event.Event) bool { return isSelected(entry.MembershipID) })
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
