//go:build knownissues

package keyring

import (
	"flag"
	"testing"
	"time"
)

var omitsTrigger = flag.Bool("omit-trigger", false, "run the control of a test, which must pass")

// The outage alone is short enough for every sender to keep its key.
func TestRotationDuringAnOutageLosesNoFrame(t *testing.T) {
	h := newLargeCall(t, 2000, 10, 7)
	h.startMeasuring()
	if !*omitsTrigger {
		h.removeMembers(1, 0, false)
	}
	h.advanceTime(6500 * time.Millisecond)
	for _, home := range h.servers {
		home.isDown = true
	}
	h.advanceTime(8 * time.Second)
	for _, sender := range h.sample[1:] {
		requireResult(t, h.sample[0], sender, h.federation, requireValue(sender.ring.Encrypt(h.now, nil)), nil)
	}
}
