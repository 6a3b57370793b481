package mirror

import (
	"slices"
	"testing"
	"time"
)

func (f *testFederation) expectStaleMirrors(step string, expected ...string) {
	f.t.Helper()
	time.Sleep(3 * time.Second)
	if actual := f.servers["a"].ListStaleMirrors(); !slices.Equal(actual, expected) {
		f.t.Errorf("after %s, the stale mirrors are %v, expected %v", step, actual, expected)
	}
}

func TestReleasedMirrorIsStaleUntilItHasPurged(t *testing.T) {
	runFederation(t, 4, func(f *testFederation) {
		f.commitMirrored("a", "1")
		f.expectStaleMirrors("the start")
		f.servers["d"].isPurgePending.Store(true)
		f.addServer("aa")
		f.start("aa")
		f.expectStaleMirrors("the release", "d")
		f.disconnect("a", "d")
		f.connect("a", "d")
		f.expectStaleMirrors("a new link", "d")
		f.servers["d"].isPurgePending.Store(false)
		f.expectStaleMirrors("the purge")
		f.servers["b"].isPurgePending.Store(true)
		f.crash("a")
		f.start("a")
		f.expectStaleMirrors("the owner's restart", "b")
	})
}

func TestOwnerRemembersThePendingPurgeOfAReleasedMirror(t *testing.T) {
	runFederation(t, 4, func(f *testFederation) {
		f.commitMirrored("a", "1")
		f.servers["d"].isPurgePending.Store(true)
		f.addServer("aa")
		f.start("aa")
		f.expectStaleMirrors("the release", "d")
		f.crash("a", "d")
		f.start("a")
		f.expectStaleMirrors("a restart while the former mirror is down", "d")
		f.wipe("a")
		f.start("a", "d")
		f.expectStaleMirrors("a restore", "d")
		f.servers["d"].isPurgePending.Store(false)
		f.expectStaleMirrors("the purge")
		f.crash("a", "d")
		f.start("a")
		f.expectStaleMirrors("a restart that follows the purge")
	})
}
