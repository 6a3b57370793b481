//go:build knownissues

package simulation

import (
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/bench/scenario"
)

// P5, P8: the senders of a large call rotate 4 to 9 s after a leave. Slow fsyncs stand for the takeover of a large server.
func TestKeysThatAreDrawnDuringASlowFailoverArriveInTime(t *testing.T) {
	s, err := scenario.Parse([]byte(`{"seed": 1, "duration_s": 48, "measure_from_s": 25,
		"servers": {"count": 2, "node_counts": [3]}, "network": {"round_trip_ms": 40},
		"call_groups": [{"count": 1, "devices": 150, "servers": [0, 1], "frames_per_s": 2,
			"phases": [{"at_s": 0, "action": "join", "over_s": 5}, {"at_s": 24, "action": "leave", "fraction": 0.02}]}],
		"faults": [{"at_s": 32.2, "kind": "pause", "servers": [0], "node": "leader", "for_s": 8}]}`))
	if err != nil {
		t.Fatal(err)
	}
	simulate(t, Options{Seed: s.Seed, ServerCount: s.Servers.Count, NodeCounts: s.Servers.NodeCounts}, func(f *fixture) {
		time.AfterFunc(s.Faults[0].At.ToDuration(), func() {
			for _, node := range f.Servers[serverA].Nodes {
				time.AfterFunc(7*time.Second, node.BeginDiskFault(DiskFault{SyncDelay: time.Second}))
			}
		})
		f.verifyScenario(s)
	})
}

// P1, P5, P8: each pause exceeds the extended election timeout.
func TestRepeatedLongPausesOfLeadersDelayNothing(t *testing.T) { simulateLeaderPauses(t, 2, 2.1) }
