package server

import (
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/platform/clock"
)

func TestOnlyACoreWithoutProgressIsStalled(t *testing.T) {
	for stepsPerPoll, expected := range []time.Duration{stallTimeout, time.Minute} {
		var detector stallDetector
		var probeWait time.Duration
		for progressCount := uint64(1); probeWait < time.Minute && !detector.observeWaits(clock.Epoch.Add(probeWait), probeWait, 0, progressCount); progressCount += uint64(stepsPerPoll) {
			probeWait += nodePollInterval
		}
		if probeWait != expected {
			t.Errorf("with %d steps in each poll, the node is not stalled for %v, expected %v", stepsPerPoll, probeWait, expected)
		}
	}
}
