package simulation

import (
	"context"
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

// P8: the deadline of the join's receipt falls into the second election.
func TestSeriesOfFailoversDoesNotRestartTheWaitOfAJoinForAMirror(t *testing.T) {
	simulateNodes(t, func(f *nodeFixture) {
		for _, node := range f.nodes {
			for _, peer := range f.Servers[serverB:] {
				f.Network.Cut(node.Name, peer.Name)
			}
		}
		requestedAt, joiner := time.Now(), f.startDevice(deviceOptions{nodeIndex: 1, id: "joiner"})
		for _, crashDelay := range []time.Duration{3 * time.Second, 9200 * time.Millisecond} {
			time.Sleep(time.Until(requestedAt.Add(crashDelay)))
			f.restartLeader()
		}
		ctx, cancel := context.WithTimeout(f.Context(), 30*time.Second)
		defer cancel()
		_, err := joiner.WaitJoined(ctx)
		f.requireNoError(err)
		// The limit allows 4 s for the last failover, so only another wait for a mirror exceeds it.
		if elapsed := time.Since(requestedAt); elapsed > 13200*time.Millisecond {
			f.Errorf("the join took %v, expected at most 13.2s", elapsed)
		}
	})
}
