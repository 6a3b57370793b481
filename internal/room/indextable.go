package room

// indexTable is an insert-only hash table of the indexes of a slice that holds the keys. It takes
// 5 to 11 bytes per element, where a Go map would store every key a second time.
type indexTable struct {
	// slots holds index+1, or 0 when free. Its length is 0 or a power of two, at most 3/4 in use.
	slots []uint32
}

const minSlotCount = 8

// find returns the index with the given hash for which isMatch holds, or 0 and false.
func (t *indexTable) find(hash uint64, isMatch func(index uint32) bool) (uint32, bool) {
	if len(t.slots) == 0 {
		return 0, false
	}
	for mask := uint64(len(t.slots) - 1); t.slots[hash&mask] != 0; hash++ {
		if index := t.slots[hash&mask] - 1; isMatch(index) {
			return index, true
		}
	}
	return 0, false
}

// extend inserts the last index of a slice that has just grown to length by one element.
func (t *indexTable) extend(length int, computeHash func(index uint32) uint64) {
	first := length - 1
	if length*4 > len(t.slots)*3 {
		t.slots, first = make([]uint32, max(2*len(t.slots), minSlotCount)), 0
	}
	mask := uint64(len(t.slots) - 1)
	for index := uint32(first); index < uint32(length); index++ {
		hash := computeHash(index)
		for t.slots[hash&mask] != 0 {
			hash++
		}
		t.slots[hash&mask] = index + 1
	}
}
