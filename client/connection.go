package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/client/internal/codec"
	"github.com/rollcall/rollcall/client/internal/transport"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
	"github.com/rollcall/rollcall/internal/platform/tcp"
	"github.com/rollcall/rollcall/internal/wire"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

const (
	// maxQueueSize bounds the bytes that wait to be written. It holds the current and the pending key
	// for limits.MaxCallSize members twice over.
	maxQueueSize = 2 * limits.MaxClientFrameSize
	// Queued messages are combined into one frame up to these limits, which are below the server's.
	maxBatchSize         = 256 << 10
	maxBatchMessageCount = 1024
	// closeTimeout bounds the write of the Close frame to a full socket.
	closeTimeout = 100 * time.Millisecond
)

var errQueueFull = fmt.Errorf("more than %d bytes wait to be written to the server", maxQueueSize)

// overloadRefusal is what a server means by ending a dial with its overload notice.
var overloadRefusal = &pb.Error{
	Code: pb.ErrorCode_ERROR_CODE_UNAVAILABLE, RetryAfterMs: uint32(dialSpacing.Milliseconds()), Message: "the server is overloaded: it has not admitted the connection",
}

// connection is one WebSocket, from its dial on. One goroutine dials it, and then one reads it. Another
// exists only while there is something to write.
type connection struct {
	// isMoveTarget is set if the connection was dialled for a MoveRequest.
	isMoveTarget bool
	// isSweepDial is set if the sweep has made the dial due.
	isSweepDial bool
	owner       *connector
	ctx         context.Context
	// close ends the dial or the connection, and never blocks.
	close     context.CancelCauseFunc
	startedAt clock.Time
	serverURL string
	// history is the owner's at startedAt.
	history transport.History
	// raw, socket and activatedAt are set before the connection becomes the owner's active one.
	activatedAt clock.Time
	raw         net.Conn
	socket      transport.WebSocket
	// detachSocket keeps the end of ctx from closing raw, and reports whether it was in time.
	detachSocket func() bool

	// The owner's mutex guards these five. isReached is set once the TCP connection exists, and with it
	// ipAddress if the host has several. hasAlternative is true if the server has another URL or IP address.
	isReached, hasAlternative bool
	ipAddress                 string
	// previouslyCoveredAt is what sweep.coveredAt had for serverURL before this dial.
	previouslyCoveredAt clock.Time
	// replaceableAt is when a later dial may cancel this one, unless it is the oldest.
	replaceableAt clock.Time
	// isWelcomed is set once the server has sent a frame.
	isWelcomed atomic.Bool
	silence    silenceDetector
	// redialInterval is the time.Duration that the last frame stated.
	redialInterval atomic.Int64

	// mutex guards the fields below.
	mutex      sync.Mutex
	echo       clock.Echo
	queue      []queuedMessage
	queuedSize int
	// isKeepAliveDue puts a keep-alive into the next frame, however long the queue is.
	isKeepAliveDue bool
	// If hasAcknowledgement is set, the next frame reports installedKeyCount. isAcknowledgementDue means that the
	// server has asked for that report, so a frame must be written even if nothing else is queued.
	installedKeyCount    uint64
	hasAcknowledgement   bool
	isAcknowledgementDue bool
	isWriting            bool
}

type queuedMessage struct {
	encoded []byte
	isJoin  bool
}

// dial completes the WebSocket handshake and queues Hello.
func (c *connection) dial() error {
	options := c.owner.options
	token, err := options.Token(c.ctx)
	if err != nil {
		return fmt.Errorf("get token: %w", err)
	}
	dialer := transport.Dialer{Dial: c.dialTCP, TLSConfig: options.TLSConfig}
	if options.Dial == nil {
		dialer.Proxy = http.ProxyFromEnvironment
	}
	stream, err := dialer.DialWebSocket(c.ctx, c.serverURL, c.owner.resumeMark.Load().GetText())
	if transport.IsOverloadNotice(err) {
		return decodeError(overloadRefusal)
	}
	if err != nil {
		return err
	}
	c.socket.Initialize(stream, stream)
	if c.detachSocket() {
		context.AfterFunc(c.ctx, c.closeWebSocket)
	}
	c.enqueue(&pb.ClientMessage{Body: &pb.ClientMessage_Hello{Hello: &pb.Hello{
		Token: token, DeviceId: options.DeviceID, AcceptsHeartbeats: true, EnforcesStage: true,
	}}})
	return nil
}

