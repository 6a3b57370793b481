package governor

import (
	"runtime/debug"
	"testing"
)

func TestCollectionsFollowThePolicy(t *testing.T) {
	const unitSize = 32 << 20
	heap := collector{policy: func(liveSize int64) int64 { return 100 * liveSize / unitSize }}
	for index, step := range []struct {
		sample heapSample
		isDue  bool
	}{
		{heapSample{0, unitSize, 1000}, false},
		{heapSample{0, unitSize, 1099}, false},
		{heapSample{0, unitSize, 1100}, true},
		{heapSample{0, unitSize, 1200}, false},
		{heapSample{1, 2 * unitSize, 1300}, false},
		{heapSample{1, 2 * unitSize, 1499}, false},
		{heapSample{1, 2 * unitSize, 1500}, true},
	} {
		if isDue := heap.observeHeap(step.sample); isDue != step.isDue {
			t.Errorf("step %d: isDue is %t, expected %t", index, isDue, step.isDue)
		}
	}
}

func TestGCPercentFollowsTheGarbageSize(t *testing.T) {
	original := debug.SetGCPercent(100)
	heap := collector{policy: func(liveSize int64) int64 { return 3 * liveSize }, hasGoal: true}
	heap.observeHeap(heapSample{liveSize: minHeapSize})
	if percent := debug.SetGCPercent(original); percent != 3*goalPercent {
		t.Errorf("GOGC is %d, expected %d", percent, 3*goalPercent)
	}
}
