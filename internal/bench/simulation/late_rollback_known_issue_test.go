//go:build knownissues

package simulation

import (
	"testing"
	"time"
)

func TestRolledBackServerWaitsForMirrorsBehindADistantRelay(t *testing.T) {
	simulateRoom(t, 6, func(f *fixture) { f.rollBackBehindRelay(940*time.Millisecond, defaultRoundTrip) })
}
