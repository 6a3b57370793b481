package transport

import (
	"bufio"
	"bytes"
	"context"
	"crypto/rand"
	"crypto/sha1" //nolint:gosec // RFC 6455 prescribes it for the handshake, where it protects nothing.
	"crypto/tls"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"sync"

	"github.com/gobwas/ws"
)

const (
	devicePath  = "/v1/device"
	subprotocol = "rollcall.v1.proto"
	// readBufferSize holds the answer to a keep-alive. Longer reads bypass the buffer.
	readBufferSize = 128
)

// DialFunc opens a TCP connection.
type DialFunc func(ctx context.Context, network, address string) (net.Conn, error)

// WebSocket is the client's side of RFC 6455. It holds no buffer of a message's size, and has no
// Close: whoever dialled closes the TCP connection. One goroutine reads while any other writes.
type WebSocket struct {
	input        bufio.Reader
	headerBuffer [ws.MaxHeaderSize]byte
	payload      io.LimitedReader

	// writeMutex keeps a pong out of another message.
	writeMutex sync.Mutex
	output     io.Writer
}

// Dialer opens device WebSockets.
type Dialer struct {
	Dial DialFunc
	// TLSConfig can be nil.
	TLSConfig *tls.Config
	// UsesProxy selects the proxy of the environment, if there is one.
	UsesProxy bool
}

// DialWebSocket opens the device WebSocket of serverURL on a TCP connection from d.Dial.
func (d Dialer) DialWebSocket(ctx context.Context, serverURL, resumeMark string) (io.ReadWriter, error) {
	target, err := url.Parse(serverURL + devicePath)
	if err != nil {
		return nil, err
	}
	// The server tells a device from an API client by this list.
	protocols := []string{"http/1.1"}
	if resumeMark != "" {
		target.RawQuery, protocols = resumeMark, append(protocols, resumeMark)
	}
	if d.UsesProxy {
		if proxy, err := http.ProxyFromEnvironment(&http.Request{URL: target}); err != nil {
			return nil, err
		} else if proxy != nil {
			return dialThroughProxy(ctx, target, proxy, prepareTLSConfig(d.TLSConfig, "", protocols), d.Dial)
		}
	}
	port := target.Port()
	if port == "" {
		port = map[string]string{"http": "80", "https": "443"}[target.Scheme]
	}
	stream, err := d.Dial(ctx, "tcp", net.JoinHostPort(target.Hostname(), port))
	if err != nil {
		return nil, err
	}
	if target.Scheme == "https" {
		stream = tls.Client(stream, prepareTLSConfig(d.TLSConfig, target.Hostname(), protocols))
	}
	unread, _, err := ws.Dialer{Protocols: []string{subprotocol}}.Upgrade(stream, target)
	if err != nil {
		return nil, fmt.Errorf("open WebSocket %s: %w", target.Redacted(), err)
	}
	if unread != nil {
		return struct {
			io.Reader
			io.Writer
		}{unread, stream}, nil
	}
	return stream, nil
}

// IsOverloadNotice reports whether a dial ended with status 429, or with the TLS alert user_canceled, whose type
// crypto/tls does not export.
func IsOverloadNotice(err error) bool {
	const userCanceled = tls.AlertError(90)
	failure, isFailure := errors.AsType[*net.OpError](err)
	return errors.Is(err, ws.StatusError(http.StatusTooManyRequests)) ||
		(isFailure && failure.Op == "remote error" && failure.Err.Error() == userCanceled.Error())
}

// prepareTLSConfig returns a copy of config that names the server and offers only protocols.
func prepareTLSConfig(config *tls.Config, hostname string, protocols []string) *tls.Config {
	config = config.Clone()
	if config == nil {
		config = new(tls.Config)
	}
	config.NextProtos = protocols
	if config.ServerName == "" {
		config.ServerName = hostname
	}
	return config
}

// dialThroughProxy leaves the handshake to net/http, which knows each kind of proxy. A direct dial
// avoids it, because it costs three goroutines.
func dialThroughProxy(ctx context.Context, target, proxy *url.URL, tlsConfig *tls.Config, dial DialFunc) (io.ReadWriter, error) {
	const acceptSuffix = "258EAFA5-E914-47DA-95CA-C5AB0DC85B11"
	key := base64.StdEncoding.EncodeToString([]byte(rand.Text()[:16]))
	transport := &http.Transport{Proxy: http.ProxyURL(proxy), DialContext: dial, TLSClientConfig: tlsConfig}
	request := &http.Request{Method: http.MethodGet, URL: target, Header: http.Header{
		"Connection": {"Upgrade"}, "Upgrade": {"websocket"},
		"Sec-Websocket-Version": {"13"}, "Sec-Websocket-Key": {key}, "Sec-Websocket-Protocol": {subprotocol},
	}}
	response, err := transport.RoundTrip(request.WithContext(ctx)) //nolint:bodyclose // The caller closes the TCP connection.
	if err != nil {
		return nil, fmt.Errorf("open WebSocket %s through proxy %s: %w", target.Redacted(), proxy.Redacted(), err)
	}
	digest := sha1.Sum([]byte(key + acceptSuffix)) //nolint:gosec // See the import.
	stream, isUpgraded := response.Body.(io.ReadWriter)
	if !isUpgraded || response.Header.Get("Sec-Websocket-Accept") != base64.StdEncoding.EncodeToString(digest[:]) {
		return nil, fmt.Errorf("open WebSocket %s: the response with status %d is no WebSocket upgrade", target.Redacted(), response.StatusCode)
	}
	return stream, nil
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
			return fmt.Errorf("WebSocket protocol error: %w", err)
		}
		if header.OpCode.IsControl() {
			if err := s.handleControl(header); err != nil {
				return err
			}
			continue
		}
		if header.Length > int64(maxSize-output.Len()) {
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
		status, reason := ws.ParseCloseFrameData(payload.Bytes())
		return fmt.Errorf("the server closed the WebSocket with status %d and reason %q", status, reason)
	}
	return nil
}

// WriteBinary writes one binary message.
func (s *WebSocket) WriteBinary(payload []byte) error { return s.writeMessage(ws.OpBinary, payload) }

// writeMessage passes the header and a masked copy of payload to the connection in one write.
func (s *WebSocket) writeMessage(opCode ws.OpCode, payload []byte) error {
	buffer := TakeFrameBuffer()
	defer ReleaseFrameBuffer(buffer)
	buffer.Grow(ws.MaxHeaderSize + len(payload))
	header := ws.Header{Fin: true, OpCode: opCode, Length: int64(len(payload)), Masked: true, Mask: ws.NewMask()}
	_ = ws.WriteHeaderBuffer(buffer, header, buffer.AvailableBuffer()[:ws.MaxHeaderSize]) // A bytes.Buffer never fails.
	message := append(buffer.Bytes(), payload...)
	ws.Cipher(message[buffer.Len():], header.Mask, 0)
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	_, err := s.output.Write(message)
	return err
}
