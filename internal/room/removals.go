package room

import (
	"cmp"
	"slices"
	"sort"

	"github.com/rollcall/rollcall/internal/paged"
)

// maxQuickMergeLength bounds the runs that addCounts merges, and so its time to about 10 ms.
const maxQuickMergeLength = 1 << 17

// removalDelta changes the count of a target, which is a membership prefix of a user, or with noKey of any user.
type removalDelta struct {
	prefix uint64
	user   keyIndex
	delta  int32
}

func (d *removalDelta) compareTarget(other *removalDelta) int {
	return cmp.Or(cmp.Compare(d.user, other.user), cmp.Compare(d.prefix, other.prefix))
}

// removalRun is sorted by target, and has each target at most once.
type removalRun = paged.Array[uint32, removalDelta]

// removalIndex counts the resolved and pending removals that name each membership. It is a log-structured
// merge tree, because a hash table that exceeds the page cache would read one page for each prefix.
type removalIndex struct {
	// runs each have more than twice the length of the next, once compacted. A count is the sum over all of them.
	runs []*removalRun
	// lockedCount is the number of runs up to the last one that is being merged.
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

// addCounts adds delta to the count of each distinct prefix. It reorders prefixes, and trims the cache.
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

// compactRuns merges runs of at most maxLength. It calls countStep for each target, which may call
// contains and addCounts.
func (x *removalIndex) compactRuns(maxLength uint32, countStep func()) {
	firstIndex := x.lockedCount
	for index := len(x.runs) - 2; index >= firstIndex; index-- {
		first, second := x.runs[index], x.runs[index+1]
		if first.Len()/2 > second.Len() || max(first.Len(), second.Len()) > maxLength {
			continue
		}
		x.lockedCount = index + 2
		merged := x.mergeRuns(first, second, countStep)
		x.runs = slices.DeleteFunc(slices.Replace(x.runs, index, index+2, merged), func(run *removalRun) bool { return run.Len() == 0 })
		x.lockedCount, index = firstIndex, len(x.runs)-1
	}
}

// mergeRuns releases first and second. The result omits the targets whose deltas cancel.
func (x *removalIndex) mergeRuns(first, second *removalRun, countStep func()) *removalRun {
	merged := x.createRun()
	for i, j := uint32(0), uint32(0); i < first.Len() || j < second.Len(); countStep() {
		order := -1
		if i == first.Len() {
			order = 1
		} else if j < second.Len() {
			order = first.At(i).compareTarget(second.At(j))
		}
		var next removalDelta
		if order <= 0 {
			next = *first.At(i)
			i++
		}
		if order >= 0 {
			firstDelta := next.delta
			next = *second.At(j)
			next.delta += firstDelta
			j++
		}
		if next.delta != 0 {
			merged.Append(next)
		}
	}
	first.Release()
	second.Release()
	return merged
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
