package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/limits"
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

// P3, P4: only mirror C has the join. Server A refuses its resume, and gets the record from C later.
func TestLateRecordsReviveNoMembershipWhoseResumeWasRefused(t *testing.T) {
	verifyLateRecordOfAJoin(t, limits.LeaseDelay)
}

// P3, P6: the lease is proven, so server A restores the join instead.
func TestLateRecordsAddNoMembershipBesideARestoredOne(t *testing.T) { verifyLateRecordOfAJoin(t, 0) }

func verifyLateRecordOfAJoin(t *testing.T, outage time.Duration) {
	simulateRoom(t, 3, func(f *fixture) {
		a := f.join(serverA, "a")
		time.Sleep(time.Second)
		f.requireNoError(f.Servers[serverA].CopyData(0))
		f.cutServer(serverB)
		lost := f.join(serverA, "lost")
		lostID := lost.GetMembershipID()
		f.restartServer(serverA, func(s *Server) error {
			time.Sleep(outage)
			f.Network.HealAll()
			f.cutServer(serverC)
			return restoreFirstCopy(s)
		})
		time.Sleep(20 * time.Second)
		if hasRejoined := lost.GetMembershipID() != lostID; hasRejoined != (outage > 0) {
			f.Fatalf("hasRejoined is %t after an outage of %v", hasRejoined, outage)
		}
		f.Network.HealAll()
		f.requireThroughout(limits.ConvergenceTimeout, func() error {
			if roster := a.listRoster(); !slices.Equal(roster, []string{"a", "lost"}) {
				return fmt.Errorf("the roster of device a is %v, expected one membership of each device", roster)
			}
			return nil
		})
		f.requireNoError(f.verifyCall(a, lost)())
	})
}
