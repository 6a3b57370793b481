package gateway

import (
	"bufio"
	"sync"

	"github.com/gobwas/ws"

	"github.com/rollcall/rollcall/internal/apierror"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// writeBufferSize is the payload of a full TLS record.
const writeBufferSize = 16 << 10

var writeBufferPool = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, writeBufferSize) }}

var errOverflow = apierror.New(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "the device fell more than %d bytes behind; reconnect and resume", maxQueueSize)

// writeBatch runs on the outbox's writer goroutine.
func (c *connection) writeBatch(b *batch) {
	output := writeBufferPool.Get().(*bufio.Writer)
	output.Reset(c.socket)
	defer func() {
		output.Reset(nil)
		writeBufferPool.Put(output)
	}()

	if b.isTruncated {
		c.beginClose(reasonOverflow, nil)
		b.lastMessage = encodeError(0, apierror.Encode(errOverflow))
	}
	if err := c.writeFrames(output, b); err != nil {
		c.gateway.options.Logger.Error("cannot encode a frame for a device", "error", err)
		c.abort(reasonBackend)
	} else if output.Flush() != nil {
		c.abort(reasonNetwork)
	} else if halfCloser, ok := c.socket.(interface{ CloseWrite() error }); ok && b.isLast {
		// A browser reports the close only when the server has closed its side.
		_ = halfCloser.CloseWrite()
	}
}

// abort closes the socket at once, so that nothing can follow a frame that was lost.
func (c *connection) abort(reason closeReason) {
	c.discard()
	c.beginClose(reason, nil)
	closeSocket(c.socket)
}

// writeFrames returns only errors of encoding. Those of the socket stay in output.
func (c *connection) writeFrames(output *bufio.Writer, b *batch) error {
	if b.pong != nil {
		writeMessage(output, ws.OpPong, b.pong)
	}
	for messages, hasKeys := b.messages, len(b.keys) > 0 || b.needsAcknowledgement; len(messages) > 0 || hasKeys; {
		count, size := 0, 0
		for count < len(messages) && (count == 0 || size+len(messages[count]) <= targetFrameSize) {
			size += len(messages[count])
			count++
		}
		frame := outboundFrame{messages: messages[:count]}
		if messages = messages[count:]; len(messages) == 0 && size <= targetFrameSize {
			frame.keys, frame.needsAcknowledgement, hasKeys = b.keys, b.needsAcknowledgement, false
		}
		if err := c.writeFrame(output, frame); err != nil {
			return err
		}
	}
	if b.lastMessage != nil {
		if err := c.writeFrame(output, outboundFrame{messages: [][]byte{b.lastMessage}}); err != nil {
			return err
		}
	}
	if b.isLast {
		writeMessage(output, ws.OpClose, ws.NewCloseFrameBody(getCloseStatus(c.closing.Load().reason), ""))
	}
	return nil
}

func (c *connection) writeFrame(output *bufio.Writer, frame outboundFrame) error {
	now := c.gateway.options.Clock.Now()
	c.timingMutex.Lock()
	stamp := c.echo.CreateStamp(now)
	c.timingMutex.Unlock()
	frame.sentAt, frame.notBefore = stamp.GetSentAtUs(), stamp.GetNotBeforeUs()

	size, err := c.codec.writeFrame(output, frame)
	if err != nil {
		return err
	}
	c.gateway.metrics.framesSent.Inc()
	c.gateway.metrics.bytesSent.Add(float64(size))
	return nil
}

func getCloseStatus(reason closeReason) ws.StatusCode {
	switch reason {
	case reasonDevice:
		return ws.StatusNormalClosure
	case reasonRefused, reasonBackend:
		return ws.StatusPolicyViolation
	default:
		return ws.StatusGoingAway
	}
}
