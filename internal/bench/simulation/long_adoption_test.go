package simulation

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/limits"
)

// P2: the lease is not yet urgent at the takeover.
func TestLeaseFiresInTimeDuringALongAdoption(t *testing.T) {
	simulateNodesWith(t, Options{AdoptionDelay: 20 * time.Second}, func(f *nodeFixture) {
		f.devices[0].host.PowerOff() // No resume on another node may need the room.
		time.Sleep(limits.MaxSilence)
		getStayDuration := f.startVanishingDevice(1, "vanished")
		time.Sleep(13 * time.Second)
		f.nodes[0].CutPower()
		f.requireStayWithinLimits("vanished", getStayDuration())
	})
}

// P2: the renewal is not yet urgent at the takeover.
func TestEntryOfALostServerExpiresInTimeDuringALongAdoption(t *testing.T) {
	simulateNodesWith(t, Options{AdoptionDelay: time.Minute}, func(f *nodeFixture) {
		f.devices[0].hangUp() // No device is on the leader, so no resume needs the room.
		time.Sleep(limits.MaxSilence)
		f.Servers[serverB].CutPower()
		time.Sleep(10 * time.Second)
		f.nodes[0].CutPower()
		f.waitUntil(limits.EntryTTL-8*time.Second, func() error {
			if slices.Contains(f.devices[1].listRoster(), "b") {
				return errors.New("the roster of a1 still lists b")
			}
			return nil
		})
	})
}
