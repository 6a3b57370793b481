package clock

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestAfterFuncRunsUnlessStopped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, source := range []Clock{NewRuntime(), struct{ Clock }{NewRuntime()}} {
			start, runs := time.Now(), make(chan time.Duration, 4)
			run := func() { runs <- time.Since(start) }
			AfterFunc(source, time.Second, run)()
			AfterFunc(source, 2*time.Second, run)
			time.Sleep(time.Minute)
			if len(runs) != 1 || <-runs != 2*time.Second {
				t.Errorf("%T: expected one run, after 2s", source)
			}
		}
	})
}
