package mirror

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rollcall/rollcall/internal/federation"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/store"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func (f *testFederation) restart(name string) time.Duration {
	f.t.Helper()
	f.crash(name)
	f.start(name)
	return f.waitRecovered(name)
}

func (f *testFederation) requireUnrecovered(name string) {
	f.t.Helper()
	time.Sleep(time.Minute)
	if f.servers[name].isRecovered() {
		f.t.Fatalf("%s has recovered", name)
	}
}

func TestRecoveryWaitsOnlyForSilentMirrors(t *testing.T) {
	runFederation(t, 3, func(f *testFederation) {
		f.commitMirrored("a", "first")
		f.crash("a", "b", "c")
		f.start("a", "b", "c")
		requireDuration(t, "recovery", f.waitRecovered("a"), 0, oneWayDelay)
		f.fillMirrors() // c has rebooted, and counts once a has confirmed its copy.
		f.crash("b")
		requireDuration(t, "recovery without b", f.restart("a"), limits.RecoveryTimeout, limits.RecoveryTimeout)
		f.requireReplayed("a")
	})
}

func TestRollbackReplaysTailAndLaterIncarnations(t *testing.T) {
	runFederation(t, 3, func(f *testFederation) {
		f.commitMirrored("a", "1")
		old := f.copyDisk("a")
		f.commitMirrored("a", "2", "", "3")
		for _, payload := range []string{"4", "5", "6"} {
			f.restart("a")
			f.commitMirrored("a", payload)
		}
		f.replaceDisk("a", old)
		requireDuration(t, "recovery", f.restart("a"), roundTrip, 2*roundTrip)
		f.requireReplayed("a", "2", "3", "4", "5", "6")
		f.restart("a")
		f.requireReplayed("a")
	})
}

func TestLateMirrorIsReplayedAndForkIsKept(t *testing.T) {
	runFederation(t, 3, func(f *testFederation) {
		f.keepMarker("c")
		f.commitMirrored("a", "1")
		old := f.copyDisk("a")
		f.crash("c")
		f.commitMirrored("a", "2")
		f.restart("a")
		f.commitMirrored("a", "3")
		f.crash("b")
		f.replaceDisk("a", old)
		f.start("c")
		f.restart("a")
		f.commitMirrored("a", "4")
		f.requireReplayed("a")
		f.start("b")
		f.restartForReplay("a")
		f.requireReplayed("a", "2", "3")
		time.Sleep(time.Second)

		f.wipe("a", "b")
		f.start("b")
		f.restart("a")
		f.requireReplayed("a", "1", "2", "3", "4")
	})
}

func TestRestoreMergesTheBranchesOfTwoMirrors(t *testing.T) {
	runFederation(t, 3, func(f *testFederation) {
		f.keepMarker("b")
		f.commitMirrored("a", "1")
		time.Sleep(time.Second)
		old := f.copyDisk("a")
		f.crash("b")
		f.restart("a")
		f.commitMirrored("a", "2")
		f.crash("c")
		f.replaceDisk("a", old)
		f.start("b")
		f.restart("a")
		f.commitMirrored("a", "3")
		f.wipe("a")
		f.start("c")
		f.restart("a")
		f.requireReplayed("a", "1", "2", "3")
	})
}

func TestRestoreWaitsForTheMirrorThatWasNotWiped(t *testing.T) {
	runFederation(t, 3, func(f *testFederation) {
		f.commitMirrored("a", "from a")
		f.commitMirrored("b", "from b")
		f.crash("c")
		f.wipe("a", "b")
		f.start("a", "b")
		f.requireUnrecovered("a")
		f.crash("a")
		f.start("a")
		f.requireUnrecovered("a")
		f.start("c")
		f.waitRecovered("a")
		f.waitRecovered("b")
		f.requireReplayed("a", "from a")
		f.requireReplayed("b", "from b")
	})
}

func TestRestoreDoesNotRelyOnRolledBackMirror(t *testing.T) {
	runFederation(t, 4, func(f *testFederation) {
		f.commitMirrored("a", "1")
		old := f.copyDisk("b")
		f.commitMirrored("a", "2")
		f.commitMirrored("b", "from b")
		f.crash("c")
		f.wipe("a")
		f.replaceDisk("b", old)
		f.start("b", "a")
		f.requireUnrecovered("a")
		f.start("c")
		f.waitRecovered("a")
		f.requireReplayed("a", "1", "2")
	})
}

func TestWipedFederationStartsEmptyOnlyOnRequest(t *testing.T) {
	runFederation(t, 3, func(f *testFederation) {
		f.commitMirrored("a", "ban")
		f.wipe("a", "b", "c")
		f.start("a", "b", "c")
		f.requireWait("a", "accept-loss --empty")
		requireNoError(t, f.servers["a"].AcceptLoss(nil, true))
		requireDuration(t, "the restore", f.waitRecovered("a"), 0, 0)
	})
}

func TestRestoreWithoutPeersFails(t *testing.T) {
	runFederation(t, 1, func(f *testFederation) {
		f.wipe("a")
		f.start("a")
		if err := f.servers["a"].WaitRecovered(context.Background()); !errors.Is(err, ErrNoMirror) {
			t.Errorf("WaitRecovered returned %v, expected ErrNoMirror", err)
		}
	})
}

