package server

import (
	"sync"
	"time"

	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
)

// majorityHistory tells a series of failovers from an outage of the server. It is safe for concurrent use.
type majorityHistory struct {
	mutex sync.Mutex // guards the fields below
	// This node has run and heard a majority from startedAt to heardAt, with no gap of limits.MaxLeaderStall.
	startedAt, heardAt clock.Time
}

func (h *majorityHistory) recordContact(now clock.Time) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if now.Sub(h.heardAt) >= limits.MaxLeaderStall {
		h.startedAt = now
	}
	h.heardAt = now
}

// getMaxHandoverAge returns the greatest age of the leases from which a new leader continues. Beyond
// limits.MaxHandoverAge the server must have been up throughout, since an outage begins a grace period (P6).
func (h *majorityHistory) getMaxHandoverAge(now clock.Time) time.Duration {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if now.Sub(h.heardAt) >= limits.MaxLeaderStall {
		return limits.MaxHandoverAge
	}
	return min(max(now.Sub(h.startedAt), limits.MaxHandoverAge), limits.MaxFailoverSeriesDuration)
}
