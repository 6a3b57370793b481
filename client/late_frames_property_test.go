package client

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// frameTimes has the times of one frame. releasedAt is zero if the buffer still holds it.
type frameTimes struct {
	writtenAt, arrivedAt, releasedAt clock.Time
	hasAddition                      bool
}

// simulateDownlink passes 60 frames through a lateFrameBuffer, in order. Each adds a member and removes that of the frame before it.
func simulateDownlink(random *rand.Rand, getArrivalTime func(writtenAt clock.Time, previous frameTimes) clock.Time) []frameTimes {
	var buffer lateFrameBuffer
	frames, previous := make([]frameTimes, 60), frameTimes{writtenAt: clock.Epoch, arrivedAt: clock.Epoch}
	for index := range frames {
		writtenAt := previous.writtenAt.Add(drawDuration(random, limits.KeepAliveInterval))
		now := max(getArrivalTime(writtenAt, previous), previous.arrivedAt)
		previous = frameTimes{writtenAt: writtenAt, arrivedAt: now}
		frames[index] = previous
		delta := &pb.RosterDelta{
			Counter: uint64(index), Removals: []*pb.Removal{{Handle: uint32(index)}},
			Members: []*pb.Member{{Handle: uint32(index + 1), PublicKey: []byte{byte(index)}}},
		}
		frame, dating := &pb.ServerFrame{Messages: []*pb.ServerMessage{{Body: &pb.ServerMessage_Delta{Delta: delta}}}}, clock.Dating{WrittenAt: writtenAt}
		released := []datedFrame{{frame, dating}}
		if buffer.mustBuffer(frame, dating, now) {
			released = buffer.addFrame(frame, dating, now)
		}
		for _, dated := range released {
			applied := dated.frame.Messages[0].GetDelta()
			frames[applied.Counter].releasedAt, frames[applied.Counter].hasAddition = now, len(applied.Members) > 0
		}
	}
	return frames
}

func drawDuration(random *rand.Rand, limit time.Duration) time.Duration {
	return time.Duration(random.Int64N(limit.Milliseconds())+1) * time.Millisecond
}

// P3. A stall that follows a frame of over 5 s lasts over 5 s too: shorter ones in a row are a standing delay.
func TestRandomStallsAddNoMemberThatHasLeft(t *testing.T) {
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 0))
		linkDelay := drawDuration(random, limits.RosterFreshness)
		frames := simulateDownlink(random, func(writtenAt clock.Time, previous frameTimes) clock.Time {
			arrivedAt := writtenAt.Add(linkDelay)
			if random.IntN(6) > 0 {
				return arrivedAt
			}
			if previous.arrivedAt.Sub(previous.writtenAt) > limits.RosterFreshness {
				arrivedAt = max(arrivedAt, previous.arrivedAt.Add(limits.RosterFreshness))
			}
			return arrivedAt.Add(drawDuration(random, 7*time.Second))
		})
		for index, frame := range frames[:len(frames)-1] {
			if delay := frame.releasedAt.Sub(frames[index+1].writtenAt); frame.hasAddition && delay > limits.RosterFreshness {
				t.Fatalf("seed %d: frame %d adds a member %v after its leave", seed, index, delay)
			}
			age := frame.arrivedAt.Sub(frame.writtenAt)
			if isTimely := age <= 4*time.Second || age == linkDelay && frame.writtenAt >= frames[0].arrivedAt; isTimely && (frame.releasedAt != frame.arrivedAt || !frame.hasAddition) {
				t.Fatalf("seed %d: frame %d has the age %v, but does not add its member at once", seed, index, age)
			}
		}
	}
}

// P5: a wait would add to the delay of every key.
func TestRandomStandingDelayBuffersNoFrame(t *testing.T) {
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 0))
		linkDelay := drawDuration(random, 10*time.Second)
		frames := simulateDownlink(random, func(writtenAt clock.Time, _ frameTimes) clock.Time { return writtenAt.Add(linkDelay) })
		for index, frame := range frames {
			if frame.writtenAt >= frames[0].arrivedAt && (frame.releasedAt != frame.arrivedAt || !frame.hasAddition) {
				t.Fatalf("seed %d: with linkDelay=%v, frame %d does not add its member at once", seed, linkDelay, index)
			}
		}
	}
}
