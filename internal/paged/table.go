package paged

// pageTable locates the pages of one array. Its 24 bytes for each page stay in memory.
type pageTable struct {
	// cache is nil until Attach.
	cache   *Cache
	entries []pageEntry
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

// Attach lets cache evict the present and future pages. It must be called at most once.
func (t *pageTable) Attach(cache *Cache) {
	t.cache = cache
	for pageIndex := range t.entries {
		cache.enqueuePage(t, uint32(pageIndex))
	}
}

// Release frees the pages in memory and in the file. Any later access panics.
func (t *pageTable) Release() {
	for _, entry := range t.entries {
		if entry.hasSlot {
			t.cache.freeSlots = append(t.cache.freeSlots, entry.slot)
		}
	}
	t.entries = nil
}

func (t *pageTable) appendPage() {
	t.entries = append(t.entries, pageEntry{page: new(Page)})
	if t.cache != nil {
		t.cache.enqueuePage(t, uint32(len(t.entries)-1))
	}
}

func (t *pageTable) getPage(pageIndex uint32) *Page {
	if entry := &t.entries[pageIndex]; entry.isUsed {
		return entry.page
	}
	return t.markUsed(pageIndex)
}

// markUsed is the slow path of getPage. It reads an evicted page back.
func (t *pageTable) markUsed(pageIndex uint32) *Page {
	entry := &t.entries[pageIndex]
	if entry.page == nil {
		t.cache.loadPage(entry)
		t.cache.enqueuePage(t, pageIndex)
	}
	entry.isUsed = true
	return entry.page
}
