package gateway

import (
	"context"
	"net"
	"time"

	"github.com/rollcall/rollcall/internal/admission"
	"github.com/rollcall/rollcall/internal/tcp"
	"github.com/rollcall/rollcall/internal/wire"
)

// Gates delay new work while the open connections need the CPU. The zero value delays nothing.
type Gates struct {
	// A connection passes Marked if its first bytes have wire.ResumeMark. Any other passes Grace if it arrives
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
	ctx      context.Context
	admitted chan net.Conn
	failures chan error
}

// startGatedListener closes the waiting connections when ctx ends. The caller must then close listener.
func (g *Gateway) startGatedListener(ctx context.Context, listener net.Listener) net.Listener {
	l := &gatedListener{Listener: listener, options: &g.options, ctx: ctx, admitted: make(chan net.Conn), failures: make(chan error)}
	g.tasks.Go(func() {
		for ctx.Err() == nil {
			l.acceptUntilFull(g.tasks.Go)
		}
	})
	return l
}

// acceptUntilFull closes the unmarked connections that still wait when it returns, so that they cannot hold
// every descriptor.
func (l *gatedListener) acceptUntilFull(startTask func(func())) {
	unmarkedContext, cancel := context.WithCancel(l.ctx)
	defer cancel()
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
		startTask(func() { l.deliverConnection(unmarkedContext, socket, isInGrace) })
		if limited, isLimited := l.Listener.(*tcp.Listener); isLimited && limited.IsFull() {
			return
		}
	}
}

func (l *gatedListener) deliverConnection(unmarkedContext context.Context, socket net.Conn, isInGrace bool) {
	if l.waitForAdmission(unmarkedContext, socket, isInGrace) == nil {
		select {
		case l.admitted <- socket:
			return
		case <-l.ctx.Done():
		}
	}
	l.options.Arrivals.RecordEnd(socket)
	closeSocket(socket)
}

func (l *gatedListener) waitForAdmission(unmarkedContext context.Context, socket net.Conn, isInGrace bool) error {
	defer context.AfterFunc(l.ctx, func() { closeSocket(socket) })()
	deadline := time.Now().Add(helloTimeout)
	isMarked, err := tcp.FindInFirstInput(socket, wire.ResumeMark, deadline)
	if err != nil {
		return err
	}
	// After a pause the accept queue holds little but dials that their devices have given up. A plain
	// HTTP client may close its side and still read the answer.
	if l.options.Config.Devices.HasTLS() && tcp.IsClosedByPeer(socket) {
		return errAbandoned
	}
	ctx, gate := unmarkedContext, l.options.Gates.Unmarked
	if isMarked {
		ctx, gate = l.ctx, l.options.Gates.Marked
	} else if isInGrace {
		gate = l.options.Gates.Grace
	}
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	l.options.Arrivals.AwaitServer(socket)
	return gate.Wait(ctx)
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
