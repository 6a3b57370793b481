//go:build knownissues

package retention

import (
	"testing"
	"time"
)

// D2: the counted time lacks a downtime of 80 days when it dates the arrival.
func TestFirstPeerCorrectsAnArrivalThatLacksADowntime(t *testing.T) {
	verifyArrivalAfterFirstPeer(t, -80*24*time.Hour, time.Second)
}
