package node

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rollcall/rollcall/internal/bench/memnet"
	"github.com/rollcall/rollcall/internal/store"
)

// createMarkedCopy returns the disk as Store.DetectNodeCopy leaves a copy of it.
func (m *machine) createMarkedCopy() *vfs.MemFS {
	files := m.copyDisk()
	opened, err := store.Open(store.Options{Directory: dataDirectory, FS: files})
	requireNoError(m.group.t, err)
	requireNoError(m.group.t, errors.Join(opened.MarkNodeCopy(), opened.Close()))
	return files
}

func (g *testGroup) requireCopyMarks(expected bool, machines ...*machine) {
	g.t.Helper()
	for _, m := range machines {
		hasMark, err := m.store.HasNodeCopyMark()
		requireNoError(g.t, err)
		if hasMark != expected {
			g.t.Errorf("HasNodeCopyMark of %s is %t, expected %t", m.name, hasMark, expected)
		}
	}
}

// The holders commit a row while the stale nodes are down. Some return as older copies, and the others stay down.
func TestStaleOriginalThatCopiesElectInheritsTheirMark(t *testing.T) {
	for _, counts := range []struct{ nodeCount, copyCount int }{{3, 2}, {3, 1}, {5, 3}, {5, 1}} {
		runWithGroup(t, counts.nodeCount, func(g *testGroup, leader *machine, _ []*machine) {
			holders, stale := g.machines[:counts.nodeCount/2+1], g.machines[counts.nodeCount/2+1:]
			copied := holders[:counts.copyCount]
			var copies []*vfs.MemFS
			for _, m := range copied {
				copies = append(copies, m.createMarkedCopy())
			}
			leader.commitRows("shared")
			g.requireRows([]string{"shared"}, g.machines...)
			for _, m := range stale {
				m.cutPower()
			}
			leader.commitRows("forgotten")
			for _, m := range holders {
				m.cutPower()
			}
			g.areMirrorsDown.Store(true)
			for index, m := range copied {
				m.restartWith(copies[index])
			}
			for _, m := range stale {
				m.start()
			}
			running := slices.Concat(copied, stale)
			g.waitForLeader(guardTimeout+maxElectionDuration, stale...)
			g.requireCopyMarks(true, findLeader(stale...))
			time.Sleep(time.Second)
			for _, m := range running {
				m.cutPower()
				m.start()
			}
			g.requireCopyMarks(true, running...)

			g.areMirrorsDown.Store(false)
			g.waitUntilReady(running...)
			time.Sleep(time.Second)
			g.requireCopyMarks(false, running...)
		})
	}
}

func TestMajorityOfOriginalsDoesNotInheritTheMarkOfACopy(t *testing.T) {
	runWithGroup(t, 3, func(g *testGroup, leader *machine, followers []*machine) {
		originals, copied := []*machine{leader, followers[0]}, followers[1]
		files := copied.createMarkedCopy()
		leader.commitRows("shared")
		g.requireRows([]string{"shared"}, g.machines...)
		for _, m := range g.machines {
			m.cutPower()
		}
		g.areMirrorsDown.Store(true)
		// The vote of the copy arrives first.
		g.network.SetConditions(leader.name, followers[0].name, memnet.Conditions{Latency: 20 * time.Millisecond})
		copied.restartWith(files)
		for _, m := range originals {
			m.start()
		}
		g.waitForLeader(guardTimeout+maxElectionDuration, originals...)
		time.Sleep(time.Second)
		g.requireCopyMarks(false, originals...)
	})
}

// The followers commit a row in a later term, and return as copies from the term of the paused leader.
func TestCopiesDoNotConfirmAPausedLeader(t *testing.T) {
	for copyCount, pauseDuration := range map[int]time.Duration{1: guardTimeout, 2: time.Second} {
		runWithGroup(t, 3, func(g *testGroup, paused *machine, followers []*machine) {
			paused.commitRows("shared")
			g.requireRows([]string{"shared"}, g.machines...)
			copies := []*vfs.MemFS{followers[0].createMarkedCopy(), followers[1].createMarkedCopy()}
			deposed := paused.getLeadership()
			paused.host.Pause()
			g.waitForLeader(maxElectionDuration, followers...).commitRows("forgotten")
			for _, m := range followers {
				m.cutPower()
			}
			g.areMirrorsDown.Store(true)
			for index, m := range followers[:copyCount] {
				m.restartWith(copies[index])
			}
			time.Sleep(pauseDuration)
			paused.host.Resume()
			if err := deposed.Confirm(); !errors.Is(err, ErrDeposed) {
				g.t.Fatalf("with %d copies, Confirm returned %v, expected ErrDeposed", copyCount, err)
			}
			time.Sleep(time.Second)
			g.requireCopyMarks(true, g.waitForLeader(guardTimeout+maxElectionDuration, g.machines...))
		})
	}
}

func TestCopiesOfAMinorityDeposeNoLeader(t *testing.T) {
	runWithGroup(t, 5, func(g *testGroup, leader *machine, followers []*machine) {
		leadership := leader.getLeadership()
		for _, m := range followers[:2] {
			// The report of the other copy precedes that of the third original.
			g.network.SetConditions(m.name, followers[2].name, memnet.Conditions{Latency: 100 * time.Millisecond})
			m.restartWith(m.createMarkedCopy())
		}
		g.waitUntilReady(g.machines...)
		time.Sleep(time.Second)
		requireNoError(g.t, leadership.Confirm())
		g.requireCopyMarks(false, g.machines...)
	})
}

// A node without a database adopts the group of any leader that it hears, and has no mark.
func TestEmptyNodeDoesNotMakeACopyConfirmAPausedLeader(t *testing.T) {
	runWithGroup(t, 3, func(g *testGroup, paused *machine, followers []*machine) {
		paused.commitRows("shared")
		g.requireRows([]string{"shared"}, g.machines...)
		copiedDisk, deposed := followers[0].createMarkedCopy(), paused.getLeadership()
		paused.host.Pause()
		g.waitForLeader(maxElectionDuration, followers...).commitRows("forgotten")
		for _, m := range followers {
			m.cutPower()
		}
		g.areMirrorsDown.Store(true)
		followers[1].restartWith(vfs.NewCrashableMem())
		time.Sleep(time.Second)
		paused.host.Resume()
		time.Sleep(100 * time.Millisecond)
		followers[0].restartWith(copiedDisk)
		if err := deposed.Confirm(); !errors.Is(err, ErrDeposed) {
			g.t.Fatalf("Confirm returned %v, expected ErrDeposed", err)
		}
		time.Sleep(time.Second)
		g.requireCopyMarks(true, g.waitForLeader(guardTimeout+maxElectionDuration, g.machines...))
	})
}
