package budget

import (
	"fmt"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/platform/clock"
	"github.com/rollcall/rollcall/internal/platform/tcp"
)

// observedSocket counts its readings in readCount.
type observedSocket struct {
	readCount *int
	isLossy   bool
}

func (s observedSocket) ReadCounters() tcp.Counters {
	*s.readCount++
	return tcp.Counters{IsRefusedLocally: s.isLossy}
}

func TestHostWithoutLossesIsSampledRarelyAndStillShowsANewLoss(t *testing.T) {
	const writeCount = 40
	b, now, readCount := New(Options{Clock: clock.NewRuntime()}), clock.Epoch, 0
	// runMeasurements loses every third write with isLossy, and returns the last measurement.
	runMeasurements := func(duration time.Duration, isLossy bool) (lossShare float64) {
		readCount = 0
		for range duration / measurementInterval {
			for index := range writeCount {
				b.ObserveWrite(fmt.Sprint(now, index), observedSocket{&readCount, isLossy && index%3 == 0}, now)
			}
			now = now.Add(measurementInterval)
			lossShare = b.losses.measureLoss(now)
		}
		return lossShare
	}
	runMeasurements(alertDuration+time.Second, false)
	if runMeasurements(time.Second, false); readCount > 10*writeCount/4 {
		t.Errorf("%d writes without a loss caused %d readings, expected two for every eighth", 10*writeCount, readCount)
	}
	if lossShare := runMeasurements(time.Second, true); lossShare < 0.3 || lossShare > 0.4 {
		t.Errorf("the loss after 1 s is %.2f, expected a third", lossShare)
	}
}

func TestOverdueAcknowledgementIsALossOnlyOnAShortPath(t *testing.T) {
	for counters, isLoss := range map[tcp.Counters]bool{
		{AcknowledgementWait: lossDelay, MinRoundTrip: maxNearRoundTrip}:     true,
		{AcknowledgementWait: lossDelay / 2, MinRoundTrip: maxNearRoundTrip}: false,
		{AcknowledgementWait: lossDelay, MinRoundTrip: lossDelay}:            false,
	} {
		b := New(Options{Clock: clock.NewRuntime()})
		for index := range 100 {
			b.ObserveWrite(fmt.Sprint(index), &countingSocket{counters}, clock.Epoch)
		}
		if share := b.losses.measureLoss(clock.Epoch.Add(lossDelay)); (share > 0) != isLoss {
			t.Errorf("the loss share is %v with %+v, expected isLoss %t", share, counters, isLoss)
		}
	}
}
