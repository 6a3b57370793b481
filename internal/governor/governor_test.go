package governor

import (
	"runtime/debug"
	"testing"
	"time"
)

func TestThreadsFollowTheDelay(t *testing.T) {
	policy := threadPolicy{count: 6, maxCount: 6}
	for index, step := range []struct {
		delay                     time.Duration
		probeCount, expectedCount int
	}{
		{0, calmProbeCount - 1, 6}, {0, 1, 3}, {0, 10 * calmProbeCount, 1},
		{highDelay, 1, 2}, {highDelay, 5, 6}, {0, 10 * calmProbeCount, 1}, {stormDelay, 1, 6},
	} {
		count := 0
		for range step.probeCount {
			count = policy.observeProbe(step.delay, 0)
		}
		if count != step.expectedCount {
			t.Fatalf("step %d: %d threads, expected %d", index, count, step.expectedCount)
		}
	}
}

func TestBusyThreadsStay(t *testing.T) {
	for load, expected := range map[float64]int{0.7: 1, 0.9: 2, 3: 4, 3.5: 8} {
		policy := threadPolicy{count: 8, maxCount: 8}
		for range 10 * calmProbeCount {
			policy.observeProbe(0, load)
		}
		if policy.count != expected {
			t.Errorf("%d threads at a load of %v, expected %d", policy.count, load, expected)
		}
	}
}

func TestCollectionsFollowThePolicy(t *testing.T) {
	heap := collector{policy: func(liveSize int64) int64 { return 100 * liveSize / heapSizePerThread }}
	for index, step := range []struct {
		sample heapSample
		isDue  bool
	}{
		{heapSample{0, heapSizePerThread, 1000}, false},
		{heapSample{0, heapSizePerThread, 1099}, false},
		{heapSample{0, heapSizePerThread, 1100}, true},
		{heapSample{0, heapSizePerThread, 1200}, false},
		{heapSample{1, 2 * heapSizePerThread, 1300}, false},
		{heapSample{1, 2 * heapSizePerThread, 1499}, false},
		{heapSample{1, 2 * heapSizePerThread, 1500}, true},
	} {
		if isDue := heap.observeHeap(step.sample); isDue != step.isDue {
			t.Errorf("step %d: isDue is %t, expected %t", index, isDue, step.isDue)
		}
	}
	if count := heap.countThreads(); count != 3 {
		t.Errorf("%d threads, expected 3", count)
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
