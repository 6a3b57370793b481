package simulation

import (
	"testing"

	"github.com/rollcall/rollcall/test/slow"
)

// P8: the senders rotate just as the leader is lost.
func TestLargeCallWithOneLeaveMissesNoFrameInAFailover(t *testing.T) {
	slow.SkipIfShort(t)
	simulateScenarioFile(t, `{"seed": 1, "duration_s": 35, "servers": {"count": 2, "node_counts": [3]},
		"call_groups": [{"count": 1, "devices": 132, "servers": [0, 1], "phases": [
			{"at_s": 0, "action": "join", "over_s": 2}, {"at_s": 14, "action": "leave", "count": 1}]}],
		"faults": [{"at_s": 20, "kind": "kill", "servers": [0], "node": "leader", "for_s": 5}]}`)
}
