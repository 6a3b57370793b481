package room

import (
	"math"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/rollcall/rollcall/internal/platform/paged"
)

type removalTarget struct {
	keyName string
	prefix  uint64
}

// listRemovalCounts returns the nonzero counts of graph.removals.
func listRemovalCounts(graph *Graph) map[removalTarget]int32 {
	counts := map[removalTarget]int32{}
	for _, run := range graph.removals.runs {
		for i := range run.Len() {
			target := removalTarget{graph.copyKeyName(run.At(i).user), run.At(i).prefix}
			if counts[target] += run.At(i).delta; counts[target] == 0 {
				delete(counts, target)
			}
		}
	}
	return counts
}

func TestRemovalIndexAgreesWithAListOfRemovals(t *testing.T) {
	type removal struct {
		user     keyIndex
		prefixes []uint64
	}
	const userCount, prefixCount = 3, 150
	rapid.Check(t, func(t *rapid.T) {
		var index removalIndex
		index.Attach(paged.NewCache(&memoryPageFile{pages: map[uint32]*paged.Page{}}, 1, rapid.IntRange(0, 8).Draw(t, "maxPageCount")))
		var removals []removal
		for range 30 {
			if i := rapid.IntRange(0, 3*len(removals)).Draw(t, "deletedIndex"); i < len(removals) {
				index.addCounts(removals[i].user, removals[i].prefixes, -1)
				removals = slices.Delete(removals, i, i+1)
			} else {
				length := rapid.IntRange(0, prefixCount).Draw(t, "length")
				added := removal{keyIndex(rapid.IntRange(0, userCount-1).Draw(t, "user")), rapid.SliceOfN(rapid.Uint64Range(0, prefixCount-1), length, length).Draw(t, "prefixes")}
				index.addCounts(added.user, slices.Clone(added.prefixes), 1)
				removals = append(removals, added)
			}
			for user := range keyIndex(userCount) {
				for prefix := range uint64(prefixCount) {
					expected := slices.ContainsFunc(removals, func(r removal) bool { return r.user == user && slices.Contains(r.prefixes, prefix) })
					if index.contains(user, prefix) != expected {
						t.Fatalf("contains(%d, %d) = %t, expected %t", user, prefix, !expected, expected)
					}
				}
			}
		}
	})
}

func TestRemovalIndexIsUsableDuringALongMerge(t *testing.T) {
	var index removalIndex
	prefixes := make([]uint64, maxQuickMergeLength+1)
	for i := range prefixes {
		prefixes[i] = uint64(i)
	}
	index.addCounts(1, prefixes, 1)
	index.addCounts(2, prefixes, 1)
	var stepCount uint64
	index.compactRuns(math.MaxUint32, func() {
		if stepCount++; stepCount <= 10 {
			index.addCounts(1, []uint64{stepCount}, -1)
		}
		if stepCount%1000 <= 10 && (index.contains(1, min(stepCount, 10)) || !index.contains(1, 11) || !index.contains(2, 1)) {
			t.Fatalf("a count is wrong at step %d", stepCount)
		}
	})
	if stepCount < 2*maxQuickMergeLength || len(index.runs) > 3 || index.contains(1, 10) || !index.contains(2, 10) {
		t.Errorf("%d steps left %d runs or a wrong count, expected the long merge and at most 3 runs", stepCount, len(index.runs))
	}
}
