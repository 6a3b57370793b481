package driver

import (
	"context"
	"encoding/binary"
	"io"
	"time"

	"github.com/rollcall/rollcall/internal/bench/runclock"
)

const (
	// A part corrects its clock after every clockSampleCount samples.
	clockSampleCount    = 25
	clockSampleInterval = 20 * time.Millisecond
)

// serveClock answers each byte with the time of clock.
func serveClock(connection io.ReadWriter, clock *runclock.Clock) error {
	for request := make([]byte, 1); ; {
		if _, err := io.ReadFull(connection, request); err != nil {
			return err
		}
		if err := binary.Write(connection, binary.BigEndian, clock.GetElapsed()); err != nil {
			return err
		}
	}
}

// clockFollower keeps a part's clock on the checker's. One goroutine at a time uses it.
type clockFollower struct {
	driver     *Driver
	connection io.ReadWriter
	// leastWidth is that of the narrowest offsetBounds so far, or zero.
	leastWidth time.Duration
}

// offsetBounds contains the checker's time minus the part's.
type offsetBounds struct{ low, high time.Duration }

func (f *clockFollower) followClock(ctx context.Context) error {
	for {
		if err := f.correctClock(ctx); err != nil {
			return err
		}
	}
}

func (f *clockFollower) correctClock(ctx context.Context) error {
	d := f.driver
	bounds, err := f.measureOffset(ctx)
	if err != nil {
		return err
	}
	if d.Clock.GetElapsed() >= 0 {
		d.updateResult(func(result *Result) { result.ClockErrorBound.Add(max(-bounds.low, bounds.high)) })
	}
	d.Clock.Adjust(f.selectCorrection(bounds))
	return nil
}

// measureOffset uses only that the checker reads its clock between the request and the response.
func (f *clockFollower) measureOffset(ctx context.Context) (offsetBounds, error) {
	clock, bounds := f.driver.Clock, offsetBounds{-never, never}
	for range clockSampleCount {
		if err := runclock.Sleep(ctx, clockSampleInterval); err != nil {
			return bounds, err
		}
		sentAt := clock.GetElapsed()
		if _, err := f.connection.Write([]byte{0}); err != nil {
			return bounds, err
		}
		var checkerTime time.Duration
		if err := binary.Read(f.connection, binary.BigEndian, &checkerTime); err != nil {
			return bounds, err
		}
		bounds = offsetBounds{max(bounds.low, checkerTime-clock.GetElapsed()), min(bounds.high, checkerTime-sentAt)}
	}
	return bounds, nil
}

// selectCorrection returns the midpoint of bounds. Load widens them on one side only, so for wide
// bounds it returns the least correction that they prove necessary.
func (f *clockFollower) selectCorrection(bounds offsetBounds) time.Duration {
	width := max(bounds.high-bounds.low, time.Microsecond)
	if f.leastWidth == 0 || width < f.leastWidth {
		f.leastWidth = width
	}
	if width > f.leastWidth+f.leastWidth/2 {
		return min(max(0, bounds.low), bounds.high)
	}
	return (bounds.low + bounds.high) / 2
}
