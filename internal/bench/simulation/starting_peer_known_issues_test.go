//go:build knownissues

package simulation

import (
	"slices"
	"testing"
	"time"
)

// P3: serverA is linked, but awaits its mirror serverB for longer than the paused server awaits serverA.
func TestPausedServerAwaitsTheLeavesOfAStartingPeer(t *testing.T) {
	simulate(t, Options{ServerCount: 3, NodeCounts: []int{3}, RoundTrip: 4 * time.Millisecond}, func(f *fixture) {
		f.createRoom()
		leaver := f.join(serverA, "leaver")
		f.waitUntil(2*time.Second, f.verifyCall(leaver, f.join(serverA, "a"), f.join(serverB, "b"), f.join(serverC, "c")))
		time.Sleep(6 * time.Second)
		f.requireNoError(f.Servers[serverC].Pause())
		time.Sleep(time.Second)
		leaver.hangUp()
		time.Sleep(8 * time.Second)
		f.Servers[serverB].Crash()
		for _, node := range f.Servers[serverA].Nodes {
			node.Crash()
		}
		time.Sleep(time.Second)
		for _, node := range f.Servers[serverA].Nodes {
			f.requireNoError(node.Start())
		}
		time.Sleep(1700 * time.Millisecond)
		f.requireNoError(f.Servers[serverC].Resume())
		if deviceIDs := f.listWatchedDevices(serverC); slices.Contains(deviceIDs, "leaver") {
			f.Errorf("a new stream adds the devices %v, expected no leaver", deviceIDs)
		}
	})
}
