package mirror

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rollcall/rollcall/internal/federation"
	"github.com/rollcall/rollcall/internal/store"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func (f *testFederation) restartWithQuota(name string, quota uint64) {
	f.crash(name)
	f.servers[name].quota = quota
	f.start(name)
	time.Sleep(3 * time.Second)
}

// startCompaction compacts the log of a in the background. stop interrupts that, and returns its result.
func (f *testFederation) startCompaction() (stop func() error) {
	ctx, cancel := context.WithCancel(context.Background())
	owner, result := f.servers["a"].Mirror, make(chan error, 1)
	go func() { result <- owner.Compact(ctx, nil, dropExpired) }()
	return sync.OnceValue(func() error {
		cancel()
		return <-result
	})
}

func (f *testFederation) requirePostponedCompaction(expected string) {
	f.t.Helper()
	time.Sleep(time.Minute)
	if cause := f.servers["a"].CheckCompaction(); !strings.Contains(fmt.Sprint(cause), expected) {
		f.t.Errorf("CheckCompaction returned %v, expected %q in it", cause, expected)
	}
}

// dropPushes stalls every refill.
func (f *testFederation) dropPushes() {
	f.interceptMessages(func(_, _ string, _ federation.Lane, message *pb.MirrorMessage) bool { return message.GetPush() == nil })
}

func TestFullMirrorKeepsTheOnlyCopyOfARecord(t *testing.T) {
	for _, isOtherLinked := range []bool{false, true} {
		runFederation(t, 3, func(f *testFederation) {
			f.restartWithQuota("b", 75_000)
			f.restartWithQuota("c", 100_000)
			expected := makePayloads("kept", 70, 1000)
			f.commitMirrored("a", expected...)
			if !isOtherLinked {
				f.crash("b")
			}
			f.commitMirrored("a", makePayloads("expired", 10, 1000)...)
			f.commitMirrored("a", "ban")
			f.commit("a", makePayloads("expired", 50, 1000)...)
			f.dropPushes()
			f.commit("a", makePayloads("kept later", 10, 1000)...)
			f.compactLog("a")
			f.wipe("a")
			f.intercept.Store(nil)
			if !isOtherLinked {
				f.start("b")
			}
			f.restart("a")
			if !slices.Contains(f.listReplayed("a"), "ban") {
				t.Errorf("with isOtherLinked=%t, a mirrored record is lost", isOtherLinked)
			}
		})
	}
}

func TestCompactionWaitsInsteadOfFillingTheOnlyLinkedMirror(t *testing.T) {
	runFederation(t, 3, func(f *testFederation) {
		f.restartWithQuota("c", 100_000)
		kept := makePayloads("kept", 60, 1000)
		f.commitMirrored("a", slices.Concat(makePayloads("expired", 10, 1000), kept)...)
		f.crash("b")
		stop := f.startCompaction()
		f.requirePostponedCompaction("on c, the only linked mirror")
		f.commitMirrored("a", "ban")
		f.start("b")
		time.Sleep(10 * time.Second)
		requireNoError(t, errors.Join(stop(), f.servers["a"].CheckCompaction()))
		f.expectLogSize(66_000, "a", "b", "c")
		f.expectRestore(append(kept, "ban")...)
	})
}

func TestCompactionWaitsForTheQuotaOfAMirrorThatIsDown(t *testing.T) {
	for _, restartsOwner := range []bool{false, true} {
		runFederation(t, 2, func(f *testFederation) {
			f.keepMarker("a")
			f.restart("a")
			f.restartWithQuota("b", 1_500_000)
			f.commitMirrored("a", makePayloads("kept", 900, 1000)...)
			f.crash("b")
			if restartsOwner {
				f.restart("a")
			}
			stop := f.startCompaction()
			defer func() { _ = stop() }()
			f.requirePostponedCompaction("on b, a mirror that is not linked")
			f.start("b")
			f.requirePostponedCompaction("on b, the only linked mirror")
			f.commitMirrored("a", "ban")
		})
	}
}

