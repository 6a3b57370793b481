package simulation

import (
	"fmt"
	"testing"

	"github.com/rollcall/rollcall/internal/bench/scenario"
)

// newVanishScenario has a call on three servers, of which a third of the devices vanish at 20 s.
func newVanishScenario(t *testing.T, nodeCount int) *scenario.Scenario {
	s, err := scenario.Parse(fmt.Appendf(nil, `{"seed": 1, "duration_s": 150, "servers": {"count": 3, "node_counts": [%d]}, "call_groups": [{"count": 1, "devices": 18, "servers_per_call": 3,
		"phases": [{"at_s": 0, "action": "join"}, {"at_s": 20, "action": "vanish", "fraction": 0.35}]}]}`, nodeCount))
	if err != nil {
		t.Fatal(err)
	}
	return s
}

// P2: no start lasts for an allowance, and the devices resume after each.
func TestCrashLoopKeepsNoSilentMemberOnADevice(t *testing.T) {
	for _, uptime := range []scenario.Seconds{2, 4, 8} {
		t.Run(fmt.Sprint(uptime), func(t *testing.T) {
			s := newVanishScenario(t, 1)
			for at := scenario.Seconds(21); at < 135; at += uptime + 1 {
				s.Faults = append(s.Faults, scenario.Fault{Kind: scenario.FaultKill, Servers: []int{serverA}, At: at, For: 1})
			}
			simulateScenario(t, s)
		})
	}
}

// P8: each node has returned when the next one stops, so the server has no allowance.
func TestRollingRestartWithoutAPauseKeepsThePromises(t *testing.T) {
	for _, gap := range []scenario.Seconds{1, 3} {
		t.Run(fmt.Sprint(gap), func(t *testing.T) { simulateScenario(t, newRollingRestart(t, gap)) })
	}
}

// newRollingRestart restarts each of three nodes twice, with gap between one's start and the next one's stop.
func newRollingRestart(t *testing.T, gap scenario.Seconds) *scenario.Scenario {
	s := newVanishScenario(t, 3)
	s.Duration = 70
	for index := range 6 {
		s.Faults = append(s.Faults, scenario.Fault{
			Kind: scenario.FaultKill, Servers: []int{serverA}, Node: scenario.NodeByIndex, NodeIndex: index % 3, At: 18 + scenario.Seconds(index)*(2+gap), For: 2,
		})
	}
	return s
}
