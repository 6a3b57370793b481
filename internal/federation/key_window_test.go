package federation

import (
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/bench/memnet"
)

// replyBurstSize is the current and pending keys of 800 senders.
const replyBurstSize = 96 << 10

// measureKeyBurst returns how long the replies to one joiner take.
func measureKeyBurst(a, b *testServer) time.Duration {
	const messageSize = 16 << 10
	start, expectedCount := time.Now(), len(b.listDeliveries(LaneKeys))+replyBurstSize/messageSize
	for range replyBurstSize / messageSize {
		a.getLink(b).Send(LaneKeys, make([]byte, messageSize))
	}
	for len(b.listDeliveries(LaneKeys)) < expectedCount && time.Since(start) < time.Minute {
		time.Sleep(time.Millisecond)
	}
	return time.Since(start)
}

func TestQuietLinkRemembersItsCapacityForKeys(t *testing.T) {
	runFederation(t, 2, func(t *testing.T, f *testFederation) {
		a, b := f.connectPair()
		for _, step := range []struct {
			quietDuration time.Duration
			isOneTrip     bool
		}{{time.Second, false}, {2 * time.Minute, true}, {2 * time.Minute, true}, {keyWindowLifetime + time.Second, false}} {
			time.Sleep(step.quietDuration)
			if duration := measureKeyBurst(a, b); (duration < roundTrip) != step.isOneTrip {
				t.Errorf("the burst took %v after %v of quiet, expected isOneTrip to be %v", duration, step.quietDuration, step.isOneTrip)
			}
		}
	})
}

// P1: the first burst under a new cap delays an event by at most keyWindowSize, and ends that window.
func TestDelayEndsTheRememberedCapacity(t *testing.T) {
	runFederation(t, 2, func(t *testing.T, f *testFederation) {
		a, b := f.connectPair()
		measureKeyBurst(a, b)
		time.Sleep(time.Minute)
		f.SetConditions(a.name, b.name, memnet.Conditions{Latency: roundTrip / 2, BytesPerSecond: megabit, BufferSize: 1 << 30})
		for _, maxLatency := range []time.Duration{1200 * time.Millisecond, 400 * time.Millisecond} {
			sendBurst(a.getLink(b), LaneKeys, 4*keyWindowSize)
			time.Sleep(time.Millisecond)
			if latency := measureLatency(t, a, b, LaneEvents); latency > maxLatency {
				t.Errorf("an event took %v, expected at most %v", latency, maxLatency)
			}
			time.Sleep(10 * time.Second)
		}
	})
}
