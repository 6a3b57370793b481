package store

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// Both writers are released by one fsync, and the second needs a moment longer to return.
func TestWritersThatASlowSyncReleasesShareTheNextOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const syncDuration = 2 * time.Second
		var group syncGroup
		var writers sync.WaitGroup
		runSync := func() error { time.Sleep(syncDuration); return nil }
		_ = group.runShared(runSync)
		for _, pause := range []time.Duration{time.Millisecond, 5 * time.Millisecond} {
			writers.Go(func() {
				for range 5 {
					time.Sleep(pause)
					startedAt := time.Now()
					if err := group.runShared(runSync); err != nil || time.Since(startedAt) >= 3*syncDuration/2 {
						t.Errorf("a sync returned %v after %v, expected success after one fsync of %v", err, time.Since(startedAt), syncDuration)
					}
				}
			})
		}
		writers.Wait()
	})
}
