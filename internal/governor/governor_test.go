package governor

import (
	"context"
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
			count = policy.observeDelay(step.delay, 0)
		}
		if count != step.expectedCount {
			t.Fatalf("step %d: %d threads, expected %d", index, count, step.expectedCount)
		}
	}
}

func TestLargeHeapKeepsItsThreads(t *testing.T) {
	policy := threadPolicy{count: 1, maxCount: 6}
	for liveSize, expected := range map[int64]int{heapSizePerThread - 1: 1, 2 * heapSizePerThread: 3, 1 << 40: 6} {
		if count := policy.observeDelay(0, liveSize); count != expected {
			t.Errorf("%d threads for %d live bytes, expected %d", count, liveSize, expected)
		}
	}
}

func TestGCPercentFollowsTheGarbageSize(t *testing.T) {
	original := debug.SetGCPercent(100)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	AdjustHeap(ctx, func(liveSize int64) int64 { return 3 * liveSize })
	if percent := debug.SetGCPercent(original); percent != 300 {
		t.Errorf("GOGC is %d, expected 300", percent)
	}
}
