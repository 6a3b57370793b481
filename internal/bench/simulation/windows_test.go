package simulation

import (
	"testing"

	"github.com/rollcall/rollcall/internal/bench/scenario"
)

// A join on a server of three nodes waits for a commit, and so for a round trip between them.
func TestWindowsAndNodeRoundTrip(t *testing.T) {
	s, err := scenario.Parse([]byte(`{"seed": 1, "duration_s": 12, "servers": {"count": 1, "node_counts": [3]}, "network": {"node_round_trip_ms": 60},
		"windows": [{"name": "early", "from_s": 1, "to_s": 4}, {"name": "both", "from_s": 1, "to_s": 7}],
		"call_groups": [{"count": 1, "devices": 9, "phases": [
			{"at_s": 1, "action": "join", "count": 2}, {"at_s": 4, "action": "join", "count": 3}, {"at_s": 7, "action": "join", "count": 4}]}]}`))
	if err != nil {
		t.Fatal(err)
	}
	simulate(t, Options{Seed: s.Seed, ServerCount: s.Servers.Count, NodeCounts: s.Servers.NodeCounts}, func(f *fixture) {
		result, err := f.Play(f.Context(), s)
		f.requireNoError(err)
		windows := result.MergeChecks().Windows
		for name, expectedCount := range map[string]int64{"early": 2, "both": 5, scenario.RestWindowName: 4} {
			if windows[name] == nil {
				f.Fatalf("window %s has no sample", name)
			}
			if joins := windows[name].JoinToDecrypt.Summarize(); joins.Count != expectedCount || joins.P50 < float64(s.Network.NodeRoundTrip) {
				f.Errorf("window %s has %d joins with a median of %g ms, expected %d of at least %g ms", name, joins.Count, joins.P50, expectedCount, s.Network.NodeRoundTrip)
			}
		}
	})
}
