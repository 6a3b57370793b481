package check

import (
	"maps"
	"math"
	"math/bits"
	"slices"
	"time"
)

// significantBitCount bounds a bucket's width to 1/128 of its value.
const significantBitCount = 8

// Histogram is a mergeable distribution of durations. The zero value is empty. It is not safe for
// concurrent use.
type Histogram struct {
	// Counts maps each bucket's largest value, in microseconds, to its sample count.
	Counts map[int64]int64 `json:"counts,omitempty"`
	Max    time.Duration   `json:"max_ns,omitempty"`
}

// Distribution summarizes a Histogram in milliseconds. Max is exact. The percentiles use the nearest
// rank, and are rounded up by less than 0.8% or 1 µs.
type Distribution struct {
	Count int64   `json:"count"`
	P50   float64 `json:"p50"`
	P99   float64 `json:"p99"`
	Max   float64 `json:"max"`
}

// Add adds a sample. A negative one counts as zero.
func (h *Histogram) Add(sample time.Duration) { h.addRounded(sample, significantBitCount) }

func (h *Histogram) addRounded(sample time.Duration, bitCount int) {
	microseconds := (max(sample, 0) + time.Microsecond - 1).Microseconds()
	droppedBitCount := max(bits.Len64(uint64(microseconds))-bitCount, 0)
	h.addCount(microseconds|(1<<droppedBitCount-1), 1)
	h.Max = max(h.Max, sample)
}

// Merge adds the samples of other.
func (h *Histogram) Merge(other *Histogram) {
	for bucket, count := range other.Counts {
		h.addCount(bucket, count)
	}
	h.Max = max(h.Max, other.Max)
}

func (h *Histogram) addCount(bucket, count int64) {
	if h.Counts == nil {
		h.Counts = map[int64]int64{}
	}
	h.Counts[bucket] += count
}

// Summarize returns the count, the percentiles and the maximum.
func (h *Histogram) Summarize() Distribution {
	toMilliseconds := func(value time.Duration) float64 { return float64(value) / float64(time.Millisecond) }
	return Distribution{
		Count: h.countSamples(),
		P50:   toMilliseconds(h.GetQuantile(0.5)),
		P99:   toMilliseconds(h.GetQuantile(0.99)),
		Max:   toMilliseconds(h.Max),
	}
}

// GetQuantile takes a fraction from 0 to 1. It returns zero if the histogram is empty.
func (h *Histogram) GetQuantile(fraction float64) time.Duration {
	rank := int64(math.Ceil(fraction * float64(h.countSamples())))
	for _, bucket := range slices.Sorted(maps.Keys(h.Counts)) {
		rank -= h.Counts[bucket]
		if rank <= 0 {
			return min(time.Duration(bucket)*time.Microsecond, h.Max)
		}
	}
	return h.Max
}

func (h *Histogram) countSamples() int64 {
	var total int64
	for _, count := range h.Counts {
		total += count
	}
	return total
}