// closeWebSocket closes the TCP connection after the Close frame, or after closeTimeout.
func (c *connection) closeWebSocket() {
	if !c.isReplaced() {
		defer time.AfterFunc(closeTimeout, func() { _ = c.raw.Close() }).Stop()
		c.socket.WriteClose()
	}
	c.closeSocket()
}

// closeSocket resets a replaced connection. Its path may be congested, and an orderly close costs four packets and their retransmissions.
func (c *connection) closeSocket() {
	if c.isReplaced() {
		tcp.ResetOnClose(c.raw)
	}
	_ = c.raw.Close()
}

func (c *connection) isReplaced() bool {
	cause := context.Cause(c.ctx)
	return errors.Is(cause, errSuperseded) || errors.Is(cause, errSilent)
}

// dialTCP returns a connection that is closed when c.ctx ends, which interrupts all I/O on it.
func (c *connection) dialTCP(_ context.Context, network, address string) (net.Conn, error) {
	var result transport.Attempt
	if dial := c.owner.options.Dial; dial != nil {
		c.owner.startConnectTimeout(c)
		result.Socket, result.Err = dial(c.ctx, network, address)
	} else {
		ipAddresses, err := c.owner.addresses.ResolveHost(c.ctx, address, c.history)
		if err != nil {
			return nil, err
		}
		c.owner.startConnectTimeout(c)
		result = c.owner.addresses.DialAddresses(c.ctx, ipAddresses)
	}
	if result.Err != nil {
		return nil, result.Err
	}
	c.raw = result.Socket
	c.owner.recordTCPConnection(c, result.Address, result.HasAlternative)
	c.detachSocket = context.AfterFunc(c.ctx, c.closeSocket)
	return progressConn{c.raw, c}, nil
}

// readFrame returns a frame that is valid until the next use of decoder, or nil for a heartbeat.
func (c *connection) readFrame(decoder *codec.FrameDecoder) (*pb.ServerFrame, clock.Dating, error) {
	decoder.Input.Reset()
	if err := c.socket.ReadMessage(&decoder.Input, limits.MaxServerFrameSize); err != nil {
		return nil, clock.Dating{}, err
	}
	frame, err := decoder.DecodeFrame()
	if err != nil {
		return nil, clock.Dating{}, fmt.Errorf("decode server frame: %w", err)
	}
	if interval := int64(frame.HeartbeatIntervalMs) * int64(time.Millisecond); c.silence.heartbeatInterval.Swap(interval) != interval {
		c.owner.scheduleChecks()
	}
	if frame.Stamp == nil && frame.HeartbeatIntervalMs != 0 {
		return nil, clock.Dating{}, nil
	}
	c.silence.pace.Store(int64(decodePace(frame)))
	c.redialInterval.Store(int64(min(time.Duration(frame.RedialIntervalMs)*time.Millisecond, limits.MaxRedialInterval)))
	now := c.owner.clock.Now()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return frame, c.echo.ObserveStamp(frame.Stamp, now), nil
}

// getRequestTime returns when the Hello or the keep-alive that frame answers was queued, or zero.
func (c *connection) getRequestTime(frame *pb.ServerFrame, isFirst bool) clock.Time {
	switch {
	case isFirst:
		return c.activatedAt
	case frame.IsUnsolicited:
		return 0
	}
	return clock.Time(c.silence.unreadAt.Load())
}

func decodePace(frame *pb.ServerFrame) time.Duration {
	return min(time.Duration(frame.PaceMs)*time.Millisecond, maxPace)
}

