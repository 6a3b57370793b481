package simulation

import (
	"bytes"
	"context"
	"net"

	"github.com/rollcall/rollcall/internal/node/link"
)

// maxQueuedWriteCount exceeds the frames that HTTP/2's timers write during a pause.
const maxQueuedWriteCount = 4096

// nodeConnection queues the writes of a connection for forwarded API requests. net/http holds a mutex across each write of
// HTTP/2, and a paused host blocks writes. A second writer would wait for that mutex, which stops virtual time.
type nodeConnection struct {
	net.Conn
	ctx    context.Context
	cancel context.CancelFunc
	// writes is nil unless the first write, the TLS hello, named link.PurposeAPI.
	writes     chan []byte
	hasWritten bool
}

func newNodeConnection(ctx context.Context, dialed net.Conn) net.Conn {
	ctx, cancel := context.WithCancel(ctx)
	return &nodeConnection{Conn: dialed, ctx: ctx, cancel: cancel}
}

func (c *nodeConnection) Write(data []byte) (int, error) {
	if !c.hasWritten && bytes.Contains(data, []byte(link.PurposeAPI)) {
		c.writes = make(chan []byte, maxQueuedWriteCount)
		go c.runWrites()
	}
	c.hasWritten = true
	if c.writes == nil {
		return c.Conn.Write(data)
	}
	select {
	case c.writes <- bytes.Clone(data):
		return len(data), nil
	case <-c.ctx.Done():
		return 0, net.ErrClosed
	}
}

func (c *nodeConnection) runWrites() {
	for {
		select {
		case data := <-c.writes:
			_, _ = c.Conn.Write(data) // The next read fails too.
		case <-c.ctx.Done():
			return
		}
	}
}

func (c *nodeConnection) Close() error {
	c.cancel()
	return c.Conn.Close()
}
