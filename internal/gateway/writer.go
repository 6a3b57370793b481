package gateway

import (
	"bytes"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gobwas/ws"

	"github.com/rollcall/rollcall/internal/platform/clock"
	"github.com/rollcall/rollcall/internal/platform/tcp"
)

// maxChunkSize is the most that one write passes to TLS, and fits the buffer of a tcp.Conn.
const maxChunkSize = 512 << 10

// outputBuffers keeps frame-sized storage out of idle connections.
var outputBuffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// writer is the outbound side of a connection. A write goes to the socket on the caller's goroutine. Only when the
// socket is full does a goroutine wait for it, so a device that stops reading blocks nothing else.
type writer struct {
	// raw is the socket below TLS, or nil if that cannot write without blocking.
	raw *tcp.Conn
	// hasSmallRecords is set by enableFragments.
	hasSmallRecords atomic.Bool

	// outputMutex guards the fields below.
	outputMutex sync.Mutex
	// backlog and then pong wait for the draining goroutine.
	backlog, pong []byte
	isDraining    bool
	// isOutputClosed refuses further output: the close frame is queued, or the socket has failed.
	isOutputClosed bool
	// lastCreatedAt is the stamp of the last frame. P3: a later stamp on the closing error would make the device apply
	// the late frames that it has buffered, although the leaves since then will never follow.
	lastCreatedAt clock.Time
	// heartbeatDueAt is when the interval of the last frame ends, or zero without heartbeats.
	heartbeatDueAt clock.Time
	// account is the user ID under which the budget samples the heartbeats.
	account string
	// handleWritable is nil until the session is open.
	handleWritable func()
}

// IsWritable implements Connection.
func (c *connection) IsWritable() bool {
	c.outputMutex.Lock()
	defer c.outputMutex.Unlock()
	return !c.isDraining
}

// ReadCounters implements Connection.
func (c *connection) ReadCounters() tcp.Counters {
	if socket, hasCounters := unwrapSocket(c.socket).(interface{ ReadCounters() tcp.Counters }); hasCounters {
		return socket.ReadCounters()
	}
	return tcp.Counters{}
}

// Write implements Connection.
func (c *connection) Write(frame Frame) {
	c.writeOutput(func(output *bytes.Buffer) error { return c.encodeFrame(output, frame) })
}

// sendPong takes ownership of payload. While the socket is full, only the latest ping gets an answer.
func (c *connection) sendPong(payload []byte) {
	c.writeOutput(func(output *bytes.Buffer) error {
		writeMessage(output, ws.OpPong, payload)
		if c.isDraining {
			c.pong = bytes.Clone(output.Bytes())
			output.Reset()
		}
		return nil
	})
}

// sendLast sends an optional last message and the close frame.
func (c *connection) sendLast(encoded []byte, status ws.StatusCode) {
	c.writeOutput(func(output *bytes.Buffer) (err error) {
		if encoded != nil {
			err = c.encodeFrame(output, Frame{Messages: encoded, CreatedAt: c.lastCreatedAt})
		}
		writeMessage(output, ws.OpClose, ws.NewCloseFrameBody(status, ""))
		c.isOutputClosed, c.pong = true, nil
		return err
	})
}

// writeOutput sends what encode, which runs under outputMutex, appends.
func (c *connection) writeOutput(encode func(*bytes.Buffer) error) {
	output := outputBuffers.Get().(*bytes.Buffer)
	defer outputBuffers.Put(output)
	output.Reset()
	c.outputMutex.Lock()
	if c.isOutputClosed {
		c.outputMutex.Unlock()
		return
	}
	reason, err := reasonBackend, encode(output)
	if err == nil {
		reason, err = reasonNetwork, c.startWrite(output.Bytes())
	} else {
		c.gateway.options.Logger.Error("cannot encode a frame for a device", "error", err)
	}
	c.outputMutex.Unlock()
	if err != nil {
		c.abort(reason)
	}
}

