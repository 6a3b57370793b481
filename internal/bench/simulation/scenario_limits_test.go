package simulation

import "testing"

// The default of max_devices_per_user is 32.
func TestScenarioAboveADefaultLimitHasNoRefusedJoin(t *testing.T) {
	simulateScenarioFile(t, `{"name": "one-user", "seed": 1, "duration_s": 20, "servers": {"count": 1}, "call_groups": [
		{"name": "call", "count": 1, "devices": 34, "devices_per_user": 34, "servers_per_call": 1, "sender_fraction": 0.05,
		 "phases": [{"at_s": 0, "action": "join", "over_s": 2}]}]}`)
}
