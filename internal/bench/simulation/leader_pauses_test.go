package simulation

import (
	"testing"

	"github.com/rollcall/rollcall/internal/bench/scenario"
	"github.com/rollcall/rollcall/test/slow"
)

// simulateLeaderPauses pauses the leaders of two servers ten times, each time before a successor's links would be up.
func simulateLeaderPauses(t *testing.T, duration, period scenario.Seconds) {
	s, err := scenario.Parse([]byte(`{"seed": 1, "duration_s": 50, "servers": {"count": 3, "node_counts": [3, 5]}, "network": {"round_trip_ms": 400},
		"call_groups": [{"count": 4, "devices": 6, "servers": [0, 1, 2], "frames_per_s": 2,
			"phases": [{"at_s": 0, "action": "join", "over_s": 3}, {"at_s": 15, "action": "churn", "mean_stay_s": 30, "over_s": 25}]}]}`))
	if err != nil {
		t.Fatal(err)
	}
	for index := range 10 {
		s.Faults = append(s.Faults, scenario.Fault{At: 15 + period*scenario.Seconds(index), For: duration, Kind: scenario.FaultPause, Servers: []int{0, 1}, Node: scenario.NodeLeader})
	}
	simulateScenario(t, s)
}

// P1, P5, P8.
func TestRepeatedShortPausesOfLeadersDelayNothing(t *testing.T) {
	slow.SkipIfShort(t)
	simulateLeaderPauses(t, 1.5, 2)
}
