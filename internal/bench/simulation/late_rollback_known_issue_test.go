//go:build knownissues

package simulation

import (
	"testing"
	"time"
)

// The server learns of its rollback while it serves, and starts a new run to wait for the other mirror.
func TestLateEvidenceOfARollbackEndsNoRunningLease(t *testing.T) {
	simulateRoom(t, 3, func(f *fixture) {
		f.requireNoError(f.Servers[serverA].CopyData(0))
		f.suspendUser("suspended")
		time.Sleep(time.Second)
		f.Servers[serverB].CutPower()
		f.Servers[serverC].CutPower()
		f.restartServer(serverA, restoreFirstCopy)
		time.Sleep(time.Minute)
		// Its join starts the lease, so the gap is under 15 s.
		offline := f.join(serverA, "offline")
		offline.disconnect()
		f.requireNoError(f.Servers[serverC].Start())
		time.Sleep(3 * time.Second)
		f.requireNoError(f.Servers[serverB].Start())
		time.Sleep(9 * time.Second)
		f.Network.HealAll()
		f.waitUntil(10*time.Second, f.verifyCall(offline))
		f.requireSameMembership(offline)
	})
}

func TestRolledBackServerWaitsForMirrorsBehindADistantRelay(t *testing.T) {
	simulateRoom(t, 6, func(f *fixture) { f.rollBackBehindRelay(940*time.Millisecond, defaultRoundTrip) })
}
