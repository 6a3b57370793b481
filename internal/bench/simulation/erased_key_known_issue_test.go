//go:build knownissues

package simulation

import "testing"

func TestErasedKeyReturnsAfterARebootBesideWipedMirrors(t *testing.T) {
	requireErasedKeyWithinTheAllowance(t, func(f *fixture) {
		f.stopServers(serverA)
		for _, mirror := range []int{serverB, serverC, serverD} {
			f.restartServer(mirror, (*Server).WipeData)
		}
	})
}
