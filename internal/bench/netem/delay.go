package netem

import (
	"bytes"
	"context"
	"net"
	"sync"
	"time"
)

const (
	// delayWindowSize plays the part of a device's TCP window: at a round trip of 300 ms it allows 7 MB/s.
	delayWindowSize = 1 << 20
	// idleReadSize holds a keep-alive's answer. A connection has a larger buffer only while reads fill it.
	idleReadSize = 512
)

// delayedConnection is a socket whose bytes and close take a constant time in each direction. Unlike a
// Link, it costs one goroutine and no large buffer while idle, so every device of a run can have one.
type delayedConnection struct {
	// Conn is the end of an in-memory pipe at which the socket's bytes arrive.
	net.Conn
	outbound *delayLine
}

// DialDelayed dials after the round trip of a TCP handshake, and delays the connection by half of roundTrip in
// each direction. dialContext ends the dial, and ctx closes the socket at once.
func DialDelayed(ctx, dialContext context.Context, roundTrip time.Duration, dial func(context.Context) (net.Conn, error)) (net.Conn, error) {
	if !sleep(dialContext, roundTrip) {
		return nil, dialContext.Err()
	}
	socket, err := dial(dialContext)
	if err != nil {
		return nil, err
	}
	near, far := net.Pipe()
	inbound := newDelayLine(ctx, roundTrip/2, far)
	stopClosing := context.AfterFunc(ctx, func() { socket.Close(); far.Close() })
	go func() {
		defer stopClosing()
		inbound.copyFrom(socket)
	}()
	return &delayedConnection{Conn: near, outbound: newDelayLine(ctx, roundTrip/2, socket)}, nil
}

func (c *delayedConnection) Write(data []byte) (int, error) { return c.outbound.Write(data) }

func (c *delayedConnection) Close() error {
	c.outbound.Close()
	return c.Conn.Close()
}

// delayLine passes each write, and then the close, to destination after delay. It has a goroutine only while
// something is in flight. Like pipe.writeTo it ignores write errors.
type delayLine struct {
	ctx         context.Context
	delay       time.Duration
	destination net.Conn

	mutex        sync.Mutex // guards the fields below
	hasCapacity  sync.Cond
	chunks       []chunk
	inFlightSize int
	isClosed     bool
}

func newDelayLine(ctx context.Context, delay time.Duration, destination net.Conn) *delayLine {
	l := &delayLine{ctx: ctx, delay: delay, destination: destination}
	l.hasCapacity.L = &l.mutex
	return l
}

// copyFrom writes what source sends, and then closes l.
func (l *delayLine) copyFrom(source net.Conn) {
	defer l.Close()
	idleBuffer := make([]byte, idleReadSize)
	for buffer := idleBuffer; ; {
		size, err := source.Read(buffer)
		if err != nil {
			return
		}
		_, _ = l.Write(buffer[:size]) // Only this function closes l.
		if size < len(buffer) {
			buffer = idleBuffer
		} else if size < maxReadSize {
			buffer = make([]byte, 4*size)
		}
	}
}

// Write blocks while the window is full.
func (l *delayLine) Write(data []byte) (int, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for l.inFlightSize >= delayWindowSize && !l.isClosed {
		l.hasCapacity.Wait()
	}
	if l.isClosed {
		return 0, net.ErrClosed
	}
	if len(data) > 0 {
		l.addChunk(bytes.Clone(data))
	}
	return len(data), nil
}

func (l *delayLine) Close() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !l.isClosed {
		l.isClosed = true
		l.hasCapacity.Broadcast()
		l.addChunk(nil)
	}
}

// addChunk needs l.mutex.
func (l *delayLine) addChunk(data []byte) {
	l.chunks, l.inFlightSize = append(l.chunks, chunk{data, time.Now().Add(l.delay)}), l.inFlightSize+len(data)
	if len(l.chunks) == 1 {
		go l.deliverChunks(l.chunks[0])
	}
}

// deliverChunks runs until none is left. Once ctx has ended it no longer waits.
func (l *delayLine) deliverChunks(next chunk) {
	for hasNext := true; hasNext; next, hasNext = l.removeFirstChunk() {
		sleep(l.ctx, time.Until(next.deliverAt))
		if next.data == nil {
			l.destination.Close()
		} else {
			_, _ = l.destination.Write(next.data)
		}
	}
}

func (l *delayLine) removeFirstChunk() (next chunk, hasNext bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.inFlightSize -= len(l.chunks[0].data)
	l.hasCapacity.Broadcast()
	l.chunks[0] = chunk{}
	l.chunks = l.chunks[1:]
	if len(l.chunks) == 0 {
		l.chunks = nil
		return chunk{}, false
	}
	return l.chunks[0], true
}
