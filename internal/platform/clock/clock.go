// Package clock provides monotonic time that counts system suspend, and echo dating, which places
// a peer's message on the local clock without comparing wall clocks.
package clock

import (
	"context"
	"time"
)

// Time is microseconds on one process's monotonic clock. The zero Time means never, and is
// earlier than every reading by more than any protocol timer.
type Time int64

// Epoch is the least reading of a Clock.
const Epoch = Time(time.Hour / time.Microsecond)

// Add returns t shifted by duration.
func (t Time) Add(duration time.Duration) Time { return t + Time(duration/time.Microsecond) }

// Sub returns the duration from earlier to t.
func (t Time) Sub(earlier Time) time.Duration { return time.Duration(t-earlier) * time.Microsecond }

// Clock is a process's view of time. A simulation replaces it to skew or pause a process, so
// periodic work waits in Sleep, never while it holds a lock.
type Clock interface {
	// Now returns the monotonic time, which is at least Epoch.
	Now() Time
	// WallTime returns the calendar time. No promise depends on it.
	WallTime() time.Time
	// Sleep waits for duration, or returns the error of ctx when ctx ends first.
	Sleep(ctx context.Context, duration time.Duration) error
}

// System is the operating system's Clock.
type System struct {
	// WallOffset is added to the calendar time, for fault injection.
	WallOffset time.Duration
}

// Now implements Clock.
func (System) Now() Time { return Epoch.Add(readUptime() - startUptime) }

// WallTime implements Clock.
func (s System) WallTime() time.Time { return time.Now().Add(s.WallOffset) }

// Sleep implements Clock.
func (System) Sleep(ctx context.Context, duration time.Duration) error {
	timer := time.NewTimer(duration)
	defer timer.Stop()
	select {
	case <-timer.C:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// startUptime keeps readings small, so that they encode in few bytes and hide the host's uptime.
var startUptime = readUptime()

// GetUptimeAtEpoch returns the host's uptime at which System reads Epoch.
func GetUptimeAtEpoch() time.Duration { return startUptime }

// Runtime is a Clock on the Go runtime's time, which is virtual inside testing/synctest.
type Runtime struct {
	System
	start time.Time
}

// NewRuntime returns a Runtime that reads Epoch now.
func NewRuntime() Runtime { return Runtime{start: time.Now()} }

// Now implements Clock.
func (r Runtime) Now() Time { return Epoch.Add(time.Since(r.start)) }
