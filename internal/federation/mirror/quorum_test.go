package mirror

import (
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rollcall/rollcall/internal/directory"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/marker"
)

// restartWithoutQuorum restarts name, and ends its wait for a read quorum as an operator does.
func (f *testFederation) restartWithoutQuorum(name string) time.Duration {
	f.t.Helper()
	f.crash(name)
	f.start(name)
	s := f.servers[name]
	s.Mirror.mutex.Lock()
	awaited, _ := s.listAwaitedServers()
	s.Mirror.mutex.Unlock()
	requireNoError(f.t, s.AcceptLoss(awaited, false))
	return f.waitRecovered(name)
}

// keepMarker makes the later starts of name restarts of its process, instead of reboots.
func (f *testFederation) keepMarker(name string) {
	f.servers[name].marker = &marker.Marker{}
	f.restart(name)
	f.commitMirrored(name, "1")
}

// fillMirrors gives every running mirror of a its log.
func (f *testFederation) fillMirrors() {
	f.commitMirrored("a", "1")
	time.Sleep(time.Second)
}

func TestQuorumSizes(t *testing.T) {
	for _, test := range []struct {
		serverCount                      int
		dead                             []string
		hasJoin, hasQuorum, isRecovering bool
	}{
		{2, nil, true, true, false},
		{2, []string{"b"}, false, false, true},
		{3, []string{"c"}, true, false, false},
		{3, []string{"b", "c"}, false, false, true},
		{5, []string{"b", "e"}, true, true, false},
		{5, []string{"b", "d"}, true, false, true},
	} {
		t.Run(fmt.Sprint(test.serverCount, test.dead), func(t *testing.T) {
			runFederation(t, test.serverCount, func(f *testFederation) {
				f.keepMarker("b")
				f.fillMirrors()
				f.crash(test.dead...)
				if hasJoin, hasQuorum := f.commit("a", "join"), f.commitWith("a", true, "ban"); hasJoin != test.hasJoin || hasQuorum != test.hasQuorum {
					t.Errorf("is_mirrored is %t for a join and %t for a ban, expected %t and %t", hasJoin, hasQuorum, test.hasJoin, test.hasQuorum)
				}
				f.crash("a")
				f.start("a")
				if test.isRecovering {
					f.requireWait("a", "`rollcall accept-loss "+test.dead[0])
					f.start(test.dead[0])
				}
				requireDuration(t, "the wait", f.waitRecovered("a"), 0, limits.RecoveryTimeout)
			})
		})
	}
}

func TestStartCountsNoMirrorThatLostItsDisk(t *testing.T) {
	for _, fault := range []string{"wipe", "rollback", "reboot"} {
		runFederation(t, 3, func(f *testFederation) {
			f.keepMarker("b")
			f.fillMirrors()
			oldDisks := []*vfs.MemFS{f.copyDisk("a"), f.copyDisk("b")}
			f.commitMirrored("b", "from b")
			f.commitWith("a", true, "ban")
			f.crash("c")
			f.replaceDisk("a", oldDisks[0])
			f.replaceDisk("b", oldDisks[1])
			switch fault {
			case "wipe":
				f.wipe("b")
			case "reboot":
				f.servers["b"].marker = &marker.Marker{} // Only c can show that the disk of b is old.
			}
			f.start("b", "a")
			f.requireWait("a", "`rollcall accept-loss c`")
			f.start("c")
			f.waitRecovered("a")
			f.requireReplayed("a", "ban")
		})
	}
}

func TestStartCountsARebootedMirrorOnceItsCopyIsConfirmed(t *testing.T) {
	runFederation(t, 6, func(f *testFederation) {
		f.keepMarker("b")
		f.fillMirrors()
		f.crash("a", "b", "d")
		f.servers["b"].marker = &marker.Marker{}
		f.start("b")
		f.waitRecovered("b")
		f.commitMirrored("b", "2")
		f.restart("b") // The copy stays unproven through a restart of the process.
		f.start("a")
		f.requireWait("a", "`rollcall accept-loss d`")
		f.start("d")
		f.waitRecovered("a")
		f.fillMirrors()
		f.crash("a", "d")
		f.restart("b") // The confirmation is stored too.
		requireDuration(t, "the wait", f.restart("a"), 0, limits.RecoveryTimeout)
	})
}

// The owner has every record of b before the fault, and writes none while it waits.
func TestStartStillCountsAMirrorThatFailsAfterItsAnswer(t *testing.T) {
	for _, fault := range []string{"reboot", "wipe"} {
		t.Run(fault, func(t *testing.T) {
			runFederation(t, 6, func(f *testFederation) {
				f.keepMarker("b")
				f.keepMarker("c")
				f.fillMirrors()
				f.crash("a", "c", "d")
				f.start("a")
				f.requireWait("a", "1 of c, d;")
				f.crash("b")
				f.servers["b"].marker = &marker.Marker{}
				if fault == "wipe" {
					f.wipe("b")
				}
				f.start("b")
				time.Sleep(time.Second)
				f.requireWait("a", "1 of c, d;")
				f.start("c")
				requireDuration(t, "the wait", f.waitRecovered("a"), 0, limits.RecoveryTimeout)
			})
		})
	}
}

