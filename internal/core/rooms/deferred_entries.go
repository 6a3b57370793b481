package rooms

import (
	"errors"
	"slices"

	"github.com/rollcall/rollcall/internal/core/preload"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/store"
)

// CountUserEntries implements call.DeferredRooms.
func (d *DeferredRooms) CountUserEntries(userID string) (entryCount int) {
	if len(d.unregistered) == 0 {
		return 0
	}
	for _, hash := range d.listUserRooms(userID) {
		for _, entry := range d.listLiveEntries(d.unregistered[hash]) {
			if entry.Body.Sender == userID {
				entryCount++
			}
		}
	}
	return entryCount
}

// listUserRooms returns at least the unregistered rooms with a live entry of userID. While the first run after an upgrade builds the
// user index, its first call reads every such room.
func (d *DeferredRooms) listUserRooms(userID string) []store.RoomHash {
	hashes, err := d.roomsByUser.ListRooms(d.table.Store, userID)
	if !errors.Is(err, preload.ErrIncompleteIndex) {
		d.table.CheckStore(err)
		return hashes
	}
	if d.scannedRoomsByUser == nil {
		d.scannedRoomsByUser = make(map[string][]store.RoomHash)
		for hash, room := range d.unregistered {
			for _, entry := range d.listLiveEntries(room) {
				if listed := d.scannedRoomsByUser[entry.Body.Sender]; !slices.Contains(listed, hash) {
					d.scannedRoomsByUser[entry.Body.Sender] = append(listed, hash)
				}
			}
			d.table.RecordStep()
		}
	}
	return d.scannedRoomsByUser[userID]
}

// listLiveEntries accepts a nil room.
func (d *DeferredRooms) listLiveEntries(room *preload.Room) []*event.Event {
	if room == nil {
		return nil
	}
	if room.Graph != nil {
		return room.Stored.LiveEntries
	}
	stored, err := d.table.Store.ReadRoomWithoutGraph(room.Hash)
	d.table.CheckStore(err)
	return stored.LiveEntries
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
		d.scannedRoomsByUser = nil
	}
}
