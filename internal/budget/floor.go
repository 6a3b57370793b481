package budget

import "time"

const (
	// minHeavyLossCount is the measurements with a heavy loss from which the floor falls. The burst of a restart has fewer.
	minHeavyLossCount = int(3 * time.Second / measurementInterval)
	// maxFloorDivisor leaves the packets that answer keep-alives.
	maxFloorDivisor = 4
)

// floorScale lowers the floor of the rate during a lasting heavy loss. The host then cannot carry the floor beside the devices' dials and
// retransmissions, and never leaves that state unless the rate falls further. See journal/decisions/failures/congestion-backoff.md. It is pure.
type floorScale struct {
	// heavyCount rises with each measurement of at least maxToleratedLossShare, and falls with any other.
	heavyCount int
	// extraDivisor is by how much the divisor of the floor exceeds 1.
	extraDivisor float64
}

func (s *floorScale) observeLoss(lossShare float64) {
	if lossShare >= maxToleratedLossShare {
		s.heavyCount = min(s.heavyCount+1, minHeavyLossCount)
	} else {
		s.heavyCount = max(s.heavyCount-1, 0)
	}
	divisor := 1 + s.extraDivisor
	switch {
	case s.heavyCount == minHeavyLossCount:
		divisor *= 1 + maxGrowth
	case lossShare == 0:
		divisor /= 1 + maxGrowth/2
	case lossShare < maxToleratedLossShare:
		divisor /= 1 + maxProbingGrowth
	}
	s.extraDivisor = min(max(divisor, 1), maxFloorDivisor) - 1
}

func (s *floorScale) scaleFloor(floor float64) float64 {
	return max(floor/(1+s.extraDivisor), min(floor, minRate))
}
