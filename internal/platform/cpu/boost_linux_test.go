package cpu

import (
	"runtime"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestBoostRaisesOnlyABusyThread(t *testing.T) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	getNiceValue := func() int {
		priority, err := unix.Getpriority(unix.PRIO_PROCESS, 0)
		if err != nil {
			t.Error(err)
		}
		return 20 - priority
	}
	initial, err := swapNiceValue(boostedNiceValue)
	if err != nil {
		t.Skipf("the process may not lower nice values: %v", err)
	}
	if _, err := swapNiceValue(initial); err != nil {
		t.Fatal(err)
	}
	now := time.Now()
	boost := Boost{windowStart: now}
	defer boost.Stop()
	for index, step := range []struct {
		busyPercent time.Duration
		expected    int
	}{{30, initial}, {60, boostedNiceValue}, {100, boostedNiceValue}, {30, boostedNiceValue}, {10, initial}} {
		duration := boostWindow * step.busyPercent / 100
		now = now.Add(boostWindow)
		boost.RecordWork(now.Add(-duration), duration)
		otherNiceValue := make(chan int)
		go func() { otherNiceValue <- getNiceValue() }()
		if own, other := getNiceValue(), <-otherNiceValue; own != step.expected || other != initial {
			t.Errorf("step %d: the nice values are %d and, in another thread, %d; expected %d and %d", index, own, other, step.expected, initial)
		}
	}
}
