package mirror

import (
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/limits"
)

func TestMovedStoreIsIntactOnlyIfEveryMirrorRulesOutALaterRun(t *testing.T) {
	for fault, expected := range map[string]LogStatus{
		"none": LogIntact, "restarted mirror": LogIntact, "later run": LogTruncated, "wiped mirror": LogTruncated, "accepted loss": LogTruncated,
	} {
		runFederation(t, 4, func(f *testFederation) {
			// These are the marks of Store.DetectCopy on the copy of a stopped server.
			owner := f.servers["a"]
			batch := owner.store.NewBatch()
			batch.RequireRestore()
			owner.ClearLoss(batch)
			requireNoError(t, owner.store.Apply(batch))
			f.commitMirrored("a", "1")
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
				f.crash("b", "d") // c waits for its mirror d.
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

func TestMirrorThatRestartsTooVerifiesTheLogUnlessItLostItsDisk(t *testing.T) {
	for fault, expected := range map[string]LogStatus{"restart": LogIntact, "rollback": LogUnverified, "wipe": LogUnverified} {
		runFederation(t, 4, func(f *testFederation) {
			owner := f.servers["a"]
			batch := owner.store.NewBatch()
			owner.ClearLoss(batch)
			requireNoError(t, owner.store.Apply(batch))
			f.commitMirrored("a", "1")
			old := f.copyDisk("b")
			f.commitMirrored("b", "from b")
			f.crash("a", "b", "c")
			switch fault {
			case "rollback":
				f.replaceDisk("b", old)
			case "wipe":
				f.wipe("b")
			}
			// The owner pushes to b before b has recovered.
			f.restart("a")
			f.start("b")
			// After a disk loss, b recovers only once it has heard c, which a must not reach.
			f.startServer(f.servers["c"])
			f.connect("b", "c")
			f.waitRecovered("b")
			time.Sleep(limits.RecoveryTimeout + time.Second)
			if actual := f.servers["a"].GetLogStatus(); actual != expected {
				t.Errorf("after a %s of the only reachable mirror, the status is %d, expected %d", fault, actual, expected)
			}
		})
	}
}
