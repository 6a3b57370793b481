//go:build knownissues

package client

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
)

// P3: a member in a frame of the age 6 s may have left over 5 s ago.
func TestStandingDelayAddsNoMemberThatHasLeft(t *testing.T) {
	frames := simulateDownlink(rand.New(rand.NewPCG(0, 0)), func(writtenAt clock.Time, _ frameTimes) clock.Time { return writtenAt.Add(6 * time.Second) })
	for index, frame := range frames[:len(frames)-1] {
		if delay := frame.releasedAt.Sub(frames[index+1].writtenAt); frame.hasAddition && delay > limits.RosterFreshness {
			t.Fatalf("frame %d adds a member %v after its leave", index, delay)
		}
	}
}
