package paged

// IndexTable is an insert-only hash table of the indexes of an array that holds the keys.
type IndexTable struct {
	// slots has every index. Its length is a power of two, and it is at most 4/5 in use.
	slots *Array[uint32, indexSlot]
	// doubled is nil unless it is being built to replace slots. It has the first copiedCount of those.
	doubled                *Array[uint32, indexSlot]
	usedCount, copiedCount uint32
	// cache is nil until Attach.
	cache *Cache
}

// indexSlot has the hash, so that neither probing nor growing reads the pages of other keys.
type indexSlot struct {
	hash uint32
	// position is one more than the index, or 0 in a free slot.
	position uint32
}

const pageSlotCount = PageSize / 8

// NewIndexTable returns an empty table.
func NewIndexTable() IndexTable { return IndexTable{slots: newSlots()} }

func newSlots() *Array[uint32, indexSlot] {
	slots := new(Array[uint32, indexSlot])
	slots.Grow(pageSlotCount)
	return slots
}

// Find returns the index with the given hash for which isMatch holds, or 0 and false.
func (t *IndexTable) Find(hash uint32, isMatch func(index uint32) bool) (uint32, bool) {
	for probe := hash; ; probe++ {
		slot := t.slots.At(probe & (t.slots.Len() - 1))
		if slot.position == 0 {
			return 0, false
		}
		if slot.hash == hash && isMatch(slot.position-1) {
			return slot.position - 1, true
		}
	}
}

// Insert adds an index that the table does not have. It uses a few pages, whatever the size of the table.
func (t *IndexTable) Insert(hash, index uint32) {
	inserted := indexSlot{hash: hash, position: index + 1}
	slotIndex := storeSlot(t.slots, inserted)
	if slotIndex < t.copiedCount {
		storeSlot(t.doubled, inserted)
	}
	t.usedCount++
	if t.usedCount > t.slots.Len()/4*3 {
		t.advanceDoubling()
	}
}

// advanceDoubling allocates or copies one page, so a doubling takes three insertions for each page of slots.
func (t *IndexTable) advanceDoubling() {
	switch {
	case t.doubled == nil:
		t.doubled = newSlots()
		if t.cache != nil {
			t.doubled.Attach(t.cache)
		}
	case t.doubled.Len() < 2*t.slots.Len():
		t.doubled.Grow(pageSlotCount)
	default:
		for end := t.copiedCount + pageSlotCount; t.copiedCount < end; t.copiedCount++ {
			if slot := *t.slots.At(t.copiedCount); slot.position != 0 {
				storeSlot(t.doubled, slot)
			}
		}
		if t.copiedCount == t.slots.Len() {
			t.slots.Release()
			t.slots, t.doubled, t.copiedCount = t.doubled, nil, 0
		}
	}
}

// storeSlot returns the index in slots at which it stored the slot.
func storeSlot(slots *Array[uint32, indexSlot], stored indexSlot) uint32 {
	for probe := stored.hash; ; probe++ {
		slotIndex := probe & (slots.Len() - 1)
		if slot := slots.At(slotIndex); slot.position == 0 {
			*slot = stored
			return slotIndex
		}
	}
}

// Attach and Release are those of an Array.

func (t *IndexTable) Attach(cache *Cache) {
	t.cache = cache
	t.slots.Attach(cache)
	if t.doubled != nil {
		t.doubled.Attach(cache)
	}
}

func (t *IndexTable) Release() {
	t.slots.Release()
	if t.doubled != nil {
		t.doubled.Release()
	}
}
