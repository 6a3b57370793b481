//go:build knownissues

package simulation

import "testing"

// P1, P5, P8: each pause exceeds the extended election timeout.
func TestRepeatedLongPausesOfLeadersDelayNothing(t *testing.T) { simulateLeaderPauses(t, 2, 2.1) }
