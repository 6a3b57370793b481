package simulation

import (
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/bench/check"
	"github.com/rollcall/rollcall/internal/bench/scenario"
)

// The loop has 40 iterations a second, and the five peers send about 12 messages.
func TestSlowEventLoopKeepsEveryPromiseBesideFivePeers(t *testing.T) {
	s, err := scenario.Parse([]byte(`{
		"seed": 1, "duration_s": 70, "servers": {"count": 6}, "network": {"round_trip_ms": 40},
		"call_groups": [{"name": "call", "count": 3, "devices": 12, "servers": [0, 1, 2, 3, 4, 5], "phases": [
			{"at_s": 0, "action": "join", "over_s": 5},
			{"at_s": 10, "action": "churn", "mean_stay_s": 90, "over_s": 50}]}]}`))
	if err != nil {
		t.Fatal(err)
	}
	simulate(t, Options{Seed: s.Seed, ServerCount: s.Servers.Count, Scenario: s}, func(f *fixture) {
		f.OnStart = func(*check.Timeline) {
			go f.InjectSlowFaults(f.Context(), []SlowFault{{At: 10, For: 55, Server: 3, Slowness: Slowness{IterationDuration: 25 * time.Millisecond}}})
		}
		f.verifyScenario(s)
	})
}

// The joins take the core 30 s, and most get several equal retry hints. The checker must see each, or it takes the overload for over.
func TestShedJoinsOfALongStormAreNotLate(t *testing.T) {
	s, err := scenario.Parse([]byte(`{"seed": 1, "duration_s": 50, "servers": {"count": 1},
		"call_groups": [{"count": 60, "devices": 2, "phases": [{"at_s": 2, "action": "join", "over_s": 1}]}]}`))
	if err != nil {
		t.Fatal(err)
	}
	simulate(t, Options{Seed: s.Seed, ServerCount: s.Servers.Count, Scenario: s}, func(f *fixture) {
		defer f.Servers[serverA].BeginSlowness(Slowness{JoinDuration: 250 * time.Millisecond})()
		f.verifyScenario(s)
	})
}
