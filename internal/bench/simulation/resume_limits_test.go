//go:build knownissues

package simulation

import (
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/limits"
)

// P6: as behind one proxy.
func TestDeviceWithoutAResumeMarkKeepsItsMembershipAtTheAddressOfJoiners(t *testing.T) {
	simulateRoom(t, 1, func(f *fixture) { f.verifyUnmarkedResumesInAnOverload(joinersHostName, 7) })
}

// P2: the device's 30 s end within the series.
func TestLongSeriesOfFailoversExtendsNoLease(t *testing.T) {
	simulateNodes(t, func(f *nodeFixture) { f.verifyFailoverSeries(limits.LeaseDelay-3*time.Second, 15*time.Second) })
}
