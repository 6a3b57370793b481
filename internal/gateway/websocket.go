package gateway

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"net"

	"github.com/gobwas/ws"
)

// errDeviceClosed reports the device's close frame.
var errDeviceClosed = errors.New("the device closed the WebSocket")

// closeError ends a connection with a status that RFC 6455 prescribes.
type closeError struct {
	error
	status ws.StatusCode
}

func (e closeError) Unwrap() error { return e.error }

func newProtocolError(cause any) error {
	return closeError{newInvalidError("WebSocket protocol error: %v", cause), ws.StatusProtocolError}
}

// readBufferSize holds a keep-alive or an acknowledgement. Longer reads bypass the buffer.
const readBufferSize = 128

// webSocketReader reads the server's side of RFC 6455. The protocol calls a WebSocket message a
// frame, so a WebSocket frame is a fragment here.
type webSocketReader struct {
	input        *bufio.Reader
	headerBuffer [ws.MaxHeaderSize]byte
	// payload is a field so that reading through it allocates nothing.
	payload io.LimitedReader
}

// peekInput returns nil once readHeader has something to read.
func (r *webSocketReader) peekInput() error {
	_, err := r.input.Peek(1)
	return err
}

// readHeader waits for the header of the next fragment or control frame, and validates it.
func (r *webSocketReader) readHeader(isFragmented bool) (ws.Header, error) {
	header, err := ws.ReadHeaderBuffer(r.input, r.headerBuffer[:])
	if errors.Is(err, ws.ErrHeaderLengthMSB) {
		return header, newProtocolError(err)
	}
	if err != nil {
		return header, err
	}
	state := ws.StateServerSide
	if isFragmented {
		state = state.Set(ws.StateFragmented)
	}
	if err := ws.CheckHeader(header, state); err != nil {
		return header, newProtocolError(err)
	}
	return header, nil
}

// readPayload appends the unmasked payload to output, which grows as bytes arrive and not by the
// length that the header claims. reservation may be nil.
func (r *webSocketReader) readPayload(header ws.Header, output *bytes.Buffer, reservation *frameReservation) error {
	start := output.Len()
	r.payload = io.LimitedReader{R: reservation.observeInput(r.input), N: header.Length}
	if _, err := output.ReadFrom(&r.payload); err != nil {
		return err
	}
	if r.payload.N > 0 {
		return io.ErrUnexpectedEOF
	}
	ws.Cipher(output.Bytes()[start:], header.Mask, 0)
	return nil
}

// writeHeader starts an unfragmented WebSocket message.
func writeHeader(output *bytes.Buffer, opCode ws.OpCode, size int) {
	output.Grow(ws.MaxHeaderSize + size)
	_ = ws.WriteHeaderBuffer(output, ws.Header{Fin: true, OpCode: opCode, Length: int64(size)}, output.AvailableBuffer()[:ws.MaxHeaderSize]) // A bytes.Buffer never fails.
}

func writeMessage(output *bytes.Buffer, opCode ws.OpCode, payload []byte) {
	writeHeader(output, opCode, len(payload))
	output.Write(payload)
}

// closeSocket closes conn without blocking, which a TLS connection's Close does not promise.
func closeSocket(conn net.Conn) {
	_ = unwrapSocket(conn).Close() // It fails only if the socket is closed already.
}

// unwrapSocket returns the connection below TLS, or conn if it has no TLS.
func unwrapSocket(conn net.Conn) net.Conn {
	if wrapper, ok := conn.(interface{ NetConn() net.Conn }); ok {
		return wrapper.NetConn()
	}
	return conn
}
