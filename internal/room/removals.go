package room

import (
	"cmp"
	"slices"
	"sort"

	"github.com/rollcall/rollcall/internal/platform/paged"
)

// maxQuickMergeLength bounds the runs that addCounts merges, and so its time to about 10 ms.
const maxQuickMergeLength = 1 << 17

// removalDelta is a change to the number of removals that name one target. A target is a membership prefix
// together with its user, or with noKey if it applies to any user.
type removalDelta struct {
	prefix uint64
	user   keyIndex
	delta  int32
}

func (d *removalDelta) compareTarget(other *removalDelta) int {
	return cmp.Or(cmp.Compare(d.prefix, other.prefix), cmp.Compare(d.user, other.user))
}

// removalRun is sorted by target, and has each target at most once.
type removalRun = paged.Array[uint32, removalDelta]

// removalIndex counts the removals that name each membership. It is a log-structured
// merge tree, because a hash table that exceeds the page cache would read one page for each prefix.
type removalIndex struct {
	// runs each have more than twice the length of the next, once compacted. A count is the sum over all of them.
	runs []*removalRun
	// lockedCount is the number of leading runs that no new merge may use, because the last of them is being
	// merged.
	lockedCount int
	// cache is nil until Attach.
	cache *paged.Cache
}

// contains reports whether the count of a target is positive.
func (x *removalIndex) contains(user keyIndex, prefix uint64) bool {
	total := removalDelta{prefix: prefix, user: user}
	for _, run := range x.runs {
		if i, isPresent := sort.Find(int(run.Len()), func(i int) int { return total.compareTarget(run.At(uint32(i))) }); isPresent {
			total.delta += run.At(uint32(i)).delta
		}
	}
	return total.delta > 0
}

// listUsers returns the user of each target with prefix. The index must have only positive deltas.
func (x *removalIndex) listUsers(prefix uint64) (users []keyIndex) {
	for _, run := range x.runs {
		first := sort.Search(int(run.Len()), func(i int) bool { return run.At(uint32(i)).prefix >= prefix })
		for i := uint32(first); i < run.Len() && run.At(i).prefix == prefix; i++ {
			users = append(users, run.At(i).user)
		}
	}
	return users
}

// addCounts adds delta to the count of each distinct prefix. It reorders prefixes, and may evict pages from the
// cache.
func (x *removalIndex) addCounts(user keyIndex, prefixes []uint64, delta int32) {
	slices.Sort(prefixes)
	run := x.createRun()
	for _, prefix := range slices.Compact(prefixes) {
		run.Append(removalDelta{prefix: prefix, user: user, delta: delta})
	}
	if run.Len() > 0 {
		x.runs = append(x.runs, run)
	}
	x.compactRuns(maxQuickMergeLength, x.cache.Trim)
	x.cache.Trim()
}

// compactRuns merges runs of at most maxLength targets. It calls countStep for each target, and countStep may in
// turn call contains and addCounts.
func (x *removalIndex) compactRuns(maxLength uint32, countStep func()) {
	for merge := x.startMerge(maxLength); merge != nil; merge = x.startMerge(maxLength) {
		for x.advanceMerge(merge) {
			countStep()
		}
	}
}

// runMerge is the merge of the runs at index and index+1, of which it has read firstCount and secondCount targets.
type runMerge struct {
	index, previousLockedCount int
	firstCount, secondCount    uint32
	// merged omits the targets whose deltas cancel.
	merged *removalRun
}

// startMerge returns nil unless two unlocked runs of at most maxLength need a merge.
func (x *removalIndex) startMerge(maxLength uint32) *runMerge {
	for index := len(x.runs) - 2; index >= x.lockedCount; index-- {
		if first, second := x.runs[index], x.runs[index+1]; first.Len()/2 <= second.Len() && max(first.Len(), second.Len()) <= maxLength {
			merge := &runMerge{index: index, previousLockedCount: x.lockedCount, merged: x.createRun()}
			x.lockedCount = index + 2
			return merge
		}
	}
	return nil
}

// advanceMerge merges one target. If none is left, it replaces both runs and returns false.
func (x *removalIndex) advanceMerge(merge *runMerge) bool {
	first, second := x.runs[merge.index], x.runs[merge.index+1]
	order := -1
	switch hasFirst, hasSecond := merge.firstCount < first.Len(), merge.secondCount < second.Len(); {
	case hasFirst && hasSecond:
		order = first.At(merge.firstCount).compareTarget(second.At(merge.secondCount))
	case hasSecond:
		order = 1
	case !hasFirst:
		first.Release()
		second.Release()
		x.runs = slices.DeleteFunc(slices.Replace(x.runs, merge.index, merge.index+2, merge.merged), func(run *removalRun) bool { return run.Len() == 0 })
		x.lockedCount = merge.previousLockedCount
		return false
	}
	var next removalDelta
	if order <= 0 {
		next = *first.At(merge.firstCount)
		merge.firstCount++
	}
	if order >= 0 {
		firstDelta := next.delta
		next = *second.At(merge.secondCount)
		next.delta += firstDelta
		merge.secondCount++
	}
	if next.delta != 0 {
		merge.merged.Append(next)
	}
	return true
}

func (x *removalIndex) createRun() *removalRun {
	run := new(removalRun)
	if x.cache != nil {
		run.Attach(x.cache)
	}
	return run
}

// Attach and Release are those of a paged.Array.

func (x *removalIndex) Attach(cache *paged.Cache) {
	x.cache = cache
	for _, run := range x.runs {
		run.Attach(cache)
	}
}

func (x *removalIndex) Release() {
	for _, run := range x.runs {
		run.Release()
	}
}
