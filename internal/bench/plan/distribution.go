package plan

import (
	"math"
	"math/rand/v2"
	"slices"

	"github.com/rollcall/rollcall/internal/bench/scenario"
)

// powerLaw draws an integer k from a range with probability proportional to k^-exponent.
type powerLaw struct {
	least int
	// cumulativeWeights[i] is the weight of the values from least to least+i.
	cumulativeWeights []float64
}

// newPowerLaw finds the exponent that gives d.Mean by bisection. The mean falls as it grows.
func newPowerLaw(d scenario.Distribution) powerLaw {
	law := powerLaw{least: d.Min, cumulativeWeights: make([]float64, d.Max-d.Min+1)}
	low, high := -1e6, 1e6
	for range 64 {
		exponent := (low + high) / 2
		// Weights are relative to the most likely value, so that none overflows.
		mode := float64(d.Min)
		if exponent < 0 {
			mode = float64(d.Max)
		}
		totalWeight, weightedSum := 0.0, 0.0
		for index := range law.cumulativeWeights {
			value := float64(d.Min + index)
			weight := math.Pow(value/mode, -exponent)
			totalWeight += weight
			weightedSum += weight * value
			law.cumulativeWeights[index] = totalWeight
		}
		if weightedSum/totalWeight > d.Mean {
			low = exponent
		} else {
			high = exponent
		}
	}
	return law
}

func (l powerLaw) drawValue(random *rand.Rand) int {
	totalWeight := l.cumulativeWeights[len(l.cumulativeWeights)-1]
	index, _ := slices.BinarySearch(l.cumulativeWeights, random.Float64()*totalWeight)
	return l.least + index
}

// roundRandomly rounds value up or down so that the result's mean is value.
func roundRandomly(value float64, random *rand.Rand) int { return int(value + random.Float64()) }

// drawArrivals returns count arrival times as fractions of an interval.
func drawArrivals(arrival scenario.Arrival, count int, random *rand.Rand) []float64 {
	fractions := make([]float64, count)
	// A random offset keeps the calls of a group from acting at the same instants.
	offset := random.Float64()
	for index := range fractions {
		quantile := (float64(index) + offset) / float64(count)
		switch {
		case arrival == scenario.ArrivalPoisson:
			// The arrivals of a Poisson process, given their number, are independent and uniform.
			fractions[index] = random.Float64()
		case arrival == scenario.ArrivalUniform:
			fractions[index] = quantile
		case quantile < 0.5:
			fractions[index] = quantile / 0.5 * 0.1
		default:
			fractions[index] = 0.1 + (quantile-0.5)/0.5*0.9
		}
	}
	return fractions
}