// Release 0.3 stored no mirror set, and its receipts needed one of the first two mirrors.
func TestFirstStartAfterTheUpgradeHearsBothEarlierMirrors(t *testing.T) {
	runFederation(t, 4, func(f *testFederation) {
		f.fillMirrors()
		batch := f.servers["a"].store.NewBatch()
		batch.PutMirrorState(nil)
		requireNoError(t, f.servers["a"].store.Apply(batch))
		f.commitMirrored("a", "2")
		f.crash("a", "b")
		f.start("a")
		f.requireWait("a", "1 of b;")
		f.crash("d")
		f.start("b")
		f.waitRecovered("a")
	})
}

func TestChangeOfMirrorsDuringAnOutageNeedsNoFurtherAnswer(t *testing.T) {
	runFederation(t, 4, func(f *testFederation) {
		f.fillMirrors()
		f.crash("a", "b")
		f.addServer("a1")
		requireDuration(t, "the start", f.restart("a"), 0, limits.RecoveryTimeout)
	})
}

// An old disk with the old directory would count c alone, which has not learnt of the change.
func TestReceiptsNeedTheEarlierSetUntilItsQuorumKnowsOfTheChange(t *testing.T) {
	runFederation(t, 3, func(f *testFederation) {
		f.fillMirrors()
		f.crash("c")
		f.addServer("d")
		f.start("d")
		time.Sleep(time.Second)
		f.restart("a")
		time.Sleep(time.Second)
		if f.commitWith("a", true, "ban") {
			t.Error("b and d sufficed before c had a copy under the new directory")
		}
		f.start("c")
		time.Sleep(time.Second)
		f.crash("c")
		if !f.commitWith("a", true, "ban") {
			t.Error("b and d did not suffice afterwards")
		}
	})
}

// The released copies of b and c are as empty as those of a new server.
func TestSnapshotWithAnEmptyLogCountsNoReleasedCopy(t *testing.T) {
	runFederation(t, 3, func(f *testFederation) {
		time.Sleep(time.Second)
		emptyDisk := f.copyDisk("a")
		f.commitWith("a", true, "ban")
		added := []string{"a1", "a2", "a3"}
		for _, name := range added {
			f.addServer(name)
			f.start(name)
		}
		time.Sleep(3 * time.Second)
		f.crash(added...)
		f.replaceDisk("a", emptyDisk)
		f.start("a")
		f.requireWait("a", "accept-loss a1 a2 a3")
	})
}

// A start with the old set must not count b and c, which have missed a ban under the new set.
func TestStartCountsNoCopyOfALaterDirectory(t *testing.T) {
	runFederation(t, 4, func(f *testFederation) {
		f.fillMirrors()
		oldDisk := f.copyDisk("a")
		for _, name := range []string{"a1", "a2"} {
			f.addServer(name)
			f.start(name)
		}
		f.crash("a2") // No former copy is released.
		time.Sleep(3 * time.Second)
		f.crash("b", "c", "d")
		f.start("a2")
		time.Sleep(time.Second)
		if !f.commitWith("a", true, "ban") {
			t.Fatal("the new mirrors did not suffice")
		}
		f.crash("a1", "a2")
		f.replaceDisk("a", oldDisk)
		f.start("b", "c", "d", "a")
		f.requireWait("a", "accept-loss a1 a2")
	})
}

func TestServerOnAnEmptyVolumeNamesTheCommandForAFirstStart(t *testing.T) {
	runFederation(t, 3, func(f *testFederation) {
		f.crash("c")
		f.wipe("a")
		f.start("a")
		f.requireWait("a", "`rollcall init a --database-only`")
		f.start("c")
		f.requireWait("a", "`rollcall accept-loss --empty`")
	})
}

func TestMarkerDecidesWhetherTheDiskIsOld(t *testing.T) {
	runFederation(t, 3, func(f *testFederation) {
		f.servers["a"].marker = &marker.Marker{}
		f.restart("a")
		f.fillMirrors()
		f.crash("b", "c")
		oldDisk := f.copyDisk("a")
		f.commit("a", "unmirrored")
		for range 2 {
			requireDuration(t, "a restart of the process", f.restart("a"), 0, limits.RecoveryTimeout)
		}
		f.replaceDisk("a", oldDisk)
		f.start("b", "a")
		f.requireWait("a", "missing or old")
		f.start("c")
		f.waitRecovered("a")
		if status := f.servers["a"].GetLogStatus(); status != LogTruncated {
			t.Errorf("after the rollback the status is %d, expected %d", status, LogTruncated)
		}
	})
}

func TestOutdatedMarkerProvesNoDisk(t *testing.T) {
	runFederation(t, 3, func(f *testFederation) {
		directory := t.TempDir()
		selectMarker := func(name string) {
			opened, err := marker.Open(filepath.Join(directory, name), filepath.Join(directory, "last"))
			requireNoError(t, err)
			t.Cleanup(opened.Close)
			f.servers["a"].marker = opened
		}
		selectMarker("unit")
		f.restart("a")
		f.fillMirrors()
		f.crash("a")
		oldDisk := f.copyDisk("a")
		selectMarker("manual")
		f.restart("a")
		f.commitMirrored("a", "ban")
		f.crash("b", "c")
		f.replaceDisk("a", oldDisk)
		selectMarker("unit")
		f.start("a")
		f.requireWait("a", "")
		f.start("b", "c")
	})
}

