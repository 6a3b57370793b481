package mirror

import (
	"bytes"
	"testing"
	"time"
)

func TestRestoreCountsAMirrorWhoseCopyPredatesTheKey(t *testing.T) {
	runFederation(t, 3, func(f *testFederation) {
		f.commitMirrored("a", "under the lost key")
		time.Sleep(time.Second)
		f.crash("a", "c")
		f.createServer("a")
		f.servers["a"].secret = bytes.Repeat([]byte{1}, minSecretSize)
		f.restart("a")
		f.commitMirrored("a", "under the new key")
		f.wipe("a")
		f.start("c")
		f.restart("a")
		f.requireReplayed("a", "under the new key")
	})
}
