package federation

import (
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/platform/clock"
)

// The peer's credit follows only the end of a message, such as the checkpoint of a large room.
func TestAllowanceMeasuresAMessageOverItsWholeTransfer(t *testing.T) {
	const costPerTick, roundTrip = 16 << 10, 100 * time.Millisecond
	const expectedSize = 2 * costPerTick * int64((roundTrip+maxApplyDelay)/tickInterval)
	for _, messageCost := range []int64{eventCreditSpacing, 256 << 10, 2 << 20} {
		var allowance eventAllowance
		var largestSize int64
		for tick := range int64(1000) {
			consumedCost := tick * costPerTick / messageCost * messageCost
			sample := allowanceSample{takenAt: clock.Epoch.Add(time.Duration(tick) * tickInterval), enqueuedCost: consumedCost + 2*messageCost, consumedCost: consumedCost}
			allowance.recordSample(sample, roundTrip, eventCreditSpacing)
			largestSize = max(largestSize, allowance.size)
		}
		if largestSize < expectedSize*3/4 || largestSize > expectedSize*5/4 {
			t.Errorf("with messages of %d bytes the largest allowance is %d, expected about %d", messageCost, largestSize, expectedSize)
		}
	}
}
