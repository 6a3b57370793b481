package transport

import (
	"bufio"
	"bytes"
	"cmp"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"

	"github.com/gobwas/ws"

	"github.com/rollcall/rollcall/internal/wire"
)

// readBufferSize holds the answer to a keep-alive. Longer reads bypass the buffer.
const readBufferSize = 128

// WebSocket is the client's side of RFC 6455. It holds no buffer of a message's size. One goroutine reads while any
// other writes. Whoever dialled calls WriteClose, and then closes the TCP connection.
type WebSocket struct {
	input        bufio.Reader
	headerBuffer [ws.MaxHeaderSize]byte
	payload      io.LimitedReader

	// closeStatus is the ws.StatusCode for WriteClose, if the server's input has determined one.
	closeStatus atomic.Uint32

	// writeMutex keeps a control frame out of another message. output is nil after WriteClose.
	writeMutex sync.Mutex
	output     io.Writer
}

// Initialize returns s.
func (s *WebSocket) Initialize(input io.Reader, output io.Writer) *WebSocket {
	s.input, s.output = *bufio.NewReaderSize(input, readBufferSize), output
	return s
}

// WaitForInput blocks until ReadMessage has something to read.
func (s *WebSocket) WaitForInput() error {
	_, err := s.input.Peek(1)
	return err
}

// ReadMessage appends the next message to output, and answers pings meanwhile.
func (s *WebSocket) ReadMessage(output *bytes.Buffer, maxSize int) error {
	for state := ws.StateClientSide; ; {
		header, err := ws.ReadHeaderBuffer(&s.input, s.headerBuffer[:])
		if err != nil {
			return err
		}
		if err := ws.CheckHeader(header, state); err != nil {
			s.closeStatus.Store(uint32(ws.StatusProtocolError))
			return fmt.Errorf("WebSocket protocol error: %w", err)
		}
		if header.OpCode.IsControl() {
			if err := s.handleControl(header); err != nil {
				return err
			}
			continue
		}
		if header.Length > int64(maxSize-output.Len()) {
			s.closeStatus.Store(uint32(ws.StatusMessageTooBig))
			return fmt.Errorf("a server frame exceeds the limit of %d bytes", maxSize)
		}
		if err := s.readPayload(header, output); err != nil || header.Fin {
			return err
		}
		state = state.Set(ws.StateFragmented)
	}
}

// readPayload grows output as bytes arrive, and not by the length that header claims.
func (s *WebSocket) readPayload(header ws.Header, output *bytes.Buffer) error {
	s.payload = io.LimitedReader{R: &s.input, N: header.Length}
	if _, err := output.ReadFrom(&s.payload); err != nil || s.payload.N == 0 {
		return err
	}
	return io.ErrUnexpectedEOF
}

func (s *WebSocket) handleControl(header ws.Header) error {
	var payload bytes.Buffer
	if err := s.readPayload(header, &payload); err != nil {
		return err
	}
	switch header.OpCode {
	case ws.OpPing:
		return s.writeMessage(ws.OpPong, payload.Bytes())
	case ws.OpClose:
		status, reason := wire.ParseCloseFrame(payload.Bytes())
		s.closeStatus.Store(uint32(status))
		return fmt.Errorf("the server closed the WebSocket with status %d and reason %q", status, reason)
	}
	return nil
}

// WriteBinary writes one binary message.
func (s *WebSocket) WriteBinary(payload []byte) error { return s.writeMessage(ws.OpBinary, payload) }

// WriteClose writes the Close frame, or the answer to the server's. It writes none while another message is incomplete.
func (s *WebSocket) WriteClose() {
	if s.writeMutex.TryLock() {
		defer s.writeMutex.Unlock()
		status := cmp.Or(ws.StatusCode(s.closeStatus.Load()), ws.StatusNormalClosure)
		_ = s.writeFrame(ws.OpClose, ws.NewCloseFrameBody(status, "")) // The connection ends in any case.
		s.output = nil
	}
}

func (s *WebSocket) writeMessage(opCode ws.OpCode, payload []byte) error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	return s.writeFrame(opCode, payload)
}

// writeFrame passes the header and a masked copy of payload to the connection in one write. It needs s.writeMutex.
func (s *WebSocket) writeFrame(opCode ws.OpCode, payload []byte) error {
	if s.output == nil {
		return net.ErrClosed
	}
	buffer := TakeFrameBuffer()
	defer ReleaseFrameBuffer(buffer)
	buffer.Grow(ws.MaxHeaderSize + len(payload))
	header := ws.Header{Fin: true, OpCode: opCode, Length: int64(len(payload)), Masked: true, Mask: ws.NewMask()}
	_ = ws.WriteHeaderBuffer(buffer, header, buffer.AvailableBuffer()[:ws.MaxHeaderSize]) // A bytes.Buffer never fails.
	message := append(buffer.Bytes(), payload...)
	ws.Cipher(message[buffer.Len():], header.Mask, 0)
	_, err := s.output.Write(message)
	return err
}
