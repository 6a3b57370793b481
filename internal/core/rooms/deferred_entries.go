package rooms

import "github.com/rollcall/rollcall/internal/store"

// CountUserEntries implements call.DeferredRooms. It finds the rooms by the user index, and so counts nothing while the first run
// after an upgrade builds that: the alternative is a read of every room for each join.
func (d *DeferredRooms) CountUserEntries(userID string) (entryCount int) {
	if len(d.unregistered) == 0 {
		return 0
	}
	t := d.table
	hashes, err := d.listUserRooms(userID)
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
	if d.roomsByUser.Load() != nil {
		_ = d.table.Store.RunRead(func() error { _, err := d.listUserRooms(userID); return err }) // The event loop reads again after an error.
	}
}

// listUserRooms returns at least the unregistered rooms with an event of userID. Nothing writes to those, so a result stays valid.
func (d *DeferredRooms) listUserRooms(userID string) (hashes []store.RoomHash, _ error) {
	cache := d.roomsByUser.Load()
	if cache == nil {
		return nil, nil
	}
	if cached, isCached := cache.Load(userID); isCached {
		return cached.([]store.RoomHash), nil
	}
	index, err := store.OpenUserIndex(d.table.Store, store.HashUserID(userID))
	if err != nil || !index.IsComplete() {
		return nil, err
	}
	hash, err := index.FindNextRoom(nil)
	for ; hash != nil; hash, err = index.FindNextRoom(hash[:]) {
		hashes = append(hashes, *hash)
	}
	if err == nil {
		cache.Store(userID, hashes)
	}
	return hashes, err
}

func (d *DeferredRooms) markRegistered(hash store.RoomHash) {
	if delete(d.unregistered, hash); len(d.unregistered) == 0 {
		d.roomsByUser.Store(nil)
	}
}
