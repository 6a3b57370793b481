package gateway

import (
	"context"
	"io"
	"sync/atomic"
	"time"

	semaphores "golang.org/x/sync/semaphore"
)

// A frame is stalled after stallCheckCount checks in a row without a byte of it. The checks are counted, so that a pause
// of the process makes no frame look stalled.
const (
	stallCheckInterval = 500 * time.Millisecond
	stallCheckCount    = 4
)

// frameMemory bounds the large frames that are being read from one account's connections.
type frameMemory struct {
	available   *semaphores.Weighted
	waiterCount atomic.Int32
}

func newFrameMemory() *frameMemory {
	return &frameMemory{available: semaphores.NewWeighted(maxAccountFrameMemory)}
}

// frameReservation is one frame's part of a frameMemory. As an io.Writer, it records that bytes of the frame have arrived.
type frameReservation struct {
	memory *frameMemory
	size   int64
	// idleCheckCount is the checks since the last byte.
	idleCheckCount atomic.Int32
	// isComplete is set once the frame needs no further byte.
	isComplete atomic.Bool
}

// reserve waits for size bytes. If the frame stalls while another one waits, evict is called, and must cause a release.
// P5: a dead connection would otherwise block the keys of the account's other devices until idleTimeout.
func (m *frameMemory) reserve(ctx context.Context, size int64, evict func()) (*frameReservation, error) {
	if !m.available.TryAcquire(size) {
		m.waiterCount.Add(1)
		defer m.waiterCount.Add(-1)
		if err := m.available.Acquire(ctx, size); err != nil {
			return nil, err
		}
	}
	reservation := &frameReservation{memory: m, size: size}
	reservation.scheduleStallCheck(evict)
	return reservation, nil
}

func (r *frameReservation) scheduleStallCheck(evict func()) {
	time.AfterFunc(stallCheckInterval, func() {
		switch {
		case r.isComplete.Load():
		case r.idleCheckCount.Add(1) >= stallCheckCount && r.memory.waiterCount.Load() > 0:
			evict()
		default:
			r.scheduleStallCheck(evict)
		}
	})
}

// observeInput returns a reader of input that records the frame's progress. r may be nil.
func (r *frameReservation) observeInput(input io.Reader) io.Reader {
	if r == nil {
		return input
	}
	return io.TeeReader(input, r)
}

// Write implements io.Writer.
func (r *frameReservation) Write(arrived []byte) (int, error) {
	r.idleCheckCount.Store(0)
	return len(arrived), nil
}

func (r *frameReservation) release() {
	r.isComplete.Store(true)
	r.memory.available.Release(r.size)
}
