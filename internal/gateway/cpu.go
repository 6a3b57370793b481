package gateway

import (
	"context"
	"runtime"
)

// Goroutines have no priorities. After a restart or a pause thousands of devices are runnable at once, and each step
// of the core and of the federation's links would wait for them all. So devices queue here, and not in the scheduler.

// semaphore admits its waiters in order.
type semaphore chan struct{}

// cpuQueues has one semaphore for each kind of work, so that none waits for another.
type cpuQueues struct {
	frames, markedHandshakes, unmarkedHandshakes semaphore
}

func newCPUQueues() cpuQueues {
	threadCount := runtime.GOMAXPROCS(0)
	return cpuQueues{
		frames:             make(semaphore, 2*threadCount),
		markedHandshakes:   make(semaphore, threadCount),
		unmarkedHandshakes: make(semaphore, (threadCount+1)/2),
	}
}

func (s semaphore) acquire() { s <- struct{}{} }
func (s semaphore) release() { <-s }

// waitForIdleThread returns when the goroutines that were runnable before the caller's turn have run.
func (s semaphore) waitForIdleThread(ctx context.Context) error {
	select {
	case s <- struct{}{}:
		defer s.release()
		runtime.Gosched()
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// WaitForFrames returns when the frames that wait for the CPU have had their turn.
func (g *Gateway) WaitForFrames() {
	g.cpu.frames.acquire()
	g.cpu.frames.release()
}
