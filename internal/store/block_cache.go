package store

import (
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

const (
	// cacheSize bounds the block cache and the memtables together, because Pebble reserves
	// memtables from the cache: the open one, and one that it keeps for reuse.
	cacheSize = 2*memTableSize + blockCacheSize
	// blockCacheSize is small because reads are scattered over the whole history, and the operating
	// system caches the tables. journal/decisions/roster/flat-memory.md has the cost of other sizes.
	blockCacheSize = 2 << 20
	// burstCacheSize is added to cacheSize from a flush that begins within maxBurstFlushGap of the previous one, until burstLinger after
	// the last such flush. The memtables that await their flushes would otherwise leave no space, and each lookup would read the
	// filter of each level again. See journal/decisions/speed/rejoin-rate.md.
	burstCacheSize   = maxMemTableCount*memTableSize + 16<<20
	maxBurstFlushGap = time.Second
	burstLinger      = 30 * time.Second
)

// blockCache is Pebble's cache, which is larger during a burst of writes. It is safe for concurrent use.
type blockCache struct {
	cache *pebble.Cache

	// mutex guards the fields below.
	mutex sync.Mutex
	// releaseReservation is nil during a burst.
	releaseReservation func()
	flushedAt          time.Time
	// burstEnd is nil before the first burst.
	burstEnd *time.Timer
}

func newBlockCache() *blockCache {
	cache := pebble.NewCache(cacheSize + burstCacheSize)
	return &blockCache{cache: cache, releaseReservation: cache.Reserve(burstCacheSize)}
}

func (c *blockCache) observeFlush(pebble.FlushInfo) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	previous := c.flushedAt
	if c.flushedAt = time.Now(); c.flushedAt.Sub(previous) > maxBurstFlushGap {
		return
	}
	if c.releaseReservation != nil {
		c.releaseReservation()
		c.releaseReservation = nil
	}
	if c.burstEnd == nil {
		c.burstEnd = time.AfterFunc(burstLinger, c.endBurst)
	}
	c.burstEnd.Reset(burstLinger)
}

func (c *blockCache) endBurst() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.releaseReservation == nil && c.cache != nil {
		c.releaseReservation = c.cache.Reserve(burstCacheSize)
	}
}

// close must follow the close of the database.
func (c *blockCache) close() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.burstEnd != nil {
		c.burstEnd.Stop()
	}
	c.cache.Unref()
	c.cache = nil
}
