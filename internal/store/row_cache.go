package store

import (
	"bytes"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/rollcall/rollcall/internal/event"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

const (
	// cachedPrefixes has the first byte of each key that a RowCache serves. No range of these is ever deleted.
	cachedPrefixes = string(prefixTombstone) + string(prefixExpiry) + string(prefixLastRemoval) + string(prefixLeave)
	// maxPinnedRoomCount bounds the scan of a user's rooms for one join.
	maxPinnedRoomCount = 64
)

// RowCache serves the rows that decide a join, so that another goroutine can read them ahead of the event loop. Its reads
// include the writes of batches that have not been applied yet. It is safe for concurrent use.
//
// Invariant: a loaded row has the latest write of its key. Each write loads and pins its row until its batch is applied,
// and a read of the database fills only a row that it pinned before the read, and that no write has loaded since.
type RowCache struct {
	store     *Store
	missCount atomic.Uint64
	// mutex guards rows and their fields. A row exists exactly while it is pinned.
	mutex sync.Mutex
	rows  map[string]*cachedRow
}

type cachedRow struct {
	key      string
	pinCount int
	isLoaded bool
	// value is nil for an absent row.
	value []byte
	// roomCount is used only for the prefix of a user's joined rooms. With isLoaded, it is an upper bound of their number.
	roomCount int
}

// Pin keeps rows in a RowCache. Its zero value has none.
type Pin struct {
	cache *RowCache
	rows  []*cachedRow
}

// JoinKeys names the rows that decide one join.
type JoinKeys struct {
	RoomID, UserID string
	// Memberships selects both a LocalTombstone and a Leave.
	Memberships, Expiries, Removals []event.MembershipID
	// WriteDigest, which may be nil, is that of the join's write epoch.
	WriteDigest []byte
}

// NewRowCache replaces the previous cache of s. No open batch of s may have written a row that it serves.
func (s *Store) NewRowCache() *RowCache {
	cache := &RowCache{store: s, rows: make(map[string]*cachedRow)}
	s.rowCache.Store(cache)
	return cache
}

// GetRowCache returns the last result of NewRowCache.
func (s *Store) GetRowCache() *RowCache { return s.rowCache.Load() }

// addRow needs the cache's mutex.
func (p *Pin) addRow(key []byte) *cachedRow {
	row := p.cache.rows[string(key)]
	if row == nil {
		row = &cachedRow{key: string(key)}
		p.cache.rows[row.key] = row
	}
	row.pinCount++
	p.rows = append(p.rows, row)
	return row
}

// Release may be called more than once.
func (p *Pin) Release() {
	if len(p.rows) == 0 {
		return
	}
	p.cache.mutex.Lock()
	defer p.cache.mutex.Unlock()
	for _, row := range p.rows {
		if row.pinCount--; row.pinCount == 0 {
			delete(p.cache.rows, row.key)
		}
	}
	p.rows = nil
}

// recordWrite ignores value with isDeletion.
func (p *Pin) recordWrite(key, value []byte, isDeletion bool) {
	isJoinedRoom := key[0] == prefixJoined && !isDeletion
	if p.cache == nil || !isJoinedRoom && strings.IndexByte(cachedPrefixes, key[0]) < 0 && !bytes.HasPrefix(key, []byte(writeValuePrefix)) {
		return
	}
	p.cache.mutex.Lock()
	defer p.cache.mutex.Unlock()
	if isJoinedRoom {
		p.addRow(key[:len(key)-len(RoomHash{})]).roomCount++
		return
	}
	row := p.addRow(key)
	row.value, row.isLoaded = nil, true
	if !isDeletion {
		row.value = append([]byte{}, value...)
	}
}

// PinJoin reads the rows of keys. A failed read leaves its row to the event loop, which then reports the error.
func (c *RowCache) PinJoin(keys JoinKeys) *Pin {
	pin, room := &Pin{cache: c}, HashRoomID(keys.RoomID)
	_ = c.store.RunRead(func() error {
		for _, id := range keys.Memberships {
			pin.loadRow(encodeIDKey(prefixTombstone, id[:]))
			pin.loadRow(encodeMembershipKey(prefixLeave, room, id))
		}
		for _, key := range keys.Expiries {
			pin.loadRow(encodeIDKey(prefixExpiry, key[:]))
		}
		for _, key := range keys.Removals {
			pin.loadRow(encodeIDKey(prefixLastRemoval, key[:]))
		}
		if keys.WriteDigest != nil {
			pin.loadRow(append([]byte(writeValuePrefix), keys.WriteDigest...))
		}
		pin.loadRoomCount(keys.UserID)
		return nil
	})
	return pin
}

// fillRow pins key and then calls read, unless the row is loaded. The function that read returns, if any, sets the row.
func (p *Pin) fillRow(key []byte, read func() (fill func(*cachedRow))) {
	p.cache.mutex.Lock()
	row := p.addRow(key)
	isLoaded := row.isLoaded
	p.cache.mutex.Unlock()
	if isLoaded {
		return
	}
	fill := read()
	p.cache.mutex.Lock()
	defer p.cache.mutex.Unlock()
	if fill != nil && !row.isLoaded {
		fill(row)
		row.isLoaded = true
	}
}

func (p *Pin) loadRow(key []byte) {
	p.fillRow(key, func() func(*cachedRow) {
		value, err := p.cache.store.getRow(key)
		if err != nil {
			return nil
		}
		return func(row *cachedRow) { row.value = value }
	})
}

// loadRoomCount may count a room twice, if its write is applied during the scan.
func (p *Pin) loadRoomCount(userID string) {
	prefix := encodeUserKey(prefixJoined, userID)
	p.fillRow(prefix, func() func(*cachedRow) {
		roomCount := 0
		err := p.cache.store.scanRows(prefix, prefix, func(_, _ []byte) (bool, error) {
			roomCount++
			return roomCount < maxPinnedRoomCount, nil
		})
		if err != nil || roomCount == maxPinnedRoomCount {
			return nil
		}
		return func(row *cachedRow) { row.roomCount += roomCount }
	})
}

// findRow returns a copy, which has isLoaded unset if the cache lacks key.
func (c *RowCache) findRow(key []byte) (found cachedRow) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if row := c.rows[string(key)]; row != nil {
		found = *row
	}
	return found
}

