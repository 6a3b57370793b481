package engine

import (
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rollcall/rollcall/internal/clock"
)

func TestQueuedChangesRunInOrderAndReturnAGroupAtATime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const changeCount, groupSize = 10, 4
		e := newQueueEngine()
		e.deviceQueue.isDraining = true
		var returnedCount atomic.Int32
		appliedCount := 0
		for index := range changeCount {
			go func() {
				defer returnedCount.Add(1)
				expected := fmt.Errorf("change %d", index)
				err := e.deviceQueue.stage(func() error {
					if synctest.Wait(); appliedCount != index || int(returnedCount.Load()) != index/groupSize*groupSize || e.mu.TryLock() {
						t.Errorf("change %d ran without the mutex, or after %d changes and %d returns", index, appliedCount, returnedCount.Load())
					}
					appliedCount++
					time.Sleep(maxGroupDuration / groupSize)
					return expected
				})
				if !errors.Is(err, expected) {
					t.Errorf("stage returned %v, expected %v", err, expected)
				}
			}()
			synctest.Wait()
		}
		time.AfterFunc(time.Second, e.deviceQueue.drainChanges)
		if e.WaitForQueues(); appliedCount != changeCount {
			t.Errorf("WaitForQueues returned after %d of %d changes", appliedCount, changeCount)
		}
	})
}

func newQueueEngine() *Engine {
	e := &Engine{options: Options{Clock: clock.NewRuntime()}}
	e.deviceQueue.engine, e.keepAliveQueue.engine, e.peerQueue.engine = e, e, e
	return e
}

func TestWaitingKeepAlivesAndPeerMessagesCountAsBacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		e := newQueueEngine()
		for _, queue := range []*changeQueue{&e.keepAliveQueue, &e.peerQueue} {
			queue.isDraining = true
			start := time.Now()
			time.AfterFunc(time.Second, queue.drainChanges)
			if e.WaitForQueues(); time.Since(start) != time.Second {
				t.Errorf("WaitForQueues returned after %v, expected 1s", time.Since(start))
			}
			synctest.Wait()
		}
	})
}
