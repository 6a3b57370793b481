package budget

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
	"github.com/rollcall/rollcall/internal/platform/cpu"
)

// Shortage is a resource that the host has run out of.
type Shortage string

// The shortages that lower the rate.
const (
	NoShortage     Shortage = ""
	PacketShortage Shortage = "packets"
	CPUShortage    Shortage = "CPU time"
)

// CoreShortage delays joins without lowering the rate: the node has packets and CPU time, and waits for the core.
const CoreShortage Shortage = "capacity of the core"

const (
	measurementInterval = 100 * time.Millisecond
	// The process is short of CPU time when it has waited more than maxBacklog for it in minBusyCount measurements
	// in a row. A pause or a garbage collection causes fewer.
	maxBacklog   = 100 * time.Millisecond
	minBusyCount = 2
	// maxMeasurementDuration is the length from which a measurement is discarded, because the process was paused
	// during it.
	maxMeasurementDuration = limits.LinkTimeout

	// Rates are in packets a second. A host that carries less than minRate keeps losing packets, its links' included.
	minRate     = 200
	initialRate = 5000
	maxRate     = 2_000_000

	// decreaseFactor multiplies the rate that was actually delivered, to give the new rate after a shortage.
	decreaseFactor = 0.85
	// settlingCount is the number of measurements after a decrease before its effect on losses can show.
	settlingCount = int(lossDelay/measurementInterval) + 2
	// A shortage after minQuietCount measurements without one is ignored for settlingCount, since a host that takes the
	// CPU away once causes a backlog and retransmissions too. That does not apply while the rate is spent.
	minQuietCount = 50
	// The rate grows by baseGrowth in each measurement, and faster with the square of the time since the last
	// decrease. It is back at the rate that failed after 3 s, and 4 to 16 times higher after 10 s.
	baseGrowth        = 0.003
	accelerationCount = 20
	// maxGrowth is the most that the rate grows in one measurement. After a shortage of CPU time it grows that
	// fast from the start, because such a shortage shows at once and loses no packet.
	maxGrowth = 0.1
	// maxProbingGrowth replaces it while at least probingShare of the rate is spent. Losses show only after settlingCount
	// measurements, and one large overshoot leaves some connections in TCP's backoff for seconds.
	maxProbingGrowth = 0.02
	probingShare     = 0.7
	// startGrowth applies until the first shortage if no device returns. Returning devices raise the rate only as far as they need,
	// because TCP's backoff after a large overshoot can cost their leases.
	startGrowth = 1
	// congestionMemoryCount is the measurements after a congestion for which waiting resumes do not raise the rate. A rate that
	// stays spent meets the host's limit again within it.
	congestionMemoryCount = int(10 * time.Second / measurementInterval)
	// carriedRateDecay gives controller.carriedRate a half-life of 30 s.
	carriedRateDecay = 0.9977
)

// measurement is what one interval showed.
type measurement struct {
	spentRate float64
	// lossShare is zero unless many accounts have lost packets.
	lossShare float64
	// isBusy is set if input has waited for a thread. isCoreBusy is set if it has waited for a thread or for the core's
	// one goroutine, which fewer writes do not relieve.
	isBusy, isCoreBusy bool
	// isUrgentWorkWaiting is set while confirmations or resumes wait for the budget. All less urgent work is then
	// waiting already, so a lower rate would only delay urgent work.
	isUrgentWorkWaiting bool
	// isBucketHalfEmpty shows a lasting excess over the rate before any write waits.
	isBucketHalfEmpty bool
	// resumeCount is the returning devices whose handshakes wait for the budget or for a thread.
	resumeCount int
}

