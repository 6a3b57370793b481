package tcp

import (
	"context"
	"math"
	"net"

	"golang.org/x/sync/semaphore"
)

// Listener is a TCP listener whose connections are of type *Conn.
type Listener struct {
	net.Listener
	// slots counts the open connections. ctx ends the wait for one.
	slots  *semaphore.Weighted
	ctx    context.Context
	cancel context.CancelFunc
	// handleOverflow may be nil.
	handleOverflow func()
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

// IsFull reports whether the next Accept has to wait for a connection to close.
func (l *Listener) IsFull() bool {
	isFree := l.slots.TryAcquire(1)
	if isFree {
		l.slots.Release(1)
	}
	return !isFree
}

// Accept implements net.Listener.
func (l *Listener) Accept() (net.Conn, error) {
	if l.slots.Acquire(l.ctx, 1) != nil {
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
