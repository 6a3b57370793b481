package engine

import (
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rollcall/rollcall/internal/clock"
	"github.com/rollcall/rollcall/internal/core/call"
	"github.com/rollcall/rollcall/internal/core/recovery"
	"github.com/rollcall/rollcall/internal/core/replication"
	"github.com/rollcall/rollcall/internal/graph"
)

func TestQueuedChangesRunInOrderAndReturnAGroupAtATime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const changeCount, groupSize = 10, 4
		e := newQueueEngine()
		e.peerQueue.isDraining = true
		var returnedCount atomic.Int32
		appliedCount := 0
		for index := range changeCount {
			go func() {
				defer returnedCount.Add(1)
				expected := fmt.Errorf("change %d", index)
				err := e.peerQueue.stage(func() error {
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
		time.AfterFunc(time.Second, e.peerQueue.drainChanges)
		if e.WaitForQueues(); appliedCount != changeCount {
			t.Errorf("WaitForQueues returned after %d of %d changes", appliedCount, changeCount)
		}
	})
}

func newQueueEngine() *Engine {
	e := &Engine{recovery: recovery.New(recovery.Options{}), options: Options{Clock: clock.NewRuntime()}, graphs: &graph.Pool{}, calls: call.New(call.Options{}), replication: replication.New(replication.Options{})}
	e.peerQueue.engine = e
	return e
}
