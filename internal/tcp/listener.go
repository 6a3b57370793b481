package tcp

import (
	"context"
	"math"
	"net"

	"golang.org/x/sync/semaphore"

	"github.com/rollcall/rollcall/internal/admission"
)

// Listener is a TCP listener whose connections are of type *Conn.
type Listener struct {
	net.Listener
	// slots counts the open connections. ctx ends the wait for one.
	slots  *semaphore.Weighted
	ctx    context.Context
	cancel context.CancelFunc
	// handleOverflow and gate may be nil.
	handleOverflow func()
	gate           *admission.Gate
}

// NewListener wraps a TCP listener.
func NewListener(listener net.Listener) *Listener {
	ctx, cancel := context.WithCancel(context.Background())
	return &Listener{Listener: listener, slots: semaphore.NewWeighted(math.MaxInt64), ctx: ctx, cancel: cancel}
}

// SetLimit makes Accept wait while connectionCount connections are open. It must precede Accept.
func (l *Listener) SetLimit(connectionCount int) {
	l.slots = semaphore.NewWeighted(int64(connectionCount))
}

// SetOverflowHandler makes Accept call handle when it finds the accept queue full. Only Accept shortens
// the queue, so it misses no overflow. It must precede Accept.
func (l *Listener) SetOverflowHandler(handle func()) { l.handleOverflow = handle }

// SetGate makes Accept wait at gate. It must precede Accept.
func (l *Listener) SetGate(gate *admission.Gate) { l.gate = gate }

// Accept implements net.Listener.
func (l *Listener) Accept() (net.Conn, error) {
	if l.gate.Wait(l.ctx) != nil || l.slots.Acquire(l.ctx, 1) != nil {
		return nil, net.ErrClosed
	}
	if l.handleOverflow != nil && isAcceptQueueFull(l.Listener) {
		l.handleOverflow()
	}
	socket, err := l.Listener.Accept()
	if err != nil {
		l.slots.Release(1)
		return nil, err
	}
	accepted := newConn(socket)
	accepted.slots.Store(l.slots)
	return accepted, nil
}

// Close implements net.Listener.
func (l *Listener) Close() error {
	l.cancel()
	return l.Listener.Close()
}
