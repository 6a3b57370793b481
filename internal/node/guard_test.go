package node

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/store"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
	"github.com/rollcall/rollcall/test/slow"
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

func (m *machine) requireOrphanedRecord() {
	m.group.t.Helper()
	recordCount := 0
	for run, err := range m.store.ListRuns(store.CommittedOrphans, nil) {
		requireNoError(m.group.t, err)
		recordCount += len(run.Records)
	}
	if recordCount != 1 {
		m.group.t.Errorf("%s has kept %d records for a replay, expected 1", m.name, recordCount)
	}
}

// splitLog commits a record and lateRows on late and forgetful, and then rows on the rolled-back forgetful and lagging. The first branch
// skips terms so often that it outranks the second. late stays down.
func splitLog(g *testGroup, late, forgetful, lagging *machine, lateRows, rows []string) {
	files := forgetful.copyDisk()
	lagging.cutPower()
	for range 12 {
		late.cutPower()
		forgetful.cutPower()
		late.start()
		forgetful.start()
		g.waitForLeader(guardTimeout+maxElectionDuration, late, forgetful)
	}
	leader := findLeader(late, forgetful)
	batch := leader.getLeadership().Store.NewBatch()
	batch.AppendLogRecords(store.OwnLog, &store.LogSegment{}, []byte("record"))
	requireNoError(g.t, leader.getLeadership().Store.Apply(batch))
	leader.commitRows(lateRows...)
	time.Sleep(time.Second)
	late.cutPower()
	forgetful.restartWith(files)
	lagging.start()
	g.waitForLeader(guardTimeout+maxElectionDuration, forgetful, lagging).commitRows(rows...)
	time.Sleep(time.Second)
}

func TestLateNodeWithAHigherTermCopiesTheStoreOfTheMajority(t *testing.T) {
	slow.SkipIfShort(t)
	for _, isRestarted := range []bool{false, true} {
		for _, rowCounts := range [][2]int{{1, 1}, {1, 15}, {5, 1}, {1, 80}, {30, 80}} {
			runWithGroup(t, 3, func(g *testGroup, late *machine, followers []*machine) {
				rows := createRows("kept", rowCounts[1])
				splitLog(g, late, followers[0], followers[1], createRows("lost", rowCounts[0]), rows)
				if isRestarted {
					for _, m := range followers {
						m.cutPower()
						m.start()
					}
				}
				late.start()
				time.Sleep(2 * maxElectionDuration)
				g.waitUntilReady(g.machines...)
				g.requireRows(rows, g.machines...)
				late.requireOrphanedRecord()
			})
		}
	}
}

// The majority adopts the late node's term, and compacts its log in the next one.
func TestLateNodeThatCrashesAfterRevealingItsTermKeepsItsRecords(t *testing.T) {
	runWithGroup(t, 3, func(g *testGroup, late *machine, followers []*machine) {
		splitLog(g, late, followers[0], followers[1], []string{"lost"}, nil)
		late.start()
		g.waitUntil(maxElectionDuration, "end of the leadership", func() bool { return findLeader(followers...) == nil })
		late.cutPower()
		rows := createRows("kept", 80)
		time.Sleep(maxElectionDuration)
		g.waitForLeader(maxElectionDuration, followers...).commitRows(rows...)
		late.start()
		g.waitUntilReady(g.machines...)
		g.requireRows(rows, g.machines...)
		late.requireOrphanedRecord()
	})
}

