package node

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestLeaderWithAProblemHandsOver(t *testing.T) {
	runWithGroup(t, 3, func(g *testGroup, leader *machine, followers []*machine) {
		followers[0].node.SetProblem("no key")
		time.Sleep(time.Second)
		leader.node.SetProblem("no key")
		g.waitForLeader(500*time.Millisecond, followers[1]).commitRows("row")
		g.requireRows([]string{"row"}, g.machines...)
		for _, m := range g.machines[:2] {
			if status := m.node.GetStatus(); status.UnreadyReason != "no key" || status.Nodes[0].Problem != "no key" || status.Nodes[2].Problem != "" {
				t.Errorf("%s has the status %+v, expected the problem of the first two nodes", m.name, status)
			}
		}

		// Nodes with a problem serve if no other can.
		followers[1].cutPower()
		g.waitForLeader(3*time.Second, leader, followers[0])
		g.waitUntilReady(leader, followers[0])
	})
}

// The node that steps down is needed for a majority, so it must stop being Raft's leader.
func TestLeaderVotesAgainAfterAFailedHandOver(t *testing.T) {
	runWithGroup(t, 3, func(g *testGroup, leader *machine, followers []*machine) {
		followers[0].node.SetProblem("no key")
		time.Sleep(time.Second)
		followers[1].cutPower()
		ended := leader.getLeadership()
		leader.node.SetProblem("no key")
		g.waitUntil(200*time.Millisecond, "step-down", ended.HasEnded)
		g.waitForLeader(4*time.Second, leader, followers[0]).commitRows("row")
		g.requireRows([]string{"row"}, leader, followers[0])
	})
}

func TestReplacedMachineDoesNotDisplaceItsSuccessor(t *testing.T) {
	for _, keepsDisk := range []bool{false, true} {
		runWithGroup(t, 3, func(g *testGroup, leader *machine, followers []*machine) {
			successor := followers[0]
			old := &machine{group: g, name: "old", address: successor.address, serverName: successor.serverName, secret: successor.secret}
			old.host, old.files, old.listenAddress = g.network.GetHost(old.name), successor.copyDisk(), "old:1"
			g.machines = append(g.machines, old)
			if !keepsDisk {
				successor.restartWith(vfs.NewCrashableMem())
			}
			time.Sleep(3 * time.Second)
			old.start()
			for range 200 {
				time.Sleep(tickInterval)
				nodes := leader.node.GetStatus().Nodes
				if reason := successor.node.GetStatus().UnreadyReason; reason != "" || len(nodes) != 3 || !nodes[1].IsVoter || nodes[1].Problem != "" {
					t.Fatalf("keepsDisk %v: the successor is unready for %q, and the nodes are %v", keepsDisk, reason, nodes)
				}
			}

			// The old machine does not take over while its successor is down either.
			successor.cutPower()
			time.Sleep(3 * time.Second)
			leader.cutPower()
			successor.start()
			g.waitForLeader(guardTimeout+5*time.Second, followers...).commitRows("row")
			g.requireRows([]string{"row"}, followers...)
		})
	}
}

func TestNewLeaderReportsTheLagOfADeadNodeFromItsLastReport(t *testing.T) {
	runWithGroup(t, 3, func(g *testGroup, leader *machine, followers []*machine) {
		leader.commitRows(createRows("row", 15)...)
		time.Sleep(time.Second)
		leader.cutPower()
		next := g.waitForLeader(3*time.Second, followers...)
		time.Sleep(time.Second)
		if dead := next.node.GetStatus().Nodes[0]; dead.IsReachable || dead.LagEntryCount != 1 {
			t.Errorf("the dead node is %v, expected it to lack only the new leader's first entry", dead)
		}
	})
}
