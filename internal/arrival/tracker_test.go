package arrival

import (
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rollcall/rollcall/internal/clock"
)

func TestJoinIsExpectedUntil(t *testing.T) {
	const deadline = 6500 * time.Millisecond
	// steps maps a time in milliseconds to a call.
	type steps map[int]func(*Tracker, net.Conn)
	add := func(tracker *Tracker, socket net.Conn) { tracker.Add(socket) }
	awaitServer, awaitInput := (*Tracker).AwaitServer, (*Tracker).AwaitInput
	recordJoin, recordEnd := (*Tracker).RecordRequest, (*Tracker).RecordEnd
	for name, test := range map[string]struct {
		steps      steps
		expectedMs int64
	}{
		"no connection":           {nil, 6500},
		"early idle connection":   {steps{1000: add}, 6500},
		"late idle connection":    {steps{6000: add}, 7500},
		"queue at the server":     {steps{1000: add, 1100: awaitServer, 9000: awaitInput, 9900: recordJoin}, 9900},
		"dial that times out":     {steps{1000: add, 1100: awaitServer, 11000: recordEnd}, 12000},
		"redial":                  {steps{1000: add, 1100: awaitServer, 11000: recordEnd, 11900: add, 12100: awaitServer, 15000: recordJoin}, 15000},
		"fast request":            {steps{6000: add, 6100: recordEnd}, 6500},
		"probe before a dial":     {steps{6300: add, 6500: recordEnd, 6900: add, 7300: recordJoin}, 7300},
		"series of fast requests": {steps{6300: add, 6500: recordEnd, 6800: add, 7000: recordEnd}, 7100},
		"after the deadline":      {steps{6600: add, 6700: awaitServer, 9000: recordEnd}, 6500},
		"close after the Join":    {steps{1000: add, 6000: recordJoin, 6100: awaitInput, 6400: recordEnd}, 6500},
		"accept queue overflow":   {steps{6000: func(tracker *Tracker, _ net.Conn) { tracker.RecordOverflow() }}, 9500},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				source, socket := clock.NewRuntime(), &net.TCPConn{}
				tracker := NewTracker(source)
				tracker.ExtendDeadline(source.Now().Add(deadline))
				for elapsedMs := 0; elapsedMs < 20_000; elapsedMs += 100 {
					if step := test.steps[elapsedMs]; step != nil {
						step(tracker, socket)
					}
					if actual := tracker.IsJoinExpected(source.Now()); actual != (int64(elapsedMs) < test.expectedMs) {
						t.Fatalf("IsJoinExpected is %t at %d ms, expected true until %d ms", actual, elapsedMs, test.expectedMs)
					}
					time.Sleep(100 * time.Millisecond)
				}
			})
		})
	}
}