// b has more of the current segment, and c more of the snapshot.
func TestFullMirrorsWithDifferentPartsOfASnapshotAreRefilled(t *testing.T) {
	for _, compactsAgain := range []bool{false, true} {
		runFederation(t, 3, func(f *testFederation) {
			f.restartWithQuota("b", 1_500_000)
			f.restartWithQuota("c", 1_500_000)
			kept, later := makePayloads("kept", 900, 1000), makePayloads("kept later", 200, 1000)
			f.commitMirrored("a", kept...)
			stop := f.startCompaction()
			time.Sleep(3 * roundTrip)
			f.crash("c")
			f.commitMirrored("a", later...)
			time.Sleep(10 * time.Second)
			requireNoError(t, stop())
			if compactsAgain {
				f.commit("a", "expired")
				stop = f.startCompaction()
				time.Sleep(time.Minute)
			}
			f.start("c")
			time.Sleep(10 * time.Second)
			if compactsAgain {
				time.Sleep(50 * time.Second) // The second compaction begins after the refill.
			}
			requireNoError(t, stop())
			f.commitMirrored("a", "ban")
			f.expectLogSize(1_200_000, "a", "b", "c")
			f.expectRestore(slices.Concat(kept, later, []string{"ban"})...)
		})
	}
}

func TestCompactionWaitsForDiskSpace(t *testing.T) {
	runFederation(t, 3, func(f *testFederation) {
		setFreeSize := func(size uint64) { f.servers["a"].disk.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: size}) }
		kept := makePayloads("kept", 1000, 1000)
		f.commitMirrored("a", slices.Concat(makePayloads("expired", 3000, 1000), kept)...)
		const logSize, snapshotSize = 4_300_000, 1_100_000

		// Other writes take the space during the first attempt.
		stop := f.startCompaction()
		time.Sleep(10 * roundTrip)
		setFreeSize(store.MinFreeSize - 1)
		time.Sleep(time.Second)
		if err := stop(); !strings.Contains(fmt.Sprint(err), "free space") {
			t.Errorf("Compact returned %v, expected a lack of free space", err)
		}
		f.expectLogSize(logSize, "a", "b", "c")

		setFreeSize(store.MinFreeSize + snapshotSize/2)
		stop = f.startCompaction()
		f.requirePostponedCompaction("free space")
		f.expectLogSize(logSize, "a", "b", "c")

		// The snapshot fits, and a second copy of the whole log would not.
		setFreeSize(store.MinFreeSize + 2*snapshotSize)
		time.Sleep(10 * time.Second)
		requireNoError(t, errors.Join(stop(), f.servers["a"].CheckCompaction()))
		f.expectLogSize(snapshotSize, "a", "b", "c")
		f.expectRestore(kept...)
	})
}

func TestInterruptedCompactionsDoNotAccumulate(t *testing.T) {
	runFederation(t, 3, func(f *testFederation) {
		kept := makePayloads("kept", 1000, 1000)
		f.commitMirrored("a", kept...)
		const logSize = 1_050_000
		for range 5 {
			stop := f.startCompaction()
			time.Sleep(20 * roundTrip)
			if err := stop(); !errors.Is(err, context.Canceled) {
				t.Fatalf("Compact returned %v, expected its interruption", err)
			}
			f.expectLogSize(2*logSize, "a", "b", "c")
			f.restart("a")
			f.requireReplayed("a")
			time.Sleep(roundTrip) // A compaction is paced only by mirrors that have been sent the whole log.
		}
		f.compactLog("a")
		f.expectLogSize(logSize+1000, "a", "b", "c")
		f.expectRestore(kept...)
	})
}

