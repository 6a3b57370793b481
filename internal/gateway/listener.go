package gateway

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"sync"
	"time"

	"github.com/rollcall/rollcall/internal/budget"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
	"github.com/rollcall/rollcall/internal/platform/tcp"
)

const (
	// acceptPacketCount is what the kernel sends before the server can decide: SYN-ACK, and the ACK of the first bytes.
	acceptPacketCount = 2
	// handshakePacketCount is what TLS and the upgrade then cost the server.
	handshakePacketCount = 4
	// maxUnmarkedWait leaves a joiner time for its Join, so that it is in its call or told of an overload within 10 s.
	maxUnmarkedWait = 7 * time.Second
	// overloadAlert is the fatal TLS alert user_canceled, which tells of an overload without the cost of a handshake.
	overloadAlert = "\x15\x03\x03\x00\x02\x02\x5a"
	// overloadResponse replaces it without TLS. A proxy uses status 503 for a server that is down.
	overloadResponse = "HTTP/1.1 429 Too Many Requests\r\nRetry-After: 1\r\nContent-Length: 0\r\nConnection: close\r\n\r\n"
	tlsHandshakeType = 22
	// minRedialSignalDelay keeps limits.RedialSignal out of the read that takes the overload notice.
	minRedialSignalDelay = time.Second
	// maxFirstInputSize holds a browser's TLS hello or request.
	maxFirstInputSize = 4096
	// promptRequestSpacing lets a moderator's connection pass the joiners' wait for a thread, which lasts seconds on a starved
	// process. Such handshakes then take at most about 3% of a core from the resumes.
	promptRequestSpacing = time.Second / 30
)

// Budget is the part of budget.Budget that paces handshakes and heartbeats.
type Budget interface {
	Wait(ctx context.Context, class budget.Class, cost int) error
	Spend(packetCount int)
	AddResumeHandshakes(count int)
	IsCPUExhausted() bool
	GetHeartbeatInterval(connectionCount int) time.Duration
	ObserveWrite(account string, socket budget.Socket, now clock.Time)
}

// admissionListener accepts connections at once, and returns each when the budget has admitted it. Until then a
// connection costs a descriptor and a small stack, and no TLS or HTTP state.
type admissionListener struct {
	net.Listener
	*Gateway
	ctx      context.Context
	admitted chan net.Conn
	failures chan error

	promptRequestMutex sync.Mutex // guards promptRequests
	promptRequests     clock.Allowance
}

// startAdmissionListener closes the waiting connections when ctx ends. The caller must then close listener.
func (g *Gateway) startAdmissionListener(ctx context.Context, listener net.Listener) net.Listener {
	l := &admissionListener{Listener: listener, Gateway: g, ctx: ctx, admitted: make(chan net.Conn), failures: make(chan error)}
	g.tasks.Go(l.acceptConnections)
	return l
}

func (l *admissionListener) acceptConnections() {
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
		l.tasks.Go(func() { l.deliverConnection(socket) })
	}
}

func (l *admissionListener) deliverConnection(socket net.Conn) {
	if l.waitForAdmission(socket) == nil {
		select {
		case l.admitted <- socket:
			return
		case <-l.ctx.Done():
		}
	}
	closeSocket(socket)
}

func (l *admissionListener) waitForAdmission(socket net.Conn) error {
	defer context.AfterFunc(l.ctx, func() { closeSocket(socket) })()
	deadline := time.Now().Add(helloTimeout)
	ctx, cancel := context.WithDeadline(l.ctx, deadline)
	defer cancel()
	tcp.AllowEviction(socket, silentEvictionDelay, cancel)
	first, err := l.peekInput(socket, deadline)
	if err != nil {
		return err
	}
	// After a pause the accept queue holds little but dials that their devices have given up.
	if l.isAbandoned(socket) {
		return errAbandoned
	}
	if account, hasPriority := l.admitWithPriority(first, getSourceAddress(socket)); hasPriority {
		// Operators read this counter to see that marks reach the server, so priority by address is excluded.
		if first.hasMark {
			l.metrics.markedConnections.Inc()
		}
		tcp.AllowEviction(socket, markedEvictionDelay, func() {})
		l.options.Budget.AddResumeHandshakes(1)
		err := l.waitForBudget(ctx, socket, budget.Resume, l.cpu.markedHandshakes)
		l.options.Budget.AddResumeHandshakes(-1)
		// After a restart, handshakes are the only writes whose losses can be seen.
		if counted, hasCounters := socket.(budget.Socket); hasCounters && err == nil {
			l.options.Budget.ObserveWrite(string(account[:]), counted, l.options.Clock.Now())
		}
		return err
	}
	tcp.AllowEviction(socket, 0, cancel)
	defer tcp.AllowEviction(socket, admittedEvictionDelay, func() {})
	ctx, cancelWait := context.WithTimeout(ctx, maxUnmarkedWait)
	defer cancelWait()
	err = l.waitForBudget(ctx, socket, first.unmarkedClass, l.cpu.unmarkedHandshakes)
	if errors.Is(err, context.DeadlineExceeded) {
		l.sendOverloadNotice(socket)
		if first.unmarkedClass == budget.Handshake {
			l.sendRedialSignal(socket)
		}
	}
	return err
}

