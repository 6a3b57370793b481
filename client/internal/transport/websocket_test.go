package transport

import (
	"bytes"
	"context"
	"crypto/sha1" //nolint:gosec // RFC 6455
	"crypto/tls"
	"crypto/x509"
	"encoding/base64"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/gobwas/ws"
)

func encodeFrames(frames ...ws.Frame) (encoded []byte) {
	for _, frame := range frames {
		encoded = slices.Concat(encoded, ws.MustCompileFrame(frame))
	}
	return encoded
}

func TestReadMessage(t *testing.T) {
	const maxSize = 6
	first, last := ws.NewFrame(ws.OpBinary, false, []byte("abc")), ws.NewFrame(ws.OpContinuation, true, []byte("def"))
	for expected, input := range map[string][]byte{
		"abcdef":                 encodeFrames(first, last),
		"exceeds the limit of 6": encodeFrames(first, ws.NewFrame(ws.OpContinuation, true, []byte("defg"))),
		"continuation":           encodeFrames(last),
		"not masked":             encodeFrames(ws.MaskFrame(ws.NewBinaryFrame([]byte("abc")))),
		"unexpected EOF":         encodeFrames(first)[:4],
		"status 1001":            encodeFrames(ws.NewCloseFrame(ws.NewCloseFrameBody(ws.StatusGoingAway, ""))),
	} {
		var message bytes.Buffer
		err := new(WebSocket).Initialize(bytes.NewReader(input), io.Discard).ReadMessage(&message, maxSize)
		if (err == nil && message.String() != expected) || (err != nil && !strings.Contains(err.Error(), expected)) {
			t.Errorf("got %q and error %v, expected %q", message.String(), err, expected)
		}
	}
}

func TestPingIsAnswered(t *testing.T) {
	var message, output bytes.Buffer
	input := encodeFrames(ws.NewPingFrame([]byte("ping")), ws.NewBinaryFrame([]byte("data")))
	if err := new(WebSocket).Initialize(bytes.NewReader(input), &output).ReadMessage(&message, 4); err != nil || message.String() != "data" {
		t.Fatalf("got %q and error %v, expected data", message.String(), err)
	}
	header, err := ws.ReadHeader(&output)
	pong := ws.Frame{Header: header, Payload: output.Bytes()}
	if err != nil || !pong.Header.Masked || pong.Header.OpCode != ws.OpPong || string(ws.UnmaskFrame(pong).Payload) != "ping" {
		t.Errorf("got %+v and error %v, expected a masked pong", pong, err)
	}
}

func TestCloseFrameStatus(t *testing.T) {
	newClose := func(status ws.StatusCode, reason string) []byte {
		return encodeFrames(ws.NewCloseFrame(ws.NewCloseFrameBody(status, reason)))
	}
	for name, test := range map[string]struct {
		input    []byte
		expected ws.StatusCode
	}{
		"own close":       {nil, ws.StatusNormalClosure},
		"echo":            {newClose(ws.StatusGoingAway, "stopping"), ws.StatusGoingAway},
		"service restart": {newClose(1012, ""), 1012},
		"no status":       {encodeFrames(ws.NewCloseFrame(nil)), ws.StatusNormalClosure},
		"one byte":        {encodeFrames(ws.NewCloseFrame([]byte{3})), ws.StatusProtocolError},
		"reserved status": {newClose(ws.StatusNoStatusRcvd, ""), ws.StatusProtocolError},
		"invalid reason":  {newClose(ws.StatusGoingAway, "\xff"), ws.StatusProtocolError},
		"masked frame":    {encodeFrames(ws.MaskFrame(ws.NewBinaryFrame([]byte("a")))), ws.StatusProtocolError},
		"large message":   {encodeFrames(ws.NewBinaryFrame([]byte("abc"))), ws.StatusMessageTooBig},
	} {
		var output bytes.Buffer
		socket := new(WebSocket).Initialize(bytes.NewReader(test.input), &output)
		_ = socket.ReadMessage(new(bytes.Buffer), 2)
		socket.WriteClose()
		writeErr := socket.WriteBinary([]byte("late"))
		header, err := ws.ReadHeader(&output)
		frame := ws.Frame{Header: header, Payload: output.Bytes()}
		status, _ := ws.ParseCloseFrameData(ws.UnmaskFrame(frame).Payload)
		if err != nil || frame.Header.OpCode != ws.OpClose || status != test.expected || writeErr == nil {
			t.Errorf("%s: got status %d, error %v and a later write with error %v, expected status %d and no write", name, status, err, writeErr, test.expected)
		}
	}
}

