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

// runWithOutdatedNode runs test once for each follower, which reports the room version of release 0.2 beside a later room.
func runWithOutdatedNode(t *testing.T, test func(t *testing.T, g *testGroup, leader, current, outdated *machine)) {
	for index := range 2 {
		t.Run(fmt.Sprint("follower ", index), func(t *testing.T) {
			runWithGroup(t, 3, func(g *testGroup, leader *machine, followers []*machine) {
				view, outdated := leader.getLeadership().Store, followers[index]
				batch, body := view.NewBatch(), &pb.Event{Content: &pb.Event_Create{Create: &pb.RoomCreate{RoomVersion: event.LatestRoomVersion}}}
				batch.PutEvent(store.RoomHash{}, &event.Event{Body: body, Signed: &pb.SignedEvent{}})
				requireNoError(t, errors.Join(view.Apply(batch), view.Sync()))
				requireNoError(t, outdated.node.call(context.Background(), func() error { outdated.node.roomVersion = 0; return nil }))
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
		for deadline := time.Now().Add(guardTimeout + 4*electionTimeout); current.getLeadership() == nil; time.Sleep(time.Millisecond) {
			if outdated.getLeadership() != nil || time.Now().After(deadline) {
				t.Errorf("the upgraded node has no Leadership; the outdated node has one: %t", outdated.getLeadership() != nil)
				return
			}
		}
		current.commitRows("c")
		g.requireRows([]string{"a", "b", "c"}, current, outdated)
	})
}