// getRow is Store.getRow. The caller must not change the result.
func (c *RowCache) getRow(key []byte) ([]byte, error) {
	if row := c.findRow(key); row.isLoaded {
		return row.value, nil
	}
	c.missCount.Add(1)
	return c.store.getRow(key)
}

// GetMissCount returns how many reads have gone to the database.
func (c *RowCache) GetMissCount() uint64 { return c.missCount.Load() }

// FindRoomCountBound returns an upper bound of Store.CountJoinedRooms, if a Pin has one.
func (c *RowCache) FindRoomCountBound(userID string) (bound int, isKnown bool) {
	row := c.findRow(encodeUserKey(prefixJoined, userID))
	return row.roomCount, row.isLoaded
}

// FindLocalTombstone is that of Store.
func (c *RowCache) FindLocalTombstone(id event.MembershipID) (*pb.LocalTombstone, error) {
	return findMessage(c, encodeIDKey(prefixTombstone, id[:]), &pb.LocalTombstone{})
}

// FindExpiry is that of Store.
func (c *RowCache) FindExpiry(deviceKey []byte) (*pb.Expiry, error) {
	return findMessage(c, encodeIDKey(prefixExpiry, deviceKey), &pb.Expiry{})
}

// FindLastRemoval returns nil if key has none.
func (c *RowCache) FindLastRemoval(key event.MembershipID) (*pb.LastRemoval, error) {
	return findMessage(c, encodeIDKey(prefixLastRemoval, key[:]), &pb.LastRemoval{})
}

// FindLeave is that of Store.
func (c *RowCache) FindLeave(room RoomHash, id event.MembershipID) (*Leave, error) {
	return findLeave(c, room, id)
}
