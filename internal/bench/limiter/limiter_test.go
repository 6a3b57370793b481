package limiter

import (
	"runtime"

	"github.com/rollcall/rollcall/internal/platform/admission"

	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

const targetBacklog = 10 * time.Millisecond

// listGroupSizes returns how many of 1,000 callers are admitted at first, and then after each of backlogs.
func listGroupSizes(t *testing.T, policy Policy, backlogs ...time.Duration) (sizes []int) {
	synctest.Test(t, func(t *testing.T) {
		passes := make(chan struct{})
		limiter := New(policy, func() { <-passes })
		var admittedCount atomic.Int32
		for range 1000 {
			go func() {
				if limiter.Wait(t.Context()) == nil {
					admittedCount.Add(1)
				}
			}()
		}
		recordGroup := func() {
			synctest.Wait()
			sizes = append(sizes, int(admittedCount.Swap(0)))
		}
		recordGroup()
		for _, backlog := range backlogs {
			time.Sleep(backlog)
			passes <- struct{}{}
			recordGroup()
		}
		close(passes)
	})
	return sizes
}

func TestGroupSizeFollowsTheBacklog(t *testing.T) {
	const low, high = targetBacklog, targetBacklog + 1
	backlogs := []time.Duration{low, high, low, high, high, high, high, high, low, low}
	for minSize, expected := range map[int][]int{0: {16, 16, 8, 10, 5, 2, 1, 0, 0, 1, 2}, 4: {16, 16, 8, 10, 5, 4, 4, 4, 4, 5, 6}} {
		actual := listGroupSizes(t, Policy{MinGroupSize: minSize, MaxGroupSize: 16, TargetBacklog: targetBacklog}, backlogs...)
		if !slices.Equal(actual, expected) {
			t.Errorf("MinGroupSize %d: groups of %v, expected %v", minSize, actual, expected)
		}
	}
}

func TestSuspendedLimiterAdmitsNobodyUntilItResumes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := New(Policy{MaxGroupSize: 1}, func() { <-t.Context().Done() })
		resume := limiter.Suspend()
		waitBriefly := func() error {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			return limiter.Wait(ctx)
		}
		if err := waitBriefly(); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("Wait returned %v while the limiter was suspended, expected a timeout", err)
		}
		// There is no second group, so this also fails if the caller that gave up takes a slot.
		if resume(); waitBriefly() != nil {
			t.Error("Wait failed after the limiter resumed")
		}
	})
}

func TestOldestWaitersFillHalfOfWhatAPartialGroupAdmitted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		passes := make(chan struct{})
		defer close(passes)
		limiter := New(Policy{MaxGroupSize: 16, TargetBacklog: targetBacklog}, func() { <-passes })
		const callerCount, firstGroupCount = 20, 4
		var isAdmitted [callerCount]atomic.Bool
		var resume func()
		for index := range callerCount {
			if index == firstGroupCount {
				resume = limiter.Suspend()
			}
			go func() { isAdmitted[index].Store(limiter.Wait(t.Context()) == nil) }()
			synctest.Wait()
		}
		time.Sleep(targetBacklog + 1)
		passes <- struct{}{}
		synctest.Wait()
		resume()
		synctest.Wait()
		for index := range callerCount {
			if expected := index < firstGroupCount+firstGroupCount/2; isAdmitted[index].Load() != expected {
				t.Errorf("isAdmitted of caller %d is %t, expected %t", index, !expected, expected)
			}
		}
	})
}

func TestNoSecondGroupIsAdmittedWhileTheProcessIsBehind(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	monitor, err := admission.NewBacklogMonitor()
	if err != nil {
		t.Fatal(err)
	}
	defer monitor.Close()
	limiter := New(Policy{MaxGroupSize: 1, TargetBacklog: 2 * time.Millisecond}, func() { <-monitor.Start() })
	busyContext, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	go func() {
		for busyContext.Err() == nil {
		}
	}()
	if err := limiter.Wait(t.Context()); err != nil {
		t.Fatal(err)
	}
	if err := limiter.Wait(busyContext); busyContext.Err() == nil || err != nil && !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("Wait returned %v while the only thread was busy", err)
	}
	if err := limiter.Wait(t.Context()); err != nil {
		t.Errorf("Wait returned %v in an idle process", err)
	}
}
