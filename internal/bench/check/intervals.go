package check

import (
	"math"
	"sync/atomic"
	"time"
)

// never and always lie after and before every time of a run. Adding a limit cannot overflow them.
const (
	never  time.Duration = math.MaxInt64 / 4
	always               = -never
)

// interval is the times from start up to, and excluding, end.
type interval struct{ start, end time.Duration }

// intervalSet is sorted. Its intervals are non-empty, and neither overlap nor touch.
type intervalSet []interval

// add appends [start, end), which must not begin before the last interval does.
func (s *intervalSet) add(start, end time.Duration) {
	switch last := len(*s) - 1; {
	case start >= end:
	case last >= 0 && start <= (*s)[last].end:
		(*s)[last].end = max((*s)[last].end, end)
	default:
		*s = append(*s, interval{start, end})
	}
}

// remove subtracts gap.
func (s *intervalSet) remove(gap interval) {
	var remaining intervalSet
	for _, candidate := range *s {
		remaining.add(candidate.start, min(candidate.end, gap.start))
		remaining.add(max(candidate.start, gap.end), candidate.end)
	}
	*s = remaining
}

// intersect returns the times that both sets contain.
func (s intervalSet) intersect(other intervalSet) (common intervalSet) {
	for _, a := range s {
		for _, b := range other {
			common.add(max(a.start, b.start), min(a.end, b.end))
		}
	}
	return common
}

// findSpanEnd returns the end of the first span of this length, from start on, that the set covers.
func (s intervalSet) findSpanEnd(start, length time.Duration) time.Duration {
	for _, candidate := range s {
		if end := max(start, candidate.start) + length; end <= candidate.end {
			return end
		}
	}
	return never
}

// findInterval returns the interval that contains at.
func (s intervalSet) findInterval(at time.Duration) (interval, bool) {
	for _, candidate := range s {
		if at < candidate.end {
			return candidate, at >= candidate.start
		}
	}
	return interval{}, false
}

func (s intervalSet) contains(at time.Duration) bool {
	_, isFound := s.findInterval(at)
	return isFound
}

// covers reports whether the set contains every time from start to end.
func (s intervalSet) covers(start, end time.Duration) bool {
	found, isFound := s.findInterval(start)
	return isFound && end < found.end
}

// findFirst returns the earliest time in [start, end) that the set contains.
func (s intervalSet) findFirst(start, end time.Duration) (time.Duration, bool) {
	if start >= end {
		return 0, false
	}
	for _, candidate := range s {
		if start < candidate.end {
			return max(start, candidate.start), candidate.start < end
		}
	}
	return 0, false
}

// atomicTime is a time that other goroutines read without a lock.
type atomicTime struct{ value atomic.Int64 }

func (t *atomicTime) load() time.Duration    { return time.Duration(t.value.Load()) }
func (t *atomicTime) store(at time.Duration) { t.value.Store(int64(at)) }

// storeMin and storeMax keep the earlier and the later time.
func (t *atomicTime) storeMin(at time.Duration) {
	for old := t.value.Load(); int64(at) < old && !t.value.CompareAndSwap(old, int64(at)); {
		old = t.value.Load()
	}
}

func (t *atomicTime) storeMax(at time.Duration) {
	for old := t.value.Load(); int64(at) > old && !t.value.CompareAndSwap(old, int64(at)); {
		old = t.value.Load()
	}
}
