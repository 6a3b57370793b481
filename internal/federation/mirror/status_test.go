package mirror

import (
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/limits"
)

// markMoved commits the marks of Store.DetectCopy on the copy of a stopped server.
func (f *testFederation) markMoved(name string) {
	s := f.servers[name]
	batch := s.store.NewBatch()
	batch.RequireRestore()
	s.ClearLoss(batch)
	requireNoError(f.t, s.store.Apply(batch))
	f.commitMirrored(name, "1")
}

func TestMovedStoreIsIntactOnlyIfEveryMirrorRulesOutALaterRun(t *testing.T) {
	for fault, expected := range map[string]LogStatus{
		"none": LogIntact, "restarted mirror": LogIntact, "later run": LogTruncated, "wiped mirror": LogTruncated, "accepted loss": LogTruncated,
	} {
		runFederation(t, 5, func(f *testFederation) {
			owner := f.servers["a"]
			f.keepMarker("c")
			f.markMoved("a")
			time.Sleep(time.Second)
			moved := f.copyDisk("a")
			f.crash("a")
			switch fault {
			case "later run":
				f.restart("a")
				f.commitMirrored("a", "")
				f.crash("a")
			case "wiped mirror":
				f.wipe("b")
				f.start("b")
			case "restarted mirror":
				f.crash("b", "e") // c waits for its mirror e.
				f.crash("c")
				f.start("b", "c")
			case "accepted loss":
				f.crash("b")
			}
			f.replaceDisk("a", moved)
			f.start("a")
			if fault == "accepted loss" {
				requireNoError(t, owner.AcceptLoss([]string{"b"}, false))
			}
			f.waitRecovered("a")
			for range 2 {
				if actual := owner.GetLogStatus(); actual != expected {
					t.Errorf("with the fault %q, the status is %d, expected %d", fault, actual, expected)
				}
				f.restart("a")
			}
		})
	}
}

func TestServersThatAreMovedTogetherDoNotWaitForEachOther(t *testing.T) {
	for _, move := range []struct {
		serverCount int
		names       []string
	}{{2, []string{"a", "b"}}, {3, []string{"a", "b"}}, {3, []string{"a", "b", "c"}}, {4, []string{"a", "b", "c", "d"}}} {
		runFederation(t, move.serverCount, func(f *testFederation) {
			for _, name := range move.names {
				f.markMoved(name)
			}
			time.Sleep(time.Second)
			f.crash(move.names...)
			f.start(move.names...)
			for _, name := range move.names {
				if elapsed := f.waitRecovered(name); elapsed > time.Second {
					t.Errorf("in the move %v, the recovery of %s took %v, expected at most 1s", move, name, elapsed)
				}
				if actual := f.servers[name].GetLogStatus(); actual != LogIntact {
					t.Errorf("in the move %v, the status of %s is %d, expected %d", move, name, actual, LogIntact)
				}
			}
		})
	}
}

// The original of b ran again after its copy was taken, so that copy may lack records of a.
func TestOutdatedCopyOfAMirrorDoesNotVerifyAMovedStore(t *testing.T) {
	runFederation(t, 3, func(f *testFederation) {
		f.markMoved("a")
		f.markMoved("b")
		time.Sleep(time.Second)
		outdated := f.copyDisk("b")
		f.crash("a")
		f.commitMirrored("b", "later")
		f.replaceDisk("b", outdated)
		f.start("a", "b")
		f.waitRecovered("a")
		if actual := f.servers["a"].GetLogStatus(); actual != LogTruncated {
			t.Errorf("the status is %d, expected %d", actual, LogTruncated)
		}
	})
}

func TestMirrorThatRestartsTooVerifiesTheLogUnlessItLostItsDisk(t *testing.T) {
	for fault, expected := range map[string]LogStatus{"restart": LogIntact, "rollback": LogUnverified, "wipe": LogUnverified} {
		runFederation(t, 5, func(f *testFederation) {
			owner := f.servers["a"]
			batch := owner.store.NewBatch()
			owner.ClearLoss(batch)
			requireNoError(t, owner.store.Apply(batch))
			f.commitMirrored("a", "1")
			old := f.copyDisk("b")
			f.commitMirrored("b", "from b")
			f.crash("a", "b", "c", "d")
			switch fault {
			case "rollback":
				f.replaceDisk("b", old)
			case "wipe":
				f.wipe("b")
			}
			// The owner pushes to b before b has recovered.
			f.restartWithoutQuorum("a")
			f.start("b")
			// After a disk loss, b recovers only once it has heard c and d, which a must not reach.
			for _, name := range []string{"c", "d"} {
				f.startServer(f.servers[name])
				f.connect("b", name)
			}
			f.waitRecovered("b")
			time.Sleep(limits.RecoveryTimeout + time.Second)
			if actual := f.servers["a"].GetLogStatus(); actual != expected {
				t.Errorf("after a %s of the only reachable mirror, the status is %d, expected %d", fault, actual, expected)
			}
		})
	}
}
