package memnet

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"net"
	"os"
	"slices"
	"syscall"
	"time"

	"github.com/rollcall/rollcall/internal/platform/tcp"
)

// cappedSegmentSize is the unit in which data arrives over a path that has a bandwidth cap.
const cappedSegmentSize = 4 << 10

// segment is data, or the end of a stream if err is set.
type segment struct {
	data []byte
	err  error
	// arrivesAt is zero while a cut holds the segment, and while it isDropped and awaits its retransmission.
	arrivesAt time.Time
	isDropped bool
}

// pipe is one direction of a connection. A segment is read only after those before it.
type pipe struct {
	writer   *Host
	path     *path
	reverse  *pipe
	segments []segment
	size     int
	counters tcp.Counters
	// sentAt is the last packet that was not dropped. It acknowledged all that had arrived on reverse.
	sentAt time.Time
	// isAborted is set once the writer's host has lost the connection, and retransmits nothing.
	isAborted bool
	// isRetransmitting is set while a segment isDropped.
	isRetransmitting bool
	// isResetOnWrite is set once the reader's host has restarted and forgotten the connection.
	isResetOnWrite bool
	changed        condition
}

// getHead returns the next segment to read, or the zero segment.
func (p *pipe) getHead() segment {
	if len(p.segments) > 0 {
		return p.segments[0]
	}
	return segment{}
}

// getEnd returns the segment that ends the stream, or the zero segment.
func (p *pipe) getEnd() segment {
	if count := len(p.segments); count > 0 && p.segments[count-1].err != nil {
		return p.segments[count-1]
	}
	return segment{}
}

func (p *pipe) endStream(err error) {
	if p.getEnd().err == nil {
		p.appendSegment(segment{err: err})
		p.changed.wakeAll()
		p.reverse.changed.wakeAll()
	}
}

func (p *pipe) holdSegments(now time.Time) {
	for index := range p.segments {
		if p.segments[index].arrivesAt.After(now) {
			p.segments[index].arrivesAt = time.Time{}
		}
	}
}

func (p *pipe) releaseSegments() {
	for index, held := range p.segments {
		if held.arrivesAt.IsZero() && !held.isDropped {
			p.segments[index].arrivesAt = p.path.scheduleArrival(len(held.data))
			p.changed.wakeAll()
			p.reverse.changed.wakeAll()
		}
	}
}

func (p *pipe) dropSegmentsInFlight() {
	p.isAborted = true
	if index := slices.IndexFunc(p.segments, func(s segment) bool { return !hasPassed(s.arrivesAt) }); index >= 0 {
		p.segments = p.segments[:index]
	}
}

// readArrived moves data that has arrived into buffer.
func (p *pipe) readArrived(buffer []byte) (size int) {
	for size < len(buffer) && len(p.segments) > 0 && p.segments[0].err == nil && hasPassed(p.segments[0].arrivesAt) {
		head := &p.segments[0]
		count := copy(buffer[size:], head.data)
		size += count
		head.data = head.data[count:]
		if len(head.data) == 0 {
			head.data, p.segments = nil, p.segments[1:]
		}
	}
	if size > 0 {
		p.size -= size
		p.changed.wakeAll()
	}
	return size
}

// writeAvailable queues as much of data as fits in one segment and in the buffer.
func (p *pipe) writeAvailable(data []byte) int {
	size := min(len(data), cmp.Or(p.path.conditions.BufferSize, DefaultBufferSize)-p.size)
	if p.path.conditions.BytesPerSecond > 0 {
		size = min(size, cappedSegmentSize)
	}
	if p.writer.limit != nil {
		size = min(size, maxSegmentSize)
	}
	if size <= 0 {
		return 0
	}
	if len(p.segments) == 0 {
		p.changed.wakeAll()
	}
	p.appendSegment(segment{data: bytes.Clone(data[:size])})
	p.size += size
	if p.isResetOnWrite && !p.path.isCut {
		p.reverse.endStream(syscall.ECONNRESET)
	}
	return size
}

// conn is one end of a connection. Network.mutex guards its fields.
type conn struct {
	host                        *Host
	local, remote               address
	inbound, outbound           *pipe
	readDeadline, writeDeadline time.Time
	isClosed                    bool
}

func newConnPair(dialer, acceptor *Host, remote address) (dialed, accepted *conn) {
	forward := &pipe{writer: dialer, path: dialer.network.getPath(dialer.name, acceptor.name)}
	backward := &pipe{writer: acceptor, path: dialer.network.getPath(acceptor.name, dialer.name), reverse: forward}
	forward.reverse = backward
	dialed = &conn{host: dialer, local: dialer.allocateAddress(), remote: remote, inbound: backward, outbound: forward}
	accepted = &conn{host: acceptor, local: remote, remote: dialed.local, inbound: forward, outbound: backward}
	for _, c := range []*conn{dialed, accepted} {
		c.host.conns[c], c.inbound.path.pipes[c.inbound] = struct{}{}, struct{}{}
	}
	return dialed, accepted
}

