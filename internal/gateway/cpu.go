package gateway

import (
	"context"
	"runtime"
	"time"
)

// Goroutines have no priorities. After a restart or a pause thousands of devices are runnable at once, and each step
// of the core and of the federation's links would wait for them all. So devices queue in the poller or here, and not in
// the scheduler.

// readinessInterval is how often a starting server is checked.
const readinessInterval = 50 * time.Millisecond

// semaphore admits its waiters in order.
type semaphore chan struct{}

// cpuQueues has one semaphore for each kind of work, so that none waits for another.
type cpuQueues struct {
	frames, markedHandshakes, unmarkedHandshakes semaphore
	// keyExchanges is held while a handshake computes.
	keyExchanges semaphore
}

func newCPUQueues() cpuQueues {
	threadCount := runtime.GOMAXPROCS(0)
	return cpuQueues{
		frames:             make(semaphore, 2*threadCount),
		markedHandshakes:   make(semaphore, threadCount),
		unmarkedHandshakes: make(semaphore, (threadCount+1)/2),
		keyExchanges:       make(semaphore, threadCount),
	}
}

func (s semaphore) acquire() { s <- struct{}{} }
func (s semaphore) release() { <-s }

func (s semaphore) acquireUntilDone(ctx context.Context) error {
	select {
	case s <- struct{}{}:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// waitForIdleThread returns when the goroutines that were runnable before the caller got its slot have run, and the
// key exchanges that were waiting have begun.
func (s semaphore) waitForIdleThread(ctx context.Context, keyExchanges semaphore) error {
	if err := s.acquireUntilDone(ctx); err != nil {
		return err
	}
	defer s.release()
	runtime.Gosched()
	keyExchanges.acquire()
	keyExchanges.release()
	return nil
}

// WaitForFrames returns when the frames that wait for the CPU have been scheduled.
func (g *Gateway) WaitForFrames() {
	g.poller.WaitForBacklog()
	g.cpu.frames.acquire()
	g.cpu.frames.release()
}

// reserveThreadsUntilReady leaves key exchanges a quarter of the threads, so that loading and catching up, which take
// many passes of the scheduler, do not wait for them. Afterwards an early resume is worth more than a short pass.
// A node that follows another does neither, and takes its resumes meanwhile. So a leader, which has only a share of them, keeps an eighth.
func (g *Gateway) reserveThreadsUntilReady(ctx context.Context) {
	reservedCount := cap(g.cpu.keyExchanges) * 3 / 4
	if g.options.Nodes != nil {
		reservedCount = cap(g.cpu.keyExchanges) * 7 / 8
	}
	for range reservedCount {
		g.cpu.keyExchanges.acquire()
		defer g.cpu.keyExchanges.release()
	}
	for ctx.Err() == nil && g.options.CheckReady() != nil && (g.options.IsFollowing == nil || !g.options.IsFollowing()) {
		_ = g.options.Clock.Sleep(ctx, readinessInterval) // Its error ends the loop.
	}
}
