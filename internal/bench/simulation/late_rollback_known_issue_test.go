//go:build knownissues

package simulation

import (
	"testing"
	"time"
)

func TestRolledBackServerWaitsForOneMirrorBehindADistantRelay(t *testing.T) {
	simulateRoom(t, 6, func(f *fixture) { f.rollBackBehindAnIdleRelay(900 * time.Millisecond) })
}
