package node

import (
	"errors"
	"reflect"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/store"
)

// requireDetach cuts the power of m, and checks whether Detach needs acceptsLoss.
func (g *testGroup) requireDetach(m *machine, isRefused bool) {
	m.cutPower()
	opened, err := store.Open(store.Options{Directory: dataDirectory, FS: m.files})
	requireNoError(g.t, err)
	if err = Detach(opened, false); (err != nil) != isRefused {
		g.t.Errorf("Detach returned %v, expected isRefused=%t", err, isRefused)
	} else if isRefused {
		requireNoError(g.t, Detach(opened, true))
	}
	requireNoError(g.t, opened.Close())
}

func TestDetachRefusesUnlessEveryQuorumIncludesTheNode(t *testing.T) {
	// The indexes are of the leader, which is 0, and its followers. The steps run in the order of the fields.
	for name, test := range map[string]struct {
		nodeCount                                        int
		removed, killed, stoppedInOrder, stoppedTogether []int
		detached                                         int
		isRefused                                        bool
	}{
		"leader stops first":               {nodeCount: 3, stoppedInOrder: []int{0}, isRefused: true},
		"leader is killed":                 {nodeCount: 3, killed: []int{0}, isRefused: true},
		"follower stops first":             {nodeCount: 3, stoppedInOrder: []int{1}, detached: 1, isRefused: true},
		"follower is killed":               {nodeCount: 3, killed: []int{1}, detached: 1, isRefused: true},
		"followers may be partitioned":     {nodeCount: 3, killed: []int{1, 2}, stoppedInOrder: []int{0}, isRefused: true},
		"three of five nodes remain":       {nodeCount: 5, stoppedInOrder: []int{1, 0}, isRefused: true},
		"leader stops last":                {nodeCount: 3, stoppedInOrder: []int{1, 2, 0}, isRefused: true},
		"leader stops second":              {nodeCount: 3, stoppedInOrder: []int{1, 0, 2}, isRefused: true},
		"leader stops last after one kill": {nodeCount: 3, killed: []int{1}, stoppedInOrder: []int{2, 0}, isRefused: true},
		"all stop together":                {nodeCount: 3, stoppedTogether: []int{0, 1, 2}, isRefused: true},
		"others lack a quorum":             {nodeCount: 2, stoppedInOrder: []int{0}},
		"one of two nodes is killed":       {nodeCount: 2, killed: []int{1}, detached: 1},
		"leader after a removal":           {nodeCount: 3, removed: []int{1}},
		"follower after a removal":         {nodeCount: 3, removed: []int{1}, detached: 2},
		"removed node":                     {nodeCount: 3, removed: []int{1}, detached: 1, isRefused: true},
		"two of five nodes are removed":    {nodeCount: 5, removed: []int{1, 2}, isRefused: true},
		"three of five nodes are removed":  {nodeCount: 5, removed: []int{1, 2, 3}},
	} {
		t.Run(name, func(t *testing.T) {
			runWithGroup(t, test.nodeCount, func(g *testGroup, leader *machine, followers []*machine) {
				machines := append([]*machine{leader}, followers...)
				stopMachines := func(indexes ...int) {
					for _, index := range indexes {
						machines[index].node.HandOver(g.t.Context())
					}
					time.Sleep(time.Second)
					for _, index := range indexes {
						machines[index].cutPower()
					}
				}
				leader.commitRows("a")
				for _, index := range test.removed {
					address := machines[index].node.options.Address
					stopMachines(index)
					time.Sleep(2 * silenceTimeout)
					requireNoError(g.t, leader.node.RemoveNode(g.t.Context(), address))
				}
				time.Sleep(time.Second)
				for _, index := range test.killed {
					machines[index].cutPower()
				}
				for _, index := range test.stoppedInOrder {
					stopMachines(index)
				}
				stopMachines(test.stoppedTogether...)
				for index, m := range machines {
					if !slices.Contains(slices.Concat(test.removed, test.killed, test.stoppedInOrder, test.stoppedTogether), index) {
						m.cutPower()
					}
				}
				// A start without the other nodes changes nothing.
				machines[test.detached].start()
				time.Sleep(2 * guardTimeout)
				g.requireDetach(machines[test.detached], test.isRefused)
			})
		})
	}
}

