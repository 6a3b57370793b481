package memnet

import (
	"context"
	"fmt"
	"net"
	"strconv"
	"syscall"
	"time"
)

const (
	firstEphemeralPort = 32768
	// A dial that gets no answer is repeated as Linux does: after 1 s, then at doubling intervals.
	firstRetransmissionDelay = time.Second
	maxRetransmissionCount   = 6
	// listenBacklog bounds the connections that wait for Accept. Further dials get no answer.
	listenBacklog = 4096
)

// Host is one machine. Network.mutex guards its fields.
type Host struct {
	network   *Network
	name      string
	listeners map[int]*listener
	conns     map[*conn]struct{}
	lastPort  int
	// limit is nil for a host that can send any number of packets.
	limit *packetLimit

	// readDuration is the argument of SetReadDuration, and readsEndAt when the reads so far will have taken it.
	readDuration time.Duration
	readsEndAt   time.Time

	isPaused, isThrottled, isPoweredOff bool
	resumed                             condition
	// lostPipes has the outbound pipes of the connections that ended without telling their peers.
	lostPipes []*pipe
}

type address struct {
	host string
	port int
}

func (address) Network() string  { return "tcp" }
func (a address) String() string { return net.JoinHostPort(a.host, strconv.Itoa(a.port)) }

func parseAddress(text string) (address, error) {
	host, portText, err := net.SplitHostPort(text)
	if err != nil {
		return address{}, err
	}
	port, err := strconv.ParseUint(portText, 10, 16)
	if err != nil {
		return address{}, fmt.Errorf("address %q has no valid port: %w", text, err)
	}
	return address{host, int(port)}, nil
}

func newOpError(operation string, addr address, err error) error {
	return &net.OpError{Op: operation, Net: "tcp", Addr: addr, Err: err}
}

// Listen is net.Listen on this host. It ignores the host in localAddress, and port 0 picks a port.
func (h *Host) Listen(_, localAddress string) (net.Listener, error) {
	local, err := parseAddress(localAddress)
	if err != nil {
		return nil, err
	}
	h.network.mutex.Lock()
	defer h.network.mutex.Unlock()
	local.host = h.name
	if local.port == 0 {
		local = h.allocateAddress()
	}
	switch {
	case h.isPoweredOff:
		return nil, newOpError("listen", local, syscall.ENETDOWN)
	case h.listeners[local.port] != nil:
		return nil, newOpError("listen", local, syscall.EADDRINUSE)
	}
	h.listeners[local.port] = &listener{host: h, address: local}
	return h.listeners[local.port], nil
}

// Dial is net.Dialer.DialContext from this host. It takes one round trip.
func (h *Host) Dial(ctx context.Context, _, remoteAddress string) (net.Conn, error) {
	remote, err := parseAddress(remoteAddress)
	if err != nil {
		return nil, err
	}
	h.network.mutex.Lock()
	defer h.network.mutex.Unlock()
	dialed, err := h.connect(ctx, remote)
	if err != nil {
		return nil, newOpError("dial", remote, err)
	}
	return dialed, nil
}

func (h *Host) connect(ctx context.Context, remote address) (*conn, error) {
	target := h.network.hosts[remote.host]
	if target == nil {
		return nil, &net.DNSError{Err: "no such host", Name: remote.host, IsNotFound: true}
	}
	forward, backward := h.network.getPath(h.name, target.name), h.network.getPath(target.name, h.name)
	isReachable := func() bool { return !forward.isCut && !backward.isCut && !target.isPoweredOff }
	for count := range maxRetransmissionCount + 1 {
		sentAt, wasReachable := time.Now(), isReachable() && h.sendPacket()
		if err := h.sleepUntil(ctx, sentAt.Add(forward.conditions.Latency+backward.conditions.Latency)); err != nil {
			return nil, err
		}
		switch acceptor := target.listeners[remote.port]; {
		case h.isPoweredOff:
			return nil, syscall.ENETDOWN
		case !wasReachable || !isReachable() || !target.sendPacket():
		case acceptor == nil:
			return nil, syscall.ECONNREFUSED
		case len(acceptor.backlog) < listenBacklog:
			dialed, accepted := newConnPair(h, target, remote)
			acceptor.backlog = append(acceptor.backlog, accepted)
			acceptor.changed.wakeAll()
			return dialed, nil
		}
		if err := h.sleepUntil(ctx, sentAt.Add(firstRetransmissionDelay<<count)); err != nil {
			return nil, err
		}
	}
	return nil, syscall.ETIMEDOUT
}

// sleepUntil waits until instant has come and the host is not paused.
func (h *Host) sleepUntil(ctx context.Context, instant time.Time) error {
	for ctx.Err() == nil && (h.isStopped() || !hasPassed(instant)) {
		if hasPassed(instant) {
			h.network.waitForChange(&h.resumed, ctx.Done())
		} else {
			h.network.waitForChange(&h.resumed, ctx.Done(), instant)
		}
	}
	return ctx.Err()
}

func (h *Host) allocateAddress() address {
	for {
		h.lastPort++
		if h.lastPort > 65535 {
			h.lastPort = firstEphemeralPort
		}
		if h.listeners[h.lastPort] == nil {
			return address{h.name, h.lastPort}
		}
	}
}

