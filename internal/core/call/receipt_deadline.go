package call

import (
	"time"

	"github.com/rollcall/rollcall/internal/platform/clock"
)

const (
	// maxJoinDuration is the time in which P8 requires a join to complete.
	maxJoinDuration = 10 * time.Second
	// receiptMargin covers the mirror's tick and the receipt's path to the device.
	receiptMargin = 750 * time.Millisecond
)

// getReceiptDeadline returns when j must stop waiting for a mirror to meet maxJoinDuration, or zero if it cannot meet that.
func (m *Machine) getReceiptDeadline(j *Join) clock.Time {
	age := m.getElapsedTime().Sub(j.Time.Earliest)
	if age >= maxJoinDuration {
		return 0
	}
	return m.now.Add(maxJoinDuration - receiptMargin - age)
}
