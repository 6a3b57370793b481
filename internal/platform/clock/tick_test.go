package clock_test

import (
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/platform/clock"
)

func TestNextTickIsTheNextMultipleAndSkipsAnImminentOne(t *testing.T) {
	const interval = 100 * time.Millisecond
	for elapsed, expected := range map[time.Duration]time.Duration{
		0:                           interval,
		37 * time.Millisecond:       interval,
		interval - time.Microsecond: 2 * interval,
		interval:                    2 * interval,
		250 * time.Millisecond:      3 * interval,
	} {
		if actual := clock.GetNextTick(clock.Epoch.Add(elapsed), interval).Sub(clock.Epoch); actual != expected {
			t.Errorf("the tick after %v is at %v, expected %v", elapsed, actual, expected)
		}
	}
}
