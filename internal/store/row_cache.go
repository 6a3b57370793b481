package store

import (
	"bytes"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"google.golang.org/protobuf/proto"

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
	store *Store
	// applied reads store without a wait for DeferApply, whose rows are pinned.
	applied   *Store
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
	// expiry is nil, or the decoded value of an Expiry. Its readers share it.
	expiry *pb.Expiry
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
	RoomID string
	// JoiningUserID is empty, or the user whose rooms are counted because it may join a further one.
	JoiningUserID string
	// Memberships selects both a LocalTombstone and a Leave.
	Memberships, Expiries, Removals []event.MembershipID
	// WriteDigest, which may be nil, is that of the join's write epoch.
	WriteDigest []byte
}

// NewRowCache replaces the previous cache of s. No open batch of s may have written a row that it serves.
func (s *Store) NewRowCache() *RowCache {
	s.deferred.finishApply(s)
	cache := &RowCache{store: s, applied: &Store{db: s.db, failure: s.failure, overlay: s.overlay}, rows: make(map[string]*cachedRow)}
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

// DecodeExpiries spares the event loop the decoding of the pinned rows of FindExpiry.
func (p *Pin) DecodeExpiries() {
	for _, row := range p.rows {
		if row.key[0] == prefixExpiry {
			p.cache.mutex.Lock()
			found := *row
			p.cache.mutex.Unlock()
			_, _ = p.cache.decodeExpiry(found) // FindExpiry reports the error.
		}
	}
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
	row.value, row.expiry, row.isLoaded = nil, nil, true
	if !isDeletion {
		row.value = append([]byte{}, value...)
	}
}

// PinJoins reads the rows of joins, and returns a Pin for each. A failed read leaves its row to the event loop, which then reports the error.
func (c *RowCache) PinJoins(joins []JoinKeys) []*Pin {
	pins := make([]*Pin, len(joins))
	var unloaded []*cachedRow
	buffer := make([]byte, 0, 64)
	for index, join := range joins {
		pin := &Pin{cache: c, rows: make([]*cachedRow, 0, 2*len(join.Memberships)+len(join.Expiries)+len(join.Removals)+2)}
		pins[index] = pin
		room := HashRoomID(join.RoomID)
		c.mutex.Lock()
		join.visitKeys(room, buffer, func(key []byte) {
			if row := pin.addRow(key); !row.isLoaded {
				unloaded = append(unloaded, row)
			}
		})
		c.mutex.Unlock()
	}
	if len(unloaded) > 0 {
		_ = c.store.RunRead(func() error { return c.loadRows(unloaded) })
	}
	return pins
}

// visitKeys encodes each key in the empty slice buffer.
func (k JoinKeys) visitKeys(room RoomHash, buffer []byte, visit func(key []byte)) {
	if k.JoiningUserID != "" {
		visit(encodeUserKey(prefixJoined, k.JoiningUserID))
	}
	for _, id := range k.Memberships {
		visit(append(append(buffer, prefixTombstone), id[:]...))
		visit(appendMembershipKey(buffer, prefixLeave, room, id))
	}
	for _, key := range k.Expiries {
		visit(append(append(buffer, prefixExpiry), key[:]...))
	}
	for _, key := range k.Removals {
		visit(append(append(buffer, prefixLastRemoval), key[:]...))
	}
	if k.WriteDigest != nil {
		visit(append(append(buffer, writeValuePrefix...), k.WriteDigest...))
	}
}

// loadRows needs rows pinned. It reads them in the order of their keys, since one iterator then opens each table once.
func (c *RowCache) loadRows(rows []*cachedRow) error {
	slices.SortFunc(rows, func(a, b *cachedRow) int { return strings.Compare(a.key, b.key) })
	valueRows, keys := make([]*cachedRow, 0, len(rows)), make([][]byte, 0, len(rows))
	for _, row := range slices.Compact(rows) {
		if row.key[0] == prefixJoined {
			c.loadRoomCount(row)
		} else {
			valueRows, keys = append(valueRows, row), append(keys, []byte(row.key))
		}
	}
	values, err := getRows(c.applied, keys)
	if err != nil {
		return err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for index, row := range valueRows {
		if !row.isLoaded {
			row.value, row.isLoaded = values[index], true
		}
	}
	return nil
}

// loadRoomCount may count a room twice, if its write is applied during the scan.
func (c *RowCache) loadRoomCount(row *cachedRow) {
	roomCount := 0
	err := c.applied.scanRows([]byte(row.key), []byte(row.key), func(_, _ []byte) (bool, error) {
		roomCount++
		return roomCount < maxPinnedRoomCount, nil
	})
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err == nil && roomCount < maxPinnedRoomCount && !row.isLoaded {
		row.roomCount, row.isLoaded = row.roomCount+roomCount, true
	}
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
	return c.applied.getRow(key)
}

// GetMissCount returns how many reads have gone to the database.
func (c *RowCache) GetMissCount() uint64 { return c.missCount.Load() }

// FindRoomCountBound returns an upper bound of Store.CountJoinedRooms, if a Pin has one.
func (c *RowCache) FindRoomCountBound(userID string) (bound int, isKnown bool) {
	row := c.findRow(encodeUserKey(prefixJoined, userID))
	return row.roomCount, row.isLoaded
}

// findCachedMessage is findMessage without an allocation for a row that is known to be absent, as most rows of a join are.
func findCachedMessage[Value any, Message interface {
	*Value
	proto.Message
}](c *RowCache, prefix byte, id []byte) (Message, error) {
	key := append(append(make([]byte, 0, 1+len(event.MembershipID{})), prefix), id...)
	if row := c.findRow(key); row.isLoaded && row.value == nil {
		return nil, nil
	}
	return findMessage(c, bytes.Clone(key), Message(new(Value)))
}

// FindLocalTombstone is that of Store.
func (c *RowCache) FindLocalTombstone(id event.MembershipID) (*pb.LocalTombstone, error) {
	return findCachedMessage[pb.LocalTombstone](c, prefixTombstone, id[:])
}

// FindExpiry is that of Store, except that the caller must not change the result.
func (c *RowCache) FindExpiry(deviceKey []byte) (*pb.Expiry, error) {
	if found := c.findRow(append(append(make([]byte, 0, 1+len(event.MembershipID{})), prefixExpiry), deviceKey...)); found.isLoaded {
		return c.decodeExpiry(found)
	}
	return findCachedMessage[pb.Expiry](c, prefixExpiry, deviceKey)
}

// decodeExpiry takes the copy of a row, and keeps the result in that row unless it has been written since.
func (c *RowCache) decodeExpiry(found cachedRow) (*pb.Expiry, error) {
	if found.value == nil || found.expiry != nil {
		return found.expiry, nil
	}
	expiry := &pb.Expiry{}
	if err := (proto.UnmarshalOptions{DiscardUnknown: true}).Unmarshal(found.value, expiry); err != nil {
		return nil, err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if row := c.rows[found.key]; row != nil && bytes.Equal(row.value, found.value) {
		row.expiry = expiry
	}
	return expiry, nil
}

// FindLastRemoval returns nil if key has none.
func (c *RowCache) FindLastRemoval(key event.MembershipID) (*pb.LastRemoval, error) {
	return findCachedMessage[pb.LastRemoval](c, prefixLastRemoval, key[:])
}

// FindLeave is that of Store.
func (c *RowCache) FindLeave(room RoomHash, id event.MembershipID) (*Leave, error) {
	if row := c.findRow(appendMembershipKey(make([]byte, 0, membershipKeySize), prefixLeave, room, id)); row.isLoaded {
		return decodeLeave(id, row.value)
	}
	return findLeave(c, room, id)
}
