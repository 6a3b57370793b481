package mirror

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/store"
)

func dropExpired(payload []byte) ([]byte, error) {
	if bytes.HasPrefix(payload, []byte("expired")) {
		return nil, nil
	}
	return payload, nil
}

func (f *testFederation) compactLog(name string, prologue ...[]byte) {
	f.t.Helper()
	requireNoError(f.t, f.servers[name].Compact(context.Background(), prologue, dropExpired))
	time.Sleep(time.Second)
}

// expectLogSize checks the copies of the log of a on the named servers.
func (f *testFederation) expectLogSize(maxSize uint64, names ...string) {
	f.t.Helper()
	for _, name := range names {
		logs, err := f.servers[name].store.ListLogs()
		requireNoError(f.t, err)
		owner, size := "a", uint64(0)
		if name == owner {
			owner = store.OwnLog
		}
		for _, segment := range logs[owner].Segments {
			size += segment.Size
		}
		if size == 0 || size > maxSize {
			f.t.Errorf("the copy on %s has %d bytes, expected 1 to %d", name, size, maxSize)
		}
	}
}

func (f *testFederation) expectRestore(expected ...string) {
	f.t.Helper()
	f.wipe("a")
	f.start("a")
	f.waitRecovered("a")
	f.requireReplayed("a", expected...)
}

func TestCompactionShrinksEveryCopyWhileCommitsStayMirrored(t *testing.T) {
	runFederation(t, 3, func(f *testFederation) {
		kept := makePayloads("kept", 2000, 1000)
		f.commitMirrored("a", slices.Concat(makePayloads("expired", 4000, 1000), kept)...)
		var compaction sync.WaitGroup
		compaction.Go(func() { f.compactLog("a", []byte("prologue")) })
		time.Sleep(time.Millisecond)
		during := makePayloads("during", 50, 1)
		for _, payload := range during {
			startedAt := time.Now()
			if f.commitMirrored("a", payload); time.Since(startedAt) > 2*roundTrip {
				t.Fatalf("a commit took %v during the compaction", time.Since(startedAt))
			}
		}
		compaction.Wait()
		f.expectLogSize(2_200_000, "a", "b", "c")
		f.compactLog("a")
		f.commitMirrored("a", "after")
		f.expectLogSize(2_200_000, "a", "b", "c")
		f.expectRestore(slices.Concat([]string{"prologue"}, kept, during, []string{"after"})...)
	})
}

func TestMirrorThatMissedACompactionIsNoEvidenceOfALoss(t *testing.T) {
	runFederation(t, 3, func(f *testFederation) {
		f.commitMirrored("a", append(makePayloads("expired", 100, 1000), "kept")...)
		time.Sleep(time.Second)
		f.crash("b")
		f.compactLog("a")
		if stale := f.servers["a"].ListStaleMirrors(); !slices.Equal(stale, []string{"b"}) {
			t.Errorf("the stale mirrors are %v, expected b", stale)
		}
		f.crash("a")
		f.start("a", "b")
		f.waitRecovered("a")
		time.Sleep(time.Second)
		f.requireReplayed("a")
		f.expectLogSize(1000, "a", "b", "c")
		if stale := f.servers["a"].ListStaleMirrors(); len(stale) > 0 {
			t.Errorf("%v are still stale", stale)
		}
	})
}

func TestOldDiskReplacesItsLogWithTheSnapshot(t *testing.T) {
	runFederation(t, 3, func(f *testFederation) {
		f.commitMirrored("a", append(makePayloads("expired", 100, 1000), "first")...)
		oldDisk := f.copyDisk("a")
		f.commitMirrored("a", "second")
		f.compactLog("a")
		f.replaceDisk("a", oldDisk)
		f.start("a")
		f.waitRecovered("a")
		time.Sleep(time.Second)
		f.requireReplayed("a", "first", "second")
		f.expectLogSize(1000, "a", "b", "c")
	})
}

func TestInterruptedCompactionLosesAndRepeatsNothing(t *testing.T) {
	runFederation(t, 3, func(f *testFederation) {
		kept := makePayloads("kept", 500, 1000)
		f.commitMirrored("a", kept...)
		ctx, cancel := context.WithTimeout(context.Background(), 3*roundTrip)
		defer cancel()
		if err := f.servers["a"].Compact(ctx, nil, dropExpired); !errors.Is(err, context.DeadlineExceeded) {
			t.Fatalf("Compact returned %v, expected the timeout", err)
		}
		f.crash("a")
		f.start("a")
		f.waitRecovered("a")
		f.compactLog("a")
		f.expectRestore(kept...)
	})
}

func TestCompactionFreesFullMirrors(t *testing.T) {
	runFederation(t, 3, func(f *testFederation) {
		for _, name := range []string{"b", "c"} {
			f.crash(name)
			f.servers[name].quota = 100_000
			f.start(name)
		}
		time.Sleep(time.Second)
		kept := makePayloads("kept", 70, 1000)
		f.commitMirrored("a", kept...)
		if f.commit("a", makePayloads("expired", 100, 1000)...) {
			t.Fatal("the quota did not stop the mirrors")
		}
		f.compactLog("a")
		f.commitMirrored("a", "after")
		f.expectLogSize(80_000, "a", "b", "c")
		f.expectRestore(append(kept, "after")...)
	})
}
