package rooms

import (
	"github.com/rollcall/rollcall/internal/event"
)

// leaveFilterHashCount is how many bytes of a membership ID, which is a hash, each select a bit.
const leaveFilterHashCount = 2

// leaveFilter is a Bloom filter of a room's tombstones, which saves most joins a read of the store.
// Its zero value, that of a room loaded from the store, excludes nothing.
type leaveFilter struct {
	// isComplete is set if every tombstone of the room has been added.
	isComplete bool
	bits       [256 / 8]byte
}

func (f *leaveFilter) addLeave(id event.MembershipID) {
	for _, index := range id[:leaveFilterHashCount] {
		f.bits[index/8] |= 1 << (index % 8)
	}
}

func (f *leaveFilter) mayContain(id event.MembershipID) bool {
	for _, index := range id[:leaveFilterHashCount] {
		if f.bits[index/8]&(1<<(index%8)) == 0 {
			return !f.isComplete
		}
	}
	return true
}
