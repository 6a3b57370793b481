package mirror

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rollcall/rollcall/internal/directory"
	"github.com/rollcall/rollcall/internal/federation"
	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// requireWait requires that name does not recover, and that the cause contains expected.
func (f *testFederation) requireWait(name, expected string) {
	f.t.Helper()
	f.requireUnrecovered(name)
	if wait := f.servers[name].CheckRecovery(); !strings.Contains(fmt.Sprint(wait), expected) {
		f.t.Fatalf("CheckRecovery returned %v, expected %q in it", wait, expected)
	}
}

// addServer lists a new server in the directory, and does not start it.
func (f *testFederation) addServer(name string) {
	key, _, _ := ed25519.GenerateKey(nil)
	added, err := f.directory.Get().AddServer(f.authority, directory.Server{Name: name, Address: name + ":1", CurrentKey: key})
	requireNoError(f.t, err)
	requireNoError(f.t, f.directory.Install(added.Encode()))
	f.createServer(name)
}

// revokeServer also stops it.
func (f *testFederation) revokeServer(name string) {
	f.crash(name)
	revoked, err := f.directory.Get().RevokeServer(f.authority, name)
	requireNoError(f.t, err)
	requireNoError(f.t, f.directory.Install(revoked.Encode()))
}

// mirrorOnlyOnB leaves the record "1" on a disk of a, which it returns, "2" on both mirrors and "ban" only on b. It
// stops every server.
func (f *testFederation) mirrorOnlyOnB() (oldDisk *vfs.MemFS) {
	f.commitMirrored("a", "1")
	oldDisk = f.copyDisk("a")
	f.commitMirrored("a", "2")
	time.Sleep(time.Second)
	f.crash("c")
	f.commitMirrored("a", "ban")
	f.crash("a", "b")
	return oldDisk
}

func TestMissingOrOldDatabaseWaitsForTheMirrorThatAcknowledged(t *testing.T) {
	for _, fault := range []string{"wipe", "rollback"} {
		runFederation(t, 3, func(f *testFederation) {
			f.replaceDisk("a", f.mirrorOnlyOnB())
			if fault == "wipe" {
				f.wipe("a")
			}
			f.start("c", "a")
			f.requireWait("a", "`rollcall accept-loss b`")
			// The disk now has all that c lists.
			f.crash("a")
			f.start("a")
			f.requireWait("a", "`rollcall accept-loss b`")
			// The mirrors need not be up at the same time.
			f.crash("c")
			f.start("b")
			f.waitRecovered("a")
			f.requireReplayed("a", "ban")
			f.crash("b")
			requireDuration(t, "a restart without mirrors", f.restartWithoutQuorum("a"), limits.RecoveryTimeout, limits.RecoveryTimeout)
		})
	}
}

func TestAcceptLossEndsTheWaitForTheNamedMirror(t *testing.T) {
	runFederation(t, 3, func(f *testFederation) {
		if err := f.servers["a"].AcceptLoss([]string{"b"}, false); err == nil {
			t.Error("AcceptLoss succeeded without a restore")
		}
		f.mirrorOnlyOnB()
		f.wipe("a")
		f.start("c", "a")
		f.requireWait("a", "accept-loss b")
		for _, names := range [][]string{nil, {"c"}, {"b", "unknown"}} {
			if err := f.servers["a"].AcceptLoss(names, false); err == nil {
				t.Errorf("AcceptLoss succeeded for %q", names)
			}
		}
		f.requireUnrecovered("a")
		requireNoError(t, f.servers["a"].AcceptLoss([]string{"b"}, false))
		f.waitRecovered("a")
		f.requireReplayed("a", "1", "2")
		f.crash("c")
		f.start("b")
		f.restartForReplay("a")
		f.requireReplayed("a", "ban")
		f.commitMirrored("a", "3")
	})
}

func TestRestoreWaitsForAFormerMirror(t *testing.T) {
	for _, added := range [][]string{{"a1"}, {"a1", "a2"}, {"a1", "a2", "a3"}} {
		runFederation(t, 3, func(f *testFederation) {
			f.commitMirrored("a", "1")
			time.Sleep(time.Second)
			f.crash("b")
			f.commitMirrored("a", "ban")
			f.crash("c")
			f.wipe("a")
			for _, name := range added {
				f.addServer(name)
				f.start(name)
			}
			f.start("b", "a")
			f.requireWait("a", "`rollcall accept-loss c`")
			if f.servers["a"].changeRequiredCount("c", 0) != 1 {
				t.Error("a does not dial its former mirror")
			}
			f.start("c")
			f.waitRecovered("a")
			f.requireReplayed("a", "1", "ban")
		})
	}
}

func TestRestoreWaitsForNoServerThatTheMirrorsCover(t *testing.T) {
	for name, loseDisks := range map[string]func(*testFederation){
		"a mirror was filled under the present directory": func(f *testFederation) {
			f.addServer("f")
			time.Sleep(time.Second)
			f.crash("c")
			f.wipe("a", "b")
			f.start("b", "c")
		},
		"all mirrors were filled under an earlier one": func(f *testFederation) {
			time.Sleep(time.Second)
			f.wipe("a")
			f.addServer("f")
		},
	} {
		t.Run(name, func(t *testing.T) {
			runFederation(t, 5, func(f *testFederation) {
				f.commitMirrored("a", "ban")
				f.crash("e")
				loseDisks(f)
				requireDuration(t, "the restore", f.restart("a"), 0, limits.RecoveryTimeout)
				f.requireReplayed("a", "ban")
			})
		})
	}
}

func TestLateEvidenceOfALossEndsTheRunWhileAMirrorIsSilent(t *testing.T) {
	for name, showEvidence := range map[string]func(*testFederation){
		"a mirror's record": func(f *testFederation) { f.start("c") },
		"a peer's event":    func(f *testFederation) { f.servers["a"].RecordLostEvent(time.Now()) },
	} {
		t.Run(name, func(t *testing.T) {
			runFederation(t, 3, func(f *testFederation) {
				f.replaceDisk("a", f.mirrorOnlyOnB())
				f.restartWithoutQuorum("a")
				showEvidence(f)
				if err := f.servers["a"].waitForRunError(time.Second); !errors.Is(err, ErrOldDisk) {
					t.Fatalf("Run returned %v, expected ErrOldDisk", err)
				}
				f.crash("a")
				f.start("a")
				f.requireWait("a", "accept-loss b")
			})
		})
	}
}

// waitForRunError returns nil if Run has not ended after timeout.
func (s *testServer) waitForRunError(timeout time.Duration) error {
	select {
	case <-s.stopped:
		return s.runError
	case <-time.After(timeout):
		return nil
	}
}

func TestRecoveryWaitsForTheInventoryOfASlowMirror(t *testing.T) {
	const inventoryDelay = 5 * time.Second
	runFederation(t, 3, func(f *testFederation) {
		f.keepMarker("c")
		f.replaceDisk("a", f.mirrorOnlyOnB())
		f.interceptMessages(func(_, to string, _ federation.Lane, message *pb.MirrorMessage) bool {
			if to == "a" && message.GetInventory() != nil && !message.GetInventory().GetIsComplete() {
				time.Sleep(inventoryDelay)
			}
			return true
		})
		f.servers["a"].hasResponded.Store(true)
		f.start("a", "b", "c")
		f.waitRecovered("a")
		f.requireReplayed("a", "2", "ban")
		f.crash("b")
		requireDuration(t, "recovery with a mirror that only answers the dial", f.restart("a"), inventoryTimeout, inventoryTimeout)
	})
}
