package mirror

import (
	"slices"
	"testing"
	"time"
)

func TestReleasedMirrorIsStaleUntilItHasPurged(t *testing.T) {
	runFederation(t, 3, func(f *testFederation) {
		expectStaleMirrors := func(step string, expected ...string) {
			time.Sleep(3 * time.Second)
			if actual := f.servers["a"].ListStaleMirrors(); !slices.Equal(actual, expected) {
				f.t.Errorf("after %s, the stale mirrors are %v, expected %v", step, actual, expected)
			}
		}
		f.commitMirrored("a", "1")
		expectStaleMirrors("the start")
		f.servers["c"].isPurgePending.Store(true)
		f.addServer("aa")
		f.start("aa")
		expectStaleMirrors("the release", "c")
		f.disconnect("a", "c")
		f.connect("a", "c")
		expectStaleMirrors("a new link", "c")
		f.servers["c"].isPurgePending.Store(false)
		expectStaleMirrors("the purge")
		f.servers["b"].isPurgePending.Store(true)
		f.crash("a")
		f.start("a")
		expectStaleMirrors("the owner's restart", "b")
	})
}
