package budget

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rollcall/rollcall/internal/platform/clock"
	"github.com/rollcall/rollcall/internal/platform/tcp"
)

type taskFunc func()

func (f taskFunc) Run() { f() }

// recorder has the times at which the tasks of each class ran.
type recorder struct {
	budget *Budget
	start  time.Time
	mutex  sync.Mutex
	times  [classCount][]time.Duration
}

func newRecorder(rate int) *recorder {
	return &recorder{budget: New(Options{MaxRate: rate, Clock: clock.NewRuntime()}), start: time.Now()}
}

func (r *recorder) submitTasks(class Class, count int) {
	for range count {
		r.budget.Submit(class, 1, taskFunc(func() {
			r.mutex.Lock()
			defer r.mutex.Unlock()
			r.times[class] = append(r.times[class], time.Since(r.start))
		}), r.budget.options.Clock.Now())
	}
}

func (r *recorder) listTimes(class Class) []time.Duration {
	synctest.Wait()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Clone(r.times[class])
}

func TestTasksRunAtOnceWithinTheBurstAndThenAtTheRateByClass(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRecorder(5000)
		r.submitTasks(Update, 1100)
		r.submitTasks(Resume, 1000)
		if count := len(r.listTimes(Update)); count != 100 {
			t.Errorf("%d tasks ran at once, expected the burst of 100", count)
		}
		time.Sleep(time.Second)
		resumes, updates := r.listTimes(Resume), r.listTimes(Update)
		if resumedAt, updatedAt := resumes[999], updates[1099]; resumedAt > 260*time.Millisecond || (updatedAt-400*time.Millisecond).Abs() > 10*time.Millisecond {
			t.Errorf("the resumes ended after %v and the updates after %v, expected about 250 ms and 400 ms", resumedAt, updatedAt)
		}
	})
}

func TestNoClassStarves(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRecorder(1000)
		r.submitTasks(Confirmation, 10_000)
		for _, class := range []Class{Key, Resume, Update, Handshake} {
			r.submitTasks(class, 1000)
		}
		time.Sleep(400 * time.Millisecond)
		for _, class := range []Class{Key, Resume, Update, Handshake} {
			if count, expected := len(r.listTimes(class)), int(400*minShares[class]); count < expected-2 || count > expected {
				t.Errorf("%d tasks of class %d ran, expected %d", count, class, expected)
			}
		}
	})
}

func TestJoinWaitsWhileWritesWaitTooLong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const rate, backlog = 1000, 4 * time.Second
		b := New(Options{MaxRate: rate, Clock: clock.NewRuntime()})
		for range rate * int(backlog.Seconds()) {
			b.Submit(Update, 1, taskFunc(func() {}), b.options.Clock.Now())
		}
		start := time.Now()
		time.Sleep(maxJoinWait)
		_ = b.Wait(t.Context(), Join, 1)
		if elapsed := time.Since(start); elapsed < backlog*9/10 {
			t.Errorf("the join passed after %v, expected the end of a backlog of %v", elapsed, backlog)
		}
		time.Sleep(backlog)
	})
}

func TestWaiterThatGaveUpCostsNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRecorder(1000)
		r.budget.Spend(1000)
		ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		defer cancel()
		if r.budget.Wait(ctx, Resume, 10_000) == nil {
			t.Fatal("Wait succeeded without tokens")
		}
		time.Sleep(maxDebtDuration + burstDuration)
		r.submitTasks(Update, 20)
		if count := len(r.listTimes(Update)); count != 20 {
			t.Errorf("%d tasks ran at once, expected 20", count)
		}
	})
}

// playHost runs the controller for duration against a host that drops what exceeds capacity, and reports losses late.
func playHost(c *controller, demand, capacity float64, duration time.Duration) (deliveredShare, lostShare float64) {
	var sentSum, lostSum float64
	lossShares := make([]float64, lossDelay/measurementInterval)
	count := int(duration / measurementInterval)
	for range count {
		sent := min(demand, c.rate)
		lost := max(sent-capacity, 0)
		sentSum, lostSum, lossShares = sentSum+sent, lostSum+lost, append(lossShares, lost/sent)
		measured := measurement{spentRate: sent}
		if lossShares[0] >= minLossShare {
			measured.lossShare = lossShares[0]
		}
		lossShares = lossShares[1:]
		c.observeMeasurement(measured)
	}
	return (sentSum - lostSum) / float64(count) / min(demand, capacity), lostSum / sentSum
}

