//go:build knownissues

package simulation

import (
	"testing"
	"time"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// requireLockoutAfterHeal requires P4 for a device whose leave was recorded before leftAt.
func (f *fixture) requireLockoutAfterHeal(departed, sender *device, leftAt time.Time) {
	f.Helper()
	departedID := departed.GetMembershipID()
	f.Network.HealAll()
	time.Sleep(time.Until(leftAt.Add(15 * time.Second)))
	f.requireThroughout(20*time.Second, func() error {
		if err := departed.verifyLockout(sender); departed.GetMembershipID() == departedID {
			return err
		}
		return nil // The device has rejoined, and may decrypt again.
	})
}

// P4: the snapshot has all that the mirrors have, and the reboot clears the marker.
func TestSnapshotFromBeforeACutRevivesNoMembership(t *testing.T) {
	simulateRoom(t, 3, func(f *fixture) {
		departed, b := f.join(serverA, "departed"), f.join(serverB, "b")
		f.waitUntil(10*time.Second, f.verifyCall(departed, b))
		f.cutServer(serverA)
		f.requireNoError(f.Servers[serverA].CopyData(0))
		departed.disconnect()
		time.Sleep(limits.LeaseDelay + time.Second)
		if _, leaveCounts := f.countCallEvents(); leaveCounts["departed"] != 1 {
			f.Fatalf("the device has %d leaves, expected 1", leaveCounts["departed"])
		}
		f.restartServer(serverA, restoreFirstCopy)
		f.requireLockoutAfterHeal(departed, b, time.Now())
	})
}

// Only a stopped server has the update, and the rebooted one must list the member before its device resumes.
func TestSnapshotUndoesNoUpdate(t *testing.T) {
	simulateRoom(t, 3, func(f *fixture) {
		a, updater := f.join(serverA, "a"), f.join(serverA, "updater")
		f.leaveOnlyCopyOnServerB(func() {
			_, err := updater.Update(f.Context(), true, []byte("new"))
			f.requireNoError(err)
			time.Sleep(time.Second)
			updater.disconnect()
		})
		time.Sleep(limits.ResumeGrace)
		if count := a.countChanges(client.MemberUpdated, "updater"); count != 1 {
			f.Errorf("the member has had %d updates, expected 1", count)
		}
	})
}

// P6, if a disk loss counts as a restart.
func TestDiskLossWithALongOutageEndsNoMembership(t *testing.T) {
	simulateRoom(t, 3, func(f *fixture) {
		a := f.join(serverA, "a")
		f.restartServer(serverA, func(s *Server) error { time.Sleep(limits.LeaseDelay); return s.WipeData() })
		time.Sleep(limits.LeaseDelay)
		f.requireSameMembership(a)
	})
}

// P4: the server knows of its loss, but is back so soon that the removed device can prove a running lease.
func TestShortOutageWithADiskLossRevivesNoRemovedMembership(t *testing.T) {
	simulateRoom(t, 3, func(f *fixture) {
		departed, b := f.join(serverA, "departed"), f.join(serverB, "b")
		f.waitUntil(10*time.Second, f.verifyCall(departed, b))
		f.cutServer(serverA)
		departed.disconnect()
		_, err := f.newRoomClient(serverA, creatorName).RemoveFromCall(f.Context(), &pb.RemoveFromCallRequest{RoomId: f.roomID, UserId: f.formatUserID(serverA, "departed")})
		f.requireNoError(err)
		f.restartServer(serverA, (*Server).WipeData)
		f.requireLockoutAfterHeal(departed, b, time.Now())
	})
}