// startWrite needs outputMutex.
func (c *connection) startWrite(data []byte) error {
	if len(data) == 0 {
		return nil
	}
	if c.raw != nil && !c.isDraining && !c.isOutputClosed && len(data) <= maxChunkSize {
		if err := c.writeSocket(data); err != nil {
			return err
		}
		isFlushed, err := c.raw.TryFlush()
		if isFlushed || err != nil {
			return err
		}
	} else {
		c.backlog = append(c.backlog, data...)
	}
	if !c.isDraining {
		c.isDraining = true
		go c.drainBacklog()
	}
	return nil
}

func (c *connection) drainBacklog() {
	err := c.flushSocket()
	for err == nil {
		chunk, isLast, handleWritable := c.takeChunk()
		switch {
		case len(chunk) > 0:
			err = c.writeSocket(chunk)
			if err == nil {
				err = c.flushSocket()
			}
		case isLast:
			c.closeOutput()
			return
		default:
			if handleWritable != nil {
				handleWritable()
			}
			return
		}
	}
	c.abort(reasonNetwork)
}

// takeChunk ends the draining if it returns no chunk.
func (c *connection) takeChunk() (chunk []byte, isLast bool, handleWritable func()) {
	c.outputMutex.Lock()
	defer c.outputMutex.Unlock()
	if len(c.backlog) == 0 {
		c.backlog, c.pong = c.pong, nil
	}
	size := min(len(c.backlog), maxChunkSize)
	chunk, c.backlog, c.isDraining = c.backlog[:size], c.backlog[size:], size > 0
	return chunk, c.isOutputClosed, c.handleWritable
}

func (c *connection) flushSocket() error {
	if c.raw == nil {
		return nil
	}
	return c.raw.Flush()
}

// closeOutput closes the server's side, without which a browser reports no close.
func (c *connection) closeOutput() {
	if halfCloser, canHalfClose := c.socket.(interface{ CloseWrite() error }); canHalfClose {
		// TLS leaves its last record in the buffer, and an expired deadline. The reader sees any failure.
		_ = halfCloser.CloseWrite()
		_ = c.socket.SetWriteDeadline(time.Time{})
		_ = c.flushSocket()
	}
}

// abort closes the socket at once, so that nothing can follow a frame that was lost.
func (c *connection) abort(reason closeReason) {
	c.discardOutput()
	c.beginClose(reason, nil)
	closeSocket(c.socket)
}

func (c *connection) discardOutput() {
	c.outputMutex.Lock()
	defer c.outputMutex.Unlock()
	c.backlog, c.pong, c.isOutputClosed = nil, nil, true
}

func (c *connection) encodeFrame(output *bytes.Buffer, frame Frame) error {
	now := c.gateway.options.Clock.Now()
	heartbeatInterval := c.renewHeartbeat(now)
	c.timingMutex.Lock()
	notBefore := c.echo.BoundPeerTime(now)
	c.timingMutex.Unlock()
	if frame.CreatedAt != 0 && frame.CreatedAt < now {
		now, notBefore = frame.CreatedAt, clock.Dating{WrittenAt: notBefore, PeerSentAt: now}.ConvertTime(frame.CreatedAt)
	}
	c.lastCreatedAt = now
	size, err := c.codec.writeFrame(output, outboundFrame{
		Frame: frame, sentAt: int64(now), notBefore: int64(notBefore), heartbeatInterval: heartbeatInterval,
		isUnsolicited: !frame.AnswersKeepAlive && now.Sub(clock.Time(c.lastInputAt.Load())) > unsolicitedInputAge,
	})
	if err == nil {
		c.gateway.metrics.framesSent.Inc()
		c.gateway.metrics.bytesSent.Add(float64(size))
	}
	return err
}

func getCloseStatus(reason closeReason, cause error) ws.StatusCode {
	if prescribed, isPrescribed := errors.AsType[closeError](cause); isPrescribed {
		return prescribed.status
	}
	switch reason {
	case reasonRefused, reasonBackend:
		return ws.StatusPolicyViolation
	default:
		return ws.StatusGoingAway
	}
}
