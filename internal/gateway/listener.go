package gateway

import (
	"context"
	"encoding/binary"
	"net"
	"time"

	"github.com/rollcall/rollcall/internal/budget"
	"github.com/rollcall/rollcall/internal/platform/clock"
	"github.com/rollcall/rollcall/internal/platform/tcp"
)

const (
	// acceptPacketCount is what the kernel sends before the server can decide: SYN-ACK, and the ACK of the first bytes.
	acceptPacketCount = 2
	// handshakePacketCount is what TLS and the upgrade then cost the server.
	handshakePacketCount = 4
)

// Budget is the part of budget.Budget that paces handshakes.
type Budget interface {
	Wait(ctx context.Context, class budget.Class, cost int) error
	Spend(packetCount int)
	ObserveWrite(account string, socket budget.Socket, now clock.Time)
}

// gatedListener accepts connections at once, and returns each when the budget has admitted it. Until then a
// connection costs a descriptor and a small stack, and no TLS or HTTP state.
type gatedListener struct {
	net.Listener
	options  *Options
	marks    *markAuthority
	metrics  *metrics
	cpu      cpuQueues
	ctx      context.Context
	admitted chan net.Conn
	failures chan error
}

// startGatedListener closes the waiting connections when ctx ends. The caller must then close listener.
func (g *Gateway) startGatedListener(ctx context.Context, listener net.Listener) net.Listener {
	l := &gatedListener{
		Listener: listener, options: &g.options, marks: g.marks, metrics: g.metrics, cpu: g.cpu,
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
		l.options.Budget.Spend(acceptPacketCount)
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
	// After a pause the accept queue holds little but dials that their devices have given up.
	if l.isAbandoned(socket) {
		return errAbandoned
	}
	if hasMark && l.marks.admitConnection(account, l.options.Clock.Now()) {
		l.metrics.markedConnections.Inc()
		tcp.AllowEviction(socket, markedEvictionDelay, func() {})
		err := l.waitForBudget(ctx, socket, budget.Resume, l.cpu.markedHandshakes)
		// After a restart, handshakes are the only writes whose losses can be seen.
		if counted, hasCounters := socket.(budget.Socket); hasCounters && err == nil {
			l.options.Budget.ObserveWrite(string(account[:]), counted, l.options.Clock.Now())
		}
		return err
	}
	tcp.AllowEviction(socket, 0, cancel)
	defer tcp.AllowEviction(socket, admittedEvictionDelay, func() {})
	return l.waitForBudget(ctx, socket, budget.Handshake, l.cpu.unmarkedHandshakes)
}

// waitForBudget gives the turn of a dial that its device has given up to the next one.
func (l *gatedListener) waitForBudget(ctx context.Context, socket net.Conn, class budget.Class, cpu semaphore) error {
	err := l.options.Budget.Wait(ctx, class, handshakePacketCount)
	if err == nil {
		err = cpu.waitForIdleThread(ctx)
	}
	// A wait has ended the delay of acknowledgements.
	tcp.DelayAcknowledgements(socket)
	if err == nil && l.isAbandoned(socket) {
		l.options.Budget.Spend(-handshakePacketCount)
		return errAbandoned
	}
	return err
}

// isAbandoned is false without TLS, because a plain HTTP client may close its side and still read the answer.
func (l *gatedListener) isAbandoned(socket net.Conn) bool {
	return l.options.Config.Devices.HasTLS() && tcp.IsClosedByPeer(socket)
}

// peekMark waits for the first bytes of socket, and returns the account of the valid mark in them.
func (l *gatedListener) peekMark(socket net.Conn, deadline time.Time) (account accountDigest, hasMark bool, err error) {
	inspect := func(input []byte) bool {
		account, hasMark = l.marks.verifyMark(input, l.options.Clock.WallTime())
		return hasMark || !isPartialTLSRecord(input)
	}
	if peeker, canPeek := socket.(inputPeeker); canPeek {
		err = peeker.PeekInput(deadline, inspect)
	} else {
		err = tcp.PeekInput(socket, deadline, inspect)
	}
	return account, hasMark, err
}

// inputPeeker is a connection of a network without sockets that has its own tcp.PeekInput.
type inputPeeker interface {
	PeekInput(deadline time.Time, inspect func(input []byte) (isDone bool)) error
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
