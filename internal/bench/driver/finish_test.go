package driver

import (
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/bench/fault"
)

func TestOutagePostponesTheLeasesThatWereRunning(t *testing.T) {
	newOutage := func(start, end time.Duration) fault.Interval {
		return fault.Interval{Start: start * time.Second, End: end * time.Second}
	}
	for name, test := range map[string]struct {
		outages  []fault.Interval
		expected time.Duration
	}{
		"no outage":         {nil, 170 * time.Second},
		"old outage":        {[]fault.Interval{newOutage(100, 169)}, 170 * time.Second},
		"recent outage":     {[]fault.Interval{newOutage(160, 190)}, 130 * time.Second},
		"series of outages": {[]fault.Interval{newOutage(10, 20), newOutage(120, 135), newOutage(160, 190)}, 90 * time.Second},
	} {
		if actual := findEarliestRunningSilence(200*time.Second, test.outages); actual != test.expected {
			t.Errorf("%s: the time is %v, expected %v", name, actual, test.expected)
		}
	}
}