func TestRateSettlesNearTheCapacityAndRecoversWithinTenSeconds(t *testing.T) {
	for _, capacity := range []float64{300, 600, 3000, 10_000, 50_000, 400_000} {
		c := newController(0)
		playHost(&c, 3*capacity, capacity, 20*time.Second)
		if delivered, lost := playHost(&c, 3*capacity, capacity, time.Minute); delivered < 0.85 || lost > 0.03 {
			t.Errorf("capacity %v: %.2f of it is used and %.3f of the packets are lost, expected at least 0.85 and at most 0.03", capacity, delivered, lost)
		}
		playHost(&c, 3*capacity, 10*capacity, 10*time.Second)
		if c.rate < 3*capacity {
			t.Errorf("capacity %v: the rate is %v 10 s after the shortage, expected at least %v", capacity, c.rate, 3*capacity)
		}
	}
}

// Losses show late, and TCP doubles its timeout with each, so one large overshoot stalls some connections for seconds.
func TestProbingExceedsTheCapacityByLittle(t *testing.T) {
	const capacity = 50_000
	for name, prepare := range map[string]func(*controller){
		"restart": func(c *controller) { c.rate = capacity / 3 },
		"backlog after a loss": func(c *controller) {
			playHost(c, 3*capacity, capacity, 20*time.Second)
			for range minBusyCount + 1 {
				c.observeMeasurement(measurement{spentRate: c.rate, isBusy: true})
			}
		},
	} {
		c := newController(0)
		prepare(&c)
		var maxRate float64
		var lossShares [lossDelay/measurementInterval + 1]float64
		for index := range 200 {
			delayed := &lossShares[index%len(lossShares)]
			measured := measurement{spentRate: c.rate, lossShare: *delayed}
			*delayed, maxRate = max(1-capacity/c.rate, 0), max(maxRate, c.rate)
			c.observeMeasurement(measured)
		}
		if maxRate > 1.15*capacity {
			t.Errorf("%s: the rate reached %.0f, expected at most 15%% above %d", name, maxRate, capacity)
		}
	}
}

func TestCeilingAvoidsEveryLoss(t *testing.T) {
	c := newController(9000)
	playHost(&c, 30_000, 10_000, 10*time.Second)
	if delivered, lost := playHost(&c, 30_000, 10_000, time.Minute); delivered != 0.9 || lost != 0 {
		t.Errorf("%v of the capacity is used and %v is lost, expected 0.9 and 0", delivered, lost)
	}
}

func TestOnlyALastingBacklogLowersTheRateAndStopsJoins(t *testing.T) {
	for busyCount, isShort := range map[int32]bool{1: false, minBusyCount: true} {
		synctest.Test(t, func(t *testing.T) {
			var remainingCount atomic.Int32
			remainingCount.Store(busyCount)
			const backlog = maxBacklog + 50*time.Millisecond
			b := New(Options{Clock: clock.NewRuntime(), WaitForBacklog: func() {
				if remainingCount.Add(-1) >= 0 {
					time.Sleep(backlog)
				}
			}})
			go b.Run(t.Context())
			time.Sleep(time.Duration(busyCount)*(measurementInterval+backlog) + time.Millisecond)
			start := time.Now()
			_ = b.Wait(t.Context(), Join, 1)
			if decreaseCount := b.CountDecreases(CPUShortage); (decreaseCount > 0) != isShort || (time.Since(start) > 0) != isShort {
				t.Errorf("%d busy measurements gave %d decreases and held a join for %v", busyCount, decreaseCount, time.Since(start))
			}
		})
	}
}

func TestBacklogDoesNotSlowWaitingResumes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		timeSource := clock.NewRuntime()
		b := New(Options{Clock: timeSource, WaitForBacklog: func() { _ = timeSource.Sleep(t.Context(), 2*maxBacklog) }})
		const resumeCount = 2 * initialRate
		var doneCount atomic.Int32
		for range resumeCount {
			b.Submit(Resume, 1, taskFunc(func() { doneCount.Add(1) }), b.options.Clock.Now())
		}
		go b.Run(t.Context())
		time.Sleep(2 * time.Second)
		if doneCount.Load() != resumeCount {
			t.Errorf("%d of %d resumes ran in the time that the initial rate needs", doneCount.Load(), resumeCount)
		}
	})
}

func TestPauseDoesNotLowerTheRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		delays := make(chan time.Duration, 2)
		delays <- time.Minute
		delays <- 2 * maxBacklog
		close(delays)
		b := New(Options{Clock: clock.NewRuntime(), WaitForBacklog: func() { time.Sleep(<-delays) }})
		go b.Run(t.Context())
		time.Sleep(time.Minute + time.Second)
		if rate := b.GetStatus().Rate; rate < initialRate {
			t.Errorf("rate is %v after a pause, expected at least %v", rate, initialRate)
		}
	})
}

