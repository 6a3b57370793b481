//go:build knownissues

package simulation

import "testing"

func TestRolledBackServerWaitsForAnUnreachableMirror(t *testing.T) {
	simulateRoom(t, 3, func(f *fixture) {
		f.Network.Cut(f.Servers[serverB].Name, f.Servers[serverC].Name)
		f.rollBackBesideAStaleMirror(defaultRoundTrip)
	})
}
