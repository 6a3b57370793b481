package server

import (
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/platform/clock"
)

func TestCoreThatMakesProgressIsReplacedLater(t *testing.T) {
	for stepsPerPoll, expected := range []time.Duration{stallTimeout, repeatedStallTimeout} {
		var detector stallDetector
		var probeWait time.Duration
		for progressCount := uint64(1); !detector.observeWaits(clock.Epoch.Add(probeWait), probeWait, 0, progressCount); progressCount += uint64(stepsPerPoll) {
			probeWait += nodePollInterval
		}
		if probeWait != expected {
			t.Errorf("with %d steps in each poll, the node is stalled after %v, expected %v", stepsPerPoll, probeWait, expected)
		}
	}
}