func (c *conn) LocalAddr() net.Addr  { return c.local }
func (c *conn) RemoteAddr() net.Addr { return c.remote }

// checkUsable waits on changed while the host is paused, and then checks for a close and deadline. A throttle delays no write: virtual
// time stands still if another goroutine waits for a mutex that the writer holds, as that of httputil.ReverseProxy does.
func (c *conn) checkUsable(changed *condition, deadline *time.Time) error {
	for isWrite := deadline == &c.writeDeadline; (c.host.isPaused || c.host.isThrottled && !isWrite) && !c.isClosed; {
		c.host.network.waitForChange(changed, nil)
	}
	switch {
	case c.isClosed:
		return net.ErrClosed
	case hasPassed(*deadline):
		return os.ErrDeadlineExceeded
	}
	return nil
}

func (c *conn) Read(buffer []byte) (int, error) {
	n, p := c.host.network, c.inbound
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for {
		if err := c.checkUsable(&p.changed, &c.readDeadline); err != nil {
			return 0, newOpError("read", c.remote, err)
		}
		if size := p.readArrived(buffer); size > 0 || len(buffer) == 0 {
			c.host.delayRead()
			return size, nil
		}
		head := p.getHead()
		switch {
		case head.err == nil || !hasPassed(head.arrivesAt):
			n.waitForChange(&p.changed, nil, head.arrivesAt, c.readDeadline)
		case errors.Is(head.err, io.EOF):
			return 0, io.EOF
		default:
			return 0, newOpError("read", c.remote, head.err)
		}
	}
}

// PeekInput is tcp.PeekInput, but returns after the first segment.
func (c *conn) PeekInput(deadline time.Time, inspect func(input []byte) (isDone bool)) error {
	n, p := c.host.network, c.inbound
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for {
		if err := c.checkUsable(&p.changed, &deadline); err != nil {
			return newOpError("read", c.remote, err)
		}
		head := p.getHead()
		if hasPassed(head.arrivesAt) {
			inspect(head.data)
			return nil
		}
		n.waitForChange(&p.changed, nil, head.arrivesAt, deadline)
	}
}

func (c *conn) Write(data []byte) (size int, _ error) {
	n, p := c.host.network, c.outbound
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for {
		if err := c.checkUsable(&p.changed, &c.writeDeadline); err != nil {
			return size, newOpError("write", c.remote, err)
		}
		peerClosesAt := c.inbound.getEnd().arrivesAt
		if hasPassed(peerClosesAt) {
			return size, newOpError("write", c.remote, syscall.EPIPE)
		}
		count := p.writeAvailable(data[size:])
		size += count
		if size == len(data) {
			return size, nil
		}
		if count == 0 {
			n.waitForChange(&p.changed, nil, peerClosesAt, c.writeDeadline)
		}
	}
}

// Close ends the stream after the data that was written.
func (c *conn) Close() error {
	c.host.network.mutex.Lock()
	defer c.host.network.mutex.Unlock()
	if c.isClosed {
		return newOpError("close", c.remote, net.ErrClosed)
	}
	c.outbound.endStream(io.EOF)
	c.markClosed()
	return nil
}

func (c *conn) markClosed() {
	c.isClosed = true
	delete(c.host.conns, c)
	delete(c.inbound.path.pipes, c.inbound)
	c.wakeAll()
}

func (c *conn) wakeAll() {
	c.inbound.changed.wakeAll()
	c.outbound.changed.wakeAll()
}

func (c *conn) SetDeadline(deadline time.Time) error {
	return errors.Join(c.SetReadDeadline(deadline), c.SetWriteDeadline(deadline))
}

func (c *conn) SetReadDeadline(deadline time.Time) error {
	return c.storeDeadline(&c.readDeadline, deadline, c.inbound)
}

func (c *conn) SetWriteDeadline(deadline time.Time) error {
	return c.storeDeadline(&c.writeDeadline, deadline, c.outbound)
}

func (c *conn) storeDeadline(field *time.Time, deadline time.Time, p *pipe) error {
	c.host.network.mutex.Lock()
	defer c.host.network.mutex.Unlock()
	if c.isClosed {
		return newOpError("set deadline", c.remote, net.ErrClosed)
	}
	*field = deadline
	p.changed.wakeAll()
	return nil
}
