package driver

import (
	"context"
	"errors"
	"maps"
	"math"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/rollcall/rollcall/internal/bench/fault"
	"github.com/rollcall/rollcall/internal/bench/netem"
)

const (
	never = time.Duration(math.MaxInt64 / 2)
	// VanishedConnectionLifetime frees a vanished device's socket, well after P2's 60 s.
	VanishedConnectionLifetime = 90 * time.Second
	// maxHeldSize plays the part of the socket's send buffer while a device is cut off.
	maxHeldSize = 4 << 20
)

// accessLink is the network between one device and its home server. It counts the traffic, and
// applies the device's interruptions and the server's isolations below TLS, unseen by the SDK.
type accessLink struct {
	// isSender says whose traffic the link's is. It changes under call.mutex.
	isSender   atomic.Bool
	call       *call
	server     int
	isolations []fault.Interval
	// Times of the run until which reads and dials block, until which dials block, and until which
	// a close is held and writes are dropped.
	stalledUntil, offlineUntil, frozenUntil atomic.Int64
	// nodeIndex is that of the node from which it read last, and has read since the time nodeSince.
	nodeIndex, nodeSince atomic.Int64
	// activeNodeIndex is that of the SDK's active connection. nodeIndex changes earlier, during the handshake of its replacement.
	activeNodeIndex atomic.Int64
	// isDiallingMove keeps the node while the SDK reads from the target of a move, which is not yet its connection.
	isDiallingMove atomic.Bool

	mutex       sync.Mutex // guards connections and newest
	newest      *accessConnection
	connections map[*accessConnection]struct{}
}

func newAccessLink(c *call, server int) *accessLink {
	return &accessLink{call: c, server: server, isolations: c.driver.Schedule.ListIsolations(server), connections: map[*accessConnection]struct{}{}}
}

func (l *accessLink) stallUntil(end time.Duration) {
	l.stalledUntil.Store(max(l.stalledUntil.Load(), int64(end)))
}

func (l *accessLink) disconnectUntil(end time.Duration) {
	l.mutex.Lock()
	l.offlineUntil.Store(max(l.offlineUntil.Load(), int64(end)))
	connections := slices.Collect(maps.Keys(l.connections))
	l.mutex.Unlock()
	for _, connection := range connections {
		connection.Close()
	}
}

// freeze stops all traffic for good, without the server seeing a close.
func (l *accessLink) freeze() {
	l.frozenUntil.Store(int64(l.call.driver.Clock.GetElapsed() + VanishedConnectionLifetime))
	l.stallUntil(never)
}

func (l *accessLink) getInterruptionEnd() time.Duration {
	return time.Duration(max(l.stalledUntil.Load(), l.offlineUntil.Load()))
}

func (l *accessLink) getNode() fault.Node {
	return fault.Node{Server: l.server, Index: int(l.nodeIndex.Load())}
}
func (l *accessLink) getNodeSince() time.Duration { return time.Duration(l.nodeSince.Load()) }

func (l *accessLink) setNode(node fault.Node, since time.Duration) {
	l.nodeSince.Store(int64(since))
	l.nodeIndex.Store(int64(node.Index))
}

// selectMoveTarget makes the newest connection's node the device's. The last reads from the others do not change that.
func (l *accessLink) selectMoveTarget() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for connection := range l.connections {
		connection.isMoveSource.Store(connection != l.newest)
	}
	l.setNode(l.newest.node, l.newest.openedAt)
	l.activeNodeIndex.Store(int64(l.newest.node.Index))
}

// getDelay returns how long it is at least until both blockedUntil and any isolation of node have passed.
func (l *accessLink) getDelay(node fault.Node, blockedUntil int64) time.Duration {
	d := l.call.driver
	if blockedUntil == 0 && len(l.isolations) == 0 && len(d.Schedule.NodeFaults) == 0 {
		return 0
	}
	now := d.Clock.GetElapsed()
	return d.Schedule.FindNodeIsolationEnd(node, skipIntervals(l.isolations, max(now, time.Duration(blockedUntil)))) - now
}

func (c *accessConnection) getReadDelay() time.Duration {
	return c.link.getDelay(c.node, c.link.stalledUntil.Load())
}
func (c *accessConnection) getWriteDelay() time.Duration {
	return c.link.getDelay(c.node, c.link.frozenUntil.Load())
}

// skipIntervals returns the first time from at onwards that is in none of intervals.
func skipIntervals(intervals []fault.Interval, at time.Duration) time.Duration {
	for {
		index := slices.IndexFunc(intervals, func(interval fault.Interval) bool { return interval.Start <= at && at < interval.End })
		if index < 0 {
			return at
		}
		at = intervals[index].End
	}
}

// waitForDelay blocks until getDelay returns zero. It returns false if cancelled is closed first.
func waitForDelay(cancelled <-chan struct{}, getDelay func() time.Duration) bool {
	for delay := getDelay(); delay > 0; delay = getDelay() {
		select {
		case <-time.After(delay):
		case <-cancelled:
			return false
		}
	}
	return true
}

