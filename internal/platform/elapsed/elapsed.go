// Package elapsed is a server's durable clock. It continues across restarts, failovers and restores, and it counts only
// time that is known to have passed. So the difference of two readings is a lower bound of the real time between them,
// up to the rate error of the machines' monotonic clocks. It never reads a wall clock.
//
// A reading is valid in the run that took it, and in each run that continues from a Checkpoint of the same store. A reading
// from any other history, such as a record that a mirror returns, needs Clock.ConvertReading.
package elapsed

import (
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

// Clock is the elapsed clock of one run. It has a constant offset from the process's monotonic clock, so it never jumps.
// It is safe for concurrent use.
type Clock struct {
	source *Source
	offset int64
	// firstReading is that of the start of the run.
	firstReading Time
	gapEnd       Time
}

// GetTimeAt returns the reading at a time of the process's monotonic clock. at must not precede the start of the run
// if the result dates an event: the clock may not have counted that time.
func (c *Clock) GetTimeAt(at clock.Time) Time { return Time(int64(at) + c.offset) }

// ToClockTime is the inverse of GetTimeAt. The result may precede clock.Epoch, and may be zero or negative.
func (c *Clock) ToClockTime(reading Time) clock.Time { return clock.Time(int64(reading) - c.offset) }

// GetGapEnd returns the first reading of the last run that continued from another boot, and so may have missed time.
func (c *Clock) GetGapEnd() Time { return c.gapEnd }

// NewCheckpoint returns the checkpoint to store with the readings up to now.
func (c *Clock) NewCheckpoint(now clock.Time) Checkpoint {
	return Checkpoint{reading: c.GetTimeAt(now), gapEnd: c.gapEnd, bootID: c.source.boot.ID, uptime: c.source.boot.UptimeAtEpoch + now.Sub(clock.Epoch)}
}

// Observe is Source.Observe.
func (c *Clock) Observe(checkpoint Checkpoint, now clock.Time) { c.source.Observe(checkpoint, now) }

// ConvertReading returns a reading of c that is no earlier than the event which reading dates. reading was stored with
// checkpoint, by a run that preceded this one. A zero reading stays zero.
func (c *Clock) ConvertReading(reading Time, checkpoint Checkpoint, now clock.Time) Time {
	if reading == 0 {
		return 0
	}
	age := max(0, checkpoint.reading.Sub(reading)) + c.source.getAge(checkpoint, now)
	return max(1, min(c.GetTimeAt(now).Add(-age), c.firstReading))
}
