package mirror

import (
	"testing"
	"time"
)

func TestMirroredEpochCountsARestoreFromItsAcknowledgementOn(t *testing.T) {
	runFederation(t, 2, func(f *testFederation) {
		requireEpoch := func(expected uint64) {
			t.Helper()
			if actual := f.servers["a"].GetMirroredEpoch(); actual != expected {
				f.t.Fatalf("GetMirroredEpoch returned %d, expected %d", actual, expected)
			}
		}
		f.commitMirrored("a", "first")
		f.wipe("a")
		f.start("a")
		f.waitRecovered("a")
		requireEpoch(0)
		f.commitMirrored("a", "second")
		requireEpoch(1)
		time.Sleep(2 * tickInterval)
		f.crash("a", "b")
		f.start("a")
		requireEpoch(1)
	})
}