func TestDetachRefusesOneOfTwoNodesWithAnUnappliedMemberChange(t *testing.T) {
	runWithGroup(t, 2, func(g *testGroup, leader *machine, followers []*machine) {
		followers[0].cutPower()
		requireNoError(g.t, leader.node.call(g.t.Context(), func() error {
			return leader.node.raft.ProposeConfChange(newMemberChange(raftpb.ConfChangeAddNode, drawID(), "node2:1"))
		}))
		time.Sleep(time.Second)
		g.requireDetach(leader, true)
	})
}

func TestDetachRefusesOneOfTwoNodesWithACopyMark(t *testing.T) {
	runWithGroup(t, 2, func(g *testGroup, _ *machine, followers []*machine) {
		requireNoError(g.t, followers[0].node.options.Store.MarkNodeCopy())
		g.requireDetach(followers[0], true)
	})
}

// The other nodes may have committed the entries beyond the commit index, and acknowledged their records to a client or a peer.
// They may also have replaced them.
func TestDetachKeepsHeldRecordsAndQuarantinesOwnOnes(t *testing.T) {
	runWithGroup(t, 3, func(g *testGroup, leader *machine, _ []*machine) {
		view := leader.getLeadership().Store
		own, superseded, current := store.LogSegment{}, store.LogSegment{}, store.LogSegment{Incarnation: event.Incarnation{1}}
		batch := view.NewBatch()
		batch.AppendLogRecords("peer", &superseded, []byte("superseded"))
		batch.AppendLogRecords("released", &store.LogSegment{}, []byte("released"))
		requireNoError(g.t, errors.Join(view.Apply(batch), view.Sync()))
		leader.isolate()
		for _, record := range []string{"same entry", "later entry"} {
			batch := view.NewBatch()
			if own.RecordCount == 0 {
				batch.AppendLogRecords(store.OwnLog, &own, []byte("own"))
				batch.SetRoomActive("uncommitted", true)
			} else {
				batch.DeleteLogSegment("peer", superseded.Incarnation)
				batch.DeleteLog("released")
				batch.MarkCopyComplete("peer", 7)
			}
			batch.AppendLogRecords("peer", &current, []byte(record))
			requireNoError(g.t, view.Apply(batch))
			go func() { _ = view.Sync() }() // It proposes the entry, and fails without a quorum.
			time.Sleep(tickInterval)
		}
		leader.cutPower()
		opened, err := store.Open(store.Options{Directory: dataDirectory, FS: leader.files})
		requireNoError(g.t, err)
		requireNoError(g.t, Detach(opened, true))
		logs, listError := opened.ListLogs()
		records, _, readError := opened.ReadLogRecords("peer", current.Incarnation, 0, 3, 1<<10)
		deleted, _, deletedError := opened.ReadLogRecords("peer", superseded.Incarnation, 0, 1, 1<<10)
		purgeRequest, purgeError := opened.FindPurgeRequest()
		isQuarantined, quarantineError := opened.HasRecords(store.QuarantinedRecords)
		if rows := g.listRows(opened); len(rows) > 0 || !isQuarantined {
			g.t.Errorf("the rows are %q and isQuarantined is %t, expected no row and a quarantined record", rows, isQuarantined)
		}
		requireNoError(g.t, errors.Join(listError, readError, deletedError, purgeError, quarantineError, opened.Close()))
		expected := map[string]store.LogSummary{
			"peer": {Segments: []store.LogSegment{current}, IsComplete: true, DirectoryVersion: 7},
		}
		if !reflect.DeepEqual(logs, expected) {
			g.t.Errorf("ListLogs returned %v, expected %v", logs, expected)
		}
		if !reflect.DeepEqual(records, [][]byte{[]byte("same entry"), []byte("later entry")}) || len(deleted) > 0 || purgeRequest == nil {
			g.t.Errorf("records is %q, deleted is %q and purgeRequest is %q, expected both records, none and a request", records, deleted, purgeRequest)
		}
	})
}
