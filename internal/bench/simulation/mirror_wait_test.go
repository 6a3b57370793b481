package simulation

import (
	"testing"
	"time"
)

// P8: the join has waited for a mirror under the lost leader.
func TestFailoverDoesNotRestartTheWaitOfAJoinForAMirror(t *testing.T) {
	for _, crashDelay := range []time.Duration{3 * time.Second, 5 * time.Second, 5900 * time.Millisecond} {
		t.Run(crashDelay.String(), func(t *testing.T) {
			simulateNodes(t, func(f *nodeFixture) {
				for _, node := range f.nodes {
					for _, peer := range f.Servers[serverB:] {
						f.Network.Cut(node.Name, peer.Name)
					}
				}
				requestedAt, joiner := time.Now(), f.startDevice(deviceOptions{nodeIndex: 1, id: "joiner"})
				time.Sleep(crashDelay)
				f.nodes[0].Crash()
				joiner.waitJoined()
				if elapsed := time.Since(requestedAt); elapsed > 10*time.Second {
					f.Errorf("the join took %v, expected at most 10s", elapsed)
				}
			})
		})
	}
}
