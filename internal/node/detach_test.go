package node

import (
	"slices"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/store"
)

func TestDetachRefusesOnlyANodeThatMayLackUnmirroredWrites(t *testing.T) {
	// The indexes are of the leader, which is 0, and its followers. The steps run in the order of the fields.
	for name, test := range map[string]struct {
		nodeCount                              int
		hasConnectedMirror                     bool
		killed, stoppedInTurn, stoppedTogether []int
		catchesUpWithMirror                    bool
		detached                               int
		isRefused                              bool
	}{
		"leader stops first":               {nodeCount: 3, stoppedInTurn: []int{0}, isRefused: true},
		"leader is killed":                 {nodeCount: 3, killed: []int{0}, isRefused: true},
		"follower stops first":             {nodeCount: 3, stoppedInTurn: []int{1}, detached: 1, isRefused: true},
		"follower is killed":               {nodeCount: 3, killed: []int{1}, detached: 1, isRefused: true},
		"followers may be partitioned":     {nodeCount: 3, killed: []int{1, 2}, stoppedInTurn: []int{0}, isRefused: true},
		"three of five nodes remain":       {nodeCount: 5, stoppedInTurn: []int{1, 0}, isRefused: true},
		"leader stops last":                {nodeCount: 3, stoppedInTurn: []int{1, 2, 0}},
		"leader stops second":              {nodeCount: 3, stoppedInTurn: []int{1, 0, 2}},
		"leader stops last after one kill": {nodeCount: 3, killed: []int{1}, stoppedInTurn: []int{2, 0}, isRefused: true},
		"all stop together":                {nodeCount: 3, stoppedTogether: []int{0, 1, 2}},
		"others lack a quorum":             {nodeCount: 2, stoppedInTurn: []int{0}},
		"one of two nodes is killed":       {nodeCount: 2, killed: []int{1}, detached: 1},
		"mirror is connected":              {nodeCount: 3, hasConnectedMirror: true, stoppedInTurn: []int{0}},
		"leader has caught up":             {nodeCount: 3, stoppedInTurn: []int{0}, catchesUpWithMirror: true},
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
				leader.getLeadership().SetLacksMirror(!test.hasConnectedMirror)
				leader.commitRows("a")
				time.Sleep(time.Second)
				for _, index := range test.killed {
					machines[index].cutPower()
				}
				for _, index := range test.stoppedInTurn {
					stopMachines(index)
				}
				stopMachines(test.stoppedTogether...)
				for index, m := range machines {
					if !test.catchesUpWithMirror && !slices.Contains(slices.Concat(test.killed, test.stoppedInTurn, test.stoppedTogether), index) {
						m.cutPower()
					}
				}
				// A start without the other nodes changes nothing.
				detached := machines[test.detached]
				detached.start()
				time.Sleep(2 * guardTimeout)
				detached.cutPower()
				opened, err := store.Open(store.Options{Directory: dataDirectory, FS: detached.files})
				requireNoError(g.t, err)
				if err = Detach(opened, false); (err != nil) != test.isRefused {
					g.t.Errorf("Detach returned %v, expected isRefused=%t", err, test.isRefused)
				} else if test.isRefused {
					requireNoError(g.t, Detach(opened, true))
				}
				requireNoError(g.t, opened.Close())
			})
		})
	}
}
