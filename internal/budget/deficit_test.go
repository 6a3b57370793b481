package budget

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rollcall/rollcall/internal/platform/clock"
	"github.com/rollcall/rollcall/internal/platform/cpu"
)

// The process has a backlog in the first half of every 4 s until shortageDuration, and an unknown capacity.
func TestJoinsWaitBetweenRecurringShortagesOfCPUTime(t *testing.T) {
	for name, test := range map[string]struct {
		deviceCount, packetsPerMeasurement int
		shortageDuration, joinDelay        time.Duration
		expectsAdmission                   bool
	}{
		"recurring shortage":    {2000, 100, 30 * time.Second, time.Second, false},
		"after the shortage":    {2000, 100, 30 * time.Second, 9 * time.Second, true},
		"one failover":          {2000, 100, 6 * time.Second, time.Second, true},
		"few devices":           {minRate, 10, 30 * time.Second, time.Second, true},
		"packets for every one": {300, 1000, 30 * time.Second, time.Second, true},
	} {
		synctest.Test(t, func(t *testing.T) {
			var b *Budget
			startedAt := time.Now()
			b = New(Options{Clock: clock.NewRuntime(), WaitForBacklog: func() {
				b.Spend(test.packetsPerMeasurement)
				if elapsed := time.Since(startedAt); elapsed < test.shortageDuration && elapsed%(4*time.Second) < 2*time.Second {
					time.Sleep(2 * maxBacklog)
				}
			}})
			b.SetDeviceCount(test.deviceCount, 0)
			go b.Run(t.Context())
			time.Sleep(test.shortageDuration + test.joinDelay)
			var count atomic.Int64
			countAdmissions(b, Join, time.Second, &count)
			if isAdmitted := count.Load() > 0; isAdmitted != test.expectsAdmission {
				t.Errorf("%s: %d joins were admitted, and expectsAdmission is %t", name, count.Load(), test.expectsAdmission)
			}
		})
	}
}

// The process has one core and 300 quiet devices, and a backlog of 2*maxBacklog for stallDuration in every 4 s.
func TestRecurringStallsBlockJoinsOnlyWithoutIdleTime(t *testing.T) {
	for name, test := range map[string]struct {
		load                        float64
		stallDuration, otherBacklog time.Duration
		expectsAdmission            bool
	}{
		"short stalls":   {0.03, time.Second, 0, true},
		"long stalls":    {0.03, 2 * time.Second, 0, true},
		"moderate load":  {0.4, time.Second, 0, true},
		"contended core": {0.1, time.Second, 2 * minCountedDelay, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			startedAt := time.Now()
			b := New(Options{Clock: clock.NewRuntime(), WaitForBacklog: func() {
				backlog := test.otherBacklog
				if time.Since(startedAt)%(4*time.Second) < test.stallDuration {
					backlog = 2 * maxBacklog
				}
				_ = clock.NewRuntime().Sleep(t.Context(), backlog)
			}, ReadCPUUsage: func() cpu.Usage {
				return cpu.Usage{Time: time.Duration(test.load * float64(time.Since(startedAt))), Capacity: 1}
			}})
			b.SetDeviceCount(300, 0)
			go b.Run(t.Context())
			time.Sleep(31 * time.Second)
			var count atomic.Int64
			countAdmissions(b, Join, time.Second, &count)
			if isAdmitted := count.Load() > 0; isAdmitted != test.expectsAdmission {
				t.Errorf("%s: %d joins were admitted, and expectsAdmission is %t", name, count.Load(), test.expectsAdmission)
			}
		})
	}
}
