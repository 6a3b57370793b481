package transport

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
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
	target, proxyURL := &url.URL{Scheme: "https", Host: server.Listener.Addr().String()}, &url.URL{Scheme: "http", Host: proxy.Listener.Addr().String()}
	stream, err := dialThroughProxy(context.Background(), target, proxyURL, config, new(net.Dialer).DialContext)
	if err != nil {
		t.Fatal(err)
	}
	var message bytes.Buffer
	if err := new(WebSocket).Initialize(stream, stream).ReadMessage(&message, 4); err != nil || message.String() != "data" || tunnelCount.Load() != 1 {
		t.Errorf("got %q, error %v and %d tunnels, expected data through 1", message.String(), err, tunnelCount.Load())
	}
}
