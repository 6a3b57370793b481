//go:build knownissues

package simulation

import (
	"testing"
	"time"
)

// P6: the gap is 12 s when the server stops, the outage lasts 9 s, and the device is back when the server is.
func TestOfflineDeviceKeepsItsMembershipThroughAShortDiskLoss(t *testing.T) {
	simulateRoom(t, 3, func(f *fixture) {
		home, offline := f.Servers[serverA], f.join(serverA, "offline")
		offline.disconnect()
		time.Sleep(12 * time.Second)
		home.CutPower()
		f.requireNoError(home.WipeData())
		time.Sleep(9 * time.Second)
		f.Network.HealAll()
		f.requireNoError(home.Start())
		f.waitUntil(10*time.Second, f.verifyCall(offline))
		f.requireSameMembership(offline)
	})
}
