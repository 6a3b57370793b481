package paged

import "sync"

// slotAllocator assigns the slots of one File. It is safe for concurrent use.
type slotAllocator struct {
	mutex     sync.Mutex
	slotCount uint32
	// free has the first slot of each released range, by the length of the range.
	free map[uint32][]uint32
}

// allocateSlots returns the first of count consecutive slots.
func (a *slotAllocator) allocateSlots(count uint32) uint32 {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if free := a.free[count]; len(free) > 0 {
		a.free[count] = free[:len(free)-1]
		return free[len(free)-1]
	}
	a.slotCount += count
	return a.slotCount - count
}

func (a *slotAllocator) releaseSlots(first, count uint32) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.free[count] = append(a.free[count], first)
}
