package store

import (
	"errors"
	"sync/atomic"
)

// deferredApply has the batch of the last DeferApply. Its zero value has none. It is safe for concurrent use.
type deferredApply struct{ latest atomic.Pointer[deferredBatch] }

type deferredBatch struct {
	// batch is nil once a goroutine has begun to apply it. done is closed when that has ended.
	batch atomic.Pointer[Batch]
	done  chan struct{}
}

// DeferApply is Store.Apply, except that the next read, Apply or Sync inserts the rows, on its own goroutine and before anything else.
// So no caller can tell the difference. An error of the insertion fails the store. Calls must be serial.
func DeferApply(s *Store, batch *Batch) error {
	s.deferred.finishApply(s)
	deferred := &deferredBatch{done: make(chan struct{})}
	deferred.batch.Store(batch)
	s.deferred.latest.Store(deferred)
	return s.GetError()
}

// finishApply returns when the batch of each earlier DeferApply has been applied to s, or s has failed or is closed.
func (d *deferredApply) finishApply(s *Store) {
	deferred := d.latest.Load()
	if deferred == nil {
		return
	}
	if batch := deferred.batch.Swap(nil); batch != nil {
		if err := batch.insertRows(s); err != nil && !errors.Is(err, ErrClosed) {
			s.failure.record(err)
		}
		d.latest.CompareAndSwap(deferred, nil)
		close(deferred.done)
	}
	<-deferred.done
}
