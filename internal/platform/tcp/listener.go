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
	slots     *semaphore.Weighted
	ctx       context.Context
	cancel    context.CancelFunc
	evictions evictionSet
}

// NewListener wraps a TCP listener.
func NewListener(listener net.Listener) *Listener {
	ctx, cancel := context.WithCancel(context.Background())
	return &Listener{
		Listener: listener, slots: semaphore.NewWeighted(math.MaxInt64), ctx: ctx, cancel: cancel,
		evictions: evictionSet{candidates: map[*Conn]evictionCandidate{}},
	}
}

// SetLimit makes Accept wait while connectionCount connections are open, and none can be evicted. It must precede Accept.
func (l *Listener) SetLimit(connectionCount int) {
	l.slots = semaphore.NewWeighted(int64(connectionCount))
}

// acquireSlot reports false if the listener closes first.
func (l *Listener) acquireSlot() bool {
	isAcquired := l.slots.TryAcquire(1)
	for !isAcquired && l.ctx.Err() == nil {
		l.evictions.evictConnections()
		ctx, cancel := context.WithTimeout(l.ctx, evictionInterval)
		isAcquired = l.slots.Acquire(ctx, 1) == nil
		cancel()
	}
	return isAcquired
}

// Accept implements net.Listener.
func (l *Listener) Accept() (net.Conn, error) {
	isAcquired := l.acquireSlot()
	if !isAcquired {
		return nil, net.ErrClosed
	}
	socket, err := l.Listener.Accept()
	if err != nil {
		l.slots.Release(1)
		return nil, err
	}
	accepted := newConn(socket)
	accepted.listener = l
	return accepted, nil
}

// Close implements net.Listener.
func (l *Listener) Close() error {
	l.cancel()
	return l.Listener.Close()
}
