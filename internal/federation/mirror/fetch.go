package mirror

import (
	"cmp"
	"slices"
)

// missingRange is records of an earlier segment that a peer lists and the store lacks.
type missingRange struct {
	header               segmentHeader
	firstIndex, endIndex uint64
}

// fetchPlan is what one peer could be asked for, in replay order.
type fetchPlan struct {
	session      *session
	failureCount int
	ranges       []missingRange
}

// fetchMissing asks one peer for the earliest missing records, unless a recent fetch is outstanding. pending has
// the record counts that the store is about to reach. The caller must hold r.mutex.
func (r *recovery) fetchMissing(pending recordCounts) {
	r.sendProbes()
	// The replay order is known only from all inventories together.
	if !r.isPastTimeout && !r.haveMirrorsAnswered() {
		return
	}
	now := r.options.Clock.Now()
	if r.progressedAt == 0 {
		r.progressedAt = now
	}
	var plans []fetchPlan
	for _, s := range r.sessions {
		if s.source.fetchedAt != 0 && now.Sub(s.source.fetchedAt) < fetchTimeout {
			return
		}
		if ranges := r.listFetchable(s, pending); len(ranges) > 0 {
			plans = append(plans, fetchPlan{session: s, failureCount: r.fetchFailureCounts[s.name], ranges: ranges})
		}
	}
	if len(plans) == 0 {
		return
	}
	plan := choosePlan(plans)
	plan.session.source.requested, plan.session.source.fetchedAt = plan.ranges, now
	plan.session.sendFetch(plan.ranges, !r.isRecovered())
}

// listFetchable returns the records that s has and the store lacks, or nothing if s cannot be asked now. The
// caller must hold r.mutex.
func (r *recovery) listFetchable(s *session, pending recordCounts) (ranges []missingRange) {
	if s.source.isFaulty || s.source.fetchedAt != 0 || r.isDrained(s) {
		return nil
	}
	for _, segment := range s.source.segments {
		firstIndex := max(r.countFetched(segment.header), pending[segment.header.incarnation])
		if firstIndex < segment.recordCount && !r.log.hasSegment(segment) && len(ranges) < maxChunkRunCount {
			ranges = append(ranges, missingRange{segment.header, firstIndex, segment.recordCount})
		}
	}
	return ranges
}

// choosePlan selects, among the peers with the fewest failures, the one that has the earliest missing records. It
// truncates that plan after the first range in which another peer's plan differs, because that peer may have the
// records that must be replayed next.
func choosePlan(plans []fetchPlan) fetchPlan {
	compareRanges := func(a, b missingRange) int {
		return cmp.Or(a.header.compare(b.header), cmp.Compare(b.endIndex, a.endIndex))
	}
	best := slices.MinFunc(plans, func(a, b fetchPlan) int {
		return cmp.Or(cmp.Compare(a.failureCount, b.failureCount), slices.CompareFunc(a.ranges, b.ranges, compareRanges), cmp.Compare(a.session.name, b.session.name))
	})
	for _, other := range plans {
		for index := range min(len(best.ranges), len(other.ranges)) {
			if best.ranges[index] != other.ranges[index] {
				best.ranges = best.ranges[:index+1]
				break
			}
		}
	}
	return best
}
