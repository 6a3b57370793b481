package simulation

import (
	"testing"
	"time"
)

// P1, P4: only serverB, which is down, has the suspension. A peer shows the rollback long after the start.
func TestLatePeerThatShowsARollbackMakesTheServerWait(t *testing.T) {
	const nonMirror = 4
	simulateRoom(t, 5, func(f *fixture) {
		f.join(nonMirror, "observer")
		f.join(serverA, "first").hangUp()
		time.Sleep(time.Second)
		f.Servers[serverC].Crash()
		f.Servers[serverD].Crash()
		f.requireNoError(f.Servers[serverA].CopyData(0))
		f.join(serverA, "lost").hangUp()
		f.requireSuspension("suspended", false)
		time.Sleep(time.Second)
		f.Servers[serverB].CutPower()
		f.Servers[nonMirror].Crash()
		f.restartServer(serverA, restoreFirstCopy)
		f.bootServers(serverC, serverD)
		time.Sleep(30 * time.Second)
		f.requireFirstDenialCount(0)

		f.requireNoError(f.Servers[nonMirror].Start())
		f.waitUntil(15*time.Second, f.verifyWaitForMirror(serverB))
		f.requireNoError(f.Servers[serverB].Start())
		f.requireFirstDenialCount(1)
	})
}
