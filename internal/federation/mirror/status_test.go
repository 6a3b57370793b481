package mirror

import (
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/limits"
)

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
