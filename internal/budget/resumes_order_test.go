package budget

import (
	"testing"
	"testing/synctest"
	"time"
)

// P8: the devices of a lost node must resume within 10 s, while the rotations of their calls keep the queue of keys busy.
func TestLateResumesTakeTheSlackOfKeys(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const rate, keysPerTick, tickCount, tick = 1000, 80, 60, 100 * time.Millisecond
		r := newRecorder(rate)
		r.submitTasks(Resume, 3*rate)
		for range tickCount {
			r.submitTasks(Key, keysPerTick)
			time.Sleep(tick)
		}
		if count := len(r.listTimes(Resume)); count < 1800 {
			t.Errorf("%d resumes ran in 6 s, expected at least 1800, where their minimum share gives 1200", count)
		}
		for index, ranAt := range r.listTimes(Key) {
			if wait := ranAt - time.Duration(index/keysPerTick)*tick; wait > MaxPace+2*tick {
				t.Fatalf("key %d waited %v, expected about %v at most", index, wait, MaxPace)
			}
		}
	})
}
