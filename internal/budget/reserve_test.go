package budget

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rollcall/rollcall/internal/platform/clock"
	"github.com/rollcall/rollcall/internal/platform/cpu"
)

// fakeProcess has members that each use memberLoad cores for as long as they stay.
type fakeProcess struct {
	memberCount, capacityPercent atomic.Int64
	used                         time.Duration
}

const memberLoad = 50e-6

func (p *fakeProcess) getLoad() float64 { return float64(p.memberCount.Load()) * memberLoad }

func startProcess(t *testing.T, capacityPercent int64, backlog time.Duration) (*fakeProcess, *Budget) {
	p := &fakeProcess{}
	p.capacityPercent.Store(capacityPercent)
	var chargedCount int64
	waitForBacklog := func() { _ = clock.NewRuntime().Sleep(t.Context(), backlog) }
	b := New(Options{Clock: clock.NewRuntime(), WaitForBacklog: waitForBacklog, ReadCPUUsage: func() cpu.Usage {
		const joinTime = 2 * time.Millisecond
		memberCount := p.memberCount.Load()
		p.used += time.Duration(p.getLoad()*float64(measurementInterval+backlog)) + time.Duration(memberCount-chargedCount)*joinTime
		chargedCount = memberCount
		return cpu.Usage{Time: p.used, Capacity: float64(p.capacityPercent.Load()) / 100}
	}})
	go b.Run(t.Context())
	return p, b
}

// countAdmissions submits tasks of class one after another for duration.
func countAdmissions(b *Budget, class Class, duration time.Duration, count *atomic.Int64) {
	ctx, cancel := context.WithTimeout(context.Background(), duration)
	defer cancel()
	for b.Wait(ctx, class, 1) == nil && ctx.Err() == nil {
		count.Add(1)
		time.Sleep(time.Millisecond)
	}
	time.Sleep(2 * dispatchInterval)
}

func TestJoinsStopBeforeTheMembersUseAllCPUTimeAndFollowTheCapacity(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, b := startProcess(t, 20, minCountedDelay)
		countAdmissions(b, Join, 5*time.Minute, &p.memberCount)
		if share := p.getLoad() / 0.2; share < 0.6 || share > 0.72 || !b.GetStatus().IsCPUExhausted {
			t.Errorf("the members use %.2f of the capacity and the status is %+v, expected about 0.7 and an exhausted CPU", share, b.GetStatus())
		}
		p.capacityPercent.Store(400)
		time.Sleep(time.Second)
		var laterCount atomic.Int64
		countAdmissions(b, Join, time.Second, &laterCount)
		if laterCount.Load() < 1000 || b.IsCPUExhausted() {
			t.Errorf("%d of 1,000 joins passed after the capacity grew, and IsCPUExhausted is %t", laterCount.Load(), b.IsCPUExhausted())
		}
	})
}

func TestProcessThatKeepsUpAdmitsJoinsAtAnyUsage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, b := startProcess(t, 100, 0)
		p.memberCount.Store(1 / memberLoad)
		time.Sleep(time.Minute)
		if b.IsCPUExhausted() {
			t.Error("the CPU counts as exhausted, although no input waits")
		}
	})
}

func TestExhaustedCPUSlowsOnlyUnmarkedHandshakesAndOnlyWithoutAbsentDevices(t *testing.T) {
	for name, test := range map[string]struct {
		class                      Class
		absentCount, expectedCount int
	}{
		"unmarked":                 {Handshake, 0, 50},
		"unmarked after a restart": {Handshake, 10_000, 1000},
		"marked":                   {Resume, 0, 1000},
	} {
		synctest.Test(t, func(t *testing.T) {
			p, b := startProcess(t, 100, minCountedDelay)
			p.memberCount.Store(1 / memberLoad)
			b.SetDeviceCount(10_000, test.absentCount)
			time.Sleep(20 * time.Second)
			var count atomic.Int64
			countAdmissions(b, test.class, time.Second, &count)
			if actual := int(count.Load()); actual < test.expectedCount*8/10 || actual > test.expectedCount+1 {
				t.Errorf("%s: %d handshakes passed in 1 s, expected about %d", name, actual, test.expectedCount)
			}
		})
	}
}

// A starved process has the least rate, has no spare tokens, and dispatches late.
func TestRequestsKeepTheirShareOfAStarvedProcess(t *testing.T) {
	const dispatchDelay, duration = 300 * time.Millisecond, 6 * time.Second
	for name, test := range map[string]struct {
		shortage                 Shortage
		knownRate, expectedCount float64
	}{
		"no packet limit":         {CPUShortage, 0, 180},
		"an earlier packet limit": {CPUShortage, 1000, 45},
		"a present packet limit":  {PacketShortage, 1000, 9},
	} {
		synctest.Test(t, func(t *testing.T) {
			b := New(Options{Clock: clock.NewRuntime()})
			b.cpu.usage.Capacity, b.cpu.balance = 1, -maxCPUDebt
			b.controller.rate, b.controller.shortage, b.controller.knownRate = minRate, test.shortage, test.knownRate
			b.dispatcherCount = 1000 // The test is the only dispatcher.
			for range 1000 {
				b.Submit(Request, 4, waiter{t.Context(), make(chan struct{})}, b.options.Clock.Now())
			}
			admittedCount := 0.0
			for range duration / dispatchDelay {
				for time.Sleep(dispatchDelay); b.takeTask() != nil; {
					admittedCount++
				}
			}
			if admittedCount < test.expectedCount-1 || admittedCount > test.expectedCount {
				t.Errorf("%s: %v requests passed in %v, expected %v", name, admittedCount, duration, test.expectedCount)
			}
		})
	}
}
