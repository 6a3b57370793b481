package engine

import (
	"slices"
	"sync"
	"time"
)

// loadTurnDuration is how long a background load keeps its slot while another waits.
const loadTurnDuration = 500 * time.Millisecond

// loadScheduler is a semaphore with fair queueing: a load that overran its turn waits as much longer for the
// next. It is safe for concurrent use.
type loadScheduler struct {
	mu            sync.Mutex
	freeSlotCount int
	// waiters is in ascending order of dueAt.
	waiters []loadWaiter
	// virtualTime is the dueAt of the turn that started last.
	virtualTime time.Duration
}

type loadWaiter struct {
	dueAt   time.Duration
	granted chan struct{}
}

// acquireSlot blocks until the caller's turn. usedTime is the duration of its previous turn, or 0.
func (s *loadScheduler) acquireSlot(usedTime time.Duration) {
	s.mu.Lock()
	waiter := loadWaiter{s.virtualTime + max(usedTime, loadTurnDuration), make(chan struct{})}
	index := len(s.waiters)
	for index > 0 && s.waiters[index-1].dueAt > waiter.dueAt {
		index--
	}
	s.waiters = slices.Insert(s.waiters, index, waiter)
	s.grantSlot()
	s.mu.Unlock()
	<-waiter.granted
}

func (s *loadScheduler) releaseSlot() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.freeSlotCount++
	s.grantSlot()
}

func (s *loadScheduler) grantSlot() {
	if s.freeSlotCount > 0 && len(s.waiters) > 0 {
		close(s.waiters[0].granted)
		s.virtualTime, s.waiters = s.waiters[0].dueAt, s.waiters[1:]
		s.freeSlotCount--
	}
}

// renewTurn starts the next turn of a load that has a slot, unless another load is due first.
func (s *loadScheduler) renewTurn(usedTime time.Duration) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.waiters) > 0 && s.waiters[0].dueAt <= s.virtualTime+usedTime {
		return false
	}
	s.virtualTime += usedTime
	return true
}
