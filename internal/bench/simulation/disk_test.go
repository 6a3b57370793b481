package simulation

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rollcall/rollcall/internal/platform/clock"
	"github.com/rollcall/rollcall/internal/store"
)

// A rotation that waits for a delayed fsync stops virtual time, so a failure of this test is a timeout.
func TestLogRotationWaitsForNoDelayedSync(t *testing.T) {
	for name, isSyncing := range map[string]bool{"own fsync": false, "earlier fsync": true} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var disk diskConditions
				files, beforeApply := disk.wrapFileSystem(t.Context(), vfs.NewCrashableMem(), clock.System{})
				opened, err := store.Open(store.Options{Directory: "/store", FS: files, BeforeApply: beforeApply})
				if err != nil {
					t.Fatal(err)
				}
				defer opened.Close()
				const syncDelay = time.Second
				disk.syncDelay.Store(int64(syncDelay))
				var writers sync.WaitGroup
				defer writers.Wait()
				startWrite := func(size int, isSynced bool) {
					writers.Go(func() {
						batch := opened.NewBatch()
						batch.PutNodeState(make([]byte, size))
						err := opened.Apply(batch)
						if err == nil && isSynced {
							err = opened.Sync()
						}
						if err != nil {
							t.Error(err)
						}
					})
					synctest.Wait()
				}
				startedAt := time.Now()
				startWrite(1, true)
				if writers.Wait(); time.Since(startedAt) != syncDelay {
					t.Errorf("the fsync of a small batch took %v, expected %v", time.Since(startedAt), syncDelay)
				}
				startWrite(1, isSyncing)
				startWrite(512<<10, false)
				startWrite(1, true)
			})
		})
	}
}
