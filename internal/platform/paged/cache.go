package paged

import (
	"errors"
	"fmt"
	"hash/maphash"
	"sync/atomic"
)

// workingSetDivisor sets the working set: Trim leaves a Cache the cap divided by this, however many pages its
// forks hold.
const workingSetDivisor = 256

var errChecksum = errors.New("the checksum does not match")

// File holds evicted pages in numbered slots. Forked Caches use it concurrently.
type File interface {
	// WritePage replaces the content of slot. It may retain page, which no longer changes.
	WritePage(slot uint32, page *Page)
	// AwaitCapacity blocks while the File retains too many pages. It fails if they cannot be written.
	AwaitCapacity() error
	// ReadPage copies the content of slot to page.
	ReadPage(slot uint32, page *Page) error
}

// FileError is the panic value of an access to a page that the File has lost, and of a Trim whose
// pages the File cannot write.
type FileError struct{ error }

func (e *FileError) Unwrap() error { return e.error }

// ConvertPanic takes the result of recover. It returns a *FileError or nil, and panics again with any other value.
func ConvertPanic(recovered any) error {
	switch cause := recovered.(type) {
	case nil:
		return nil
	case *FileError:
		return cause
	default:
		panic(cause)
	}
}

// Cache evicts the pages that were not used recently. A Cache and its forks share one cap, and each evicts only
// its own pages. Between calls of Trim they can exceed the cap.
type Cache struct {
	*cacheGroup
	sweepCount uint64
	// queue has each resident page once, in ascending order of dueSweep. It may also have released pages.
	queue []queuedPage
}

// cacheGroup is what forks share. It is safe for concurrent use.
type cacheGroup struct {
	file           File
	seed           maphash.Seed
	idleSweepCount uint64
	maxPageCount   int64
	// pageCount is the total length of the queues.
	pageCount atomic.Int64
	slots     slotAllocator
}

type queuedPage struct {
	table     *pageTable
	pageIndex uint32
	dueSweep  uint64
}

// NewCache returns a Cache that evicts a page one to two times idleSweepCount sweeps after its last use.
func NewCache(file File, idleSweepCount, maxPageCount int) *Cache {
	group := &cacheGroup{file: file, seed: maphash.MakeSeed(), idleSweepCount: uint64(idleSweepCount), maxPageCount: int64(maxPageCount)}
	group.slots.free = make(map[uint32][]uint32)
	return &Cache{cacheGroup: group}
}

// Fork returns an empty Cache on the same File and under the same cap, which another goroutine may use.
func (c *Cache) Fork() *Cache { return &Cache{cacheGroup: c.cacheGroup} }

// IsEmpty reports whether no page is resident.
func (c *Cache) IsEmpty() bool { return len(c.queue) == 0 }

// Close removes the Cache's pages from the shared count. Every attached array must have been released.
func (c *Cache) Close() {
	c.pageCount.Add(-int64(len(c.queue)))
	c.queue = nil
}

// CountIdleSweeps returns how many of the next sweeps would examine no page. The Cache must not be empty.
func (c *Cache) CountIdleSweeps() int { return max(int(c.queue[0].dueSweep)-int(c.sweepCount)-1, 0) }

// IsOverCap reports whether the Cache and its forks exceed their cap.
func (c *Cache) IsOverCap() bool { return c.pageCount.Load() > c.maxPageCount }

// SkipSweeps counts sweepCount sweeps that the caller has omitted.
func (c *Cache) SkipSweeps(sweepCount int) { c.sweepCount += uint64(sweepCount) }

// Sweep evicts idle pages, and returns how many it examined, which is at most countLimit. The pages of a released array
// cost nothing, and are not counted. It invalidates every pointer to an element of an attached array.
func (c *Cache) Sweep(countLimit int) (count int) {
	for c.sweepCount++; count < countLimit && len(c.queue) > 0 && c.queue[0].dueSweep <= c.sweepCount; {
		if c.queue[0].table.entries != nil {
			count++
		}
		c.examineFirstPage()
	}
	if len(c.queue) == 0 {
		c.queue = nil
	}
	return count
}

// Trim evicts pages beyond a small working set while the cap is exceeded, and invalidates pointers as Sweep does.
// It does nothing on a nil Cache.
func (c *Cache) Trim() {
	if c != nil && c.IsOverCap() {
		c.evictExcess(int(c.maxPageCount/workingSetDivisor), c.maxPageCount)
	}
}

// TrimFully is Trim without the working set.
func (c *Cache) TrimFully() { c.evictExcess(0, c.maxPageCount) }

// TrimAfterLoad is TrimFully, but a large Cache yields already at an eighth of the cap. A load touches each page once, and a
// start loads many rooms before the first Sweep.
func (c *Cache) TrimAfterLoad() {
	c.evictExcess(int(c.maxPageCount/workingSetDivisor/8), c.maxPageCount/8)
	c.TrimFully()
}

func (c *Cache) evictExcess(keptCount int, maxPageCount int64) {
	hasExcess := func() bool { return len(c.queue) > keptCount && c.pageCount.Load() > maxPageCount }
	if !hasExcess() {
		return
	}
	for hasExcess() {
		c.examineFirstPage()
	}
	if err := c.file.AwaitCapacity(); err != nil {
		panic(&FileError{fmt.Errorf("write the page file: %w", err)})
	}
}

// examineFirstPage is one step of second-chance replacement.
func (c *Cache) examineFirstPage() {
	next := c.queue[0]
	c.queue[0], c.queue = queuedPage{}, c.queue[1:]
	c.pageCount.Add(-1)
	if next.table.entries == nil {
		return // The array was released.
	}
	isEvicted := next.table.evictUnusedPage(next.pageIndex)
	if !isEvicted {
		c.enqueuePage(next.table, next.pageIndex)
	}
}

func (c *Cache) enqueuePage(table *pageTable, pageIndex uint32) {
	c.pageCount.Add(1)
	c.queue = append(c.queue, queuedPage{table: table, pageIndex: pageIndex, dueSweep: c.sweepCount + c.idleSweepCount})
}

// evictUnusedEntry implements pageTable.evictUnusedPage. It writes only a page whose checksum has
// changed, so an access need not declare a write.
func (c *Cache) evictUnusedEntry(entry *pageEntry, allocateSlot func() uint32) bool {
	if entry.isUsed {
		entry.isUsed = false
		return false
	}
	checksum := c.computeChecksum(entry.page)
	isDirty := !entry.hasSlot || checksum != entry.checksum
	if !entry.hasSlot {
		entry.slot, entry.hasSlot = allocateSlot(), true
	}
	if isDirty {
		c.file.WritePage(entry.slot, entry.page)
	}
	entry.page, entry.checksum = nil, checksum
	return true
}

// computeChecksum returns a 64-bit hash of page under a random seed.
func (c *Cache) computeChecksum(page *Page) uint64 { return maphash.Bytes(c.seed, page[:]) }

func (c *Cache) readPage(slot uint32, checksum uint64) *Page {
	page := new(Page)
	err := c.file.ReadPage(slot, page)
	if err == nil && c.computeChecksum(page) != checksum {
		err = errChecksum
	}
	if err != nil {
		panic(&FileError{fmt.Errorf("read slot %d of the page file: %w", slot, err)})
	}
	return page
}
