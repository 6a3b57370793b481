package node

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// electAfterRollback commits rows on holders and forgetful, cuts off holders, and rolls forgetful back to files. It returns the
// leader that forgetful and lagging elect without those rows.
func electAfterRollback(g *testGroup, holders []*machine, forgetful *machine, lagging []*machine, files *vfs.MemFS, rows ...string) *machine {
	for _, m := range lagging {
		m.isolate()
	}
	g.waitForLeader(maxElectionDuration, holders...).commitRows(rows...)
	time.Sleep(tickInterval)
	forgetful.cutPower()
	g.network.HealAll()
	for _, m := range holders {
		m.isolate()
	}
	forgetful.restartWith(files)
	return g.waitForLeader(guardTimeout+maxElectionDuration, append(slices.Clone(lagging), forgetful)...)
}

func TestNodeWithCommittedEntriesThatTheLeaderLacksCopiesItsStore(t *testing.T) {
	for _, rowCounts := range [][2]int{{1, 1}, {1, 10}, {10, 1}, {50, 1}, {1, 50}, {80, 30}} {
		runWithGroup(t, 3, func(g *testGroup, leader *machine, followers []*machine) {
			elected := electAfterRollback(g, []*machine{leader}, followers[0], followers[1:], followers[0].copyDisk(), createRows("lost", rowCounts[0])...)
			rows := createRows("kept", rowCounts[1])
			elected.commitRows(rows...)
			g.network.HealAll()
			time.Sleep(2 * time.Second)
			g.waitUntilReady(g.machines...)
			g.requireRows(rows, g.machines...)
		})
	}
}

// The rolled-back node has forgotten terms that the lagging node never saw.
func TestLeaderElectedAfterGuardTimeoutHasTheHighestTerm(t *testing.T) {
	runWithGroup(t, 3, func(g *testGroup, leader *machine, followers []*machine) {
		forgetful, lagging, files := followers[0], followers[1], followers[0].copyDisk()
		lagging.isolate()
		for range 3 {
			g.network.Cut(leader.name, forgetful.name)
			time.Sleep(3 * electionTimeout)
			g.network.Heal(leader.name, forgetful.name)
			g.waitForLeader(2*maxElectionDuration, leader, forgetful).commitRows("lost")
		}
		forgetful.cutPower()
		g.network.HealAll()
		leader.isolate()
		forgetful.restartWith(files)
		g.waitForLeader(guardTimeout+maxElectionDuration, lagging, forgetful).commitRows("kept")
		g.network.HealAll()
		time.Sleep(maxElectionDuration)
		g.waitUntilReady(g.machines...)
		g.requireRows([]string{"kept"}, g.machines...)
	})
}

// The nodes that elect the successor were all verified before the row was lost.
func TestSuccessorOfLeaderThatHasNotReplayedIsNotIntact(t *testing.T) {
	runWithGroup(t, 5, func(g *testGroup, leader *machine, followers []*machine) {
		g.areMirrorsDown.Store(true)
		forgetful := followers[0]
		elected := electAfterRollback(g, []*machine{leader, followers[1]}, forgetful, followers[2:], forgetful.copyDisk(), "acknowledged")
		g.network.HealAll()
		time.Sleep(3 * time.Second)
		elected.cutPower()
		forgetful.cutPower()
		if g.waitForLeader(2*maxElectionDuration, g.machines...).getLeadership().IsIntact {
			g.t.Error("no leader would replay the mirrors")
		}
	})
}

func TestRolledBackFounderDoesNotLeadAloneAfterHearingTheOthers(t *testing.T) {
	runWithMachines(t, 3, func(g *testGroup) {
		founder := g.machines[0]
		for _, m := range g.machines {
			m.start()
		}
		g.waitForLeader(time.Second, founder)
		files := founder.copyDisk()
		g.waitUntilReady(g.machines...)
		founder.commitRows("a")
		founder.restartWith(files)
		g.waitUntil(electionTimeout, "admission by the guard", func() bool { return strings.Contains(founder.node.GetStatus().UnreadyReason, "no leader") })
		founder.isolate()
		time.Sleep(2 * guardTimeout)
		if founder.getLeadership() != nil {
			g.t.Fatal("a node that remembers no other voter leads")
		}
	})
}

// The successor is lost just before the transfer, while its last report still counts.
func TestFailedHandOverLeadsToElection(t *testing.T) {
	runWithGroup(t, 5, func(g *testGroup, leader *machine, followers []*machine) {
		for _, m := range followers[1:] {
			m.host.Pause()
		}
		requireNoError(g.t, leader.getLeadership().addRow("a"))
		time.Sleep(2 * tickInterval)
		followers[0].cutPower()
		go leader.node.HandOver(g.t.Context())
		time.Sleep(time.Millisecond)
		for _, m := range followers[1:] {
			m.host.Resume()
		}
		g.waitForLeader(maxElectionDuration, followers[1:]...)
	})
}
