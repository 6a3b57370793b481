package store

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

func TestBlockCacheIsLargeOnlyDuringABurstOfFlushes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		blocks := newBlockCache()
		defer blocks.close()
		expectBurst := func(step string, expected bool) {
			t.Helper()
			synctest.Wait()
			blocks.mutex.Lock()
			defer blocks.mutex.Unlock()
			if isLarge := blocks.releaseReservation == nil; isLarge != expected {
				t.Errorf("after %s: isLarge is %t, expected %t", step, isLarge, expected)
			}
		}
		for range 2 {
			blocks.observeFlush(pebble.FlushInfo{})
			time.Sleep(2 * maxBurstFlushGap)
			blocks.observeFlush(pebble.FlushInfo{})
			expectBurst("spaced flushes", false)
			for range 2 * burstLinger / maxBurstFlushGap {
				time.Sleep(maxBurstFlushGap)
				blocks.observeFlush(pebble.FlushInfo{})
			}
			time.Sleep(burstLinger - time.Second)
			expectBurst("a long burst", true)
			time.Sleep(2 * time.Second)
			expectBurst("burstLinger", false)
		}
	})
}
