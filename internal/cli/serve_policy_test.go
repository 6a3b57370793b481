package cli

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlySustainedAllocationRaisesTheGarbageSize(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const liveSize = 400 << 20
		policy := newGarbagePolicy()
		for index, step := range []struct {
			interval     time.Duration
			expectedSize int64
		}{
			{time.Second / 2, liveSize},
			{time.Minute, liveSize / 3},
			{time.Second / 2, liveSize / 3},
			{time.Second / 2, liveSize / 3},
			{time.Second / 2, liveSize},
			{5 * time.Second, liveSize / 3},
		} {
			time.Sleep(step.interval)
			if size := policy(liveSize); size != step.expectedSize {
				t.Errorf("collection %d: the garbage size is %d, expected %d", index, size, step.expectedSize)
			}
		}
	})
}

func TestSlowCollectionsOfALargeHeapRaiseTheGarbageSize(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const liveSize = 1 << 30
		policy := newGarbagePolicy()
		time.Sleep(time.Minute)
		for index, expectedSize := range []int64{liveSize / 3, liveSize / 3, liveSize / 3, liveSize} {
			time.Sleep(2 * time.Second)
			if size := policy(liveSize); size != expectedSize {
				t.Errorf("collection %d: the garbage size is %d, expected %d", index, size, expectedSize)
			}
		}
	})
}
