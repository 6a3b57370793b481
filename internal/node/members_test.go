package node

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func TestNodeCanBeRemovedDirectlyAfterItsExit(t *testing.T) {
	runWithGroup(t, 3, func(g *testGroup, leader *machine, followers []*machine) {
		if err := leader.node.RemoveNode(g.t.Context(), followers[0].address); !errors.Is(err, ErrNotRemovable) {
			t.Errorf("RemoveNode of a running node returned %v, expected ErrNotRemovable", err)
		}
		followers[0].cutPower()
		requireNoError(t, leader.node.RemoveNode(g.t.Context(), followers[0].address))
	})
}

func TestLeaderListsANodeWithoutSpaceForACopy(t *testing.T) {
	runWithGroup(t, 3, func(g *testGroup, leader *machine, followers []*machine) {
		hasProblem := func() bool {
			return slices.ContainsFunc(leader.node.GetStatus().Nodes, func(listed *pb.NodeStatus) bool {
				return listed.Address == followers[0].address && strings.Contains(listed.Problem, "no space left")
			})
		}
		followers[0].cutPower()
		time.Sleep(time.Minute)
		rows := createRows("row", 100) // More than the log retains.
		leader.commitRows(rows...)
		followers[0].lacksCopySpace.Store(true)
		followers[0].start()
		g.waitUntil(10*time.Second, "problem", hasProblem)
		followers[0].lacksCopySpace.Store(false)
		g.waitUntilReady(g.machines...)
		g.requireRows(rows, followers[0])
		if hasProblem() {
			t.Error("the problem is still listed after the copy")
		}
	})
}

// Each new ID costs the leader two commits, so a leader with a slow disk would never complete that join.
func TestJoiningNodeKeepsItsIDWhileTheLeaderIsSilent(t *testing.T) {
	runWithGroup(t, 3, func(g *testGroup, leader *machine, followers []*machine) {
		joiner := followers[0]
		getID := func() (id uint64) {
			requireNoError(t, joiner.node.call(g.t.Context(), func() error { id = joiner.node.log.state.NodeId; return nil }))
			return id
		}
		joiner.lacksCopySpace.Store(true)
		joiner.restartWith(vfs.NewCrashableMem())
		g.waitUntil(10*time.Second, "node ID", func() bool { return getID() != 0 })
		expected := getID()
		g.network.Cut(leader.name, joiner.name)
		time.Sleep(2 * silenceTimeout)
		g.network.HealAll()
		joiner.lacksCopySpace.Store(false)
		g.waitUntilReady(g.machines...)
		if id := getID(); id != expected {
			t.Errorf("the node has joined with the ID %x, expected its first ID %x", id, expected)
		}
	})
}
