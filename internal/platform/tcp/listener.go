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
	// refusesExcess is set by RefuseExcess.
	refusesExcess bool
	// descriptorLimit is zero, or the argument of SetDescriptorLimit.
	descriptorLimit uintptr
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

// RefuseExcess makes Accept close a connection that exceeds the limit instead of waiting, so that its client fails over to
// another address at once. It must precede Accept.
func (l *Listener) RefuseExcess() { l.refusesExcess = true }

// SetDescriptorLimit makes Accept close a connection whose descriptor is at least limit. A system assigns the lowest free one, so
// this leaves the higher ones to files, whatever has taken the others. It must precede Accept.
func (l *Listener) SetDescriptorLimit(limit int) { l.descriptorLimit = uintptr(limit) }

func (l *Listener) acceptBelowDescriptorLimit() (net.Conn, error) {
	for {
		socket, err := l.Listener.Accept()
		isExcess := false
		if err == nil && l.descriptorLimit != 0 {
			controlSocket(socket, func(descriptor uintptr) { isExcess = descriptor >= l.descriptorLimit })
		}
		if !isExcess {
			return socket, err
		}
		_ = socket.Close() // Nothing was read or written.
	}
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
	accept := l.acceptAfterWait
	if l.refusesExcess {
		accept = l.acceptWithinLimit
	}
	socket, err := accept()
	if err != nil {
		return nil, err
	}
	accepted := newConn(socket)
	accepted.listener = l
	return accepted, nil
}

func (l *Listener) acceptAfterWait() (net.Conn, error) {
	isAcquired := l.acquireSlot()
	if !isAcquired {
		return nil, net.ErrClosed
	}
	socket, err := l.acceptBelowDescriptorLimit()
	if err != nil {
		l.slots.Release(1)
	}
	return socket, err
}

func (l *Listener) acceptWithinLimit() (net.Conn, error) {
	for {
		socket, err := l.acceptBelowDescriptorLimit()
		if err != nil || l.slots.TryAcquire(1) {
			return socket, err
		}
		l.evictions.evictConnections()
		isAcquired := l.slots.TryAcquire(1)
		if isAcquired {
			return socket, nil
		}
		_ = socket.Close() // Nothing was read or written.
	}
}

// Close implements net.Listener.
func (l *Listener) Close() error {
	l.cancel()
	return l.Listener.Close()
}
