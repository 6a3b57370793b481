package node

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/store"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func newLatestRoomBatch(view *store.Store) *store.Batch {
	batch, body := view.NewBatch(), &pb.Event{Content: &pb.Event_Create{Create: &pb.RoomCreate{RoomVersion: event.LatestRoomVersion}}}
	batch.PutEvent(store.RoomHash{}, &event.Event{Body: body, Signed: &pb.SignedEvent{}})
	return batch
}

func (m *machine) commitLatestRoom() {
	view := m.getLeadership().Store
	requireNoError(m.group.t, errors.Join(view.Apply(newLatestRoomBatch(view)), view.Sync()))
}

func (m *machine) reportEarlierRelease() {
	requireNoError(m.group.t, m.node.call(context.Background(), func() error { m.node.roomVersion = 0; return nil }))
}

// waitForUpgradedLeader reports whether current gets a Leadership, and outdated none before it.
func (g *testGroup) waitForUpgradedLeader(current, outdated *machine) bool {
	for deadline := time.Now().Add(guardTimeout + 4*electionTimeout); current.getLeadership() == nil; time.Sleep(time.Millisecond) {
		if outdated.getLeadership() != nil || time.Now().After(deadline) {
			g.t.Errorf("the upgraded node has no Leadership; the outdated node has one: %t", outdated.getLeadership() != nil)
			return false
		}
	}
	return true
}

// runWithOutdatedNode runs test once for each follower, which reports the room version of release 0.2 beside a later room.
func runWithOutdatedNode(t *testing.T, test func(t *testing.T, g *testGroup, leader, current, outdated *machine)) {
	for index := range 2 {
		t.Run(fmt.Sprint("follower ", index), func(t *testing.T) {
			runWithGroup(t, 3, func(g *testGroup, leader *machine, followers []*machine) {
				outdated := followers[index]
				leader.commitLatestRoom()
				outdated.reportEarlierRelease()
				time.Sleep(time.Second)
				test(t, g, leader, followers[1-index], outdated)
			})
		})
	}
}

func TestOutdatedNodeIsReportedAndNotElected(t *testing.T) {
	runWithOutdatedNode(t, func(t *testing.T, g *testGroup, leader, current, outdated *machine) {
		for _, listed := range leader.node.GetStatus().Nodes {
			if (listed.Problem == OutdatedProblem) != (listed.Address == outdated.node.options.Address) {
				t.Errorf("%s has the problem %q", listed.Address, listed.Problem)
			}
		}
		requireNoError(t, leader.node.call(context.Background(), func() error {
			if address := leader.node.findSuccessor().address; address != current.node.options.Address {
				t.Errorf("the successor is the outdated node %s", address)
			}
			return nil
		}))
		leader.cutPower()
		if g.waitForLeader(3*time.Second, current, outdated) != current {
			t.Error("the outdated node was elected")
		}
	})
}

func TestOutdatedNodeGetsNoEntryAheadOfTheSuccessor(t *testing.T) {
	runWithOutdatedNode(t, func(t *testing.T, g *testGroup, leader, current, outdated *machine) {
		leadership, result := leader.getLeadership(), make(chan error, 1)
		g.network.Cut(leader.name, current.name)
		go func() { result <- leadership.addRow("last") }()
		time.Sleep(100 * time.Millisecond)
		leader.cutPower()
		t.Logf("the last write returned %v", <-result)
		if g.waitForLeader(3*time.Second, current, outdated) != current {
			t.Error("the outdated node was elected")
		}
	})
}

func TestLeaderCommitsWithOnlyAnOutdatedNode(t *testing.T) {
	runWithOutdatedNode(t, func(t *testing.T, g *testGroup, leader, current, outdated *machine) {
		current.cutPower()
		startedAt := time.Now()
		leader.commitRows("a", "b")
		if elapsed := time.Since(startedAt); elapsed > silenceTimeout+time.Second/2 {
			t.Errorf("the commits took %v", elapsed)
		}
		current.start()
		leader.commitRows("c")
		g.requireRows([]string{"a", "b", "c"}, leader, current, outdated)
	})
}

func TestOutdatedNodeWithTheLongerLogReplicatesItWithoutServing(t *testing.T) {
	runWithOutdatedNode(t, func(t *testing.T, g *testGroup, leader, current, outdated *machine) {
		current.cutPower()
		leader.commitRows("a", "b")
		leader.cutPower()
		current.start()
		if !g.waitForUpgradedLeader(current, outdated) {
			return
		}
		current.commitRows("c")
		g.requireRows([]string{"a", "b", "c"}, current, outdated)
	})
}

func TestFollowerThatMissedTheFirstLatestRoomStartsNoOutdatedLeader(t *testing.T) {
	runWithGroup(t, 3, func(g *testGroup, leader *machine, followers []*machine) {
		current, outdated := followers[0], followers[1]
		current.cutPower()
		leader.commitLatestRoom()
		outdated.reportEarlierRelease()
		leader.commitRows("a")
		leader.cutPower()
		current.start()
		if g.waitForUpgradedLeader(current, outdated) {
			current.commitRows("b")
			g.requireRows([]string{"a", "b"}, current, outdated)
		}
	})
}

func TestFollowerThatHasNotAppliedTheFirstLatestRoomElectsNoOutdatedNode(t *testing.T) {
	for index := range 2 {
		runWithGroup(t, 3, func(g *testGroup, leader *machine, followers []*machine) {
			current, outdated := followers[1-index], followers[index]
			outdated.reportEarlierRelease()
			time.Sleep(time.Second)
			g.network.CutOneWay(current.name, leader.name)
			g.network.CutOneWay(outdated.name, leader.name)
			view := leader.getLeadership().Store
			requireNoError(t, view.Apply(newLatestRoomBatch(view)))
			time.Sleep(electionTimeout / 2)
			leader.cutPower()
			if g.waitForLeader(2*electionTimeout, current, outdated) != current {
				t.Error("the outdated node was elected")
			}
		})
	}
}
