package driver

import (
	"testing"
	"time"
)

func TestDelayIsMeasuredAgainstTheFastestChange(t *testing.T) {
	const serverStart = int64(3600e6)
	var estimator delayEstimator
	for _, test := range []struct {
		now       time.Duration
		changedAt int64
		expected  time.Duration
	}{
		{2 * time.Second, serverStart + 1e6, 0},
		{3 * time.Second, serverStart + 3e6, 0},
		{11 * time.Second, serverStart + 4e6, 7 * time.Second},
		{12 * time.Second, 0, 0},
	} {
		if actual := estimator.estimateDelay(test.now, test.changedAt); actual != test.expected {
			t.Errorf("the change that arrived at %v has the delay %v, expected %v", test.now, actual, test.expected)
		}
	}
}