// P8: a majority is up. Each of the two has committed entries that the other lacks.
func TestNodesOfTwoBranchesElectALeaderThatWaitsForTheOtherRecords(t *testing.T) {
	for _, rowCounts := range [][2]int{{1, 1}, {1, 15}, {15, 1}, {1, 80}} {
		runWithGroup(t, 3, func(g *testGroup, late *machine, followers []*machine) {
			rows := createRows("outranking", rowCounts[0])
			splitLog(g, late, followers[0], followers[1], rows, nil)
			leader := findLeader(followers...)
			batch := leader.getLeadership().Store.NewBatch()
			batch.AppendLogRecords(store.OwnLog, &store.LogSegment{Incarnation: event.Incarnation{1}}, []byte("outranked record"))
			requireNoError(g.t, leader.getLeadership().Store.Apply(batch))
			leader.commitRows(createRows("outranked", rowCounts[1])...)
			time.Sleep(time.Second)
			followers[1].cutPower()
			late.start()
			elected := g.waitForLeader(guardTimeout+yieldDelay+maxElectionDuration, late).getLeadership()
			if isHeld := elected.IsHeld(late.node.options.Clock.Now().Add(orphanDelay)); elected.IsIntact || !isHeld {
				g.t.Errorf("with %v rows IsIntact = %t and IsHeld = %t, expected a leader that waits for the mirrors and the other node", rowCounts, elected.IsIntact, isHeld)
			}
			followers[0].requireOrphanedRecord()
			late.commitRows("later")
			followers[1].start()
			g.waitUntilReady(g.machines...)
			g.requireRows(append([]string{"later"}, rows...), g.machines...)
		})
	}
}

// P8: the reports of the diverged node arrive, and nothing reaches it.
func TestDivergedNodeThatCannotReceiveDoesNotProlongTheHold(t *testing.T) {
	runWithGroup(t, 3, func(g *testGroup, leader *machine, _ []*machine) {
		n, l := leader.node, leader.getLeadership()
		diverged := &pb.LogPosition{Term: l.term - 1, Index: 1 << 20}
		l.holdEndsAt.Store(int64(n.options.Clock.Now().Add(orphanDelay)))
		p := &peer{groupID: l.GroupID, report: &pb.NodeReport{LastEntry: diverged, StoreFormat: storeFormat}}
		for range (silenceTimeout + 2*orphanDelay) / tickInterval {
			requireNoError(g.t, n.call(g.t.Context(), func() error {
				p.heardAt, n.peers["diverged"] = n.now, p
				l.extendHold()
				delete(n.peers, "diverged")
				return nil
			}))
			time.Sleep(tickInterval)
		}
		if p.divergedTerm != l.term || l.IsHeld(n.options.Clock.Now()) {
			g.t.Errorf("divergedTerm = %d and IsHeld = %t, expected %d and false", p.divergedTerm, l.IsHeld(n.options.Clock.Now()), l.term)
		}
	})
}

// The late node has compacted the entries by which the others could recognize its branch.
func TestLateNodeThatIsAheadOfAllOthersIsNotIntact(t *testing.T) {
	runWithGroup(t, 3, func(g *testGroup, late *machine, followers []*machine) {
		splitLog(g, late, followers[0], followers[1], createRows("late", 80), []string{"mirrored"})
		late.start()
		if g.waitForLeader(2*maxElectionDuration, late).getLeadership().IsIntact {
			g.t.Error("the leader would not replay the mirrors")
		}
	})
}

// keepOrphanedRecords recognizes another branch by its distance in terms.
func TestBranchesThatSkipTermsIndependentlyEndFarApart(t *testing.T) {
	runWithGroup(t, 3, func(g *testGroup, absent *machine, pair []*machine) {
		absent.cutPower()
		files := []*vfs.MemFS{pair[0].copyDisk(), pair[1].copyDisk()}
		var terms []uint64
		for range 6 {
			for index, m := range pair {
				m.cutPower()
				m.files = files[index].CrashClone(vfs.CrashCloneCfg{})
			}
			pair[0].start()
			pair[1].start()
			terms = append(terms, g.waitForLeader(guardTimeout+maxElectionDuration, pair...).getLeadership().term)
		}
		if spread := slices.Max(terms) - slices.Min(terms); spread < 1000*minTermGap {
			g.t.Errorf("the terms %d lie within %d of each other", terms, spread)
		}
	})
}
