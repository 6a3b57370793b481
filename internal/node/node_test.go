package node

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rollcall/rollcall/internal/store"
)

// maxElectionDuration allows for one split vote.
const maxElectionDuration = 4*electionTimeout + tickInterval

func TestFailoverKeepsCommittedWrites(t *testing.T) {
	runWithGroup(t, 3, func(g *testGroup, leader *machine, followers []*machine) {
		leader.commitRows("a")
		leader.cutPower()
		successor := g.waitForLeader(electionTimeout+6*tickInterval, followers...)
		if !successor.getLeadership().IsIntact {
			g.t.Error("a failover between verified nodes asks for the mirrors")
		}
		rows := createRows("b", 100) // More than the log retains.
		successor.commitRows(rows...)
		leader.start()
		g.waitUntilReady(g.machines...)
		g.requireRows(append(rows, "a"), g.machines...)
	})
}

func TestQuickRestartOfTheLeaderIsAFailover(t *testing.T) {
	runWithGroup(t, 3, func(g *testGroup, leader *machine, _ []*machine) {
		leader.commitRows("a")
		time.Sleep(time.Second)
		leader.restartWith(leader.copyDisk())
		if successor := g.waitForLeader(maxElectionDuration, g.machines...); !successor.getLeadership().IsIntact {
			g.t.Errorf("%s asks for the mirrors, although two verified nodes have vouched for the third", successor.name)
		}
	})
}

func TestIsolatedLeaderConfirmsNothing(t *testing.T) {
	runWithGroup(t, 3, func(g *testGroup, leader *machine, _ []*machine) {
		view := leader.getLeadership().Store
		requireNoError(g.t, view.Confirm())
		leader.isolate()
		results := make(chan error)
		go func() { results <- view.Confirm() }()
		go func() { results <- view.Sync() }()
		for range 2 {
			if err := <-results; !errors.Is(err, ErrDeposed) {
				g.t.Errorf("got %v without a quorum, expected ErrDeposed", err)
			}
		}
	})
}

// As a follower, the woken node could get a read index from its successor.
func TestLeaderThatWakesFromPauseConfirmsNothing(t *testing.T) {
	for _, delay := range []time.Duration{0, time.Second} {
		runWithGroup(t, 3, func(g *testGroup, leader *machine, followers []*machine) {
			view := leader.getLeadership().Store
			leader.host.Pause()
			g.waitForLeader(maxElectionDuration, followers...).commitRows("leave")
			leader.host.Resume()
			time.Sleep(delay)
			if err := view.Confirm(); !errors.Is(err, ErrDeposed) {
				g.t.Errorf("got %v, %v after the pause; expected ErrDeposed", err, delay)
			}
		})
	}
}

func TestDiscardedWriteHasNoEffect(t *testing.T) {
	runWithGroup(t, 3, func(g *testGroup, leader *machine, followers []*machine) {
		deposed := leader.getLeadership()
		leader.isolate()
		requireNoError(g.t, deposed.addRow("discarded"))
		if rows := g.listRows(deposed.Store); !slices.Equal(rows, []string{"discarded"}) {
			g.t.Errorf("the leader reads %q, expected its own write", rows)
		}
		if err := deposed.Store.Sync(); !errors.Is(err, ErrDeposed) {
			g.t.Errorf("got %v, expected ErrDeposed", err)
		}
		g.waitForLeader(maxElectionDuration, followers...).commitRows("kept")
		g.network.HealAll()
		g.waitUntilReady(g.machines...)
		g.requireRows([]string{"kept"}, g.machines...)
	})
}

// loseAcknowledgedRow leaves a row on the leader alone, which is cut off: one follower missed it, and the other lost its disk.
func loseAcknowledgedRow(g *testGroup, isWiped bool) (leader, lagging, forgetful *machine) {
	leader, lagging, forgetful = g.machines[0], g.machines[1], g.machines[2]
	lagging.isolate()
	files := forgetful.copyDisk()
	if isWiped {
		files = vfs.NewCrashableMem()
	}
	leader.commitRows("acknowledged")
	forgetful.cutPower()
	g.network.HealAll()
	leader.isolate()
	forgetful.restartWith(files)
	return leader, lagging, forgetful
}

