package budget

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rollcall/rollcall/internal/platform/clock"
	"github.com/rollcall/rollcall/internal/platform/tcp"
)

// hostQueue is a network that carries capacity packets a second in their order, and drops those that would wait over maxDelay.
type hostQueue struct {
	capacity int
	maxDelay time.Duration

	mutex                   sync.Mutex // guards the fields below, and those of its sockets
	emptyAt                 time.Time
	sentCount, droppedCount int
}

// queuedSocket has one write.
type queuedSocket struct {
	host *hostQueue
	// droppedAt is zero unless the write was dropped.
	droppedAt time.Time
}

func (s *queuedSocket) ReadCounters() tcp.Counters {
	s.host.mutex.Lock()
	defer s.host.mutex.Unlock()
	if s.droppedAt.IsZero() {
		return tcp.Counters{}
	}
	return tcp.Counters{AcknowledgementWait: time.Since(s.droppedAt)}
}

func (s *queuedSocket) writePacket() {
	h, now := s.host, time.Now()
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.sentCount++
	delay := max(h.emptyAt.Sub(now), 0)
	if delay > h.maxDelay {
		h.droppedCount++
		s.droppedAt = now
		return
	}
	h.emptyAt = now.Add(delay + time.Second/time.Duration(h.capacity))
}

const loadStep = 2 * time.Millisecond

// offeredLoad is writes that arrive at rate for duration, in groups that are loadStep apart, on a host that has been idle for a minute.
type offeredLoad struct {
	rate     int
	duration time.Duration
}

// playLoad returns, once all writes have run, the longest wait for the budget among those of each second.
func playLoad(t *testing.T, host *hostQueue, load offeredLoad) (longestWaits []time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		b := New(Options{Clock: clock.NewRuntime()})
		b.SetDeviceCount(10_000, 0)
		go b.Run(ctx)
		time.Sleep(time.Minute)
		writesPerStep := load.rate / int(time.Second/loadStep)
		longestWaits = make([]time.Duration, (load.duration+time.Second-1)/time.Second)
		var writes sync.WaitGroup
		for index := range writesPerStep * int(load.duration/loadStep) {
			if index%writesPerStep == 0 {
				time.Sleep(loadStep)
			}
			socket, submittedAt := &queuedSocket{host: host}, time.Now()
			writes.Add(1)
			b.Submit(Key, 1, taskFunc(func() {
				defer writes.Done()
				b.ObserveWrite(fmt.Sprint(index), socket, b.options.Clock.Now())
				socket.writePacket()
				host.mutex.Lock()
				defer host.mutex.Unlock()
				longestWaits[index/load.rate] = max(longestWaits[index/load.rate], time.Since(submittedAt))
			}), b.options.Clock.Now())
		}
		writes.Wait()
		time.Sleep(time.Second)
	})
	return longestWaits
}

// P3, P5: at a heal every device needs several writes, and each dropped one leaves its connection in TCP's backoff.
func TestSuddenLoadLosesFewPacketsOnASlowerHost(t *testing.T) {
	host := &hostQueue{capacity: 35_000, maxDelay: 30 * time.Millisecond}
	waits := playLoad(t, host, offeredLoad{rate: 80_000, duration: time.Second})
	if host.droppedCount > host.sentCount/10 || waits[0] > 2*time.Second {
		t.Errorf("%d of %d packets were dropped, and a write waited %v; expected at most a tenth, and 2 s", host.droppedCount, host.sentCount, waits[0])
	}
}

func TestHostWithoutALimitDelaysOnlyTheStartOfALargeLoad(t *testing.T) {
	for load, maxWait := range map[offeredLoad]time.Duration{
		{rate: minBurstSize * int(time.Second/loadStep), duration: loadStep}: 0,
		{rate: 20_000, duration: 2 * time.Second}:                            0,
		{rate: 40_000, duration: 5 * time.Second}:                            400 * time.Millisecond,
	} {
		waits := playLoad(t, &hostQueue{capacity: maxRate, maxDelay: time.Minute}, load)
		if slices.Max(waits) > maxWait || waits[len(waits)-1] > 0 {
			t.Errorf("%+v: the longest waits by second are %v, expected at most %v, and none in the last", load, waits, maxWait)
		}
	}
}

// A large call's rotations repeat after about 9 s.
func TestBurstRateKeepsARecentPeakAndForgetsAnOldOne(t *testing.T) {
	const peakRate = 4 * minBurstRate
	limit := burstLimit{peakRate: minBurstRate}
	playDemand := func(demand float64, duration time.Duration) float64 {
		for range duration / measurementInterval {
			limit.observeMeasurement(measurement{spentRate: min(demand, limit.getRate()), isBucketHalfEmpty: demand > limit.getRate()}, 0)
		}
		return limit.getRate()
	}
	playDemand(peakRate, 6*time.Second)
	if recentRate, oldRate := playDemand(0, 9*time.Second), playDemand(0, 2*time.Minute); recentRate < peakRate*3/4 || oldRate != minBurstRate {
		t.Errorf("the rate is %.0f after 9 s and %.0f after 2 minutes more, expected at least %d and %d", recentRate, oldRate, peakRate*3/4, minBurstRate)
	}
}

func TestBurstRateSlowsNoStormOfJoins(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const joinsPerMillisecond, writesPerJoin = 12, 8
		r := newRecorder(0)
		r.budget.SetDeviceCount(1, 0)
		go r.budget.Run(t.Context())
		time.Sleep(time.Minute)
		for elapsed := range 1000 {
			r.submitTasks(Join, joinsPerMillisecond)
			r.submitTasks(Key, joinsPerMillisecond*writesPerJoin)
			time.Sleep(time.Millisecond)
			if pace := r.budget.GetStatus().Pace; pace > 0 {
				t.Fatalf("writes wait %v after %d ms, expected no wait", pace, elapsed)
			}
		}
	})
}

// After a restart of all nodes, the handshakes precede the rosters by 3 s or more, and all devices then need snapshots and keys at once.
func TestResumesRaiseTheBurstRateOnlyForAMoment(t *testing.T) {
	const resumeCount = 7000
	limit := burstLimit{peakRate: minBurstRate}
	limit.observeMeasurement(measurement{resumeCount: resumeCount}, 0)
	raisedRate := limit.getRate()
	for range 3 * time.Second / measurementInterval {
		limit.observeMeasurement(measurement{}, 0)
	}
	if raisedRate < computeResumeRate(resumeCount) || limit.getRate() > 1.25*minBurstRate {
		t.Errorf("the rate is %.0f with the resumes and %.0f after 3 s, expected at least %.0f and about %d", raisedRate, limit.getRate(), computeResumeRate(resumeCount), minBurstRate)
	}
}
