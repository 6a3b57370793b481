package paged

import "encoding/binary"

const (
	// directPageCount is the number of an array's pages whose entries always stay in memory.
	directPageCount = 16 * groupPageCount
	// groupPageCount is the number of entries in a pageGroup.
	groupPageCount = 32
)

// pageTable locates the pages of one array. With all of them evicted, it keeps 24 bytes for each
// direct page and for each group of further pages.
type pageTable struct {
	// cache is nil until Attach.
	cache   *Cache
	entries []pageEntry
	// groups is nil up to directPageCount pages.
	groups *[]pageGroup
}

type pageEntry struct {
	// page is nil while it is evicted.
	page *Page
	// checksum is that of the content in slot. Both are valid if hasSlot is set.
	checksum uint64
	slot     uint32
	hasSlot  bool
	// isUsed is set by each access and cleared by a sweep. It implies that page is not nil.
	isUsed bool
}

// pageGroup is the entries of consecutive pages, which are evicted with the last of those pages. The
// group has an extent of the file: one slot for each page, and a last one for their checksums.
type pageGroup struct {
	// entries is nil while residentCount is 0.
	entries *[groupPageCount]pageEntry
	// checksum is that of the last slot.
	checksum                 uint64
	firstSlot                uint32
	hasExtent                bool
	pageCount, residentCount uint8
}

// Attach lets cache evict the present and future pages. It is called once. cache may be nil for an empty array.
func (t *pageTable) Attach(cache *Cache) {
	t.cache = cache
	t.enqueueResidentPages(t.entries, 0)
	for index, group := range t.listGroups() {
		if group.entries != nil {
			t.enqueueResidentPages(group.entries[:], directPageCount+index*groupPageCount)
		}
	}
}

func (t *pageTable) enqueueResidentPages(entries []pageEntry, firstPageIndex int) {
	for offset := range entries {
		if entries[offset].page != nil {
			t.cache.enqueuePage(t, uint32(firstPageIndex+offset))
		}
	}
}

// Release frees the pages in memory and in the file. Any later access panics.
func (t *pageTable) Release() {
	for _, entry := range t.entries {
		if entry.hasSlot {
			t.cache.slots.releaseSlots(entry.slot, 1)
		}
	}
	for _, group := range t.listGroups() {
		if group.hasExtent {
			t.cache.slots.releaseSlots(group.firstSlot, groupPageCount+1)
		}
	}
	t.entries, t.groups = nil, nil
}

func (t *pageTable) listGroups() []pageGroup {
	if t.groups == nil {
		return nil
	}
	return *t.groups
}

// locateGroup returns the group of a page that is not direct, and the page's offset in it.
func (t *pageTable) locateGroup(pageIndex uint32) (*pageGroup, uint32) {
	pageIndex -= directPageCount
	return &(*t.groups)[pageIndex/groupPageCount], pageIndex % groupPageCount
}

func (t *pageTable) countPages() int {
	if groups := t.listGroups(); len(groups) > 0 {
		return directPageCount + (len(groups)-1)*groupPageCount + int(groups[len(groups)-1].pageCount)
	}
	return len(t.entries)
}

func (t *pageTable) appendPage() {
	pageIndex, entry := uint32(t.countPages()), pageEntry{page: new(Page)}
	if pageIndex < directPageCount {
		t.entries = append(t.entries, entry)
	} else {
		if (pageIndex-directPageCount)%groupPageCount == 0 {
			t.groups = new(append(t.listGroups(), pageGroup{entries: new([groupPageCount]pageEntry)}))
		}
		group, offset := t.locateGroup(pageIndex)
		if group.entries == nil {
			t.cache.loadGroup(group)
		}
		group.entries[offset] = entry
		group.pageCount++
		group.residentCount++
	}
	if t.cache != nil {
		t.cache.enqueuePage(t, pageIndex)
	}
}

// findUsedPage is the part of getPage that can be inlined. It returns nil unless the page's isUsed is set.
func (t *pageTable) findUsedPage(pageIndex uint32) *Page {
	var entry *pageEntry
	if int(pageIndex) < len(t.entries) {
		entry = &t.entries[pageIndex]
	} else if entries := (*t.groups)[(pageIndex-directPageCount)/groupPageCount].entries; entries != nil {
		entry = &entries[pageIndex%groupPageCount]
	}
	if entry == nil || !entry.isUsed {
		return nil
	}
	return entry.page
}

func (t *pageTable) getPage(pageIndex uint32) *Page {
	if pageIndex < directPageCount {
		return t.markUsed(&t.entries[pageIndex], pageIndex)
	}
	group, offset := t.locateGroup(pageIndex)
	if group.entries == nil {
		t.cache.loadGroup(group)
	}
	entry := &group.entries[offset]
	if entry.page == nil {
		group.residentCount++
	}
	return t.markUsed(entry, pageIndex)
}

// markUsed reads an evicted page back.
func (t *pageTable) markUsed(entry *pageEntry, pageIndex uint32) *Page {
	if entry.page == nil {
		entry.page = t.cache.readPage(entry.slot, entry.checksum)
		t.cache.enqueuePage(t, pageIndex)
	}
	entry.isUsed = true
	return entry.page
}

// evictUnusedPage evicts a resident page unless it was used since the last call, and reports whether it did.
func (t *pageTable) evictUnusedPage(pageIndex uint32) bool {
	if pageIndex < directPageCount {
		return t.cache.evictUnusedEntry(&t.entries[pageIndex], func() uint32 { return t.cache.slots.allocateSlots(1) })
	}
	group, offset := t.locateGroup(pageIndex)
	if !group.hasExtent {
		group.firstSlot, group.hasExtent = t.cache.slots.allocateSlots(groupPageCount+1), true
	}
	isEvicted := t.cache.evictUnusedEntry(&group.entries[offset], func() uint32 { return group.firstSlot + offset })
	if !isEvicted {
		return false
	}
	group.residentCount--
	if group.residentCount == 0 {
		t.cache.evictGroup(group)
	}
	return true
}

func (c *Cache) evictGroup(group *pageGroup) {
	page := new(Page)
	for offset, entry := range group.entries {
		binary.LittleEndian.PutUint64(page[8*offset:], entry.checksum)
	}
	if checksum := c.computeChecksum(page); checksum != group.checksum {
		c.file.WritePage(group.firstSlot+groupPageCount, page)
		group.checksum = checksum
	}
	group.entries = nil
}

func (c *Cache) loadGroup(group *pageGroup) {
	page := c.readPage(group.firstSlot+groupPageCount, group.checksum)
	group.entries = new([groupPageCount]pageEntry)
	for offset := range uint32(group.pageCount) {
		group.entries[offset] = pageEntry{checksum: binary.LittleEndian.Uint64(page[8*offset:]), slot: group.firstSlot + offset, hasSlot: true}
	}
}
