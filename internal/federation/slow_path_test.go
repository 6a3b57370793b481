package federation

import (
	"fmt"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/bench/memnet"
	"github.com/rollcall/rollcall/internal/limits"
)

// runTriangle runs test on the pair a and b, of which a is the arbiter. The server s02 has a link with both.
func runTriangle(t *testing.T, test func(t *testing.T, f *testFederation, a, b *testServer)) {
	runFederation(t, 3, func(t *testing.T, f *testFederation) {
		f.servers[2].Require("s00")
		f.servers[2].Require("s01")
		a, b := f.connectPair()
		test(t, f, a, b)
	})
}

// countPathChanges runs for duration, in which each of senders sends the other server 16 KiB of keys every 5 s.
func countPathChanges(a, b *testServer, duration time.Duration, senders ...*testServer) (count int) {
	previous := a.getPeerStatus(b).Path
	for tick := range int(duration / tickInterval) {
		for _, sender := range senders {
			if link := sender.getLink(map[*testServer]*testServer{a: b, b: a}[sender]); link != nil && tick%50 == 0 {
				link.Send(LaneKeys, make([]byte, 16<<10))
			}
		}
		time.Sleep(tickInterval)
		if path := a.getPeerStatus(b).Path; path != previous {
			count, previous = count+1, path
		}
	}
	return count
}

func TestLinkLeavesALongPathUntilThatIsShortAgain(t *testing.T) {
	for _, longRoundTrip := range []time.Duration{1500 * time.Millisecond, 2800 * time.Millisecond, 3800 * time.Millisecond, 6 * time.Second} {
		t.Run(fmt.Sprint(longRoundTrip), func(t *testing.T) {
			runTriangle(t, func(t *testing.T, f *testFederation, a, b *testServer) {
				f.SetConditions(a.name, b.name, memnet.Conditions{Latency: longRoundTrip / 2})
				waitForPath(t, a, b, relayed, limits.ConvergenceTimeout)
				if count := countPathChanges(a, b, 3*minPathHold); count != 0 {
					t.Errorf("the path changed %d more times, expected none", count)
				}
				verify := startSequences(t, a, b)
				f.SetConditions(a.name, b.name, memnet.Conditions{Latency: roundTrip / 2})
				waitForPath(t, a, b, direct, limits.ConvergenceTimeout)
				verify()
			})
		})
	}
}

func TestLinkLeavesAThinPathAndReturnsEverMoreRarely(t *testing.T) {
	for _, senderCount := range []int{1, 2} {
		t.Run(fmt.Sprint(senderCount, " senders"), func(t *testing.T) {
			runTriangle(t, func(t *testing.T, f *testFederation, a, b *testServer) {
				f.SetConditions(a.name, b.name, memnet.Conditions{Latency: roundTrip / 2, BytesPerSecond: 6000})
				// It leaves at once, and again after holds of one and four minutes.
				if count := countPathChanges(a, b, 10*time.Minute, f.servers[:senderCount]...); count != 5 {
					t.Errorf("the path changed %d times, expected 5", count)
				}
				expectUpCount(t, a, b, 4)
				f.GetHost("s02").PowerOff()
				waitForPath(t, a, b, direct, limits.ConvergenceTimeout)
			})
		})
	}
}

func TestSlowLinkDialsNoRelayThatIsAsSlow(t *testing.T) {
	runTriangle(t, func(t *testing.T, f *testFederation, a, b *testServer) {
		for _, other := range []string{a.name, "s02"} {
			f.SetConditions(other, b.name, memnet.Conditions{Latency: 700 * time.Millisecond})
		}
		if count := countPathChanges(a, b, time.Minute); count != 0 || f.servers[2].sumMetric("relay_bytes_total", "") != 0 {
			t.Errorf("the path changed %d times or a relay was dialled, expected neither", count)
		}
	})
}

func TestKeysLeaveALongPathToTheMainLink(t *testing.T) {
	runFederation(t, 2, func(t *testing.T, f *testFederation) {
		f.startKeyNode(t, "s01", "b0", 3)
		dialer := f.startKeyNode(t, "s00", "a0", 1, "b0")
		for _, step := range []struct {
			roundTrip     time.Duration
			expectedCount int32
		}{{roundTrip, 1}, {1400 * time.Millisecond, 1}, {2200 * time.Millisecond, 0}, {roundTrip, 1}} {
			f.SetConditions("a0", "b0", memnet.Conditions{Latency: step.roundTrip / 2})
			dialer.RequestLink("s01")
			time.Sleep(idleTimeout / 2)
			if count := dialer.openCount.Load(); count != step.expectedCount {
				t.Errorf("%d key links are open at a round trip of %v, expected %d", count, step.roundTrip, step.expectedCount)
			}
		}
	})
}

// The second hop is idle, so only the handshake shows its rate.
func TestSlowLinkTakesNoRelayThatIsAsThin(t *testing.T) {
	runTriangle(t, func(t *testing.T, f *testFederation, a, b *testServer) {
		for _, other := range []string{a.name, "s02"} {
			f.SetConditions(other, b.name, memnet.Conditions{Latency: roundTrip / 2, BytesPerSecond: 8000})
		}
		if count := countPathChanges(a, b, 3*time.Minute, a, b); count != 0 {
			t.Errorf("the path changed %d times, expected none", count)
		}
	})
}