// enqueue adds a message for the next flush. An overflow closes the connection, and the resume that
// follows repeats whatever still matters.
func (c *connection) enqueue(message *pb.ClientMessage) {
	encoded, err := proto.Marshal(message)
	if err != nil {
		c.close(fmt.Errorf("encode client message: %w", err))
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.queuedSize+len(encoded) > maxQueueSize {
		c.close(errQueueFull)
		return
	}
	c.queue, c.queuedSize = append(c.queue, queuedMessage{encoded, message.GetJoin() != nil}), c.queuedSize+len(encoded)
}

// acknowledgeKeys reports with the next frame that the first keyCount key records are installed. isDue makes the
// next flush write a frame for that.
func (c *connection) acknowledgeKeys(keyCount uint64, isDue bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.installedKeyCount, c.hasAcknowledgement, c.isAcknowledgementDue = keyCount, true, c.isAcknowledgementDue || isDue
}

// hasOutput reports whether a frame must be written. The caller must hold c.mutex.
func (c *connection) hasOutput() bool {
	return c.isKeepAliveDue || c.isAcknowledgementDue || len(c.queue) > 0
}

// queueKeepAlive adds a keep-alive for the next flush.
func (c *connection) queueKeepAlive(now clock.Time) {
	c.silence.unansweredAt.CompareAndSwap(0, int64(now))
	c.silence.unreadAt.CompareAndSwap(0, int64(now))
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isKeepAliveDue = true
}

// alignKeepAlive rounds at down to a time at which the server's clock is a multiple of keepAliveGrid.
func (c *connection) alignKeepAlive(at clock.Time) clock.Time {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return at.Add(-c.echo.BoundPeerTime(at).Sub(0) % keepAliveGrid)
}

// flush starts the writer if it has work and is not running.
func (c *connection) flush() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.isWriting && c.hasOutput() && c.ctx.Err() == nil {
		c.isWriting = true
		c.owner.goroutines.Go(c.runWriter)
	}
}

func (c *connection) runWriter() {
	buffer := transport.TakeFrameBuffer()
	defer transport.ReleaseFrameBuffer(buffer)
	for {
		frame, extendsLease := c.takeFrame(buffer)
		if frame == nil {
			return
		}
		if observe := c.owner.observer.Load().KeepAliveSent; extendsLease && observe != nil {
			observe()
		}
		// Do not close the connection here. The reader can still get the server's last Error, and then fails too.
		if err := c.socket.WriteBinary(frame); err != nil {
			return
		}
	}
}

// takeFrame encodes the next frame in the spare capacity of buffer, or returns nil after it has marked the writer as stopped.
func (c *connection) takeFrame(buffer *bytes.Buffer) (frame []byte, extendsLease bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.hasOutput() {
		c.isWriting, c.queue = false, nil
		return nil, false
	}
	buffer.Grow(bytes.MinRead + min(c.queuedSize, maxBatchSize))
	stamp := c.echo.CreateStamp(c.owner.clock.Now())
	frame = wire.AppendStamp(buffer.AvailableBuffer(), stamp.SentAtUs, stamp.NotBeforeUs)
	for count := 0; len(c.queue) > 0 && count < maxBatchMessageCount && len(frame) < maxBatchSize; count++ {
		next := c.queue[0]
		c.queue, c.queuedSize = c.queue[1:], c.queuedSize-len(next.encoded)
		frame, extendsLease = codec.AppendMessage(frame, next.encoded), extendsLease || next.isJoin
	}
	if c.hasAcknowledgement {
		frame = codec.AppendAcknowledgement(frame, c.installedKeyCount)
		c.hasAcknowledgement, c.isAcknowledgementDue = false, false
	}
	if c.isKeepAliveDue {
		frame = codec.AppendKeepAlive(frame)
		c.isKeepAliveDue, extendsLease = false, true
	}
	return frame, extendsLease
}

// explainFailure prefers the reason for which the connection was closed to the I/O error that followed.
func (c *connection) explainFailure(err error) error {
	if cause := context.Cause(c.ctx); cause != nil && !errors.Is(cause, context.Canceled) {
		return cause
	}
	return err
}
