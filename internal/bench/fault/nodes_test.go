package fault

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/bench/scenario"
)

// selectNodeTargets returns a schedule for servers of 3 nodes and of 1, whose last node leads unless it is under a fault.
func selectNodeTargets(t *testing.T, faults string) (schedule *Schedule, targets []int) {
	t.Helper()
	s, err := scenario.Parse([]byte(`{"seed": 1, "duration_s": 100, "servers": {"count": 2, "node_counts": [3]}, "network": {"round_trip_ms": 40}, "faults": [` + faults + `]}`))
	if err != nil {
		t.Fatal(err)
	}
	schedule = NewSchedule(s, s.Faults)
	findLeader := func(_ context.Context, _ int, candidates []int) int {
		if len(candidates) < 2 {
			return NoNode
		}
		return slices.Max(candidates)
	}
	skipWait := func(context.Context, time.Duration) error { return nil }
	err = schedule.SelectTargets(t.Context(), findLeader, skipWait, func(_, nodeIndex int) { targets = append(targets, nodeIndex) })
	if err != nil {
		t.Fatal(err)
	}
	return schedule, targets
}

func TestFaultHitsANodeThatHasItsRoleAndNoOtherFault(t *testing.T) {
	schedule, targets := selectNodeTargets(t, `
		{"at_s": 30, "for_s": 5, "kind": "pause", "servers": [0], "node": "leader"},
		{"at_s": 10, "for_s": 10, "kind": "kill", "servers": [0, 1], "node": "leader"},
		{"at_s": 11, "for_s": 9, "kind": "kill", "servers": [0], "node": "follower"},
		{"at_s": 12, "for_s": 8, "kind": "kill", "servers": [0], "node": "leader"},
		{"at_s": 13, "for_s": 7, "kind": "kill", "servers": [0], "node": "leader"}`)
	if expected := []int{2, 0, 1, NoNode, 2}; !slices.Equal(targets, expected) {
		t.Errorf("the targets are %v, expected %v", targets, expected)
	}
	if len(schedule.Faults) != 1 || !slices.Equal(schedule.Faults[0].Servers, []int{1}) {
		t.Errorf("the faults of whole servers are %v, expected the kill of server 1", schedule.Faults)
	}
}

func TestCutOfANodeLeavesTheOtherNodesTheirLinks(t *testing.T) {
	schedule, _ := selectNodeTargets(t, `
		{"at_s": 10, "for_s": 5, "kind": "isolate", "servers": [0], "node": 2},
		{"at_s": 20, "for_s": 5, "kind": "partition", "servers": [0]}`)
	target, sibling, other, peer := Node{0, 2}, Node{0, 0}, Node{0, 1}, Node{1, 0}
	for _, test := range []struct {
		from, to Node
		at       time.Duration
		isCut    bool
		delay    time.Duration
	}{
		{target, sibling, 10, true, 0}, {sibling, target, 10, true, 0}, {sibling, other, 10, false, 0}, {sibling, target, 20, false, 0},
		{peer, target, 10, true, 20}, {peer, sibling, 10, false, 20}, {peer, sibling, 20, true, 20},
	} {
		state := schedule.BuildNodeLinkTimeline(test.from, test.to).GetState(test.at * time.Second)
		if state.IsCut != test.isCut || state.Delay != test.delay*time.Millisecond {
			t.Errorf("%+v: the state is %+v", test, state)
		}
	}
	if at := 11 * time.Second; schedule.FindNodeIsolationEnd(target, at) != 15*time.Second || schedule.FindNodeIsolationEnd(sibling, at) != at {
		t.Error("expected only the devices of the target to be cut off, until 15 s")
	}
}