func (l *accessLink) dial(ctx context.Context, _, address string) (net.Conn, error) {
	node := fault.Node{Server: l.server, Index: l.call.driver.Environment.GetEndpoint(l.server).findNode(address)}
	if !waitForDelay(ctx.Done(), func() time.Duration { return l.getDelay(node, int64(l.getInterruptionEnd())) }) {
		return nil, ctx.Err()
	}
	socket, err := l.dialSocket(ctx, node)
	if err != nil {
		return nil, err
	}
	connection := &accessConnection{Conn: socket, link: l, node: node, openedAt: l.call.driver.Clock.GetElapsed(), closed: make(chan struct{})}
	l.mutex.Lock()
	l.connections[connection], l.newest = struct{}{}, connection
	isOffline := time.Duration(l.offlineUntil.Load()) > l.call.driver.Clock.GetElapsed()
	l.mutex.Unlock()
	if isOffline {
		connection.Close()
		return nil, net.ErrClosed
	}
	return connection, nil
}

func (l *accessLink) dialSocket(ctx context.Context, node fault.Node) (net.Conn, error) {
	d := l.call.driver
	dial := func(ctx context.Context) (net.Conn, error) { return d.Environment.DialDevice(ctx, node) }
	roundTrip := d.Plan.Scenario.Network.DeviceRoundTrip.ToDuration()
	if roundTrip == 0 {
		return dial(ctx)
	}
	return netem.DialDelayed(d.ctx, ctx, roundTrip, dial)
}

func (l *accessLink) countBytes(byteCount int) {
	if driver := l.call.driver; driver.isMeasured(driver.Clock.GetElapsed()) {
		l.call.byteCount.Add(int64(byteCount))
		if l.isSender.Load() {
			l.call.senderByteCount.Add(int64(byteCount))
		}
	}
}

// accessConnection is one connection of an accessLink. While the link is cut, writes and the close
// succeed locally and reach the server afterwards, as they would through a socket's send buffer.
type accessConnection struct {
	net.Conn
	link     *accessLink
	node     fault.Node
	openedAt time.Duration
	closed   chan struct{}
	// isMoveSource is set once the device has moved to another node.
	isMoveSource atomic.Bool

	mutex    sync.Mutex // guards the fields below
	isClosed bool
	// isHolding is set while a goroutine runs releaseHeld, which then owns writing and closing.
	isHolding bool
	held      []byte
}

func (c *accessConnection) Read(buffer []byte) (int, error) {
	// The device is nearly always inside this Read when an interruption begins, so the result waits.
	size, err := c.Conn.Read(buffer)
	if !waitForDelay(c.closed, c.getReadDelay) {
		return 0, net.ErrClosed
	}
	c.link.countBytes(size)
	if size > 0 && c.link.getNode() != c.node && !c.link.isDiallingMove.Load() && !c.isMoveSource.Load() {
		c.link.setNode(c.node, c.link.call.driver.Clock.GetElapsed())
	}
	return size, err
}

// SetLinger lets the SDK reset its socket.
func (c *accessConnection) SetLinger(seconds int) error {
	if socket, canLinger := c.Conn.(interface{ SetLinger(seconds int) error }); canLinger {
		return socket.SetLinger(seconds)
	}
	return errors.ErrUnsupported
}

// SyscallConn shows the SDK its socket, except while what has arrived there is held back.
func (c *accessConnection) SyscallConn() (syscall.RawConn, error) {
	if socket, isSocket := c.Conn.(syscall.Conn); isSocket && c.getReadDelay() == 0 {
		return socket.SyscallConn()
	}
	return nil, errors.ErrUnsupported
}

func (c *accessConnection) Write(data []byte) (int, error) {
	if c.link.frozenUntil.Load() != 0 {
		return len(data), nil
	}
	c.link.countBytes(len(data))
	c.mutex.Lock()
	if c.isClosed {
		c.mutex.Unlock()
		return 0, net.ErrClosed
	}
	if !c.holdIfCut() {
		c.mutex.Unlock()
		return c.Conn.Write(data)
	}
	c.held = append(c.held, data...)
	isFull := len(c.held) > maxHeldSize
	c.mutex.Unlock()
	if isFull && !waitForDelay(c.closed, c.getWriteDelay) {
		return 0, net.ErrClosed
	}
	return len(data), nil
}

func (c *accessConnection) Close() error {
	c.link.mutex.Lock()
	delete(c.link.connections, c)
	c.link.mutex.Unlock()

	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed {
		return net.ErrClosed
	}
	c.isClosed = true
	close(c.closed)
	if c.holdIfCut() {
		// The socket stays open, so only a deadline ends a blocked Read.
		return c.SetReadDeadline(time.Unix(1, 0))
	}
	return c.Conn.Close()
}

// holdIfCut reports whether a write or the close must be left to releaseHeld. It needs c.mutex.
func (c *accessConnection) holdIfCut() bool {
	if driver := c.link.call.driver; !c.isHolding && c.getWriteDelay() > 0 && driver.ctx.Err() == nil {
		c.isHolding = true
		driver.goroutines.Go(c.releaseHeld)
	}
	return c.isHolding
}

func (c *accessConnection) releaseHeld() {
	ctx := c.link.call.driver.ctx
	defer context.AfterFunc(ctx, func() { c.Conn.Close() })()
	for {
		isUncut := waitForDelay(ctx.Done(), c.getWriteDelay)
		c.mutex.Lock()
		held := c.held
		c.held = nil
		if len(held) == 0 || !isUncut {
			c.isHolding = false
			if c.isClosed {
				c.Conn.Close()
			}
			c.mutex.Unlock()
			return
		}
		c.mutex.Unlock()
		// The SDK has set and cleared deadlines for writes that seemed to succeed long ago. A failure
		// of this one shows in its next read.
		_ = c.SetWriteDeadline(time.Time{})
		_, _ = c.Conn.Write(held)
	}
}