func TestHandshakeResponse(t *testing.T) {
	const mark = "rollcall-resume-secret"
	for name, test := range map[string]struct{ prefix, headers, expectedError string }{
		"two tokens":        {headers: "Connection: keep-alive, upgrade\r\n"},
		"two lines":         {headers: "Connection: upgrade\r\nConnection: keep-alive\r\n"},
		"interim response":  {prefix: "HTTP/1.1 103 Early Hints\r\n\r\n", headers: "Connection: Upgrade\r\n"},
		"no token":          {headers: "Connection: keep-alive\r\n", expectedError: "Connection"},
		"extension":         {headers: "Connection: Upgrade\r\nSec-WebSocket-Extensions: permessage-deflate\r\n", expectedError: "Extensions"},
		"other subprotocol": {headers: "Connection: Upgrade\r\nSec-WebSocket-Protocol: chat\r\n", expectedError: "Protocol"},
		"error status":      {prefix: "HTTP/1.1 502 Bad Gateway\r\n\r\n", expectedError: "502"},
	} {
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			socket, _, _ := http.NewResponseController(writer).Hijack()
			defer socket.Close()
			digest := sha1.Sum([]byte(request.Header.Get("Sec-WebSocket-Key") + "258EAFA5-E914-47DA-95CA-C5AB0DC85B11")) //nolint:gosec // RFC 6455
			_, _ = fmt.Fprintf(socket, "%sHTTP/1.1 101 Switching Protocols\r\nUpgrade: WebSocket\r\nSec-WebSocket-Accept: %s\r\n%s\r\ndata",
				test.prefix, base64.StdEncoding.EncodeToString(digest[:]), test.headers)
		}))
		serverURL := strings.Replace(server.URL, "//", "//secret:secret@", 1)
		stream, err := Dialer{Dial: new(net.Dialer).DialContext}.DialWebSocket(t.Context(), serverURL, mark)
		if err == nil {
			if data, _ := io.ReadAll(stream); string(data) != "data" || test.expectedError != "" {
				t.Errorf("%s: read %q without an error, expected data or the error %q", name, data, test.expectedError)
			}
		} else if test.expectedError == "" || !strings.Contains(err.Error(), test.expectedError) || strings.Contains(err.Error(), "secret") {
			t.Errorf("%s: got error %q, expected %q without a secret", name, err, test.expectedError)
		}
		server.Close()
	}
}

func TestURLErrorHasNoSecret(t *testing.T) {
	for _, serverURL := range []string{"http://user:secret@a.test", "https://a.test?token=secret", "https://a.test/#secret", "user:secret@a.test"} {
		if _, err := parseServerURL(serverURL); err == nil || strings.Contains(err.Error(), "secret") || !strings.Contains(err.Error(), "a.test") {
			t.Errorf("%s gave the error %v, expected one with the host and no secret", serverURL, err)
		}
	}
}

func FuzzReadMessage(f *testing.F) {
	f.Add(encodeFrames(ws.NewPingFrame(nil), ws.NewBinaryFrame([]byte("data"))))
	f.Fuzz(func(t *testing.T, input []byte) {
		var message bytes.Buffer
		if _ = new(WebSocket).Initialize(bytes.NewReader(input), io.Discard).ReadMessage(&message, 16); message.Len() > 16 {
			t.Errorf("message has %d bytes, limit is 16", message.Len())
		}
	})
}

func TestDialThroughProxy(t *testing.T) {
	server := httptest.NewTLSServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if socket, _, _, err := ws.UpgradeHTTP(request, writer); err == nil {
			_ = ws.WriteFrame(socket, ws.NewBinaryFrame([]byte("data")))
			_ = socket.Close()
		}
	}))
	defer server.Close()
	var tunnelCount atomic.Int32
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		tunnelCount.Add(1)
		upstream, err := net.Dial("tcp", server.Listener.Addr().String())
		if err != nil {
			return
		}
		defer upstream.Close()
		downstream, _, _ := http.NewResponseController(writer).Hijack()
		defer downstream.Close()
		_, _ = io.WriteString(downstream, "HTTP/1.1 200 OK\r\n\r\n")
		go func() { _, _ = io.Copy(upstream, downstream) }()
		_, _ = io.Copy(downstream, upstream)
	}))
	defer proxy.Close()

	config := &tls.Config{RootCAs: x509.NewCertPool()}
	config.RootCAs.AddCert(server.Certificate())
	dialer := Dialer{Dial: new(net.Dialer).DialContext, TLSConfig: config, Proxy: http.ProxyURL(&url.URL{Scheme: "http", Host: proxy.Listener.Addr().String()})}
	stream, err := dialer.DialWebSocket(context.Background(), server.URL, "")
	if err != nil {
		t.Fatal(err)
	}
	var message bytes.Buffer
	if err := new(WebSocket).Initialize(stream, stream).ReadMessage(&message, 4); err != nil || message.String() != "data" || tunnelCount.Load() != 1 {
		t.Errorf("got %q, error %v and %d tunnels, expected data through 1", message.String(), err, tunnelCount.Load())
	}
}
