package budget

import (
	"cmp"
	"context"
	"slices"
	"time"
)

// Shortage is a resource that the host has run out of.
type Shortage string

// The shortages that lower the rate.
const (
	NoShortage     Shortage = ""
	PacketShortage Shortage = "packets"
	CPUShortage    Shortage = "CPU time"
)

const (
	measurementInterval = 100 * time.Millisecond
	// maxBacklog is the wait for the CPU above which the process is busy.
	maxBacklog = 100 * time.Millisecond

	// Rates are in packets a second.
	minRate     = 1000
	initialRate = 10_000
	maxRate     = 2_000_000
	// initialRatePerDevice lets a restarted server take its devices back in about 3 s.
	initialRatePerDevice = 2.5

	// decreaseFactor applies to the rate that got through.
	decreaseFactor = 0.85
	// settlingCount measurements follow a decrease before its effect on losses can show.
	settlingCount = int(lossDelay/measurementInterval) + 2
	// The rate grows by baseGrowth in each measurement, and faster with the square of the time since the last
	// decrease. It is back at the rate that failed after 3 s, and 16 times higher after 10 s.
	baseGrowth        = 0.003
	accelerationCount = 20
)

// measurement is what one interval showed.
type measurement struct {
	spentRate float64
	// lossShare is zero unless many accounts have lost packets.
	lossShare float64
	isBusy    bool
}

// controller sets the rate. It is pure.
type controller struct {
	rate, ceiling float64
	// recentRates spans the writes whose losses show now.
	recentRates [settlingCount]float64
	// calmCount is the measurements since the last decrease.
	calmCount int
	wasBusy   bool
	shortage  Shortage
}

func newController(ceiling float64) controller {
	ceiling = cmp.Or(ceiling, maxRate)
	return controller{rate: min(initialRate, ceiling), ceiling: ceiling, calmCount: 2 * accelerationCount}
}

// observeMeasurement ignores a single busy interval, which a pause or a garbage collection causes.
func (c *controller) observeMeasurement(measured measurement) {
	c.calmCount++
	c.recentRates[c.calmCount%settlingCount] = measured.spentRate
	isOverloaded := measured.lossShare > 0 || (measured.isBusy && c.wasBusy)
	c.wasBusy = measured.isBusy
	switch {
	case c.calmCount <= settlingCount:
	case isOverloaded:
		deliveredRate := min(c.rate, slices.Max(c.recentRates[:])) * max(1-measured.lossShare, 0.5)
		c.rate, c.calmCount, c.shortage = min(max(deliveredRate*decreaseFactor, minRate), c.ceiling), 0, CPUShortage
		if measured.lossShare > 0 {
			c.shortage = PacketShortage
		}
	default:
		age := float64(c.calmCount) / accelerationCount
		c.rate = min(c.rate*(1+min(baseGrowth*(1+age*age), 0.1)), c.ceiling)
	}
}

// ExpectDevices raises the rate of a server that has just started and awaits deviceCount resumes.
func (b *Budget) ExpectDevices(deviceCount int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if c := &b.controller; c.shortage == NoShortage {
		c.rate = min(max(c.rate, initialRatePerDevice*float64(deviceCount)), c.ceiling)
	}
}

// Run adapts the rate until ctx ends.
func (b *Budget) Run(ctx context.Context) {
	timeSource := b.options.Clock
	previousAt := timeSource.Now()
	for timeSource.Sleep(ctx, measurementInterval) == nil {
		if b.options.WaitForBacklog != nil {
			b.options.WaitForBacklog()
		}
		now := timeSource.Now()
		elapsed := now.Sub(previousAt)
		measured := measurement{lossShare: b.losses.measureLoss(now), isBusy: elapsed > measurementInterval+maxBacklog}
		b.mutex.Lock()
		b.refill(now)
		measured.spentRate, b.spentCount = b.spentCount/elapsed.Seconds(), 0
		b.controller.observeMeasurement(measured)
		b.busyAt = now.Add(measurementInterval + maxBacklog)
		if measured.isBusy {
			b.busyAt = now
		}
		b.mutex.Unlock()
		previousAt = now
	}
}
