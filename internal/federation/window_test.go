package federation

import (
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/platform/clock"
)

func TestAcknowledgementsThatArriveTogetherDoNotOpenTheWindow(t *testing.T) {
	// A queue on the return path holds the acknowledgements of 5 s, in which 30 KB were sent.
	const sizePerSecond, transit = 6_000, 200 * time.Millisecond
	var w sendWindow
	w.forgetCapacity()
	var sendTimes []clock.Time
	for second := range 5 {
		now := clock.Epoch.Add(time.Duration(second) * time.Second)
		w.recordSent(LaneKeys, sizePerSecond)
		w.endBatch(now)
		sendTimes = append(sendTimes, now)
	}
	for index, sentAt := range sendTimes {
		if err := w.observeAck(int64(index+1), sentAt.Add(transit), sendTimes[len(sendTimes)-1].Add(2*transit)); err != nil {
			t.Fatal(err)
		}
	}
	if w.size > initialWindowSize {
		t.Errorf("the window has %d bytes at %d bytes/s, expected at most %d", w.size, sizePerSecond, initialWindowSize)
	}
}

func TestPunctualAcknowledgementsOpenTheWindowToTheRateTimesTheTargetDelay(t *testing.T) {
	const batchSize, batchInterval, flightBatchCount = 100_000, 10 * time.Millisecond, 20
	const roundTrip = flightBatchCount * batchInterval
	var w sendWindow
	w.forgetCapacity()
	for index := range 5 * flightBatchCount {
		now := clock.Epoch.Add(time.Duration(index) * batchInterval)
		if number := int64(index - flightBatchCount + 1); number > 0 {
			if err := w.observeAck(number, now.Add(-roundTrip/2), now); err != nil {
				t.Fatal(err)
			}
		}
		w.recordSent(LaneKeys, batchSize)
		w.endBatch(now)
	}
	if expected := int64(batchSize * (roundTrip + minTargetDelay) / batchInterval); w.size != expected {
		t.Errorf("the window has %d bytes, expected %d", w.size, expected)
	}
}

func TestBackloggedLinkEndsItsDrainWithinThreeRoundTrips(t *testing.T) {
	const roundTrip = 50 * time.Millisecond
	for _, shareCount := range []int{0, 1, 2, 3, 5, 32} {
		for _, messageSize := range []int{1, 60, 1 << 20} {
			s, now := &session{peer: &peer{}}, clock.Epoch.Add(time.Minute)
			s.window.setShareCount(shareCount)
			s.window.ackedProbeCount, s.window.isDraining = 1, true
			for range 1 + (256<<10)/messageSize {
				s.enqueueMessage(LaneKeys, outboundMessage{payload: make([]byte, messageSize), queuedAt: now})
			}
			for range 3 {
				s.outbound[LaneKeys].consumedCost = s.outbound[LaneKeys].begunCost
				s.appendLane(nil, LaneKeys, maxBatchSize, now)
				if err := s.window.observeAck(s.window.endBatch(now), now.Add(roundTrip/2), now.Add(roundTrip)); err != nil {
					t.Fatal(err)
				}
				now = now.Add(roundTrip)
			}
			if s.window.isDraining || s.outbound[LaneKeys].getLength() == 0 {
				t.Errorf("shareCount %d, messageSize %d: isDraining is %t with %d queued messages, expected false with a backlog",
					shareCount, messageSize, s.window.isDraining, s.outbound[LaneKeys].getLength())
			}
		}
	}
}

// A baseline that included the events' own queue would double that queue at each drain.
func TestBacklogOfEventsDoesNotLengthenItsOwnQueue(t *testing.T) {
	const bytesPerSecond, latency, step = 70_000, 20 * time.Millisecond, 10 * time.Millisecond
	type arrival struct {
		number int64
		at     clock.Time
	}
	var w sendWindow
	var arrivals []arrival
	w.forgetCapacity()
	idleAt := clock.Epoch
	for now := clock.Epoch; now.Sub(clock.Epoch) < 10*time.Minute; now = now.Add(step) {
		for ; len(arrivals) > 0 && now >= arrivals[0].at.Add(latency); arrivals = arrivals[1:] {
			if err := w.observeAck(arrivals[0].number, arrivals[0].at, now); err != nil {
				t.Fatal(err)
			}
		}
		if size := min(w.beginBatch(now), w.getAllowance(LaneEvents)); size > 0 {
			w.recordSent(LaneEvents, size)
			idleAt = max(idleAt, now).Add(time.Duration(size) * time.Second / bytesPerSecond)
			if number := w.endBatch(now); number != 0 {
				arrivals = append(arrivals, arrival{number, idleAt.Add(latency)})
			}
		}
		if delay := idleAt.Sub(now); now.Sub(clock.Epoch) > baselineLifetime && delay > maxTargetDelay {
			t.Fatalf("after %v the path queues %v, expected at most %v", now.Sub(clock.Epoch), delay, maxTargetDelay)
		}
	}
	if rate := w.sent[LaneEvents] / 600; rate < bytesPerSecond*95/100 {
		t.Errorf("the link carried %d bytes a second, expected 95%% of %d", rate, bytesPerSecond)
	}
}
