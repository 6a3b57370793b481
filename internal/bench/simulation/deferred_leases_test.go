package simulation

import (
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/test/slow"
)

// P2: a lease fires only in an adopted room, and a large server needs 8 s to adopt all of them.
func TestLeaseInADeferredRoomFiresInTime(t *testing.T) {
	slow.SkipIfShort(t)
	t.Parallel()
	for _, silence := range []time.Duration{13 * time.Second, limits.LeaseDelay + 3*time.Second} {
		t.Run(silence.String(), func(t *testing.T) {
			simulateNodesWith(t, Options{AdoptionDelay: 8 * time.Second}, func(f *nodeFixture) {
				// No device is on the leader, so no resume needs the room.
				f.devices[0].host.PowerOff()
				time.Sleep(limits.MaxSilence)
				getStayDuration := f.startVanishingDevice(1, "vanished")
				if silence > limits.LeaseDelay {
					// The loss of a node extends the lease by limits.LossCredit.
					time.Sleep(time.Second)
					f.nodes[2].CutPower()
					time.Sleep(4 * time.Second)
					f.requireNoError(f.nodes[2].Start())
					silence -= 5 * time.Second
				}
				time.Sleep(silence)
				f.nodes[0].CutPower()
				f.requireStayWithinLimits("vanished", getStayDuration())
			})
		})
	}
}
