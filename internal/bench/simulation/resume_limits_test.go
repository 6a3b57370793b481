//go:build knownissues

package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/limits"
)

// P6: as behind one proxy.
func TestDeviceWithoutAResumeMarkKeepsItsMembershipAtTheAddressOfJoiners(t *testing.T) {
	simulateRoom(t, 1, func(f *fixture) { f.verifyUnmarkedResumesInAnOverload(joinersHostName) })
}

// P2: the device's 30 s end within the series.
func TestLongSeriesOfFailoversExtendsNoLease(t *testing.T) {
	simulateNodes(t, func(f *nodeFixture) { f.verifyFailoverSeries(limits.LeaseDelay-3*time.Second, 15*time.Second) })
}

// P6, P8: only the node that is lost last has the keep-alives of its devices.
func TestLongSeriesOfFailoversEndsNoLiveMembership(t *testing.T) {
	// Election timeouts are random, and about one series in ten ends no membership.
	for _, duration := range []time.Duration{22 * time.Second, 23 * time.Second, 24 * time.Second, 25 * time.Second} {
		t.Run(duration.String(), func(t *testing.T) {
			simulateNodes(t, func(f *nodeFixture) {
				// Each node gets keep-alives at every phase of their interval.
				const deviceCount = 24
				for index := range deviceCount {
					f.devices = append(f.devices, f.joinNode(index%len(f.nodes), fmt.Sprint("member", index)))
					time.Sleep(limits.KeepAliveInterval / deviceCount)
				}
				f.runFailoverSeries(0, duration).CutPower()
				time.Sleep(limits.LeaseDelay)
				f.requireSameMembership(f.devices...)
			})
		})
	}
}
