package keyroute

import (
	"sync/atomic"
	"time"

	"github.com/rollcall/rollcall/internal/clock"
)

// A member's bundles and requests use up a budget of time that refills at one second per second.
// That allows 100,000 targets or 5,000 small messages a second. A sender in a call of 10,000 needs
// 10,000 targets for a rotation, twice that after a resume, and up to two messages for each join.
const (
	costPerTarget  = 10 * time.Microsecond
	costPerMessage = 190 * time.Microsecond
	localBurst     = 10 * time.Second
	// remoteBurst is larger because a link that stalls delivers its backlog at once.
	remoteBurst = 2 * localBurst
)

// rateLimiter is the generic cell rate algorithm. Its zero value has a full budget.
type rateLimiter struct {
	// refilledAt is the clock.Time at which the budget is full again.
	refilledAt atomic.Int64
}

func (l *rateLimiter) allow(now clock.Time, targetCount int, burst time.Duration) bool {
	cost := costPerMessage + time.Duration(targetCount)*costPerTarget
	for {
		previous := l.refilledAt.Load()
		next := max(clock.Time(previous), now).Add(cost)
		if next.Sub(now) > burst {
			return false
		}
		if l.refilledAt.CompareAndSwap(previous, int64(next)) {
			return true
		}
	}
}
