// Package elapsed is a server's durable clock. It continues across restarts, failovers and restores, and it counts only
// time that is known to have passed. So the difference of two readings is a lower bound of the real time between them,
// up to the rate error of the machines' monotonic clocks. It never reads a wall clock.
//
// A reading is valid in the run that took it, and in each run that continues from a Checkpoint of the same store. A reading
// from any other history, such as a record that a mirror returns, needs Clock.ConvertReading. Such a record precedes the last
// run whose store may have lacked records (Clock.MarkPossibleLoss), however many runs have followed.
package elapsed

import (
	"cmp"
	"sync/atomic"
	"time"

	"github.com/rollcall/rollcall/internal/platform/clock"
)

// Time is a reading in microseconds. The zero Time is older than every reading.
type Time int64

// Epoch is the first reading of a store. It is about 35 years, so that earlier events can be dated.
const Epoch Time = 1 << 50

// Add returns t shifted by duration, and at least zero.
func (t Time) Add(duration time.Duration) Time { return max(0, t+Time(duration/time.Microsecond)) }

// Sub returns the duration from earlier to t.
func (t Time) Sub(earlier Time) time.Duration { return time.Duration(t-earlier) * time.Microsecond }

// Clock is the elapsed clock of one run. Its first GetTimeAt fixes its offset from the process's monotonic clock, so no stored
// reading precedes a jump. Until then, it counts each downtime that its Source learns of. It is safe for concurrent use.
type Clock struct {
	source    *Source
	stored    Checkpoint
	startedAt clock.Time
	// returned has observed the checkpoints of ObserveReturned as of the end of the loss.
	returned *Source
	// fixed is nil until the first GetTimeAt.
	fixed        atomic.Pointer[origin]
	isContinuous atomic.Bool
}

// origin has the reading at the start of a run, and the result of GetGapEnd.
type origin struct{ reading, gapEnd Time }

func (c *Clock) getOrigin() origin {
	if fixed := c.fixed.Load(); fixed != nil {
		return *fixed
	}
	age, isExact := c.source.getAge(c.stored, c.startedAt)
	reading := max(c.stored.reading, Epoch).Add(age)
	if isExact || c.isContinuous.Load() {
		return origin{reading, c.stored.gapEnd}
	}
	return origin{reading, reading}
}

// GetTimeAt returns the reading at a time of the process's monotonic clock. at must not precede the start of the run
// if the result dates an event: the clock may not have counted that time.
func (c *Clock) GetTimeAt(at clock.Time) Time {
	if c.fixed.Load() == nil {
		c.fixed.CompareAndSwap(nil, new(c.getOrigin()))
	}
	return c.PeekTimeAt(at)
}

// MayLearnDowntime reports whether a peer's measurement could still move the clock.
func (c *Clock) MayLearnDowntime() bool {
	return c.fixed.Load() == nil && c.stored.reading != 0 && c.getOrigin().gapEnd != c.stored.gapEnd
}

// GetStartTime returns the start of the run on the process's monotonic clock.
func (c *Clock) GetStartTime() clock.Time { return c.startedAt }

// PeekTimeAt is GetTimeAt without fixing the offset, so its result must not date a stored event.
func (c *Clock) PeekTimeAt(at clock.Time) Time { return c.getOrigin().reading + Time(at-c.startedAt) }

// ToClockTime is the inverse of PeekTimeAt. The result may precede clock.Epoch, and may be zero or negative.
func (c *Clock) ToClockTime(reading Time) clock.Time {
	return c.startedAt + clock.Time(reading-c.getOrigin().reading)
}

// MarkContinuous states that the process has observed the stored checkpoint as it was written. It must precede GetTimeAt.
func (c *Clock) MarkContinuous() { c.isContinuous.Store(true) }

// GetGapEnd returns the first reading of the last run that may have missed time.
func (c *Clock) GetGapEnd() Time { return c.getOrigin().gapEnd }

// MayFollowOutage reports whether more than duration may have passed between the stored checkpoint and now.
func (c *Clock) MayFollowOutage(duration time.Duration, now clock.Time) bool {
	start := c.getOrigin()
	return start.gapEnd == start.reading || c.PeekTimeAt(now).Sub(c.stored.reading) > duration
}

// NewCheckpoint returns the checkpoint to store with the readings up to now. Before the first reading it is unchanged, so that
// the next run can still count the downtime.
func (c *Clock) NewCheckpoint(now clock.Time) Checkpoint {
	if c.fixed.Load() == nil && c.stored.reading != 0 {
		return c.stored
	}
	return Checkpoint{reading: c.GetTimeAt(now), gapEnd: c.GetGapEnd(), lossEnd: c.getLossEnd(), bootID: c.source.boot.ID, uptime: c.source.boot.UptimeAtEpoch + now.Sub(clock.Epoch)}
}

// MarkPossibleLoss states that the store may lack records of earlier runs. It must precede every other use of c. If isChanged,
// the caller must store checkpoint before any later run can count its store as complete.
func (c *Clock) MarkPossibleLoss() (checkpoint Checkpoint, isChanged bool) {
	isChanged, c.stored.lossEnd = c.stored.lossEnd != 0, 0
	return c.stored, isChanged
}

// getLossEnd returns a reading that follows every record which the store lacks.
func (c *Clock) getLossEnd() Time { return cmp.Or(c.stored.lossEnd, c.getOrigin().reading) }

// ObserveReturned is Source.Observe for the checkpoint of a record that the store lacks.
func (c *Clock) ObserveReturned(checkpoint Checkpoint, now clock.Time) {
	c.source.Observe(checkpoint, now)
	c.returned.Observe(checkpoint, c.ToClockTime(c.getLossEnd()))
}

// ConvertReading returns a reading of c that is no earlier than the event which reading dates. reading was stored with
// checkpoint, which ObserveReturned has had. A zero reading stays zero.
func (c *Clock) ConvertReading(reading Time, checkpoint Checkpoint, now clock.Time) Time {
	if reading == 0 {
		return 0
	}
	age, _ := c.source.getAge(checkpoint, now)
	ageByLoss, _ := c.returned.getAge(checkpoint, now)
	return max(1, min(c.GetTimeAt(now).Add(-max(age, ageByLoss)-max(0, checkpoint.reading.Sub(reading))), c.GetTimeAt(c.startedAt)))
}
