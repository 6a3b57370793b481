package budget

import (
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
	"github.com/rollcall/rollcall/internal/platform/tcp"
)

// Each device takes half of ResumePacketCount for its handshake, and half for a write that outranks the other handshakes.
func TestResumesWaitUnderASecondWithoutAShortage(t *testing.T) {
	const deviceCount = 9400
	for _, class := range []Class{Resume, Handshake} {
		for _, arrivalDuration := range []time.Duration{0, 750 * time.Millisecond, 3 * time.Second} {
			synctest.Test(t, func(t *testing.T) {
				b := New(Options{Clock: clock.NewRuntime()})
				markedCount := 1
				if class == Handshake {
					b.SetDeviceCount(deviceCount, deviceCount)
					markedCount = 0
				}
				go b.Run(t.Context())
				waits := make([]time.Duration, deviceCount)
				var devices sync.WaitGroup
				for index := range waits {
					time.Sleep(arrivalDuration / deviceCount)
					devices.Go(func() {
						startedAt := time.Now()
						b.AddResumeHandshakes(markedCount)
						_ = b.Wait(t.Context(), class, ResumePacketCount/2)
						b.AddResumeHandshakes(-markedCount)
						_ = b.Wait(t.Context(), Key, ResumePacketCount/2)
						waits[index] = time.Since(startedAt)
					})
				}
				devices.Wait()
				for index, wait := range waits {
					if wait > time.Second {
						t.Fatalf("class %d, arrivals over %v: device %d waited %v, expected at most 1 s", class, arrivalDuration, index, wait)
					}
				}
			})
		}
	}
}

func TestResumesRaiseTheRateAfterAnOutageButNotAfterACongestion(t *testing.T) {
	const resumeCount = 6000
	for name, test := range map[string]struct {
		loss     measurement
		isRaised bool
	}{
		"outage":          {measurement{lossShare: 1, spentRate: minRate / 2}, true},
		"spent rate":      {measurement{lossShare: 0.2, spentRate: initialRate}, false},
		"waiting resumes": {measurement{lossShare: 0.2, spentRate: minRate / 2, resumeCount: 1}, false},
	} {
		c := newController(0)
		for range 20 {
			c.observeMeasurement(test.loss)
		}
		if c.observeMeasurement(measurement{resumeCount: resumeCount}); (c.rate >= computeResumeRate(resumeCount)) != test.isRaised {
			t.Errorf("%s: the rate is %.0f, expected isRaised %t", name, c.rate, test.isRaised)
		}
	}
}

func TestCPUBacklogLeavesTheRateThatWaitingHandshakesNeed(t *testing.T) {
	const resumeCount = 6000
	c := newController(0)
	c.observeMeasurement(measurement{resumeCount: resumeCount})
	for range 20 {
		c.observeMeasurement(measurement{isBusy: true, spentRate: initialRate, resumeCount: resumeCount / 2})
	}
	if expected := computeResumeRate(resumeCount / 2); c.rate != expected {
		t.Errorf("the rate is %.0f, expected %.0f", c.rate, expected)
	}
}

func TestRateRecoversSoonAfterACongestionWhileResumesWait(t *testing.T) {
	const resumeCount = 6000
	c := newController(0)
	for range 20 {
		c.observeMeasurement(measurement{lossShare: 0.5, spentRate: c.rate, resumeCount: resumeCount})
	}
	loweredRate := c.rate
	for range 20 {
		c.observeMeasurement(measurement{spentRate: c.rate, resumeCount: resumeCount})
	}
	if loweredRate != resumeCount || c.rate < 4*loweredRate {
		t.Errorf("the rate is %.0f after the losses and %.0f 2 s later, expected %d and at least four times that", loweredRate, c.rate, resumeCount)
	}
}

// The leases of all devices fire 20 s into an outage, and each is told so.
func TestWritesToDevicesWithoutAPathAreNoLoss(t *testing.T) {
	for _, silence := range []time.Duration{limits.KeepAliveInterval, limits.LeaseDelay} {
		b := New(Options{Clock: clock.NewRuntime()})
		for index := range targetSampleCount {
			socket := &countingSocket{tcp.Counters{Silence: silence}}
			b.ObserveWrite(fmt.Sprint(index), socket, clock.Epoch)
			socket.SegmentCount, socket.RetransmissionCount = 2, 1
		}
		if lossShare := b.losses.measureLoss(clock.Epoch.Add(lossDelay)); (lossShare > 0) != (silence == limits.KeepAliveInterval) {
			t.Errorf("the loss share is %.2f after a silence of %v", lossShare, silence)
		}
	}
}

// P5, P6: the loss does not depend on the rate, as on a lossy uplink or beside traffic that the budget does not pace.
func TestLightLossLeavesWaitingResumesARateAboveTheFloor(t *testing.T) {
	const deviceCount = 17_000
	for name, test := range map[string]struct {
		lossShare        float64
		resumeCount      int
		minRate, maxRate float64
	}{
		"light loss":  {0.15, deviceCount / 2, 2.5 * deviceCount, 4.5 * deviceCount},
		"heavy loss":  {0.4, deviceCount / 2, deviceCount / maxFloorDivisor, deviceCount},
		"few resumes": {0.15, deviceCount / 10, deviceCount, deviceCount},
	} {
		c := newController(0)
		c.floor = deviceCount
		for index := range 100 {
			c.observeMeasurement(measurement{lossShare: test.lossShare, spentRate: c.rate, resumeCount: test.resumeCount})
			if index >= 20 && (c.rate < test.minRate || c.rate > test.maxRate) {
				t.Fatalf("%s: the rate is %.0f after %d measurements, expected %.0f to %.0f", name, c.rate, index, test.minRate, test.maxRate)
			}
		}
	}
}
