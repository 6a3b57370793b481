package simulation

import (
	"testing"
	"time"
)

func TestEventOfAnAcceptedLossStopsNoLaterStart(t *testing.T) {
	const nonMirror = 4
	for name, isRolledBack := range map[string]bool{"plain restart": false, "another rollback": true} {
		t.Run(name, func(t *testing.T) {
			simulateRoom(t, 5, func(f *fixture) {
				f.join(nonMirror, "observer")
				time.Sleep(time.Second)
				f.Servers[serverC].CutPower()
				f.Servers[serverD].CutPower()
				f.join(serverA, "lost").hangUp()
				time.Sleep(time.Second)
				f.Servers[nonMirror].CutPower()
				f.Servers[serverB].CutPower()
				f.restartServer(serverA, (*Server).WipeData)
				f.requireNoError(f.Servers[serverC].Start())
				f.requireNoError(f.Servers[serverD].Start())
				f.waitUntil(10*time.Second, f.verifyWaitForMirror(serverB))
				f.acceptLoss(serverA, serverB)
				f.requireNoError(f.Servers[serverA].WaitUntilReady(10 * time.Second))
				time.Sleep(time.Minute)
				f.requireNoError(f.Servers[serverA].CopyData(0))
				f.Servers[serverA].CutPower()
				f.requireNoError(f.Servers[nonMirror].Start())
				time.Sleep(10 * time.Second)
				f.requireNoError(f.Servers[serverA].Start())
				time.Sleep(10 * time.Second)
				f.requireNoError(f.Servers[serverA].WaitUntilReady(time.Second))
				if isRolledBack {
					// Only the server of the room can show this one, and it returns the older events first.
					f.Servers[serverC].CutPower()
					f.Servers[serverD].CutPower()
					f.join(serverA, "newer").hangUp()
					time.Sleep(time.Second)
					f.Servers[serverA].CutPower()
					f.requireNoError(f.Servers[serverC].Start())
					f.requireNoError(f.Servers[serverD].Start())
					f.restartServer(serverA, restoreFirstCopy)
					f.waitUntil(10*time.Second, f.verifyWaitForMirror(serverB))
					f.requireThroughout(time.Minute, f.verifyWaitForMirror(serverB))
				}
			})
		})
	}
}