func TestForgetfulNodeElectsNoLaggingLeader(t *testing.T) {
	for _, isWiped := range []bool{false, true} {
		runWithGroup(t, 3, func(g *testGroup, _ *machine, _ []*machine) {
			_, lagging, forgetful := loseAcknowledgedRow(g, isWiped)
			time.Sleep(guardTimeout - 2*time.Second)
			if elected := findLeader(lagging, forgetful); elected != nil {
				g.t.Fatalf("%s leads without the acknowledged row (is_wiped=%t)", elected.name, isWiped)
			}
			g.network.HealAll()
			g.waitUntilReady(g.machines...)
			g.requireRows([]string{"acknowledged"}, g.machines...)
		})
	}
}

// Here the rolled-back node has heard every other, so only its floor keeps it from voting.
func TestForgetfulNodeVotesOnlyForLongestLog(t *testing.T) {
	runWithGroup(t, 3, func(g *testGroup, _ *machine, _ []*machine) {
		leader, lagging, forgetful := loseAcknowledgedRow(g, false)
		time.Sleep(3 * electionTimeout)
		g.network.Heal(leader.name, forgetful.name)
		g.waitUntil(2*time.Second, "admission by the guard", func() bool { return strings.Contains(forgetful.node.GetStatus().UnreadyReason, "no leader") })
		leader.isolate()
		time.Sleep(2*electionTimeout + 500*time.Millisecond)
		if elected := findLeader(lagging, forgetful); elected != nil && len(g.listRows(elected.store)) == 0 {
			g.t.Fatalf("%s leads without the acknowledged row", elected.name)
		}
	})
}

func TestLeaderElectedAfterGuardTimeoutIsNotIntact(t *testing.T) {
	runWithGroup(t, 3, func(g *testGroup, _ *machine, _ []*machine) {
		_, lagging, forgetful := loseAcknowledgedRow(g, false)
		if g.waitForLeader(guardTimeout+maxElectionDuration, lagging, forgetful).getLeadership().IsIntact {
			g.t.Error("the leader would not replay the mirrors")
		}
	})
}

func TestRolledBackNodeDoesNotReviveDeposedLeader(t *testing.T) {
	runWithGroup(t, 3, func(g *testGroup, leader *machine, followers []*machine) {
		view, files := leader.getLeadership().Store, followers[0].copyDisk()
		leader.host.Pause()
		g.waitForLeader(maxElectionDuration, followers...).commitRows("leave")
		g.network.Cut(leader.name, followers[1].name)
		followers[0].restartWith(files)
		leader.host.Resume()
		if err := view.Confirm(); !errors.Is(err, ErrDeposed) {
			g.t.Errorf("got %v, expected ErrDeposed", err)
		}
	})
}

func TestRolledBackFounderDoesNotLeadAlone(t *testing.T) {
	runWithMachines(t, 3, func(g *testGroup) {
		founder := g.machines[0]
		for _, m := range g.machines {
			m.start()
		}
		g.waitForLeader(time.Second, founder)
		files := founder.copyDisk()
		g.waitUntilReady(g.machines...)
		founder.commitRows("a")
		founder.isolate()
		founder.restartWith(files)
		time.Sleep(2 * guardTimeout)
		if founder.getLeadership() != nil {
			g.t.Fatal("a node that remembers no other voter leads")
		}
		g.network.HealAll()
		g.waitUntilReady(g.machines...)
		g.requireRows([]string{"a"}, g.machines...)
	})
}

func TestLeaderReplacesFollowerThatLostItsDisk(t *testing.T) {
	for _, isWiped := range []bool{false, true} {
		runWithGroup(t, 3, func(g *testGroup, leader *machine, followers []*machine) {
			files, view := followers[0].copyDisk(), leader.getLeadership().Store
			if isWiped {
				files = vfs.NewCrashableMem()
			}
			leader.commitRows("a", "b")
			followers[0].restartWith(files)
			g.waitUntilReady(g.machines...)
			time.Sleep(time.Second)
			followers[1].cutPower()
			requireNoError(g.t, view.Confirm()) // The term is the same, and the replacement votes.
			g.requireRows([]string{"a", "b"}, leader, followers[0])
		})
	}
}

func TestHandOverNeedsNoElectionTimeout(t *testing.T) {
	runWithGroup(t, 3, func(g *testGroup, leader *machine, followers []*machine) {
		startedAt := time.Now()
		leader.node.HandOver(g.t.Context())
		if successor := findLeader(followers...); successor == nil || !successor.getLeadership().IsIntact || time.Since(startedAt) > tickInterval {
			g.t.Errorf("the successor is %v after %v", successor, time.Since(startedAt))
		}
	})
}

