package federation

import (
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rollcall/rollcall/internal/bench/memnet"
)

// blockLane makes the handler of s wait at each message of blocked, until unblock is called.
func (s *testServer) blockLane(blocked Lane) (unblock func()) {
	unblocked := make(chan struct{})
	s.beforeMessage = func(lane Lane) error {
		if lane == blocked {
			<-unblocked
		}
		return nil
	}
	return func() { close(unblocked) }
}

func TestRestrictionsPassEventsOnACappedLink(t *testing.T) {
	runFederation(t, 2, func(t *testing.T, f *testFederation) {
		a, b := f.connectPair()
		f.SetConditions(a.name, b.name, memnet.Conditions{Latency: roundTrip / 2, BytesPerSecond: megabit / 2, BufferSize: 1 << 30})
		sendBurst(a.getLink(b), LaneEvents, 8<<20)
		for start := time.Now(); time.Since(start) < 30*time.Second; {
			if latency := measureLatency(t, a, b, LaneRestrictions); latency > 3*time.Second {
				t.Fatalf("a restriction took %v, expected at most 3 s", latency)
			}
			if writtenAt := b.getLink(a).(FlowController).GetRestrictionBacklog(); writtenAt != 0 {
				t.Fatalf("the slow path counts as a backlog from %v on, expected none", writtenAt)
			}
		}
	})
}

func TestWaitingEventsOfAnEarlierProtocolPassAsRestrictions(t *testing.T) {
	runFederation(t, 2, func(t *testing.T, f *testFederation) {
		defer f.servers[1].blockLane(LaneEvents)()
		a, b := f.connectPair()
		synctest.Wait()
		receiving := b.getLink(a).(*session)
		receiving.restrictionSource = LaneEvents
		count := sendBurst(a.getLink(b), LaneEvents, laneCredit/2)
		time.Sleep(2 * time.Second)
		if passedCount, writtenAt := len(b.listDeliveries(LaneRestrictions)), receiving.GetRestrictionBacklog(); passedCount != count || writtenAt != 0 {
			t.Errorf("%d messages have passed and the backlog is %v, expected %d and none", passedCount, writtenAt, count)
		}
		sentAt := b.options.Clock.Now()
		sendBurst(a.getLink(b), LaneEvents, laneCredit)
		time.Sleep(2 * time.Second)
		if writtenAt := receiving.GetRestrictionBacklog(); writtenAt == 0 || writtenAt > sentAt {
			t.Errorf("without credit the backlog is %v, expected at most %v", writtenAt, sentAt)
		}
	})
}

func TestOnlyAPeerThatIsBehindLimitsTheEventAllowance(t *testing.T) {
	runFederation(t, 2, func(t *testing.T, f *testFederation) {
		a, b := f.connectPair()
		link := a.getLink(b)
		for range 50 {
			sendBurst(link, LaneEvents, 256<<10)
			if time.Sleep(tickInterval); link.(FlowController).GetEventAllowance() != math.MaxInt {
				t.Fatalf("the allowance of a fast peer is %d, expected no limit", link.(FlowController).GetEventAllowance())
			}
		}
		time.Sleep(time.Second)
		synctest.Wait()
		unblock := b.blockLane(LaneEvents)
		sendBurst(link, LaneEvents, 256<<10)
		time.Sleep(time.Second)
		blockedAllowance := link.(FlowController).GetEventAllowance()
		unblock()
		time.Sleep(time.Second)
		if allowance := link.(FlowController).GetEventAllowance(); blockedAllowance > 0 || allowance <= 0 || allowance > 1<<20 {
			t.Errorf("the allowance was %d and is %d, expected none and then a limited one", blockedAllowance, allowance)
		}
	})
}
