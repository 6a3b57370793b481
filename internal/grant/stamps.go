package grant

import (
	"time"

	"github.com/rollcall/rollcall/internal/event"
)

// Clock is the hybrid logical clock of a room's hands and grants. A stamp exceeds every stamp that its server has seen, so wrong
// wall clocks reorder only concurrent actions.
//
// No stamp counts before the limit has reached it. The limit grows with the time, so a malicious server cannot use up the stamps.
// It starts above every stamp of a room without such a server, where the wall clock therefore delays nothing.
type Clock struct {
	latestUs int64
	// limitOffsetUs is the limit less minStampLimitUs.
	limitOffsetUs int64
}

// Any server can stamp a hand. Beyond maxWallStampUs, one advances a Clock by at most maxHandStepUs.
const maxWallStampUs, maxHandStepUs = 1 << 53, 1 << 20

const minStampLimitUs = maxWallStampUs + 1<<40

func (c *Clock) isWithinLimit(stampUs int64) bool { return stampUs <= minStampLimitUs+c.limitOffsetUs }

// AdvanceLimit must precede the use of a new stamp.
func (c *Clock) AdvanceLimit(wallTime time.Time) {
	c.limitOffsetUs = max(c.limitOffsetUs, min(wallTime.UnixMicro(), maxWallStampUs))
}

// ObserveHand takes a CallEntry.hand_raised_at_us.
func (c *Clock) ObserveHand(stampUs int64) {
	if stampUs <= max(c.latestUs, maxWallStampUs)+maxHandStepUs && c.isWithinLimit(stampUs) {
		c.latestUs = max(c.latestUs, stampUs)
	}
}

// NextStamp advances the clock. Its result is within the limit.
func (c *Clock) NextStamp(wallTime time.Time) int64 {
	c.latestUs = min(max(c.latestUs+1, min(wallTime.UnixMicro(), maxWallStampUs)), event.MaxStampUs)
	c.limitOffsetUs = max(c.limitOffsetUs, c.latestUs-minStampLimitUs)
	return c.latestUs
}

// HasEarlyGrant reports whether a grant awaits the limit of the stamps, and whether that has reached one, so that AuthorizeSenders is due.
func (t *Table) HasEarlyGrant() (isWaiting, isDue bool) {
	return t.firstEarlyStampUs != 0, t.firstEarlyStampUs != 0 && t.Clock.isWithinLimit(t.firstEarlyStampUs)
}

// deferIfEarly reports whether the stamp of g exceeds the limit.
func (t *Table) deferIfEarly(g *Grant) bool {
	isEarly := !t.Clock.isWithinLimit(g.StampUs)
	if isEarly && (t.firstEarlyStampUs == 0 || g.StampUs < t.firstEarlyStampUs) {
		t.firstEarlyStampUs = g.StampUs
	}
	return isEarly
}
