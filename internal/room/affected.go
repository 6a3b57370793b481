package room

import "slices"

// The status of an event depends only on events of its checkedEvent.keys, and on what those depend on. So it is the same
// as in resolution.base unless the event is affected: the base lacks it, or it reads the key of an affected event.
// Deciding the others again would make a merge repeat each earlier one whose locks or levels overlap with it.

// affectedSearch visits the events of a resolution, newest first, and finds the affected ones.
type affectedSearch struct {
	*resolution
	// oldestAffected has, for the key of each affected event, the index from which its readers are affected.
	oldestAffected map[keyIndex]nodeIndex
	// readers has, newest first, the visited events that read a key and are below its oldestAffected.
	readers map[keyIndex][]nodeIndex
	// unaffected has the visited events that are not affected so far.
	unaffected stateSet
}

// selectEvents returns the affected events, oldest first. It sets floor, and the statuses of the other events.
func (r *resolution) selectEvents() (selected []nodeIndex) {
	search := affectedSearch{resolution: r, oldestAffected: make(map[keyIndex]nodeIndex), readers: make(map[keyIndex][]nodeIndex)}
	r.floor = min(r.nodes.Len(), r.sets.findFirstDifference(r.ancestors, r.base.ancestors, 0))
	for index := r.nodes.Len() - 1; index >= r.floor; index-- {
		r.totalCost++
		r.countStep()
		if r.sets.contains(r.ancestors, index) {
			selected = append(selected, index)
			search.visitEvent(index)
		}
	}
	r.totalCost += decisionCost * int64(len(selected))
	r.statuses = make([]eventStatus, r.nodes.Len()-r.floor)
	selected = slices.DeleteFunc(selected, func(index nodeIndex) bool {
		r.countStep()
		isUnaffected := r.sets.contains(search.unaffected, index)
		if isUnaffected {
			r.statuses[index-r.floor] = r.getBaseStatus(index)
		}
		return isUnaffected
	})
	r.sets.release(search.unaffected)
	slices.Reverse(selected)
	return selected
}

func (s *affectedSearch) visitEvent(index nodeIndex) {
	if s.nodes.At(index).isIsolatedJoin {
		return // It affects no event, and deciding it costs less than listing it in readers.
	}
	if !s.sets.contains(s.base.ancestors, index) {
		s.markAffected(index)
		return
	}
	keys := s.newCheckedEvent(index).keys
	for _, key := range keys {
		if oldest, isPresent := s.oldestAffected[key]; isPresent && oldest <= index {
			s.markAffected(index)
			return
		}
	}
	s.unaffected = s.sets.toggle(s.unaffected, index)
	for _, key := range keys {
		if key != noKey {
			s.readers[key] = append(s.readers[key], index)
		}
	}
}

// markAffected removes the visited events that depend on affected from unaffected, and lowers floor to the others that may.
func (s *affectedSearch) markAffected(affected nodeIndex) {
	for pending := []nodeIndex{affected}; len(pending) > 0; pending = pending[1:] {
		s.countStep()
		oldest, key := pending[0], s.lineages.At(pending[0]).key
		if s.canAffectConcurrent(oldest) {
			oldest = min(oldest, s.findOldestAffected(oldest))
		}
		if previous, isPresent := s.oldestAffected[key]; isPresent && previous <= oldest {
			continue
		}
		s.oldestAffected[key], s.floor = oldest, min(s.floor, oldest)
		for readers := s.readers[key]; len(readers) > 0 && readers[0] >= oldest; readers = readers[1:] {
			s.countStep()
			s.readers[key] = readers[1:]
			if s.sets.contains(s.unaffected, readers[0]) {
				s.unaffected, pending = s.sets.toggle(s.unaffected, readers[0]), append(pending, readers[0])
			}
		}
	}
}
