package governor

import "time"

const (
	// A probe that waits highDelay doubles the threads, and one that waits stormDelay takes all.
	highDelay  = 25 * time.Millisecond
	stormDelay = 100 * time.Millisecond
	// calmProbeCount probes in a row below highDelay halve the threads.
	calmProbeCount = 4
)

// threadPolicy finds the least number of threads that runs goroutines without delay.
type threadPolicy struct{ count, maxCount, calmCount int }

// observeDelay returns the number of threads after a probe that waited for delay.
func (p *threadPolicy) observeDelay(delay time.Duration) int {
	switch p.calmCount++; {
	case delay >= stormDelay:
		p.count, p.calmCount = p.maxCount, 0
	case delay >= highDelay:
		p.count, p.calmCount = min(2*p.count, p.maxCount), 0
	case p.calmCount == calmProbeCount:
		p.count, p.calmCount = (p.count+1)/2, 0
	}
	return p.count
}