// controller sets the rate. It is pure.
type controller struct {
	rate, floor, ceiling float64
	// knownRate is the result of the first of a run of decreases for losses, or zero. The others may have answered a passing burst.
	knownRate float64
	// carriedRate is the recent peak of the spending that the rate did not limit and that no shortage followed. Losses
	// below it may have had another cause, so the rate returns to it when they have passed. The return resets it to zero.
	carriedRate float64
	// hasGrown is set if the rate has grown since the last decrease.
	hasGrown bool
	// recentRates has the rates of the last measurements, which cover the writes whose losses are visible now.
	recentRates [settlingCount]float64
	// countSinceDecrease is the number of measurements since the last decrease.
	countSinceDecrease int
	// countSinceShortage is the number of measurements since the last shortage. ignoredCount is the number of
	// further measurements whose shortages are ignored.
	countSinceShortage, ignoredCount int
	// hasDeviceCount is set once the core has counted its devices, and hasReturningDevices once one has had to resume.
	hasDeviceCount, hasReturningDevices bool
	// lossMemoryCount is the number of further measurements for which the last loss counts as recent.
	lossMemoryCount int
	// congestedCount is lossMemoryCount for a congestion: a loss while the rate was spent or resumes were waiting. The
	// losses of an outage are none, and say nothing about the rate that the host carries afterwards.
	congestedCount int
	// busyCount and coreBusyCount are the measurements in a row with isBusy and with isCoreBusy.
	busyCount, coreBusyCount int
	decreaseCounts           map[Shortage]int
	shortage                 Shortage
	deficits                 deficitSeries
	floorScale               floorScale
}

func newController(ceiling float64) controller {
	ceiling = cmp.Or(ceiling, maxRate)
	return controller{rate: min(initialRate, ceiling), floor: minRate, ceiling: ceiling, countSinceDecrease: 2 * accelerationCount, decreaseCounts: map[Shortage]int{}}
}

func (c *controller) observeMeasurement(measured measurement) {
	c.deficits.countMeasurement()
	c.floorScale.observeLoss(measured.lossShare)
	c.countSinceDecrease++
	c.lossMemoryCount, c.congestedCount = max(c.lossMemoryCount-1, 0), max(c.congestedCount-1, 0)
	if measured.lossShare > 0 {
		c.lossMemoryCount = maxLossMemoryCount
	}
	if measured.lossShare > 0 && (measured.resumeCount > 0 || slices.Max(c.recentRates[:]) >= probingShare*c.rate) {
		c.congestedCount = congestionMemoryCount
	}
	c.busyCount, c.coreBusyCount = extendSeries(c.busyCount, measured.isBusy), extendSeries(c.coreBusyCount, measured.isCoreBusy)
	c.observeShortage(measured.lossShare > 0 || c.busyCount >= minBusyCount)
	c.recordSpending(measured.spentRate)
	isProbing, resumeRate := measured.spentRate >= probingShare*c.rate, min(computeResumeRate(measured.resumeCount), c.ceiling)
	switch {
	case c.ignoredCount > 0 && !isProbing:
		c.ignoredCount--
	case c.toleratesLoss(measured):
		c.increaseRate(maxGrowth)
	case measured.lossShare > 0 && (c.countSinceDecrease > settlingCount || c.shortage != PacketShortage):
		c.decreaseRate(PacketShortage, max(1-measured.lossShare, 0.5))
	case c.busyCount >= minBusyCount && !measured.isUrgentWorkWaiting:
		// Handshakes that wait for a thread have passed the budget, but the writes that follow them have not.
		previousRate := c.rate
		c.decreaseRate(CPUShortage, 1)
		c.rate = max(c.rate, min(previousRate, resumeRate))
	case measured.isBusy || measured.lossShare > 0:
	case c.rate < resumeRate && c.congestedCount == 0:
		c.rate = resumeRate
	case c.rate < resumeRate/2 && c.countSinceShortage >= settlingCount:
		// The dials themselves, which no budget paces, may have caused the congestion.
		c.increaseRate(maxGrowth)
	case c.rate < c.carriedRate && c.countSinceShortage >= settlingCount && c.lossMemoryCount > 0:
		c.rate, c.carriedRate, c.hasGrown = min(c.carriedRate/decreaseFactor, c.ceiling), 0, true
	case c.shortage == NoShortage && c.hasDeviceCount && !c.hasReturningDevices:
		c.increaseRate(startGrowth)
	case c.shortage == CPUShortage && (!isProbing || c.knownRate == 0 || c.rate < c.knownRate):
		c.increaseRate(maxGrowth)
	case c.rate < c.knownRate && c.countSinceDecrease > settlingCount:
		c.increaseRate(maxGrowth / 2)
	default:
		age := float64(c.countSinceDecrease) / accelerationCount
		growth := min(baseGrowth*(1+age*age), maxGrowth)
		if isProbing {
			growth = min(growth, maxProbingGrowth)
		}
		c.increaseRate(growth)
	}
	// After an outage, floor lacks the devices that will rejoin.
	c.rate = max(c.rate, min(c.floorScale.scaleFloor(max(c.floor, float64(measured.resumeCount))), c.ceiling))
}

