package mirror

import (
	"slices"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/federation"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func (f *testFederation) expectStaleMirrors(step string, expected ...string) {
	f.t.Helper()
	time.Sleep(3 * time.Second)
	if actual := f.servers["a"].ListStaleMirrors(); !slices.Equal(actual, expected) {
		f.t.Errorf("after %s, the stale mirrors are %v, expected %v", step, actual, expected)
	}
}

func TestReleasedMirrorIsStaleUntilItHasPurged(t *testing.T) {
	runFederation(t, 3, func(f *testFederation) {
		f.commitMirrored("a", "1")
		f.expectStaleMirrors("the start")
		f.servers["c"].isPurgePending.Store(true)
		f.addServer("aa")
		f.start("aa")
		f.expectStaleMirrors("the release", "c")
		f.disconnect("a", "c")
		f.connect("a", "c")
		f.expectStaleMirrors("a new link", "c")
		f.servers["c"].isPurgePending.Store(false)
		f.expectStaleMirrors("the purge")
		f.servers["b"].isPurgePending.Store(true)
		f.crash("a")
		f.start("a")
		f.expectStaleMirrors("the owner's restart", "b")
	})
}

func TestOwnerRemembersThePendingPurgeOfAReleasedMirror(t *testing.T) {
	runFederation(t, 3, func(f *testFederation) {
		f.commitMirrored("a", "1")
		f.servers["c"].isPurgePending.Store(true)
		f.addServer("aa")
		f.start("aa")
		f.expectStaleMirrors("the release", "c")
		f.crash("a", "c")
		f.start("a")
		f.expectStaleMirrors("a restart while the former mirror is down", "c")
		f.wipe("a")
		f.start("a", "c")
		f.expectStaleMirrors("a restore", "c")
		f.servers["c"].isPurgePending.Store(false)
		f.expectStaleMirrors("the purge")
		f.crash("a", "c")
		f.start("a")
		f.expectStaleMirrors("a restart that follows the purge")
	})
}

func TestMirrorWithoutPurgeQueriesIsProbedOnceForEachDeletion(t *testing.T) {
	runFederation(t, 3, func(f *testFederation) {
		f.interceptMessages(func(from, _ string, _ federation.Lane, message *pb.MirrorMessage) bool {
			if inventory := message.GetInventory(); inventory != nil && from == "c" {
				inventory.ConfirmsPurges = false
			}
			return true
		})
		restartOwner := func() {
			f.crash("a")
			f.start("a")
		}
		confirmProbe := func() {
			onConfirmed, isSent := f.servers["a"].probes.LoadAndDelete("c")
			if !isSent {
				f.t.Fatal("c was sent no probe")
			}
			onConfirmed.(func())()
		}
		restartOwner()
		f.waitRecovered("a")
		f.commitMirrored("a", "1")
		f.expectStaleMirrors("the start")
		f.compactLog("a")
		f.expectStaleMirrors("a compaction", "c")
		restartOwner()
		f.expectStaleMirrors("a restart before the purge", "c")
		confirmProbe()
		f.expectStaleMirrors("the purge")
		restartOwner()
		f.expectStaleMirrors("a restart that follows the purge")
		f.addServer("aa")
		f.start("aa")
		f.expectStaleMirrors("the release", "c")
		confirmProbe()
		f.expectStaleMirrors("the purge of the released copy")
	})
}