// Pause blocks the host's Read, Write, Accept and Dial calls, deadlines included, like SIGSTOP. Its
// kernel still completes inbound dials and buffers data. Close still works.
func (h *Host) Pause() { h.setStopFlag(&h.isPaused, true) }

// Resume ends Pause.
func (h *Host) Resume() { h.setStopFlag(&h.isPaused, false) }

// SetThrottled stops the host as Pause does, but for its writes, and independently of Pause. A crash does not end it.
func (h *Host) SetThrottled(isThrottled bool) { h.setStopFlag(&h.isThrottled, isThrottled) }

func (h *Host) isStopped() bool { return h.isPaused || h.isThrottled }

// SetReadDuration makes each Read that returns data take duration, one after the other, as if one slow thread handled all input.
func (h *Host) SetReadDuration(duration time.Duration) {
	h.network.mutex.Lock()
	defer h.network.mutex.Unlock()
	h.readDuration = duration
}

// delayRead applies readDuration.
func (h *Host) delayRead() {
	if h.readDuration > 0 {
		endsAt := time.Now().Add(max(time.Until(h.readsEndAt), 0) + h.readDuration)
		for h.readsEndAt = endsAt; !hasPassed(endsAt); {
			h.network.waitForChange(&h.resumed, nil, endsAt)
		}
	}
}

// WaitResumed returns once the host is not paused or ctx has ended. A simulated clock calls it at the
// end of Sleep, so that timers pause too.
func (h *Host) WaitResumed(ctx context.Context) error {
	h.network.mutex.Lock()
	defer h.network.mutex.Unlock()
	return h.sleepUntil(ctx, time.Now())
}

func (h *Host) setStopFlag(flag *bool, isSet bool) {
	h.network.mutex.Lock()
	defer h.network.mutex.Unlock()
	*flag = isSet
	h.resumed.wakeAll()
	for _, l := range h.listeners {
		l.changed.wakeAll()
	}
	for c := range h.conns {
		c.wakeAll()
	}
}

// Crash closes the host's listeners and resets its connections, like the death of its process. It
// ends a Pause.
func (h *Host) Crash() {
	h.Disconnect()
	h.network.mutex.Lock()
	defer h.network.mutex.Unlock()
	for _, lost := range h.lostPipes {
		lost.endStream(syscall.ECONNRESET)
	}
	h.isPoweredOff, h.lostPipes = false, nil
}

// Disconnect is the first step of both Crash and PowerOff. It closes the host's listeners and connections without telling
// any peer, and loses what those had in flight. It ends a Pause.
func (h *Host) Disconnect() {
	h.network.mutex.Lock()
	defer h.network.mutex.Unlock()
	h.isPoweredOff, h.isPaused = true, false
	h.resumed.wakeAll()
	for c := range h.conns {
		h.abortPipe(c.outbound)
		c.markClosed()
	}
	for _, l := range h.listeners {
		l.markClosed()
	}
}

func (h *Host) abortPipe(outbound *pipe) {
	outbound.dropSegmentsInFlight()
	h.lostPipes = append(h.lostPipes, outbound)
}

// PowerOff is Disconnect, and also loses what the kernel had yet to deliver of connections that were closed earlier. Dials
// to the host hang until PowerOn.
func (h *Host) PowerOff() {
	h.Disconnect()
	h.network.mutex.Lock()
	defer h.network.mutex.Unlock()
	for _, route := range h.network.paths {
		for p := range route.pipes {
			if end := p.getEnd(); p.writer == h && end.err != nil && !hasPassed(end.arrivesAt) {
				h.abortPipe(p)
			}
		}
	}
}

// PowerOn ends PowerOff. A peer of a lost connection gets a reset once it has written to it.
func (h *Host) PowerOn() {
	h.network.mutex.Lock()
	defer h.network.mutex.Unlock()
	for _, lost := range h.lostPipes {
		lost.reverse.isResetOnWrite = true
		if len(lost.reverse.segments) > 0 {
			lost.endStream(syscall.ECONNRESET)
		}
	}
	h.isPoweredOff, h.lostPipes = false, nil
}

type listener struct {
	host     *Host
	address  address
	backlog  []*conn
	isClosed bool
	changed  condition
}

func (l *listener) Addr() net.Addr { return l.address }

func (l *listener) Accept() (net.Conn, error) {
	n := l.host.network
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for !l.isClosed && (l.host.isStopped() || len(l.backlog) == 0) {
		n.waitForChange(&l.changed, nil)
	}
	if l.isClosed {
		return nil, newOpError("accept", l.address, net.ErrClosed)
	}
	accepted := l.backlog[0]
	l.backlog[0], l.backlog = nil, l.backlog[1:]
	return accepted, nil
}

func (l *listener) Close() error {
	l.host.network.mutex.Lock()
	defer l.host.network.mutex.Unlock()
	if l.isClosed {
		return newOpError("close", l.address, net.ErrClosed)
	}
	for _, c := range l.backlog {
		c.outbound.endStream(syscall.ECONNRESET)
		c.markClosed()
	}
	l.markClosed()
	return nil
}

func (l *listener) markClosed() {
	l.isClosed, l.backlog = true, nil
	delete(l.host.listeners, l.address.port)
	l.changed.wakeAll()
}
