package gateway

import (
	"context"
	"encoding/binary"
	"net"
	"time"

	"github.com/rollcall/rollcall/internal/admission"
	"github.com/rollcall/rollcall/internal/tcp"
)

// Gates delay new work while the open connections need the CPU. The zero value delays nothing.
type Gates struct {
	// A connection passes Marked if its first bytes have a valid resume mark. Any other passes Grace if it arrives
	// in a grace period, when it is likely to be a returning browser, and Unmarked otherwise.
	Marked, Grace, Unmarked *admission.Gate
	// Joins admits the joins that are neither a resume nor a rejoin.
	Joins *admission.Gate
}

// gatedListener accepts connections at once, and returns each when its gate has admitted it. Until then a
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
		isInGrace := l.options.Arrivals.Add(socket)
		startTask(func() { l.deliverConnection(socket, isInGrace) })
	}
}

func (l *gatedListener) deliverConnection(socket net.Conn, isInGrace bool) {
	if l.waitForAdmission(socket, isInGrace) == nil {
		select {
		case l.admitted <- socket:
			return
		case <-l.ctx.Done():
		}
	}
	l.options.Arrivals.RecordEnd(socket)
	closeSocket(socket)
}

func (l *gatedListener) waitForAdmission(socket net.Conn, isInGrace bool) error {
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
	l.options.Arrivals.AwaitServer(socket)
	if hasMark && l.marks.admitConnection(account, l.options.Clock.Now()) {
		l.metrics.markedConnections.Inc()
		tcp.AllowEviction(socket, markedEvictionDelay, func() {})
		return l.options.Gates.Marked.Wait(ctx)
	}
	gate := l.options.Gates.Unmarked
	if isInGrace {
		gate = l.options.Gates.Grace
	}
	tcp.AllowEviction(socket, 0, cancel)
	defer tcp.AllowEviction(socket, admittedEvictionDelay, func() {})
	return gate.Wait(ctx)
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
