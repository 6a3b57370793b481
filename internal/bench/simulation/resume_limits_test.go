//go:build knownissues

package simulation

import "testing"

// P6: as behind one proxy.
func TestDeviceWithoutAResumeMarkKeepsItsMembershipAtTheAddressOfJoiners(t *testing.T) {
	simulateRoom(t, 1, func(f *fixture) { f.verifyUnmarkedResumesInAnOverload(joinersHostName, 7) })
}