// recordSpending replaces the oldest of recentRates, whose losses would have shown by now. It proves no capacity soon after
// a start or a shortage, when most packets are those of handshakes, whose losses no sample shows.
func (c *controller) recordSpending(spentRate float64) {
	oldestRate := &c.recentRates[c.countSinceDecrease%settlingCount]
	c.carriedRate *= carriedRateDecay
	if c.countSinceShortage > minQuietCount && *oldestRate < probingShare*c.rate {
		c.carriedRate = max(c.carriedRate, *oldestRate)
	}
	*oldestRate = spentRate
}

func extendSeries(count int, isContinued bool) int {
	if isContinued {
		return count + 1
	}
	return 0
}

func (c *controller) observeShortage(isShort bool) {
	switch {
	case !isShort:
		c.countSinceShortage++
	case c.countSinceShortage >= minQuietCount:
		c.countSinceShortage, c.ignoredCount = 0, settlingCount
	default:
		c.countSinceShortage = 0
	}
}

func (c *controller) increaseRate(growth float64) {
	c.rate, c.hasGrown = min(c.rate*(1+growth), c.ceiling), c.countSinceDecrease > settlingCount
}

func (c *controller) decreaseRate(shortage Shortage, deliveredShare float64) {
	deliveredRate := min(c.rate, slices.Max(c.recentRates[:])) * deliveredShare
	c.rate, c.countSinceDecrease, c.ignoredCount, c.shortage = min(max(deliveredRate*decreaseFactor, c.floorScale.scaleFloor(c.floor)), c.ceiling), 0, 0, shortage
	if shortage == PacketShortage && (c.hasGrown || c.knownRate == 0) {
		c.knownRate, c.hasGrown = c.rate, false
	}
	// A floor above minRate is the device count.
	if shortage == CPUShortage && c.floor > max(deliveredRate, minRate) {
		c.deficits.recordDeficit()
	}
	c.decreaseCounts[shortage]++
}

// Run adapts the rate until ctx ends.
func (b *Budget) Run(ctx context.Context) {
	timeSource := b.options.Clock
	previousAt := timeSource.Now()
	for {
		// The nearest tick, so that a late measurement is not followed by a very short one.
		dueAt := clock.GetNextTick(previousAt.Add(measurementInterval/2), measurementInterval)
		if timeSource.Sleep(ctx, dueAt.Sub(timeSource.Now())) != nil {
			return
		}
		if b.options.WaitForBacklog != nil {
			b.options.WaitForBacklog()
		}
		isBusy := timeSource.Now().Sub(dueAt) > maxBacklog
		if b.options.WaitForCore != nil {
			b.options.WaitForCore()
		}
		now := timeSource.Now()
		elapsed := now.Sub(previousAt)
		measured := measurement{lossShare: b.losses.measureLoss(now), isBusy: isBusy, isCoreBusy: now.Sub(dueAt) > maxBacklog}
		var usage cpu.Usage
		if b.options.ReadCPUUsage != nil {
			usage = b.options.ReadCPUUsage()
		}
		b.mutex.Lock()
		b.refill(now)
		b.cpu.observeUsage(usage, elapsed, max(now.Sub(dueAt), b.getPace(now)))
		measured.spentRate, b.spentCount = b.spentCount/elapsed.Seconds(), 0
		measured.isUrgentWorkWaiting = len(b.queues[Confirmation].tasks)+len(b.queues[Resume].tasks) > 0
		measured.resumeCount, measured.isBucketHalfEmpty = b.countWaitingResumes(), b.tokens < b.getBucketSize()/2
		// The mean over a pause of the process says nothing about the host's capacity.
		if elapsed < maxMeasurementDuration {
			b.controller.observeMeasurement(measured)
			b.burst.observeMeasurement(measured, b.deviceCount)
		}
		// If the next measurement has not ended by busyAt, it is as late as minBusyCount busy measurements would
		// be.
		b.busyAt = now.Add(time.Duration(minBusyCount-b.controller.coreBusyCount) * (measurementInterval + maxBacklog))
		b.mutex.Unlock()
		previousAt = now
	}
}

// CountDecreases returns how often shortage has lowered the rate.
func (b *Budget) CountDecreases(shortage Shortage) int {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.controller.decreaseCounts[shortage]
}
