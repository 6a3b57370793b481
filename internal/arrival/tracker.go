// Package arrival tracks connections from their accept to their first Join or Leave, so that a server's grace
// period does not end while it is itself the reason that a device has not resumed (P6).
//
// Nothing here is authenticated, so the caller must bound how long it waits. See journal/resume-storm.md.
package arrival

import (
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rollcall/rollcall/internal/clock"
	"github.com/rollcall/rollcall/internal/limits"
)

const (
	// inputTimeout is how long a connection counts while the server waits for its next input: a round
	// trip of under 1 s, and some slack. An idle connection therefore delays nothing for long.
	inputTimeout = 1500 * time.Millisecond
	// redialAgeFactor times the age of a connection that ends without a Join, which is at least one round
	// trip, covers the accept of the next one. A browser's probe is followed by its WebSocket in this way.
	redialAgeFactor = 3
	// minSlowAge is the age from which a connection may have waited in the server's queues.
	minSlowAge = 500 * time.Millisecond
	// overflowTimeout covers the next dial of a device whose connection the accept queue has dropped.
	overflowTimeout = limits.HandshakeSpacing + 500*time.Millisecond
)

// Tracker is safe for concurrent use. Its methods ignore a socket that is not pending.
type Tracker struct {
	clock clock.Clock
	// grantedDeadline is a clock.Time. The engine extends it under its own mutex, and must not wait
	// behind the handshakes for this one; see journal/lock-convoys.md.
	grantedDeadline atomic.Int64

	// mutex guards the fields below.
	mutex          sync.Mutex
	redialDeadline clock.Time
	pending        map[net.Conn]connection
}

type connection struct {
	acceptedAt clock.Time
	// inputDueAt is zero while the connection waits for the server.
	inputDueAt clock.Time
}

// NewTracker returns a Tracker whose deadline has passed.
func NewTracker(source clock.Clock) *Tracker {
	return &Tracker{clock: source, pending: map[net.Conn]connection{}}
}

// Add records an accepted connection, and reports whether it is in time to count.
func (t *Tracker) Add(socket net.Conn) bool {
	now := t.clock.Now()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.pending[socket] = connection{acceptedAt: now, inputDueAt: now.Add(inputTimeout)}
	return now <= t.getDeadline()
}

// getDeadline returns the latest accept of a connection that counts. It needs t.mutex.
func (t *Tracker) getDeadline() clock.Time { return max(t.getGrantedDeadline(), t.redialDeadline) }

func (t *Tracker) getGrantedDeadline() clock.Time { return clock.Time(t.grantedDeadline.Load()) }

// AwaitServer records that the server has read input of socket, and has yet to answer it.
func (t *Tracker) AwaitServer(socket net.Conn) { t.setInputDueTime(socket, 0) }

// AwaitInput records that the server has answered all the input of socket.
func (t *Tracker) AwaitInput(socket net.Conn) {
	t.setInputDueTime(socket, t.clock.Now().Add(inputTimeout))
}

func (t *Tracker) setInputDueTime(socket net.Conn, dueAt clock.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if c, isPending := t.pending[socket]; isPending {
		c.inputDueAt = dueAt
		t.pending[socket] = c
	}
}

// RecordRequest forgets a connection whose first Join or Leave has been handled.
func (t *Tracker) RecordRequest(socket net.Conn) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delete(t.pending, socket)
}

// RecordEnd forgets a connection that will deliver no Join. Its device gets time to dial again, and a second
// time only after a slow connection, so that a series of ordinary requests extends nothing.
func (t *Tracker) RecordEnd(socket net.Conn) {
	now := t.clock.Now()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	c, isPending := t.pending[socket]
	if !isPending {
		return
	}
	delete(t.pending, socket)
	if age := now.Sub(c.acceptedAt); c.acceptedAt <= t.getGrantedDeadline() || (c.acceptedAt <= t.redialDeadline && age >= minSlowAge) {
		t.redialDeadline = max(t.redialDeadline, now.Add(min(redialAgeFactor*age, limits.RedialInterval)))
	}
}

// RecordOverflow records that the accept queue is full.
func (t *Tracker) RecordOverflow() { t.ExtendDeadline(t.clock.Now().Add(overflowTimeout)) }

// ExtendDeadline makes the connections count that are accepted by deadline.
func (t *Tracker) ExtendDeadline(deadline clock.Time) {
	for granted := t.getGrantedDeadline(); granted < deadline; granted = t.getGrantedDeadline() {
		t.grantedDeadline.CompareAndSwap(int64(granted), int64(deadline))
	}
}

// IsJoinExpected reports whether a connection that counts can still be accepted, or deliver its Join.
func (t *Tracker) IsJoinExpected(now clock.Time) bool {
	return now < t.getGrantedDeadline() || t.isConnectionPending(now)
}

func (t *Tracker) isConnectionPending(now clock.Time) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if now < t.getDeadline() {
		return true
	}
	for _, c := range t.pending {
		if c.acceptedAt <= t.getDeadline() && (c.inputDueAt == 0 || now < c.inputDueAt) {
			return true
		}
	}
	return false
}
