package budget

// The reserve (reserve.go) needs the capacity, which other processes on the same cores lower unseen. The process then
// merges writes until its backlog is gone, and would admit joins again until keep-alives alone fill the CPU. So joins also
// stop while it keeps running out of CPU time below one packet a second for each device, which P5 needs. The rate
// of a quiet server is that low in any stall, so deficits stop no join while the process has its reserve in idle time.

// These are numbers of measurements.
const (
	// minDeficitSeriesCount exceeds the shortage of one restart or failover, after which joins must not wait (P5, P8).
	minDeficitSeriesCount = 100
	// deficitHoldCount is how long after a deficit joins wait. Only new load can show that the capacity is back.
	deficitHoldCount = 80
	// maxDeficitGapCount is the gap that ends a series of deficits.
	maxDeficitGapCount = 300
)

// deficitSeries follows the deficits: shortages of CPU time at a rate below the device count. It is pure.
type deficitSeries struct {
	isOpen                          bool
	countSinceFirst, countSinceLast int
}

func (s *deficitSeries) countMeasurement() {
	s.countSinceFirst++
	s.countSinceLast++
	if !s.isOpen || s.countSinceLast >= maxDeficitGapCount {
		*s = deficitSeries{}
	}
}

func (s *deficitSeries) recordDeficit() { s.isOpen, s.countSinceLast = true, 0 }

func (s *deficitSeries) isBlockingJoins() bool {
	return s.countSinceFirst-s.countSinceLast >= minDeficitSeriesCount && s.countSinceLast < deficitHoldCount
}
