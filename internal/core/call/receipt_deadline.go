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
func (j *Join) getReceiptDeadline(now clock.Time) clock.Time {
	if j.decidedAt.earliest <= now.Add(-maxJoinDuration) {
		return 0
	}
	return j.decidedAt.earliest.Add(maxJoinDuration - receiptMargin)
}

// getPendingDuration returns zero for a rejoin or a resume, whose age is that of an earlier request.
func (j *Join) getPendingDuration(now clock.Time) time.Duration {
	if j.message.IsRejoin || j.message.IsResume {
		return 0
	}
	return now.Sub(j.decidedAt.earliest)
}
