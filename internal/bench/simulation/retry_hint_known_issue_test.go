//go:build knownissues

package simulation

import (
	"testing"
	"time"
)

// P5: no later dial takes the turn of one that has waited too long.
func TestJoinerOfABurstHasARosterOrARetryHintInTime(t *testing.T) {
	simulateRoom(t, 1, func(f *fixture) { f.verifyTimelyRetryHints(2 * time.Millisecond) })
}
