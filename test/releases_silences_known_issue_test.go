//go:build knownissues

package test

import "testing"

func TestRelease04AppliesItsOwnSilenceThatADemotedModeratorLifted(t *testing.T) {
	north, south, roomID := startMixedHall(t)
	south.installRelease(executable)
	requireRestoredSilence(t, north, south, roomID)
}
