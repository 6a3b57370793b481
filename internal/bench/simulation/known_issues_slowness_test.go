//go:build knownissues

package simulation

import "testing"

// A change of the generator can make these seeds pass. Replace such a seed by another one that fails in the same way.

func TestStartBesideADistantMirrorServesRostersInTime(t *testing.T) {
	simulateSlowSeed(t, 6295, WithinCapacity)
	simulateSlowSeed(t, 10613, WithinCapacity)
}

func TestSlowEventLoopKeepsUpWithItsPeers(t *testing.T) {
	simulateSlowSeed(t, 7769, BeyondCapacity)
}

func TestJoinsInTheLeastWindowsCompleteInTime(t *testing.T) {
	simulateSlowSeed(t, 4000, BeyondCapacity)
}

func TestResumesOnASlowCoreCompleteInTime(t *testing.T) {
	simulateSlowSeed(t, 300479, BeyondCapacity)
}