// quorumOperator rolls a back to any of its snapshots, with the directory of that time, while its peers come and go.
type quorumOperator struct {
	randomOperator
	snapshots []snapshot
	// known has the newest directory that each server has seen.
	known map[string]*directory.Directory
}

type snapshot struct {
	disk      *vfs.MemFS
	directory *directory.Directory
}

// spreadDirectory does what the links do among the running servers.
func (o *quorumOperator) spreadDirectory(newest *directory.Directory) {
	for name, s := range o.servers {
		if known := o.known[name]; s.stop != nil && known != nil && known.GetVersion() > newest.GetVersion() {
			newest = known
		}
	}
	for name, s := range o.servers {
		if s.stop != nil {
			o.known[name] = newest
		}
	}
	if holder := o.servers["a"].directory; holder.Get().GetVersion() < newest.GetVersion() {
		requireNoError(o.t, holder.Install(newest.Encode()))
	}
}

func (o *quorumOperator) startOwner(known *directory.Directory) {
	o.known["a"], o.servers["a"].directory = known, directory.NewHolder(known, func([]byte) error { return nil })
	o.startServer(o.servers["a"])
	o.spreadDirectory(known)
	for _, name := range o.listPeers() {
		if o.servers[name].stop != nil {
			o.connect("a", name)
		}
	}
}

func (o *quorumOperator) runStep(step int) {
	owner, peers := o.servers["a"], o.listPeers()
	isServing := o.isOwnerServing()
	if isServing {
		o.requireMirroredInLog()
	}
	switch peer, action := o.choosePeer(), o.random.IntN(20); {
	case action < 5 && isServing:
		if payload := fmt.Sprint("ban ", step); o.commitWith("a", true, payload) {
			o.mirrored = append(o.mirrored, payload)
		}
	case action < 11 && o.servers[peer].stop == nil:
		o.start(peer)
		o.spreadDirectory(o.known["a"])
	case action < 10:
		o.crash(peer)
	case action < 13:
		o.snapshots = append(o.snapshots, snapshot{o.copyDisk("a"), o.known["a"]})
	case action < 17:
		// The machine returns to a snapshot, or keeps its disk. A third of the restarts keep the marker.
		o.crash("a")
		if o.random.IntN(3) > 0 {
			owner.marker = &marker.Marker{}
		}
		known := o.known["a"]
		if o.random.IntN(4) > 0 {
			chosen := o.snapshots[o.random.IntN(len(o.snapshots))]
			owner.disk, known = chosen.disk.CrashClone(vfs.CrashCloneCfg{}), chosen.directory
		}
		for _, name := range peers {
			if o.random.IntN(3) == 0 {
				o.crash(name)
			}
		}
		o.startOwner(known)
	case action < 19:
		name := fmt.Sprint([]string{"a", "z"}[o.random.IntN(2)], 999-step)
		o.addServer(name)
		o.start(name)
		o.spreadDirectory(o.directory.Get())
	case !o.hasLostDisk && o.directory.Get().GetVersion() == 1 && len(peers) > 1:
		// Each receipt so far has two copies, so one may be lost.
		o.hasLostDisk = true
		if o.wipe(peer); o.random.IntN(2) == 0 {
			o.revoked = peer
			o.revokeServer(peer)
			o.spreadDirectory(o.directory.Get())
		}
	}
	time.Sleep([]time.Duration{0, oneWayDelay, 3 * roundTrip, 300 * time.Millisecond, 3 * time.Second, 3 * time.Second}[o.random.IntN(6)])
}

func TestNoStartLacksARecordOfAWriteQuorum(t *testing.T) {
	count := *seedCount
	if testing.Short() {
		count = 8
	}
	for seed := *firstSeed; seed < *firstSeed+count; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			runFederation(t, 2+int(seed%4), func(f *testFederation) {
				o := &quorumOperator{known: map[string]*directory.Directory{}, randomOperator: randomOperator{
					testFederation: f, random: rand.New(rand.NewPCG(seed, 2)), stopCompaction: func() error { return nil },
				}}
				f.crash("a")
				f.servers["a"].marker = &marker.Marker{}
				o.startOwner(f.directory.Get())
				f.waitRecovered("a")
				o.snapshots = []snapshot{{f.copyDisk("a"), f.directory.Get()}}
				for step := range 60 {
					o.runStep(step)
				}
				// With every server up, no wait remains.
				f.start(slices.DeleteFunc(o.listPeers(), func(name string) bool { return f.servers[name].stop != nil })...)
				o.spreadDirectory(f.directory.Get())
				for range 3 {
					time.Sleep(10 * time.Second)
					o.isOwnerServing()
				}
				f.waitRecovered("a")
				o.requireMirroredInLog()
			})
		})
	}
}
