//go:build knownissues

package core

import (
	"testing"
	"time"
)

func TestInterruptedFetchAdmitsNobodyAfterARestart(t *testing.T) {
	runFederation(t, abc, func(f *testFederation) {
		b, roomID := f.servers["b"], f.stallFetchAfterUnban("a")
		f.servers["a"].crash()
		f.servers["c"].crash()
		b.restart()
		time.Sleep(time.Minute)
		must(0, b.joinRoom("other", roomID))
		if b.joinRoom("guest", roomID) == nil {
			t.Error("the banned guest joined the room after the restart")
		}
	})
}