func TestGroupGrowsAndShrinks(t *testing.T) {
	runWithGroup(t, 3, func(g *testGroup, leader *machine, followers []*machine) {
		leader.commitRows("a")
		added := []*machine{g.addMachine(), g.addMachine()}
		added[0].start()
		added[1].start()
		g.waitUntilReady(g.machines...)
		if err := leader.node.RemoveNode(g.t.Context(), followers[0].address); !errors.Is(err, ErrNotRemovable) {
			g.t.Errorf("got %v for a running node, expected ErrNotRemovable", err)
		}
		followers[0].cutPower()
		followers[1].cutPower()
		time.Sleep(2 * silenceTimeout)
		for _, removed := range followers {
			requireNoError(g.t, leader.node.RemoveNode(g.t.Context(), removed.address))
		}
		leader.cutPower()
		g.waitForLeader(maxElectionDuration, added...).commitRows("b")
		g.requireRows([]string{"a", "b"}, added...)
	})
}

func TestGroupWithoutAnyDatabaseNeedsRestore(t *testing.T) {
	runWithGroup(t, 3, func(g *testGroup, _ *machine, _ []*machine) {
		for _, m := range g.machines {
			m.cutPower()
		}
		for _, m := range g.machines {
			m.restartWith(vfs.NewCrashableMem())
		}
		founded := g.waitForLeader(time.Second, g.machines...).getLeadership()
		if needsRestore, err := founded.Store.NeedsRestore(); err != nil || !needsRestore || founded.IsIntact {
			g.t.Errorf("needs_restore=%t, is_intact=%t, error %v", needsRestore, founded.IsIntact, err)
		}
	})
}

func TestDetachedNodeFoundsNewGroup(t *testing.T) {
	runWithGroup(t, 3, func(g *testGroup, leader *machine, followers []*machine) {
		leader.commitRows("a")
		g.requireRows([]string{"a"}, g.machines...) // The followers learn of the commit.
		for _, m := range g.machines {
			m.cutPower()
		}
		survivor := followers[1]
		opened, err := store.Open(store.Options{Directory: dataDirectory, FS: survivor.files})
		requireNoError(g.t, err)
		if err := CheckDetached(opened); !errors.Is(err, ErrMisconfigured) {
			g.t.Errorf("got %v for a node's store, expected ErrMisconfigured", err)
		}
		requireNoError(g.t, errors.Join(Detach(opened, true), CheckDetached(opened)))
		if needsRestore, err := opened.NeedsRestore(); !needsRestore {
			g.t.Errorf("NeedsRestore is false with the error %v, expected true for a store that may lack committed entries", err)
		}
		requireNoError(g.t, opened.Close())
		survivor.start()
		leader.restartWith(vfs.NewCrashableMem())
		followers[0].restartWith(vfs.NewCrashableMem())
		g.waitUntilReady(g.machines...)
		g.requireRows([]string{"a"}, g.machines...)
	})
}

func TestForeignNodeRefusesToStart(t *testing.T) {
	var otherGroupFiles *vfs.MemFS
	runWithGroup(t, 3, func(_ *testGroup, _ *machine, followers []*machine) { otherGroupFiles = followers[0].copyDisk() })
	for expectedCause, misconfigure := range map[string]func(m *machine){
		"its key file has another storage_secret": func(m *machine) { m.secret, m.files = []byte("other"), vfs.NewCrashableMem() },
		"its server_name is":                      func(m *machine) { m.serverName, m.files = "b.test", vfs.NewCrashableMem() },
		"written under a key file":                func(m *machine) { m.secret = []byte("other") },
		"its database belongs to server":          func(m *machine) { m.serverName = "b.test" },
		"belongs to another cluster":              func(m *machine) { m.files = otherGroupFiles },
		"start with an empty data_directory": func(m *machine) {
			m.files = vfs.NewCrashableMem()
			requireNoError(t, store.Create(store.Options{Directory: dataDirectory, FS: m.files}))
		},
	} {
		runWithGroup(t, 3, func(g *testGroup, leader *machine, followers []*machine) {
			followers[0].cutPower()
			misconfigure(followers[0])
			followers[0].start()
			time.Sleep(time.Second)
			if len(followers[0].exited) == 0 {
				g.t.Fatalf("the node runs, expected %q", expectedCause)
			}
			if err := <-followers[0].exited; !errors.Is(err, ErrMisconfigured) || !strings.Contains(err.Error(), expectedCause) {
				g.t.Errorf("got %v, expected %q", err, expectedCause)
			}
			leader.commitRows("a")
		})
	}
}
