package netem

import (
	"bytes"
	"context"
	"net"
	"sync"
	"time"
)

const (
	maxReadSize = 32 << 10
	// maxInFlightSize plays the part of the TCP window: at a delay of 20 ms it allows 200 MB/s.
	maxInFlightSize = 4 << 20
)

// pipe is one direction of one connection. One goroutine runs readFrom and another writeTo.
type pipe struct {
	path *Path
	// hasChunk and hasCapacity wake the writer and the reader.
	hasChunk, hasCapacity chan struct{}

	mutex        sync.Mutex // guards the fields below
	chunks       []chunk
	inFlightSize int
}

// chunk is the result of one read. Empty data is the end of the stream.
type chunk struct {
	data      []byte
	deliverAt time.Time
}

func newPipe(path *Path) *pipe {
	return &pipe{path: path, hasChunk: make(chan struct{}, 1), hasCapacity: make(chan struct{}, 1)}
}

// readFrom queues what source sends, and then its close.
func (p *pipe) readFrom(ctx context.Context, source net.Conn) {
	buffer := make([]byte, maxReadSize)
	for {
		// A stream connection returns either data or an error, and repeats the error.
		size, _ := source.Read(buffer[:p.path.getReadSize()])
		queueing, delay := p.path.transmitBytes(size)
		p.mutex.Lock()
		p.chunks = append(p.chunks, chunk{bytes.Clone(buffer[:size]), time.Now().Add(queueing + delay)})
		p.inFlightSize += size
		p.mutex.Unlock()
		notify(p.hasChunk)
		if size == 0 || !sleep(ctx, queueing) {
			return
		}
		for p.isFull() {
			if !waitForSignal(ctx, p.hasCapacity) {
				return
			}
		}
	}
}

func (p *pipe) isFull() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.inFlightSize >= maxInFlightSize
}

// writeTo delivers chunks when they are due, and returns when the source's close is due. It ignores
// write errors: a closed destination reaches the source as a close in the other direction, with
// that direction's delay and cuts.
func (p *pipe) writeTo(ctx context.Context, destination net.Conn) {
	for {
		deliverAt, hasChunk := p.getNextDeliveryTime()
		if !hasChunk {
			if !waitForSignal(ctx, p.hasChunk) {
				return
			}
			continue
		}
		if !sleep(ctx, time.Until(deliverAt)) || !p.path.waitUntilUncut(ctx) {
			return
		}
		due, isAtEnd := p.takeDueChunks()
		if len(due) > 0 {
			_, _ = destination.Write(due)
		}
		if isAtEnd {
			return
		}
	}
}

func (p *pipe) getNextDeliveryTime() (deliverAt time.Time, hasChunk bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.chunks) == 0 {
		return time.Time{}, false
	}
	return p.chunks[0].deliverAt, true
}

func (p *pipe) takeDueChunks() (due []byte, isAtEnd bool) {
	defer notify(p.hasCapacity)
	now := time.Now()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for len(p.chunks) > 0 && !p.chunks[0].deliverAt.After(now) {
		data := p.chunks[0].data
		if len(data) == 0 {
			return due, true
		}
		if due == nil {
			due = data
		} else {
			due = append(due, data...)
		}
		p.inFlightSize -= len(data)
		p.chunks[0] = chunk{}
		p.chunks = p.chunks[1:]
	}
	return due, false
}

func notify(signal chan<- struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}

func waitForSignal(ctx context.Context, signal <-chan struct{}) bool {
	select {
	case <-signal:
		return true
	case <-ctx.Done():
		return false
	}
}
