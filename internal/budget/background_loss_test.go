package budget

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/platform/clock"
)

// P5: all devices lose packets at random, whatever the rate. From 40 s on, the host has a limit too.
func TestRandomLossLimitsNoLoadAndHidesNoLimit(t *testing.T) {
	const deviceCount, demand, capacity = 300, 4000, 2000
	for _, randomShare := range []float64{0.04, 0.06, 0.1} {
		for seed := range uint64(3) {
			random, sockets := rand.New(rand.NewPCG(seed, 0)), make([]countingSocket, deviceCount)
			b, now := New(Options{Clock: clock.NewRuntime()}), clock.Epoch
			// playLoad returns the mean rate of the writes.
			playLoad := func(duration time.Duration, limit float64) (meanRate float64) {
				for range duration / measurementInterval {
					rate := min(b.controller.rate, demand)
					for range int(rate * measurementInterval.Seconds()) {
						index := random.IntN(deviceCount)
						b.ObserveWrite(fmt.Sprint(index), &sockets[index], now)
						if sockets[index].SegmentCount++; random.Float64() < randomShare || random.Float64() > limit/rate {
							sockets[index].SegmentCount++
							sockets[index].RetransmissionCount++
						}
					}
					now = now.Add(measurementInterval)
					b.controller.observeMeasurement(measurement{spentRate: rate, lossShare: b.losses.measureLoss(now)})
					meanRate += rate * measurementInterval.Seconds() / duration.Seconds()
				}
				return meanRate
			}
			playLoad(20*time.Second, maxRate)
			if rate := playLoad(20*time.Second, maxRate); rate < 0.9*demand {
				t.Errorf("loss %v, seed %d: the mean rate is %.0f without a limit, expected about %d", randomShare, seed, rate, demand)
			}
			playLoad(5*time.Second, capacity)
			if rate := playLoad(20*time.Second, capacity); rate > 1.1*capacity {
				t.Errorf("loss %v, seed %d: the mean rate is %.0f, expected at most about the limit of %d", randomShare, seed, rate, capacity)
			}
		}
	}
}
