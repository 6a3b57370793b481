package keyring

import (
	"hash/maphash"
	"math/bits"
	"math/rand/v2"

	"github.com/rollcall/rollcall/internal/event"
)

// inlineEntryCount is the size of the table inside a slotIndex.
const inlineEntryCount = 32

// The hashes are seeded to prevent deliberate collisions: servers choose the handles, and a member can generate
// key pairs until it has a suitable ID.
var (
	idSeed  = maphash.MakeSeed()
	keySeed = rand.Uint64()
)

func hashID(id *event.MembershipID) uint32 { return uint32(maphash.Bytes(idSeed, id[:])) }

// slotIndex is a multimap from 32-bit keys to slots, with linear probing. A lookup reads one cache line,
// inside the Ring for a small call, where a Go map follows up to four pointers. The zero value is empty.
type slotIndex struct {
	count int
	// allocated replaces inline once that is too small. Either is at most three quarters full.
	allocated []indexEntry
	inline    [inlineEntryCount]indexEntry
}

type indexEntry struct {
	key uint32
	// slotPlusOne is zero in a free entry.
	slotPlusOne int32
}

// getEntries returns the table, whose length is a power of two.
func (x *slotIndex) getEntries() (entries []indexEntry, mask int) {
	if x.allocated == nil {
		return x.inline[:], inlineEntryCount - 1
	}
	return x.allocated, len(x.allocated) - 1
}

// hashKey returns the position, before masking, at which the probes for key start.
func hashKey(key uint32) int {
	const multiplier = 0x9e3779b97f4a7c15
	high, low := bits.Mul64(uint64(key)^keySeed, multiplier)
	return int((high ^ low) * multiplier >> 33)
}

// findSlot returns a slot under key that isMatch accepts, or noSlot. A nil isMatch accepts any.
func (x *slotIndex) findSlot(key uint32, isMatch func(slot int32) bool) int32 {
	entries, mask := x.getEntries()
	for position := hashKey(key) & mask; entries[position].slotPlusOne != 0; position = (position + 1) & mask {
		if slot := entries[position].slotPlusOne - 1; entries[position].key == key && (isMatch == nil || isMatch(slot)) {
			return slot
		}
	}
	return noSlot
}

func (x *slotIndex) addSlot(key uint32, slot int32) {
	x.count++
	x.reserveEntries(x.count)
	x.insertEntry(indexEntry{key, slot + 1})
}

func (x *slotIndex) insertEntry(entry indexEntry) {
	entries, mask := x.getEntries()
	position := hashKey(entry.key) & mask
	for entries[position].slotPlusOne != 0 {
		position = (position + 1) & mask
	}
	entries[position] = entry
}

// reserveEntries grows the table to hold count entries.
func (x *slotIndex) reserveEntries(count int) {
	previous, _ := x.getEntries()
	if 4*count <= 3*len(previous) {
		return
	}
	x.allocated = make([]indexEntry, 1<<bits.Len(uint(4*count/3)))
	for _, entry := range previous {
		if entry.slotPlusOne != 0 {
			x.insertEntry(entry)
		}
	}
}

// removeSlot removes the entry that maps key to slot, if there is one.
func (x *slotIndex) removeSlot(key uint32, slot int32) {
	entries, mask := x.getEntries()
	free := hashKey(key) & mask
	for ; entries[free] != (indexEntry{key, slot + 1}); free = (free + 1) & mask {
		if entries[free].slotPlusOne == 0 {
			return
		}
	}
	// Backward-shift deletion: each later entry whose probe sequence passes the free position moves there.
	for position := (free + 1) & mask; entries[position].slotPlusOne != 0; position = (position + 1) & mask {
		if (position-hashKey(entries[position].key))&mask >= (position-free)&mask {
			entries[free], free = entries[position], position
		}
	}
	entries[free] = indexEntry{}
	x.count--
}

func (x *slotIndex) removeAll() {
	entries, _ := x.getEntries()
	clear(entries)
	x.count = 0
}
