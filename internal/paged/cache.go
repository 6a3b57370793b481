package paged

import (
	"errors"
	"fmt"
	"hash/maphash"
)

// maxSweepPageCount bounds the pages that one sweep examines, and so its time to about 1 ms.
const maxSweepPageCount = 2048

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

// Cache evicts the pages that were not used recently. Between calls of Trim it can exceed maxPageCount.
type Cache struct {
	file           File
	seed           maphash.Seed
	idleSweepCount uint64
	sweepCount     uint64
	maxPageCount   int
	// queue has each resident page once, in ascending order of dueSweep. It may also have released pages.
	queue []queuedPage
	slots *slotAllocator
}

type queuedPage struct {
	table     *pageTable
	pageIndex uint32
	dueSweep  uint64
}

// NewCache returns a Cache that evicts a page one to two times idleSweepCount sweeps after its last use.
func NewCache(file File, idleSweepCount, maxPageCount int) *Cache {
	slots := &slotAllocator{free: make(map[uint32][]uint32)}
	return &Cache{file: file, slots: slots, seed: maphash.MakeSeed(), idleSweepCount: uint64(idleSweepCount), maxPageCount: maxPageCount}
}

// Fork returns an empty Cache on the same File, which another goroutine may use. Its cap is at most that of c.
func (c *Cache) Fork(maxPageCount int) *Cache {
	return &Cache{file: c.file, slots: c.slots, seed: c.seed, idleSweepCount: c.idleSweepCount, maxPageCount: min(maxPageCount, c.maxPageCount)}
}

// Sweep evicts idle pages. It invalidates every pointer to an element of an attached array.
func (c *Cache) Sweep() {
	c.sweepCount++
	for range maxSweepPageCount {
		if len(c.queue) == 0 {
			c.queue = nil
			return
		}
		if c.queue[0].dueSweep > c.sweepCount {
			return
		}
		c.examineFirstPage()
	}
}

// Trim evicts pages until at most maxPageCount are resident, and invalidates pointers as Sweep does. It
// does nothing on a nil Cache.
func (c *Cache) Trim() {
	if c != nil && len(c.queue) > c.maxPageCount {
		c.evictPages(c.maxPageCount)
	}
}

// EvictAll is Trim with a limit of no pages.
func (c *Cache) EvictAll() {
	if c != nil && len(c.queue) > 0 {
		c.evictPages(0)
		c.queue = nil
	}
}

func (c *Cache) evictPages(keptCount int) {
	for len(c.queue) > keptCount {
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
	if next.table.entries == nil {
		return // The array was released.
	}
	if !next.table.evictUnusedPage(next.pageIndex) {
		c.enqueuePage(next.table, next.pageIndex)
	}
}

func (c *Cache) enqueuePage(table *pageTable, pageIndex uint32) {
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

// computeChecksum has 64 bits and a random seed.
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