// admitWithPriority counts a connection from address toward the account of its mark or of that address, or reports false.
func (l *admissionListener) admitWithPriority(first firstInput, address string) (account accountDigest, isAdmitted bool) {
	now := l.options.Clock.Now()
	if first.hasMark {
		return accountDigest(first.mark.digest[:]), l.marks.admitMarked(first.mark, address, now)
	}
	account, isAdmitted = l.memberAddresses.admitConnection(address, now)
	return account, isAdmitted && l.marks.admitUnmarked(account, now)
}

// sendOverloadNotice first reads the input, because a close with unread input is a reset, which can discard the notice.
func (l *admissionListener) sendOverloadNotice(socket net.Conn) {
	notice := overloadResponse
	if l.options.Config.Devices.HasTLS() {
		notice = overloadAlert
	}
	l.options.Budget.Spend(1)
	// After any of these errors, the client sees only the close.
	_ = socket.SetDeadline(time.Now().Add(closeTimeout))
	_, _ = socket.Read(make([]byte, maxFirstInputSize))
	_, _ = io.WriteString(socket, notice)
}

// sendRedialSignal ends the backoff of a joiner that keeps its refused socket open. The wait costs no packet.
func (l *admissionListener) sendRedialSignal(socket net.Conn) {
	ctx, cancel := context.WithCancel(l.ctx)
	// After an error of these calls, the joiner dials at the end of its backoff.
	_ = socket.SetDeadline(time.Now().Add(limits.MaxFirstDialBackoff))
	go func() {
		defer cancel()
		_, _ = socket.Read(make([]byte, 1)) // It returns at the deadline, and when either side closes socket.
	}()
	if l.options.Clock.Sleep(ctx, minRedialSignalDelay) == nil && l.options.Budget.Wait(ctx, budget.Redial, 1) == nil {
		_, _ = io.WriteString(socket, limits.RedialSignal)
	}
}

// waitForBudget gives the slot of a dial that its device has given up to the next one.
func (l *admissionListener) waitForBudget(ctx context.Context, socket net.Conn, class budget.Class, cpu semaphore) error {
	var err error
	if l.admitRedirect(class) {
		l.options.Budget.Spend(handshakePacketCount)
	} else {
		err = l.options.Budget.Wait(ctx, class, handshakePacketCount)
	}
	if err == nil && (class != budget.Request || !l.admitPromptRequest()) {
		err = cpu.waitForIdleThread(ctx, l.cpu.keyExchanges)
	}
	// A wait has ended the delay of acknowledgements.
	tcp.DelayAcknowledgements(socket)
	if err == nil && l.isAbandoned(socket) {
		l.options.Budget.Spend(-handshakePacketCount)
		return errAbandoned
	}
	return err
}

// admitPromptRequest counts one API handshake that does not wait for an idle thread, or reports false without counting.
func (l *admissionListener) admitPromptRequest() bool {
	l.promptRequestMutex.Lock()
	defer l.promptRequestMutex.Unlock()
	return l.promptRequests.TrySpend(l.options.Clock.Now(), promptRequestSpacing, time.Second)
}

// isAbandoned is false without TLS, because a plain HTTP client may close its side and still read the answer.
func (l *admissionListener) isAbandoned(socket net.Conn) bool {
	return l.options.Config.Devices.HasTLS() && tcp.IsClosedByPeer(socket)
}

// firstInput is what the first bytes of a connection show.
type firstInput struct {
	mark          resumeMark
	hasMark       bool
	unmarkedClass budget.Class
}

// peekInput waits for the first bytes of socket.
func (l *admissionListener) peekInput(socket net.Conn, deadline time.Time) (first firstInput, err error) {
	first.unmarkedClass = budget.Handshake
	inspect := func(input []byte) bool {
		first.mark, first.hasMark = l.marks.verifyMark(input, l.options.Clock.WallTime())
		first.unmarkedClass = classifyUnmarked(input)
		return first.hasMark || !isPartialTLSRecord(input)
	}
	if peeker, canPeek := socket.(inputPeeker); canPeek {
		err = peeker.PeekInput(deadline, inspect)
	} else {
		err = tcp.PeekInput(socket, deadline, inspect)
	}
	return first, err
}

// classifyUnmarked keeps API requests and health checks out of the joiners' queue. The TLS hello of a browser's or
// the SDK's WebSocket offers HTTP/1.1 without HTTP/2. A wrong guess or a lie selects only the queue.
func classifyUnmarked(input []byte) budget.Class {
	isRequest := !bytes.Contains(input, []byte(devicePath))
	if len(input) > 0 && input[0] == tlsHandshakeType {
		isRequest = bytes.Contains(input, []byte("\x02h2")) || !bytes.Contains(input, []byte("\x08http/1.1"))
	}
	if isRequest {
		return budget.Request
	}
	return budget.Handshake
}

// inputPeeker is a connection of a network without sockets that has its own tcp.PeekInput.
type inputPeeker interface {
	PeekInput(deadline time.Time, inspect func(input []byte) (isDone bool)) error
}

// isPartialTLSRecord reports whether input ends inside its first handshake record. A browser's hello spans two
// packets, and the server name can be in either.
func isPartialTLSRecord(input []byte) bool {
	const lengthOffset, headerSize = 3, 5
	return len(input) > 0 && input[0] == tlsHandshakeType &&
		(len(input) < headerSize || len(input) < headerSize+int(binary.BigEndian.Uint16(input[lengthOffset:])))
}

// Accept implements net.Listener.
func (l *admissionListener) Accept() (net.Conn, error) {
	select {
	case socket := <-l.admitted:
		return socket, nil
	case err := <-l.failures:
		return nil, err
	case <-l.ctx.Done():
		return nil, net.ErrClosed
	}
}
