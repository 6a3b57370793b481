package mirror

import (
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/federation"
	"github.com/rollcall/rollcall/internal/store"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
	"github.com/rollcall/rollcall/test/slow"
)

// restartForReplay requires that the run of name ends with ErrLateRecords and has replayed nothing since its recovery. It starts the next.
func (f *testFederation) restartForReplay(name string) {
	f.t.Helper()
	replayedCount := len(f.listReplayed(name))
	if err := f.servers[name].waitForRunError(time.Minute); !errors.Is(err, ErrLateRecords) || len(f.listReplayed(name)) != replayedCount {
		f.t.Fatalf("Run returned %v after %d late payloads, expected ErrLateRecords and none", err, len(f.listReplayed(name))-replayedCount)
	}
	f.restart(name)
}

// The lost records take two chunks, and the fault follows the first.
func TestLateReplayAppliesNothingBeforeItsLastRecord(t *testing.T) {
	slow.SkipIfShort(t)
	for name, injectFault := range map[string]func(*testFederation){
		"slow mirror": func(*testFederation) { time.Sleep(time.Minute) },
		"lost link":   func(f *testFederation) { f.crash("b"); time.Sleep(time.Minute) },
		"long outage": func(f *testFederation) { f.crash("b"); time.Sleep(stagingTimeout + time.Minute) },
		"restart":     func(f *testFederation) { f.crash("b"); f.restart("a") },
	} {
		t.Run(name, func(t *testing.T) {
			runFederation(t, 3, func(f *testFederation) {
				a, lost := f.servers["a"], makePayloads("lost", 100, 64<<10)
				f.commitMirrored("a", "first")
				time.Sleep(time.Second)
				f.crash("c")
				f.commitMirrored("a", lost...)
				f.crash("b")
				f.wipe("a")
				f.start("c", "a")
				requireNoError(f.t, a.AcceptLoss([]string{"b"}, false))
				f.waitRecovered("a")
				var chunkCount atomic.Int32
				f.interceptMessages(func(from, _ string, _ federation.Lane, message *pb.MirrorMessage) bool {
					runs := message.GetFetchResult().GetRuns()
					return from != "b" || len(runs) == 0 || len(runs[0].Records) == 1 || chunkCount.Add(1) != 2
				})
				f.start("b")
				time.Sleep(time.Second)
				f.requireReplayed("a", "first")
				injectFault(f)
				if chunkCount.Load() != 2 || slices.Contains(f.listReplayed("a"), lost[0]) {
					f.t.Fatalf("%d payloads were replayed and %d chunks served, expected no lost payload and 2 chunks", len(f.listReplayed("a")), chunkCount.Load())
				}
				f.crash("b")
				f.start("b")
				f.restartForReplay("a")
				replayed := f.listReplayed("a")
				hasStaged, err := a.store.HasRecords(store.FetchedRecords)
				requireNoError(f.t, err)
				if !slices.Equal(replayed, lost) || hasStaged {
					f.t.Errorf("the start replayed %d payloads, and hasStaged is %t, expected %d and nothing staged", len(replayed), hasStaged, len(lost))
				}
			})
		})
	}
}

// An access rule of release 0.2 states no depth, so only that of its segment orders it before a restore.
func TestLostRecordIsReplayedWithADepthFromBeforeTheRestore(t *testing.T) {
	runFederation(t, 3, func(f *testFederation) {
		a := f.servers["a"]
		f.commitMirrored("a", "first")
		time.Sleep(time.Second)
		f.crash("c")
		f.commitMirrored("a", "lost")
		expected, _ := a.GetDepth()
		f.crash("b")
		f.wipe("a")
		f.start("c", "a")
		requireNoError(f.t, a.AcceptLoss([]string{"b"}, false))
		f.waitRecovered("a")
		restoredDepth, _ := a.GetDepth()
		f.start("b")
		f.restartForReplay("a")
		if actual, _ := a.depths.Load("lost"); actual != expected || GetRestoreEpoch(expected) >= GetRestoreEpoch(restoredDepth) {
			f.t.Errorf("the lost record has depth %v, expected %d, in an earlier epoch than %d", actual, expected, restoredDepth)
		}
	})
}

func TestLateMirrorIsStaleUntilItsRecordsAreReplayedAndFiltered(t *testing.T) {
	runFederation(t, 3, func(f *testFederation) {
		a := f.servers["a"]
		f.commitMirrored("a", "first")
		time.Sleep(time.Second)
		f.crash("c")
		f.commitMirrored("a", "lost")
		f.crash("b")
		f.wipe("a")
		f.start("c", "a")
		requireNoError(f.t, a.AcceptLoss([]string{"b"}, false))
		f.waitRecovered("a")
		expectStale := func(phase string, expected ...string) {
			time.Sleep(5 * time.Second)
			if actual := a.ListStaleMirrors(); !slices.Equal(actual, expected) {
				f.t.Errorf("%s, the stale mirrors are %v, expected %v", phase, actual, expected)
			}
		}
		var isServing atomic.Bool
		f.interceptMessages(func(_, _ string, _ federation.Lane, message *pb.MirrorMessage) bool {
			return message.GetFetchResult() == nil || isServing.Load()
		})
		f.start("b")
		expectStale("during the fetch", "b")
		f.crash("b")
		expectStale("after the loss of the link", "b")
		isServing.Store(true)
		f.start("b")
		f.restartForReplay("a")
		expectStale("after a replay without deleted events")
		batch := a.store.NewBatch()
		batch.SetLogNeedsCompaction(true)
		requireNoError(f.t, a.store.Apply(batch))
		expectStale("before a requested compaction", "b", "c")
	})
}

// b has kept a superseded segment, and lists one more record of it than was ever written.
func TestSupersededRecordsEndNoRun(t *testing.T) {
	runFederation(t, 3, func(f *testFederation) {
		f.commitMirrored("a", "expired", "kept")
		time.Sleep(time.Second)
		f.crash("b")
		f.compactLog("a")
		var hasDroppedProbe atomic.Bool
		f.interceptMessages(func(from, to string, _ federation.Lane, message *pb.MirrorMessage) bool {
			if from == "b" && to == "a" {
				for _, segment := range message.GetInventory().GetSegments() {
					segment.RecordCount++
				}
			}
			// The first empty result answers the probe, and would count as a failed fetch.
			result := message.GetFetchResult()
			return result == nil || len(result.Runs) > 0 || hasDroppedProbe.Swap(true)
		})
		f.start("b")
		requireNoError(f.t, f.servers["a"].waitForRunError(time.Minute))
		if hasStaged, err := f.servers["a"].store.HasRecords(store.FetchedRecords); !hasStaged {
			f.t.Errorf("no record was fetched, and the error is %v", err)
		}
	})
}
