package paged

// IndexTable is an insert-only hash table of the indexes of an array that holds the keys.
type IndexTable struct {
	// slots has a length that is a power of two, and is at most 3/4 in use.
	slots     *Array[uint32, indexSlot]
	usedCount uint32
	// cache is nil until Attach.
	cache *Cache
}

// indexSlot has the hash, so that neither probing nor growing reads the pages of other keys.
type indexSlot struct {
	hash uint32
	// position is one more than the index, or 0 in a free slot.
	position uint32
}

// minSlotCount fills one page.
const minSlotCount = PageSize / 8

// NewIndexTable returns an empty table.
func NewIndexTable() IndexTable { return IndexTable{slots: newSlots(minSlotCount)} }

func newSlots(slotCount uint32) *Array[uint32, indexSlot] {
	slots := new(Array[uint32, indexSlot])
	slots.Grow(slotCount)
	return slots
}

// Find returns the index with the given hash for which isMatch holds, or 0 and false.
func (t *IndexTable) Find(hash uint32, isMatch func(index uint32) bool) (uint32, bool) {
	for probe := hash; ; probe++ {
		slot := t.getSlot(probe)
		if slot.position == 0 {
			return 0, false
		}
		if slot.hash == hash && isMatch(slot.position-1) {
			return slot.position - 1, true
		}
	}
}

// Insert adds an index that the table does not have.
func (t *IndexTable) Insert(hash, index uint32) {
	if t.usedCount++; t.usedCount > t.slots.Len()/4*3 {
		t.doubleSlots()
	}
	t.storeSlot(indexSlot{hash: hash, position: index + 1})
}

func (t *IndexTable) doubleSlots() {
	previous := t.slots
	t.slots = newSlots(2 * previous.Len())
	if t.cache != nil {
		t.slots.Attach(t.cache)
	}
	for i := range previous.Len() {
		if slot := *previous.At(i); slot.position != 0 {
			t.storeSlot(slot)
		}
	}
	previous.Release()
}

func (t *IndexTable) storeSlot(stored indexSlot) {
	probe := stored.hash
	for t.getSlot(probe).position != 0 {
		probe++
	}
	*t.getSlot(probe) = stored
}

func (t *IndexTable) getSlot(probe uint32) *indexSlot { return t.slots.At(probe & (t.slots.Len() - 1)) }

// Attach and Release are those of an Array.

func (t *IndexTable) Attach(cache *Cache) {
	t.cache = cache
	t.slots.Attach(cache)
}

func (t *IndexTable) Release() { t.slots.Release() }
