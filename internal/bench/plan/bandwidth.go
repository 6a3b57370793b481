package plan

import (
	"slices"

	"github.com/rollcall/rollcall/internal/limits"
)

// baseMegabitsPerSecond allows for the events, renewals and mirror records that precede keys on a link.
const baseMegabitsPerSecond = 0.25

// EstimateKeyBandwidth returns the Mbit/s with which a link of any of servers carries a rotation of all its calls in
// one second: for the busiest link, and for that between a and b. Only a cap below it excuses a missing key.
func (p *Plan) EstimateKeyBandwidth(servers []int) (busiest float64, estimateLink func(a, b int) float64) {
	type direction struct{ from, to int }
	keyCounts := map[direction]int{}
	greatestKeyCount := 0
	for _, call := range p.Calls {
		if !slices.ContainsFunc(call.Servers, func(server int) bool { return slices.Contains(servers, server) }) {
			continue
		}
		senderCounts, deviceCounts := map[int]int{}, map[int]int{}
		for _, slot := range call.Slots {
			deviceCounts[slot.Server]++
			if slot.IsSender {
				senderCounts[slot.Server]++
			}
		}
		for from, senderCount := range senderCounts {
			for to, deviceCount := range deviceCounts {
				if from != to && (slices.Contains(servers, from) || slices.Contains(servers, to)) {
					keyCounts[direction{from, to}] += senderCount * deviceCount
					greatestKeyCount = max(greatestKeyCount, keyCounts[direction{from, to}])
				}
			}
		}
	}
	convertCount := func(keyCount int) float64 {
		return baseMegabitsPerSecond + float64(keyCount)*limits.KeyRecordSize*8/1e6
	}
	return convertCount(greatestKeyCount), func(a, b int) float64 {
		return convertCount(max(keyCounts[direction{a, b}], keyCounts[direction{b, a}]))
	}
}
