package store

import (
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

// compactionScheduler runs one compaction at a time, as Pebble's default does, and none on a failed
// store, where Pebble would retry the failing compaction in a busy loop. It is also the handle of
// the running compaction.
type compactionScheduler struct {
	failure   *failure
	space     *spaceGuard
	isRunning atomic.Bool

	// mutex guards db, which is nil unless it is registered. It is taken before Pebble's locks.
	mutex sync.Mutex
	db    pebble.DBForCompaction
}

// Register is called before any compaction, so it needs no lock.
func (s *compactionScheduler) Register(_ int, db pebble.DBForCompaction) { s.db = db }

func (s *compactionScheduler) Unregister() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.db = nil
}

func (s *compactionScheduler) TrySchedule() (bool, pebble.CompactionGrantHandle) {
	if !s.tryAcquire() {
		return false, nil
	}
	return true, s
}

func (s *compactionScheduler) tryAcquire() bool {
	return s.failure.getError() == nil && !s.space.isExhausted.Load() && s.isRunning.CompareAndSwap(false, true)
}

// Done starts the compaction that TrySchedule refused, because Pebble does not ask again. Every
// release is followed by a look at the waiting compaction, so none is missed.
func (s *compactionScheduler) Done() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for {
		s.isRunning.Store(false)
		if s.db == nil {
			return
		}
		if isWaiting, _ := s.db.GetWaitingCompaction(); !isWaiting || !s.tryAcquire() || s.db.Schedule(s) {
			return
		}
	}
}

func (*compactionScheduler) UpdateGetAllowedWithoutPermission()                {}
func (*compactionScheduler) Started()                                          {}
func (*compactionScheduler) MeasureCPU(pebble.CompactionGoroutineKind)         {}
func (*compactionScheduler) CumulativeStats(pebble.CompactionGrantHandleStats) {}
