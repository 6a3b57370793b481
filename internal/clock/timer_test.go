package clock

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestTimerRunsOnceAtTheLatestReset(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, source := range []Clock{NewRuntime(), struct{ Clock }{NewRuntime()}} {
			start, runs := time.Now(), make(chan time.Duration, 4)
			timer := NewTimer(source, func() { runs <- time.Since(start) })
			timer.Reset(time.Second)
			timer.Reset(2 * time.Second)
			time.Sleep(time.Minute)
			timer.Reset(time.Second)
			timer.Stop()
			time.Sleep(time.Minute)
			if len(runs) != 1 || <-runs != 2*time.Second {
				t.Errorf("%T: expected one run, after 2s", source)
			}
		}
	})
}
