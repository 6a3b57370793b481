//go:build knownissues

package client

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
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

// P3: after a pause, a server of release 0.2 answers a keep-alive before it has heard the member's origin again.
func TestUnconfirmedFrameReleasesNoLateAddition(t *testing.T) {
	var buffer lateFrameBuffer
	resumedAt := clock.Epoch.Add(13 * time.Second)
	addition := datedFrame{&pb.ServerFrame{Messages: []*pb.ServerMessage{newDelta(2, 1)}}, clock.Dating{WrittenAt: clock.Epoch}}
	for _, arrived := range []datedFrame{addition, {&pb.ServerFrame{}, clock.Dating{WrittenAt: resumedAt}}} {
		buffer.mustBuffer(arrived.frame, arrived.dating, resumedAt)
		for _, released := range buffer.addFrame(arrived.frame, arrived.dating, resumedAt) {
			for _, message := range released.frame.Messages {
				if count := len(message.GetDelta().GetMembers()); count > 0 {
					t.Fatalf("a frame without a confirmation released %d member, expected none", count)
				}
			}
		}
	}
}
