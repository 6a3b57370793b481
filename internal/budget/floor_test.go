package budget

import (
	"testing"
	"time"
)

func TestLastingHeavyLossTakesTheRateBelowTheFloorUntilItEnds(t *testing.T) {
	c := newController(0)
	c.floor = 3000
	for _, phase := range []struct {
		lossShare                        float64
		duration                         time.Duration
		minExpectedRate, maxExpectedRate float64
	}{
		{0.6, 2500 * time.Millisecond, c.floor, c.floor},
		{0.6, 3 * time.Second, c.floor / maxFloorDivisor, c.floor / maxFloorDivisor},
		{0, 3 * time.Second, c.floor, maxRate},
	} {
		for range phase.duration / measurementInterval {
			c.observeMeasurement(measurement{spentRate: c.rate, lossShare: phase.lossShare})
		}
		if c.rate < phase.minExpectedRate || c.rate > phase.maxExpectedRate {
			t.Errorf("the rate is %.0f after the phase %+v", c.rate, phase)
		}
	}
}
