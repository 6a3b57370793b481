package federation

import (
	"math"
	"time"

	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
)

const (
	// maxApplyDelay is how long, beyond a round trip, the peer may take to apply a message of LaneEvents before it counts as behind.
	maxApplyDelay = 500 * time.Millisecond
	// allowanceLifetime is how long the allowance stays limited after that, so that a lasting overload exceeds it only once.
	allowanceLifetime = 30 * time.Second
)

// eventAllowance bounds the bytes of LaneEvents that a slow peer has yet to apply, to twice what it has applied in the last
// round trip and maxApplyDelay. It is pure.
type eventAllowance struct {
	// samples has one element for each tick. Only the first is older than the measured period.
	samples      []allowanceSample
	limitedUntil clock.Time
	size         int64
}

// allowanceSample has totals since the start of the link.
type allowanceSample struct {
	takenAt                    clock.Time
	enqueuedCost, consumedCost int64
	// busySince is the earliest time since which a credit has been due and none has come. recordSample sets it.
	busySince clock.Time
}

// recordSample takes creditSpacing, which bounds the cost that the peer has consumed without reporting it.
func (a *eventAllowance) recordSample(sample allowanceSample, roundTrip time.Duration, creditSpacing int64) {
	period := roundTrip + maxApplyDelay
	sample.busySince = sample.takenAt
	if count := len(a.samples); count > 0 {
		if last := a.samples[count-1]; last.consumedCost == sample.consumedCost && last.enqueuedCost-last.consumedCost >= creditSpacing {
			sample.busySince = last.busySince
		}
	}
	a.samples = append(a.samples, sample)
	for len(a.samples) > 1 && sample.takenAt.Sub(a.samples[1].takenAt) >= period {
		a.samples = a.samples[1:]
	}
	first := a.samples[0]
	if sample.takenAt.Sub(first.takenAt) >= period && first.enqueuedCost-sample.consumedCost >= creditSpacing {
		a.limitedUntil = sample.takenAt.Add(allowanceLifetime)
	}
	// A credit covers a whole message, on which the peer may have spent many periods.
	share := float64(period) / float64(max(sample.takenAt.Sub(first.busySince), period))
	a.size = 2 * max(int64(share*float64(sample.consumedCost-first.consumedCost)), creditSpacing)
}

func (a *eventAllowance) getRemainingSize(unconsumedCost int64, now clock.Time) int {
	if now >= a.limitedUntil {
		return math.MaxInt
	}
	return int(a.size - unconsumedCost)
}

// getCreditSpacing returns the consumed cost after which a server of protocolVersion reports the credit of lane.
func getCreditSpacing(lane Lane, protocolVersion uint32) int64 {
	if lane == LaneEvents && protocolVersion >= limits.RestrictionsLaneVersion {
		return eventCreditSpacing
	}
	return laneCredit / 8
}

// sampleAllowance needs s.mutex.
func (s *session) sampleAllowance(now clock.Time) {
	queue := &s.outbound[LaneEvents]
	s.allowance.recordSample(allowanceSample{takenAt: now, enqueuedCost: queue.enqueuedCost, consumedCost: queue.consumedCost}, s.window.baseRoundTrip, getCreditSpacing(LaneEvents, s.newest.peerHello.GetProtocolVersion()))
}

// GetEventAllowance implements FlowController.
func (s *session) GetEventAllowance() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	queue := &s.outbound[LaneEvents]
	return s.allowance.getRemainingSize(queue.enqueuedCost-queue.consumedCost, s.network.options.Clock.Now())
}
