package check

import (
	"encoding/binary"
	"sync/atomic"
)

// membershipTable finds a membership by its ID, without a lock, once for every key and roster change.
// It is an insert-only hash table with linear probing. IDs are hashes already, so their first bytes
// select the slot. It has one writer at a time.
type membershipTable struct {
	// slots has a power-of-two length, and is at most half full.
	slots atomic.Pointer[[]atomic.Pointer[membership]]
}

// find returns nil for an ID that no device has used.
func (t *membershipTable) find(id MembershipID) *membership {
	slots := t.slots.Load()
	if slots == nil {
		return nil
	}
	_, m := probeSlots(*slots, &id)
	return m
}

// addLast inserts the last of the memberships. The table holds the others already.
func (t *membershipTable) addLast(memberships []*membership) {
	slots, missing := t.slots.Load(), memberships[len(memberships)-1:]
	switch {
	case slots == nil:
		slots = new(make([]atomic.Pointer[membership], 16))
	case 2*len(memberships) > len(*slots):
		slots, missing = new(make([]atomic.Pointer[membership], 2*len(*slots))), memberships
	}
	for _, m := range missing {
		slot, _ := probeSlots(*slots, &m.id)
		slot.Store(m)
	}
	t.slots.Store(slots)
}

// probeSlots returns the slot that holds the ID, or the empty one in which it belongs.
func probeSlots(slots []atomic.Pointer[membership], id *MembershipID) (*atomic.Pointer[membership], *membership) {
	for index := binary.LittleEndian.Uint64(id[:]); ; index++ {
		slot := &slots[index&uint64(len(slots)-1)]
		if m := slot.Load(); m == nil || m.id == *id {
			return slot, m
		}
	}
}
