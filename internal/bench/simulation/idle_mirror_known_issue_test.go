//go:build knownissues

package simulation

import "testing"

// P1, P4: the mirror's marker has only the position of its own log, which its old disk has too.
func TestRollbackOfAnIdleMirrorWithoutARebootLosesNoSuspension(t *testing.T) {
	simulateRoom(t, 3, func(f *fixture) { f.rollBackBesideIdleMirror((*Server).Crash) })
}
