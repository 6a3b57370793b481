package federation

import (
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/clock"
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