// fakeSocket retransmits every segment if isLossy, and has done so before its first write if hasBadPath.
type fakeSocket struct {
	isLossy, hasBadPath bool
	readCount           int
}

func (s *fakeSocket) ReadCounters() (counters tcp.Counters) {
	s.readCount++
	counters.SegmentCount = 2 * s.readCount
	if s.isLossy {
		counters.RetransmissionCount = s.readCount - 1
	}
	if s.hasBadPath {
		counters.RetransmissionCount++
	}
	return counters
}

func TestLossCountsOnlyOverManyAccounts(t *testing.T) {
	for name, test := range map[string]struct {
		lossyAccountCount, lossySocketCount int
		hasBadPath, isLoss                  bool
	}{
		"none":                        {1, 0, false, false},
		"one account":                 {1, 50, false, false},
		"a few phones":                {minLossyAccountCount - 1, 50, false, false},
		"a fifth of accounts":         {20, 20, false, true},
		"a fifth on bad paths":        {20, 20, true, false},
		"a lasting loss on all paths": {100, 100, true, true},
	} {
		b := New(Options{Clock: clock.NewRuntime()})
		for index := range 100 {
			account, isLossy := fmt.Sprint("healthy", index), index < test.lossySocketCount
			if isLossy {
				account = fmt.Sprint("lossy", index%test.lossyAccountCount)
			}
			b.ObserveWrite(account, &fakeSocket{isLossy: isLossy, hasBadPath: isLossy && test.hasBadPath}, clock.Epoch)
		}
		if share := b.losses.measureLoss(clock.Epoch.Add(lossDelay)); (share > 0) != test.isLoss {
			t.Errorf("%s: the loss share is %v, expected isLoss %t", name, share, test.isLoss)
		}
	}
}

func TestIsolatedShortageLeavesTheRateAlone(t *testing.T) {
	for name, shortage := range map[string]measurement{"loss": {spentRate: 20_000, lossShare: 0.2}, "backlog": {spentRate: 20_000, isBusy: true}} {
		c := newController(0)
		playShortage := func() {
			for range lossWindow / measurementInterval {
				c.observeMeasurement(shortage)
			}
		}
		for range 3 {
			playHost(&c, 20_000, maxRate, 10*time.Second)
			playShortage()
		}
		isolatedRate := c.rate
		playHost(&c, 20_000, maxRate, time.Second)
		playShortage()
		if isolatedRate != maxRate || c.rate > 20_000 {
			t.Errorf("%s: the rate is %v after isolated shortages and %v after a repeated one, expected %v and at most 20,000", name, isolatedRate, c.rate, maxRate)
		}
	}
}

func TestSlowTasksRunOnSeveralThreads(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(8))
	synctest.Test(t, func(t *testing.T) {
		const taskCount, taskDuration = 4000, time.Millisecond
		b := New(Options{Clock: clock.NewRuntime()})
		b.Spend(initialRate * int(burstDuration.Milliseconds()) / 1000)
		var doneCount atomic.Int32
		for range taskCount {
			b.Submit(Update, 1, taskFunc(func() { time.Sleep(taskDuration); doneCount.Add(1) }), b.options.Clock.Now())
		}
		time.Sleep(taskCount * taskDuration / 3)
		if doneCount.Load() != taskCount {
			t.Errorf("%d of %d tasks ran in a third of the time that one thread needs", doneCount.Load(), taskCount)
		}
		time.Sleep(taskCount * taskDuration)
	})
}

func TestLateHandshakeIsRefusedUnlessADeviceIsAbsent(t *testing.T) {
	for _, test := range []struct {
		class                    Class
		queuedCount, absentCount int
		expected                 error
	}{
		{Handshake, 3900, 0, nil}, {Handshake, 4100, 0, context.DeadlineExceeded}, {Handshake, 5000, 1, nil},
		{Request, 5000, 0, nil}, {Resume, 5000, 0, nil},
	} {
		synctest.Test(t, func(t *testing.T) {
			r := newRecorder(1000)
			r.budget.SetDeviceCount(1, test.absentCount)
			r.submitTasks(Confirmation, test.queuedCount)
			// The cost is too high for the minimum share to admit it before those tasks.
			if err := r.budget.Wait(t.Context(), test.class, 2000); !errors.Is(err, test.expected) {
				t.Errorf("%+v: Wait returned %v after %v", test, err, time.Since(r.start))
			}
			time.Sleep(time.Second)
		})
	}
}
