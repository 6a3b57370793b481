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
