//go:build knownissues

package simulation

import (
	"slices"
	"testing"
	"time"
)

// P3: the two servers are connected from the heal on.
func TestStreamJustAfterAHealListsNoLeaver(t *testing.T) {
	simulateRoom(t, 2, func(f *fixture) {
		leaver := f.join(serverB, "leaver")
		f.waitUntil(5*time.Second, f.verifyCall(f.join(serverA, "a"), leaver))
		f.cutServer(serverB)
		leaver.hangUp()
		time.Sleep(6 * time.Second)
		f.Network.HealAll()
		if slices.Contains(f.listWatchedDevices(serverA), "leaver") {
			f.Error("the new stream lists the leaver")
		}
	})
}
