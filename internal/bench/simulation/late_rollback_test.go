package simulation

import (
	"testing"
	"time"
)

// revealRollbackLate lets server A learn of its rollback while it serves, so that it starts a new run to wait for the
// other mirror. It returns a device that has been offline for 12 s, since just before that.
func (f *fixture) revealRollbackLate() *device {
	f.requireNoError(f.Servers[serverA].CopyData(0))
	f.suspendUser("suspended")
	time.Sleep(time.Second)
	f.Servers[serverB].CutPower()
	f.Servers[serverC].CutPower()
	f.restartServer(serverA, restoreFirstCopy)
	f.overrideWait(f.Servers[serverA])
	time.Sleep(time.Minute)
	// Its join starts the lease, so the gap is under 15 s.
	offline := f.join(serverA, "offline")
	offline.disconnect()
	f.requireNoError(f.Servers[serverC].Start())
	time.Sleep(3 * time.Second)
	f.requireNoError(f.Servers[serverB].Start())
	time.Sleep(9 * time.Second)
	return offline
}

func TestLateEvidenceOfARollbackEndsNoRunningLease(t *testing.T) {
	simulateRoom(t, 3, func(f *fixture) {
		offline := f.revealRollbackLate()
		f.Network.HealAll()
		f.waitUntil(10*time.Second, f.verifyCall(offline))
		f.requireSameMembership(offline)
	})
}

func TestLateEvidenceOfARollbackExtendsNoLease(t *testing.T) {
	simulateRoom(t, 3, func(f *fixture) {
		offline := f.revealRollbackLate()
		expiredID := offline.GetMembershipID()
		time.Sleep(9 * time.Second) // The lease has 8 s left.
		f.healAndRequireRejoin(offline, expiredID, f.join(serverA, "other"))
	})
}
