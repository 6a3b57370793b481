//go:build knownissues

package simulation

import "testing"

// The case "no step" passes.
func TestDelayedJoinUndoesNoHangUpAfterAClockStepAndARestart(t *testing.T) {
	runClockStepCases(t, func(f *fixture) { f.restartServer(serverB, nil) })
}
