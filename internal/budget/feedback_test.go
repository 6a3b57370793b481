package budget

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rollcall/rollcall/internal/platform/clock"
	"github.com/rollcall/rollcall/internal/platform/tcp"
)

func TestOnlyAServerWithReturningDevicesStartsSlowly(t *testing.T) {
	for name, test := range map[string]struct {
		absentCount int
		class       Class
		isSlow      bool
	}{"new": {0, Handshake, false}, "restarted": {1, Handshake, true}, "wiped": {0, Resume, true}} {
		synctest.Test(t, func(t *testing.T) {
			r := newRecorder(0)
			r.budget.SetDeviceCount(1, test.absentCount)
			r.submitTasks(test.class, 1)
			go r.budget.Run(t.Context())
			time.Sleep(time.Second)
			if rate := r.budget.GetStatus().Rate; (rate < 2*initialRate) != test.isSlow || !test.isSlow && rate < maxRate {
				t.Errorf("%s: the rate is %.0f after 1 s, expected isSlow %t", name, rate, test.isSlow)
			}
		})
	}
}

func TestBacklogOfTheCoreStopsJoinsAndSlowsNoWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		timeSource := clock.NewRuntime()
		endsAt := time.Now().Add(3 * time.Second)
		b := New(Options{Clock: timeSource, WaitForCore: func() { time.Sleep(min(2*maxBacklog, time.Until(endsAt))) }})
		go b.Run(t.Context())
		time.Sleep(time.Second)
		_ = b.Wait(t.Context(), Join, 1)
		if rate := b.GetStatus().Rate; rate < initialRate || time.Until(endsAt) > maxBacklog {
			t.Errorf("the join passed %v before the end of the backlog, at the rate %.0f", time.Until(endsAt), rate)
		}
	})
}

type countingSocket struct{ tcp.Counters }

func (s *countingSocket) ReadCounters() tcp.Counters { return s.Counters }

// Up to a fifth of 2,000 devices lose most packets from the start, and the host loses a tenth of all from 15 s on.
func TestBadPathsAreNoLossOfTheHostAndHideNone(t *testing.T) {
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		sockets := make([]countingSocket, 2000)
		badCount, badShare := random.IntN(len(sockets)/5), 0.5+random.Float64()/2
		b := New(Options{Clock: clock.NewRuntime()})
		var lossyCounts [4]int
		for step := range 200 {
			now := clock.Epoch.Add(time.Duration(step) * measurementInterval)
			for _, index := range random.Perm(len(sockets))[:len(sockets)/10] {
				b.ObserveWrite(fmt.Sprint(index), &sockets[index], now)
				sockets[index].SegmentCount++
				if index < badCount && random.Float64() < badShare || step >= 150 && random.Float64() < 0.1 {
					sockets[index].SegmentCount++
					sockets[index].RetransmissionCount++
				}
			}
			if b.losses.measureLoss(now) > 0 {
				lossyCounts[step/50]++
			}
		}
		if lossyCounts[1]+lossyCounts[2] > 2 || lossyCounts[3] < 40 {
			t.Errorf("seed %d, %d bad paths: of each 50 measurements, %v showed a loss", seed, badCount, lossyCounts)
		}
	}
}

// A host that takes the CPU away causes losses and backlogs whatever the rate.
func TestRateCoversTheFormerLoadSoonAfterAPassingShortage(t *testing.T) {
	const demand = 20_000
	for name, shortage := range map[string]measurement{"loss": {lossShare: 0.2}, "loss and backlog": {lossShare: 0.2, isBusy: true}} {
		for _, duration := range []time.Duration{time.Second, 3 * time.Second} {
			c := newController(0)
			playHost(&c, demand, maxRate, 20*time.Second)
			for round := range 3 {
				for range duration / measurementInterval {
					shortage.spentRate = min(demand, c.rate)
					c.observeMeasurement(shortage)
				}
				loweredRate := c.rate
				playHost(&c, demand, maxRate, time.Duration(settlingCount)*measurementInterval)
				if loweredRate >= demand || c.rate < demand {
					t.Errorf("%s %d of %v: the rate is %.0f at its end and %.0f after 0.5 s, expected below and above %d", name, round, duration, loweredRate, c.rate, demand)
				}
				playHost(&c, demand, maxRate, 6*time.Second)
			}
		}
	}
}

func TestFormerLoadIsTriedOnlyOnceAfterTheCapacityHasFallen(t *testing.T) {
	const demand, capacity = 20_000, 8000
	// The demand pauses for idleCount of every 20 measurements.
	for _, idleCount := range []int{0, 3, 10} {
		c := newController(0)
		playHost(&c, demand, maxRate, 20*time.Second)
		var lossShares [lossDelay/measurementInterval + 1]float64
		returnCount := 0
		for index := range 1200 {
			delayed, previousRate := &lossShares[index%len(lossShares)], c.rate
			measured := measurement{spentRate: min(demand, c.rate), lossShare: *delayed}
			if index%20 >= 20-idleCount {
				measured.spentRate = capacity / 4
			}
			*delayed = max(1-capacity/measured.spentRate, 0)
			if c.observeMeasurement(measured); c.rate > max(previousRate*(1+2*maxGrowth), capacity) {
				returnCount++
			}
		}
		if returnCount != 1 {
			t.Errorf("idleCount %d: the rate jumped above the capacity %d times in 2 minutes, expected once", idleCount, returnCount)
		}
	}
}

func TestBurstSoonAfterAStartProvesNoCapacity(t *testing.T) {
	const capacity = 1500
	c := newController(0)
	playHost(&c, 2*capacity, maxRate, 2*time.Second) // Its losses are not sampled.
	playHost(&c, 2*capacity, capacity, time.Second)
	for range 2 * settlingCount {
		if playHost(&c, 2*capacity, capacity, measurementInterval); c.rate > capacity {
			t.Fatalf("the rate is %.0f within 1 s of the losses, expected at most %d", c.rate, capacity)
		}
	}
}
