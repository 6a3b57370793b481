package budget

// The controller's rate grows to its ceiling while it is unused, and a loss shows 0.4 s late. A cut or a heal concerns most devices at
// once, and their writes in that time can leave most connections of a slower host in TCP's backoff. So a load that the host has not
// carried lately is approached gradually. See journal/decisions/failures/burst-limit.md.

const (
	// The least burst rate is minBurstRate, or burstRatePerDevice packets a second for each device.
	minBurstRate       = 25_000
	burstRatePerDevice = 1.5
	// burstGrowth in each measurement exceeds the host's limit by a sixth until a loss shows. burstDecrease then undoes three of those steps.
	burstGrowth   = 0.03
	burstDecrease = 0.1
	// limitingShare of the burst rate is spent while that rate, and not the controller's, empties the bucket.
	limitingShare = 0.9
	// minBurstSize is the packets that the burst rate does not delay, such as a round of a large call.
	minBurstSize = 4000
	// joinPacketCount covers a join into a small call.
	joinPacketCount = 16
	// arrivalRateDecay gives burstLimit.arrivalRate a half-life of 0.7 s, which covers the writes that follow an arrival.
	arrivalRateDecay = 0.9
)

// burstLimit is the rate at which a sudden load starts. It is pure.
type burstLimit struct {
	// peakRate follows the recent peak of the load.
	peakRate float64
	// arrivalRate is added for resumes and joins, which have deadlines and their own pacing. It proves no capacity, so it ends with them.
	arrivalRate float64
	// joinCount is the admissions since the last measurement.
	joinCount int
}

func (l *burstLimit) getRate() float64 { return l.peakRate + l.arrivalRate }

func (l *burstLimit) observeJoin() {
	l.joinCount++
	l.arrivalRate = max(l.arrivalRate, float64(l.joinCount*joinPacketCount)/measurementInterval.Seconds())
}

func (l *burstLimit) observeMeasurement(measured measurement, deviceCount int) {
	switch isLimiting := measured.isBucketHalfEmpty && measured.spentRate >= limitingShare*l.getRate(); {
	case !isLimiting:
		l.peakRate *= carriedRateDecay
	case measured.lossShare > 0:
		l.peakRate *= 1 - burstDecrease
	default:
		l.peakRate *= 1 + burstGrowth
	}
	l.peakRate = max(l.peakRate, minBurstRate, burstRatePerDevice*float64(deviceCount))
	l.arrivalRate, l.joinCount = max(l.arrivalRate*arrivalRateDecay, computeResumeRate(measured.resumeCount)), 0
}