func TestLateMirrorIsReplayedAfterACompaction(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		runFederation(t, 3, func(f *testFederation) {
			f.keepMarker("c")
			f.commitMirrored("a", append(makePayloads("expired", 12, fetchChunkSize/5), "kept")...)
			oldDisk := f.copyDisk("a")
			time.Sleep(time.Second)
			f.crash("c")
			f.commitMirrored("a", "ban")
			f.crash("b")
			f.replaceDisk("a", oldDisk)
			f.start("c")
			f.restart("a")
			f.compactLog("a")
			if isRestarted {
				f.crash("a")
				f.start("a")
			}
			f.start("b")
			if !isRestarted {
				f.restartForReplay("a")
			}
			time.Sleep(2 * time.Second)
			f.waitRecovered("a")
			f.requireReplayed("a", "ban")
			if token, err := f.servers["a"].store.BeginLogCompaction(); token == nil {
				t.Errorf("the log has the expired records again, and no compaction is requested; the error is %v", err)
			}
			f.compactLog("a")
			f.expectLogSize(1000, "a", "b", "c")
			f.restart("a")
			f.requireReplayed("a")
		})
	}
}

func TestRevokedMirrorIsNotListedAsStale(t *testing.T) {
	runFederation(t, 4, func(f *testFederation) {
		f.commitMirrored("a", "expired", "kept")
		time.Sleep(time.Second)
		f.revokeServer("b")
		f.compactLog("a")
		if stale := f.servers["a"].ListStaleMirrors(); len(stale) > 0 {
			t.Errorf("the stale mirrors are %v, expected none", stale)
		}
	})
}

func TestReleaseOvertakesNoRefusedPush(t *testing.T) {
	runFederation(t, 3, func(f *testFederation) {
		f.commitMirrored("a", makePayloads("expired", 1000, 1000)...)
		time.Sleep(time.Second)
		f.crash("b")
		kept := makePayloads("kept", 2*maxLiveLag, 500)
		f.commitMirrored("a", kept...)
		f.compactLog("a")
		f.interceptMessages(func(_, _ string, lane federation.Lane, _ *pb.MirrorMessage) bool {
			if lane == federation.LaneMirrorBacklog {
				time.Sleep(2 * tickInterval)
			}
			return true
		})
		f.restartWithQuota("b", 1_200_000)
		time.Sleep(10 * time.Second)
		f.expectLogSize(1_200_000, "b")
		f.wipe("c")
		f.start("c")
		f.expectRestore(kept...)
	})
}

// displaceFullMirror exceeds the quota of the last mirror of a, and then adds servers until that is no longer a mirror.
func (f *testFederation) displaceFullMirror(name string, added ...string) {
	f.restartWithQuota(name, 100_000)
	f.commitMirrored("a", makePayloads("expired", 70, 1000)...)
	f.commitMirrored("a", makePayloads("expired", 100, 1000)...)
	time.Sleep(time.Second)
	for _, name := range added {
		f.addServer(name)
		f.start(name)
	}
	time.Sleep(10 * time.Second)
}

func TestFullFormerMirrorIsReleased(t *testing.T) {
	runFederation(t, 4, func(f *testFederation) {
		f.displaceFullMirror("d", "a1")
		if usages := f.servers["d"].ListHeldUsage(); slices.ContainsFunc(usages, func(usage Usage) bool { return usage.PeerName == "a" }) {
			t.Errorf("d still holds the log of a: %v", usages)
		}
		f.compactLog("a")
		time.Sleep(10 * time.Second)
		if names := f.servers["a"].ListStaleMirrors(); len(names) > 0 {
			t.Errorf("the stale mirrors are %v, expected none", names)
		}
	})
}

func TestFullFormerMirrorThatReceiptsNeedIsReportedAndRefilled(t *testing.T) {
	runFederation(t, 3, func(f *testFederation) {
		f.displaceFullMirror("c", "a1", "a2")
		if f.commitWith("a", true, "unsaved") {
			t.Fatal("a receipt needed no quorum of the earlier mirrors")
		}
		if usages := f.servers["a"].ListOwnUsage(); !slices.ContainsFunc(usages, func(usage Usage) bool { return usage.PeerName == "c" && usage.Refusal != "" }) {
			t.Errorf("ListOwnUsage omits the refusal of c: %v", usages)
		}
		f.compactLog("a")
		time.Sleep(10 * time.Second)
		if !f.commitWith("a", true, "ban") {
			t.Error("no write quorum has a record, although the compacted log fits every quota")
		}
		f.expectRestore("unsaved", "ban")
	})
}
