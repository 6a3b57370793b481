package keyring

import (
	"slices"
	"sort"
	"time"

	"github.com/rollcall/rollcall/internal/platform/clock"
)

const (
	// reorderRetention is how long a counter or a ratchet step stays acceptable after a later one has
	// authenticated. P5: frames are reordered by up to 5 s, and the rest is for a busy receiver.
	reorderRetention = 8 * time.Second
	// maxGapCount bounds the memory of one track. A track of 1,000 frames a second stays below it.
	maxGapCount = 4096

	// sequenceBitCount is the width of the part of a frame counter below its Track.
	sequenceBitCount = 56
	sequenceLimit    = 1 << sequenceBitCount
)

// Track names one of a sender's independent sequences of frames. It is the high byte of their counters.
type Track uint8

func splitCounter(counter uint64) (track Track, sequence uint64) {
	return Track(counter >> sequenceBitCount), counter % sequenceLimit
}

// trackTable has a T for each Track. Most senders use only track 0, which needs no allocation.
type trackTable[T any] struct {
	first  T
	others map[Track]*T
}

// getEntry returns the zero value for a track without an entry.
func (t *trackTable[T]) getEntry(track Track) (entry T) {
	if track == 0 {
		return t.first
	}
	if found := t.others[track]; found != nil {
		entry = *found
	}
	return entry
}

func (t *trackTable[T]) ensureEntry(track Track) *T {
	if track == 0 {
		return &t.first
	}
	if t.others == nil {
		t.others = map[Track]*T{}
	}
	if t.others[track] == nil {
		t.others[track] = new(T)
	}
	return t.others[track]
}

// gap is the sequence numbers from start up to, but excluding, end, which a later frame has overtaken.
type gap struct {
	start, end uint64
	expiresAt  clock.Time
}

// replayWindow accepts each sequence number of one track at most once. It stores the missing ranges instead of a
// bitmap, so it tolerates reordering by a fixed time, whatever the frame rate and however far the counter jumps.
type replayWindow struct {
	// next is one more than the highest sequence number that authenticated.
	next uint64
	// gaps ascend in both start and expiresAt.
	gaps []gap
}

// findGap returns the index of the first gap that ends after sequence.
func (w replayWindow) findGap(sequence uint64) int {
	return sort.Search(len(w.gaps), func(index int) bool { return sequence < w.gaps[index].end })
}

func (w replayWindow) isAcceptable(now clock.Time, sequence uint64) bool {
	if sequence >= w.next {
		return true
	}
	index := w.findGap(sequence)
	return index < len(w.gaps) && w.gaps[index].start <= sequence && now < w.gaps[index].expiresAt
}

// markSeen records that sequence has authenticated. isAcceptable must be true for it.
func (w *replayWindow) markSeen(now clock.Time, sequence uint64) {
	if sequence < w.next {
		index := w.findGap(sequence)
		filled := w.gaps[index]
		parts := []gap{{filled.start, sequence, filled.expiresAt}, {sequence + 1, filled.end, filled.expiresAt}}
		w.gaps = slices.Replace(w.gaps, index, index+1, slices.DeleteFunc(parts, func(part gap) bool { return part.start == part.end })...)
	} else {
		if sequence > w.next {
			w.gaps = append(w.gaps, gap{w.next, sequence, now.Add(reorderRetention)})
		}
		w.next = sequence + 1
	}
	for len(w.gaps) > 0 && (now >= w.gaps[0].expiresAt || len(w.gaps) > maxGapCount) {
		w.gaps = w.gaps[1:]
	}
}
