//go:build knownissues

package simulation

import (
	"testing"
	"time"
)

func TestRolledBackServerWaitsForOneMirrorBehindAnIdleRelay(t *testing.T) {
	simulateRoom(t, 6, func(f *fixture) {
		time.Sleep(3 * time.Minute) // The links that no server needs have closed.
		for _, linked := range []int{serverB, 4, 5} {
			f.Network.Cut(f.Servers[linked].Name, f.Servers[serverC].Name)
		}
		f.rollBackBesideAStaleMirror(defaultRoundTrip)
	})
}
