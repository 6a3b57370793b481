package cpu

import (
	"runtime"
	"time"
)

const (
	// boostedNiceValue gives a thread 28 times the weight of an ordinary one in the kernel's scheduler.
	boostedNiceValue = -15
	// A boost starts after a boostWindow in which the goroutine was busy for startShare, and ends after one below stopShare.
	// The second is lower because the same work takes less time with the boost.
	boostWindow           = 100 * time.Millisecond
	startShare, stopShare = 0.5, 0.2
)

// Boost raises the priority of one goroutine while it is busy. That locks it to its thread, so each of its wake-ups
// costs a second thread's. Only that goroutine may call the methods. They have no effect unless the process may lower
// nice values, by CAP_SYS_NICE or RLIMIT_NICE on Linux.
type Boost struct {
	windowStart       time.Time
	busyDuration      time.Duration
	isActive          bool
	previousNiceValue int
}

// RecordWork counts an interval in which the goroutine was running or runnable.
func (b *Boost) RecordWork(startedAt time.Time, duration time.Duration) {
	b.busyDuration += duration
	elapsed := startedAt.Add(duration).Sub(b.windowStart)
	if elapsed < boostWindow {
		return
	}
	if share := b.busyDuration.Seconds() / elapsed.Seconds(); share < stopShare {
		b.Stop()
	} else if share >= startShare && !b.isActive {
		b.start()
	}
	b.windowStart, b.busyDuration = startedAt.Add(duration), 0
}

func (b *Boost) start() {
	runtime.LockOSThread()
	var err error
	b.previousNiceValue, err = swapNiceValue(boostedNiceValue)
	if b.isActive = err == nil; !b.isActive {
		runtime.UnlockOSThread()
	}
}

// Stop returns the thread to the runtime, with its previous priority.
func (b *Boost) Stop() {
	if b.isActive {
		b.isActive = false
		_, _ = swapNiceValue(b.previousNiceValue) // The permission that start had covers this too.
		runtime.UnlockOSThread()
	}
}
