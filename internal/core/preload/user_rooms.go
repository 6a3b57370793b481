package preload

import (
	"cmp"
	"errors"
	"sync"
	"sync/atomic"

	"github.com/rollcall/rollcall/internal/store"
)

// ErrIncompleteIndex means that the user index may lack rooms.
var ErrIncompleteIndex = errors.New("the user index is incomplete")

// UserRoomCache caches reads of the store's user index. Its zero value is disabled. It is safe for concurrent use.
type UserRoomCache struct {
	// hashesByUser has a []store.RoomHash for each user ID. It is nil while the cache is disabled.
	hashesByUser atomic.Pointer[sync.Map]
}

// Enable starts an empty cache.
func (c *UserRoomCache) Enable() { c.hashesByUser.Store(&sync.Map{}) }

// Disable releases the cached results.
func (c *UserRoomCache) Disable() { c.hashesByUser.Store(nil) }

// IsEnabled reports whether Enable was called after the last Disable.
func (c *UserRoomCache) IsEnabled() bool { return c.hashesByUser.Load() != nil }

// ListRooms returns at least the rooms that had an event of userID at the call of Enable. It returns none while the cache is
// disabled, and fails with ErrIncompleteIndex during the migration that builds the index.
func (c *UserRoomCache) ListRooms(source *store.Store, userID string) (hashes []store.RoomHash, _ error) {
	cache := c.hashesByUser.Load()
	if cache == nil {
		return nil, nil
	}
	if cached, isCached := cache.Load(userID); isCached {
		return cached.([]store.RoomHash), nil
	}
	index, err := store.OpenUserIndex(source, store.HashUserID(userID))
	if err != nil || !index.IsComplete() {
		return nil, cmp.Or(err, ErrIncompleteIndex)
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
