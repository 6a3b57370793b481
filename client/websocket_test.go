package client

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
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/gobwas/ws"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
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
		err := new(webSocket).initialize(bytes.NewReader(input), io.Discard).readMessage(&message, maxSize)
		if (err == nil && message.String() != expected) || (err != nil && !strings.Contains(err.Error(), expected)) {
			t.Errorf("got %q and error %v, expected %q", message.String(), err, expected)
		}
	}
}

func TestPingIsAnswered(t *testing.T) {
	var message, output bytes.Buffer
	input := encodeFrames(ws.NewPingFrame([]byte("ping")), ws.NewBinaryFrame([]byte("data")))
	if err := new(webSocket).initialize(bytes.NewReader(input), &output).readMessage(&message, 4); err != nil || message.String() != "data" {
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
		if _ = new(webSocket).initialize(bytes.NewReader(input), io.Discard).readMessage(&message, 16); message.Len() > 16 {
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
	if err := new(webSocket).initialize(stream, stream).readMessage(&message, 4); err != nil || message.String() != "data" || tunnelCount.Load() != 1 {
		t.Errorf("got %q, error %v and %d tunnels, expected data through 1", message.String(), err, tunnelCount.Load())
	}
}

func TestDialsCarryTheLastMarkThatTheServerSent(t *testing.T) {
	for _, serverURL := range []string{"https://a.test", "http://a.test"} {
		for _, lastMark := range []string{"issued-mark-2", ""} {
			call := newOfflineCall(t)
			dialled, accepted := net.Pipe()
			call.client.options.Dial = func(context.Context, string, string) (net.Conn, error) { return dialled, nil }
			for _, text := range []string{"issued-mark-1", lastMark} {
				_ = deliverMessage(call, &pb.ServerMessage{Body: &pb.ServerMessage_ResumeMark{ResumeMark: &pb.ResumeMark{Text: text}}})
			}
			// A long retry hint says nothing about the mark.
			call.membership.hasSnapshot = false
			_ = call.applyError(&ServerError{Code: pb.ErrorCode_ERROR_CODE_UNAVAILABLE, RetryAfter: time.Minute}, call.readClock())
			go func() { _ = (&connection{owner: &call.connector, ctx: t.Context(), serverURL: serverURL}).dial() }()
			firstInput := make([]byte, 2048)
			_, err := accepted.Read(firstInput)
			if mark := string(regexp.MustCompile(`issued-mark-\d`).Find(firstInput)); err != nil || mark != lastMark {
				t.Errorf("%s: the dial has the mark %q and error %v, expected %q", serverURL, mark, err, lastMark)
			}
			call.Close()
		}
	}
}

func TestMarkThatIsNoDNSLabelClearsThePreviousOne(t *testing.T) {
	for text, isValid := range map[string]bool{
		"m": true, "mark-2": true, strings.Repeat("m", 63): true,
		strings.Repeat("m", 64): false, "m HTTP/1.1\r\nHost: b.test": false, "mark\n": false, "b.test/": false, "-mark": false, "mark-": false,
	} {
		call := newOfflineCall(t)
		for _, text := range []string{"previous", text} {
			_ = deliverMessage(call, &pb.ServerMessage{Body: &pb.ServerMessage_ResumeMark{ResumeMark: &pb.ResumeMark{Text: text}}})
		}
		if actual, expected := call.connector.resumeMark.Load().GetText(), map[bool]string{true: text}[isValid]; actual != expected {
			t.Errorf("the mark is %q, expected %q", actual, expected)
		}
		call.Close()
	}
}
