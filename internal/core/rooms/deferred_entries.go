package rooms

import "github.com/rollcall/rollcall/internal/store"

// CountUserEntries implements call.DeferredRooms. It finds the rooms by the user index, and so counts nothing while the first run
// after an upgrade builds that: the alternative is a read of every room for each join.
func (d *DeferredRooms) CountUserEntries(userID string) (entryCount int) {
	if len(d.unregistered) == 0 {
		return 0
	}
	t := d.table
	hashes, err := d.roomsByUser.ListRooms(t.Store, userID)
	t.CheckStore(err)
	for _, hash := range hashes {
		room := d.unregistered[hash]
		if room == nil {
			continue
		}
		stored := room.Stored
		if room.Graph == nil {
			stored, err = t.Store.ReadRoomWithoutGraph(hash)
			t.CheckStore(err)
		}
		for _, entry := range stored.LiveEntries {
			if entry.Body.Sender == userID {
				entryCount++
			}
		}
	}
	return entryCount
}

// PrefetchUser reads the index for a later CountUserEntries. It needs no iteration.
func (d *DeferredRooms) PrefetchUser(userID string) {
	if d.roomsByUser.IsEnabled() {
		_ = d.table.Store.RunRead(func() error { _, err := d.roomsByUser.ListRooms(d.table.Store, userID); return err }) // The event loop reads again after an error.
	}
}

func (d *DeferredRooms) markRegistered(hash store.RoomHash) {
	if delete(d.unregistered, hash); len(d.unregistered) == 0 {
		d.roomsByUser.Disable()
	}
}
