package gateway

import (
	"bufio"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gobwas/ws"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/platform/clock"
	"github.com/rollcall/rollcall/internal/platform/tcp"
	"github.com/rollcall/rollcall/internal/wire"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// unsolicitedInputAge is the time without input after which frames have ServerFrame.is_unsolicited.
const unsolicitedInputAge = time.Second

// connection is one device's WebSocket. It implements Connection.
//
// Every close takes one path. beginClose queues the close frame; the reader stops passing messages
// on, closes the session, and discards input until the device closes its side or closeTimeout ends.
// Closing a socket that has unread input would reset it, and the device could lose the Error.
type connection struct {
	writer
	gateway *Gateway
	socket  net.Conn
	codec   codec
	// dialledMark is that of a valid resume mark in the URL, or nil.
	dialledMark *markDigest

	// timingMutex guards the next three fields.
	timingMutex sync.Mutex
	echo        clock.Echo
	// lastFrameAt is zero before Hello. Only a connection that is nearly idle after it has a read deadline,
	// because moving one costs as much as handling a keep-alive.
	lastFrameAt     clock.Time
	hasReadDeadline bool

	// lastInputAt is the clock.Time of the last read that returned a byte. It moves during a large frame on a slow link too.
	lastInputAt atomic.Int64

	// closing is nil until the first beginClose.
	closing atomic.Pointer[closing]
	// cancelWait ends the reader's wait for frame memory.
	cancelWait atomic.Pointer[context.CancelFunc]
}

type closing struct {
	reason closeReason
	// timer closes the socket, which ends a blocked read or write.
	timer *time.Timer
}

func (g *Gateway) newConnection(socket net.Conn, codec codec, openedAt clock.Time) *connection {
	c := &connection{gateway: g, socket: socket, codec: codec, echo: clock.NewEcho(openedAt)}
	c.lastInputAt.Store(int64(openedAt))
	c.raw, _ = unwrapSocket(socket).(*tcp.Conn)
	if c.raw != nil {
		c.raw.BufferWrites()
	}
	return c
}

// acceptWebSocket returns after the upgrade, which frees the request, the buffers of net/http and
// the stack that the TLS handshake grew.
func (g *Gateway) acceptWebSocket(ctx context.Context, writer http.ResponseWriter, request *http.Request) {
	subprotocol := selectSubprotocol(request)
	if subprotocol == "" || request.ProtoMajor != 1 {
		g.writeError(writer, request, errNoSubprotocol)
		return
	}
	// A device writes no frame before it has read the response, so this precedes every frame.
	openedAt := g.options.Clock.Now()
	// The upgrader reads only the first line of each header, and expects a single token in Upgrade.
	for name, token := range map[string]string{"Connection": "Upgrade", "Upgrade": "websocket"} {
		if wire.HasHeaderToken(request.Header, name, token) {
			request.Header.Set(name, token)
		}
	}
	// The origin is not checked: the credential is the token in Hello, which no browser adds by itself.
	upgrader := ws.HTTPUpgrader{Timeout: helloTimeout, Protocol: func(name string) bool { return name == subprotocol }}
	socket, buffers, _, err := upgrader.Upgrade(request, writer)
	if err != nil {
		if socket != nil {
			closeSocket(socket) // Upgrade has written the HTTP error.
		}
		return
	}

	c := g.newConnection(socket, codecs[subprotocol], openedAt)
	if digest, hasMark := g.marks.decodeMark([]byte(request.URL.RawQuery), g.options.Clock.WallTime()); hasMark {
		c.dialledMark = &digest
	}
	if !g.startTask(c) {
		closeSocket(socket)
		return
	}
	if buffers.Reader.Buffered() > 0 {
		c.beginClose(reasonRefused, newProtocolError("data was sent before the handshake ended"))
	}
	go c.run(ctx)
}

var errNoSubprotocol = newInvalidError("expected an HTTP/1.1 WebSocket handshake with the subprotocol %q or %q", binarySubprotocol, jsonSubprotocol)

// selectSubprotocol returns the first offered subprotocol that has a codec, or "".
func selectSubprotocol(request *http.Request) string {
	for name := range strings.SplitSeq(strings.Join(request.Header.Values("Sec-WebSocket-Protocol"), ","), ",") {
		name = strings.TrimSpace(name)
		if codecs[name] != nil {
			return name
		}
	}
	return ""
}

// progressReader reads the socket, and maintains lastInputAt.
type progressReader struct{ owner *connection }

func (r progressReader) Read(chunk []byte) (int, error) {
	size, err := r.owner.socket.Read(chunk)
	if size > 0 {
		r.owner.lastInputAt.Store(int64(r.owner.gateway.options.Clock.Now()))
	}
	return size, err
}

// run starts the reader.
func (c *connection) run(ctx context.Context) {
	r := &reader{connection: c, webSocket: webSocketReader{input: bufio.NewReaderSize(progressReader{c}, readBufferSize)}}
	r.registration = c.gateway.poller.Register(c.raw, func() { r.serve(ctx) })
	_ = c.socket.SetReadDeadline(time.Now().Add(helloTimeout)) // It fails on a closed socket, as the next read does.
	r.serve(ctx)
}

// finishReading closes the connection because of err.
func (r *reader) finishReading(err error) {
	c := r.connection
	defer c.gateway.finishTask(c)
	r.registration.Detach()
	r.closeSession()

	_, isRefusal := errors.AsType[*apierror.Error](err)
	switch {
	case isRefusal:
		c.beginClose(reasonRefused, err)
	case errors.Is(err, errDeviceClosed):
		c.beginClose(reasonDevice, err)
	case errors.Is(err, os.ErrDeadlineExceeded):
		c.beginClose(reasonTimeout, apierror.New(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "no complete frame arrived within %v", r.getTimeout()))
	default:
		c.beginClose(reasonNetwork, nil)
	}

	_ = c.socket.SetReadDeadline(time.Time{})
	_, _ = io.Copy(io.Discard, r.webSocket.input)
	closeSocket(c.socket)
	c.discardOutput()
	closing := c.closing.Load()
	closing.timer.Stop()
	c.gateway.metrics.closes.WithLabelValues(string(closing.reason)).Inc()
	c.gateway.options.Logger.Debug("device connection closed", "user_id", r.userID, "reason", closing.reason, "error", err)
}

// observeFrame returns a lower bound of when the device wrote the frame with stamp.
func (c *connection) observeFrame(stamp *pb.Stamp, now clock.Time) clock.Time {
	c.timingMutex.Lock()
	defer c.timingMutex.Unlock()
	if c.hasReadDeadline || c.lastFrameAt == 0 {
		_ = c.socket.SetReadDeadline(time.Time{}) // It fails on a closed socket, as the next read does.
	}
	c.lastFrameAt, c.hasReadDeadline = now, false
	return c.echo.ObserveStamp(stamp, now).WrittenAt
}

// checkIdleTime must run at least every idleCheckInterval.
func (c *connection) checkIdleTime(now clock.Time) {
	c.timingMutex.Lock()
	defer c.timingMutex.Unlock()
	if remaining := c.lastFrameAt.Add(idleTimeout).Sub(now); c.lastFrameAt != 0 && !c.hasReadDeadline && remaining < 2*idleCheckInterval {
		// A check that a pause has delayed leaves time to read what arrived meanwhile.
		c.hasReadDeadline = c.socket.SetReadDeadline(time.Now().Add(max(remaining, idleCheckInterval))) == nil
	}
}

// Close implements Connection.
func (c *connection) Close(cause error) { c.beginClose(reasonBackend, cause) }

// beginClose starts to close the connection, unless that has begun. A nil cause, or the device's close frame, sends no Error.
func (c *connection) beginClose(reason closeReason, cause error) {
	timer := time.AfterFunc(closeTimeout, func() { closeSocket(c.socket) })
	if !c.closing.CompareAndSwap(nil, &closing{reason, timer}) {
		timer.Stop()
		return
	}
	if cancel := c.cancelWait.Load(); cancel != nil {
		(*cancel)()
	}
	var encoded []byte
	if reason == reasonRefused {
		encoded = encodeMessage(NewRefusal(0, c.gateway.recordRefusal(cause)))
	} else if cause != nil && reason != reasonDevice {
		encoded = encodeMessage(NewRefusal(0, apierror.Encode(cause)))
	}
	c.sendLast(encoded, getCloseStatus(reason, cause))
	// The device that a resume has replaced never closes its side.
	tcp.AllowEviction(unwrapSocket(c.socket), refusedEvictionDelay, func() {})
}
