package governor

import "time"

const (
	// A probe that waits highDelay doubles the threads, and one that waits stormDelay takes all.
	highDelay  = 25 * time.Millisecond
	stormDelay = 100 * time.Millisecond
	// calmProbeCount probes in a row below highDelay halve the threads.
	calmProbeCount = 4
	// maxUtilization is the share of the time for which the remaining threads may then be busy.
	maxUtilization = 0.8
)

// threadPolicy finds the least number of threads that runs goroutines without delay.
type threadPolicy struct {
	count, maxCount int
	// calmCount is the probes in a row that were not late, and calmLoad the sum of their loads.
	calmCount int
	calmLoad  float64
}

// observeProbe returns the number of threads after a probe that waited for delay. load is the mean number
// of busy cores since the previous probe.
func (p *threadPolicy) observeProbe(delay time.Duration, load float64) int {
	switch p.calmCount, p.calmLoad = p.calmCount+1, p.calmLoad+load; {
	case delay >= stormDelay:
		p.count = p.maxCount
	case delay >= highDelay:
		p.count = min(2*p.count, p.maxCount)
	case p.calmCount < calmProbeCount:
		return p.count
	case p.calmLoad/calmProbeCount < maxUtilization*float64((p.count+1)/2):
		p.count = (p.count + 1) / 2
	}
	p.calmCount, p.calmLoad = 0, 0
	return p.count
}
