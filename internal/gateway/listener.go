package gateway

import (
	"context"
	"encoding/binary"
	"net"
	"time"

	"github.com/rollcall/rollcall/internal/budget"
	"github.com/rollcall/rollcall/internal/tcp"
)

// handshakePacketCount is what TCP, TLS and the upgrade cost the server, and the close.
const handshakePacketCount = 6

// Budget is the part of budget.Budget that paces handshakes.
type Budget interface {
	Wait(ctx context.Context, class budget.Class, cost int) error
}

// gatedListener accepts connections at once, and returns each when the budget has admitted it. Until then a
// connection costs a descriptor and a small stack, and no TLS or HTTP state.
type gatedListener struct {
	net.Listener
	options  *Options
	marks    *markAuthority
	metrics  *metrics
	ctx      context.Context
	admitted chan net.Conn
	failures chan error
}

// startGatedListener closes the waiting connections when ctx ends. The caller must then close listener.
func (g *Gateway) startGatedListener(ctx context.Context, listener net.Listener) net.Listener {
	l := &gatedListener{
		Listener: listener, options: &g.options, marks: g.marks, metrics: g.metrics,
		ctx: ctx, admitted: make(chan net.Conn), failures: make(chan error),
	}
	g.tasks.Go(func() { l.acceptConnections(g.tasks.Go) })
	return l
}

func (l *gatedListener) acceptConnections(startTask func(func())) {
	for l.ctx.Err() == nil {
		socket, err := l.Listener.Accept()
		if err != nil {
			select {
			case l.failures <- err:
			case <-l.ctx.Done():
			}
			continue
		}
		startTask(func() { l.deliverConnection(socket) })
	}
}

func (l *gatedListener) deliverConnection(socket net.Conn) {
	if l.waitForAdmission(socket) == nil {
		select {
		case l.admitted <- socket:
			return
		case <-l.ctx.Done():
		}
	}
	closeSocket(socket)
}

func (l *gatedListener) waitForAdmission(socket net.Conn) error {
	defer context.AfterFunc(l.ctx, func() { closeSocket(socket) })()
	deadline := time.Now().Add(helloTimeout)
	ctx, cancel := context.WithDeadline(l.ctx, deadline)
	defer cancel()
	tcp.AllowEviction(socket, silentEvictionDelay, cancel)
	account, hasMark, err := l.peekMark(socket, deadline)
	if err != nil {
		return err
	}
	// After a pause the accept queue holds little but dials that their devices have given up. A plain
	// HTTP client may close its side and still read the answer.
	if l.options.Config.Devices.HasTLS() && tcp.IsClosedByPeer(socket) {
		return errAbandoned
	}
	if hasMark && l.marks.admitConnection(account, l.options.Clock.Now()) {
		l.metrics.markedConnections.Inc()
		tcp.AllowEviction(socket, markedEvictionDelay, func() {})
		return l.waitForBudget(ctx, budget.Resume)
	}
	tcp.AllowEviction(socket, 0, cancel)
	defer tcp.AllowEviction(socket, admittedEvictionDelay, func() {})
	return l.waitForBudget(ctx, budget.Handshake)
}

func (l *gatedListener) waitForBudget(ctx context.Context, class budget.Class) error {
	if l.options.Budget == nil {
		return nil
	}
	return l.options.Budget.Wait(ctx, class, handshakePacketCount)
}

// peekMark waits for the first bytes of socket, and returns the account of the valid mark in them.
func (l *gatedListener) peekMark(socket net.Conn, deadline time.Time) (account accountDigest, hasMark bool, err error) {
	err = tcp.PeekInput(socket, deadline, func(input []byte) bool {
		account, hasMark = l.marks.verifyMark(input, l.options.Clock.WallTime())
		return hasMark || !isPartialTLSRecord(input)
	})
	return account, hasMark, err
}

// isPartialTLSRecord reports whether input ends inside its first handshake record. A browser's hello spans two
// packets, and the server name can be in either.
func isPartialTLSRecord(input []byte) bool {
	const handshakeType, lengthOffset, headerSize = 22, 3, 5
	return len(input) > 0 && input[0] == handshakeType &&
		(len(input) < headerSize || len(input) < headerSize+int(binary.BigEndian.Uint16(input[lengthOffset:])))
}

// Accept implements net.Listener.
func (l *gatedListener) Accept() (net.Conn, error) {
	select {
	case socket := <-l.admitted:
		return socket, nil
	case err := <-l.failures:
		return nil, err
	case <-l.ctx.Done():
		return nil, net.ErrClosed
	}
}