func TestRestoreWithWrongSecretDoesNotFinish(t *testing.T) {
	runFederation(t, 3, func(f *testFederation) {
		f.commitMirrored("a", "record")
		f.wipe("a")
		f.servers["a"].secret = bytes.Repeat([]byte{1}, minSecretSize)
		f.start("a")
		f.requireUnrecovered("a")
	})
}

func TestFaultyMirrorCannotCorruptOrBlockRestore(t *testing.T) {
	for name, change := range map[string]func(result *pb.MirrorFetchResult) bool{
		"forges":    func(result *pb.MirrorFetchResult) bool { result.Runs[0].Records[1][0] ^= 1; return true },
		"reorders":  func(result *pb.MirrorFetchResult) bool { slices.Reverse(result.Runs[0].Records[1:]); return true },
		"skips":     func(result *pb.MirrorFetchResult) bool { result.Runs[0].FirstIndex++; return true },
		"swaps":     func(result *pb.MirrorFetchResult) bool { slices.Reverse(result.Runs); return true },
		"omits":     func(result *pb.MirrorFetchResult) bool { result.Runs = result.Runs[1:]; return true },
		"is empty":  func(result *pb.MirrorFetchResult) bool { result.Runs = nil; return true },
		"is silent": func(*pb.MirrorFetchResult) bool { return false },
	} {
		t.Run(name, func(t *testing.T) {
			runFederation(t, 3, func(f *testFederation) {
				f.commitMirrored("a", "1", "2")
				f.restart("a")
				f.commitMirrored("a", "3")
				f.interceptMessages(func(from, _ string, _ federation.Lane, message *pb.MirrorMessage) bool {
					return from != "b" || message.GetFetchResult() == nil || change(message.GetFetchResult())
				})
				f.wipe("a")
				f.restart("a")
				f.requireReplayed("a", "1", "2", "3")
			})
		})
	}
}

// Any sequence of faults that leaves each time for a refill loses no record that was mirrored.
func TestRandomFaultsLoseNoMirroredRecord(t *testing.T) {
	names := []string{"a", "b", "c"}
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			runFederation(t, len(names), func(f *testFederation) {
				random := rand.New(rand.NewPCG(seed, 0))
				oldDisks := map[string]*vfs.MemFS{}
				var expected []string
				for step := range 12 {
					payloads := makePayloads(fmt.Sprint(step, "-"), 1+random.IntN(2)*random.IntN(2*maxLiveLag), 4)
					f.commitMirrored("a", payloads...)
					expected = append(expected, payloads...)
					time.Sleep(time.Second)
					random.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
					oldDisks[names[2]] = f.copyDisk(names[2])
					victims := names[:1+random.IntN(2)]
					for _, name := range victims {
						f.crash(name)
						if kind := random.IntN(3); kind == 0 {
							f.wipe(name)
						} else if kind == 1 && oldDisks[name] != nil {
							f.replaceDisk(name, oldDisks[name].CrashClone(vfs.CrashCloneCfg{}))
						}
					}
					for _, name := range victims {
						f.start(name)
						time.Sleep(time.Duration(random.IntN(3000)) * time.Millisecond)
					}
					time.Sleep(3 * time.Second)
				}
				f.wipe("a")
				f.restart("a")
				f.requireReplayed("a", expected...)
			})
		})
	}
}

// BenchmarkRestore restores 300,000 records of 500 bytes in real time, over a 40 ms round trip. The
// disks are in memory, and Replay only collects the payloads.
func BenchmarkRestore(b *testing.B) {
	f := newTestFederation(b, 2)
	payloads := makePayloads("", 300_000, 500)
	for chunk := range slices.Chunk(payloads, 5000) {
		f.commitMirrored("a", chunk...)
	}
	for b.Loop() {
		b.StopTimer()
		f.wipe("a")
		b.StartTimer()
		f.restart("a")
	}
	f.requireReplayed("a", payloads...)
}

// restoreBackup returns a disk with a restored backup of the running server.
func (f *testFederation) restoreBackup(name string) *vfs.MemFS {
	var archive bytes.Buffer
	requireNoError(f.t, f.servers[name].store.Backup(&archive))
	disk := vfs.NewCrashableMem()
	requireNoError(f.t, store.Restore(store.Options{Directory: "/store", FS: disk}, &archive))
	return disk
}

func TestRestoredBackupWaitsForBothMirrors(t *testing.T) {
	runFederation(t, 3, func(f *testFederation) {
		f.commitMirrored("a", "join")
		backup := f.restoreBackup("a")
		f.commitMirrored("a", "ban")
		f.crash("b", "c")
		f.replaceDisk("a", backup)
		f.start("a")
		f.requireUnrecovered("a")
		f.start("c")
		f.requireUnrecovered("a")
		f.start("b")
		f.waitRecovered("a")
		f.requireReplayed("a", "ban")
	})
}

func TestRestoredBackupOfALoneServerNeedsNoMirror(t *testing.T) {
	runFederation(t, 1, func(f *testFederation) {
		f.commit("a", "join")
		f.replaceDisk("a", f.restoreBackup("a"))
		requireDuration(t, "recovery", f.restart("a"), 0, limits.RecoveryTimeout)
	})
}
