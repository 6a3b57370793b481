package client_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/bench/memnet"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func TestUnansweredProbesAbortNoArrivingResponse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		expected := strings.Repeat("x", 30)
		server := &http.Server{Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.Path == "/healthz" {
				<-request.Context().Done()
				return
			}
			writer.Header().Set("Content-Type", request.Header.Get("Content-Type"))
			for _, value := range requireValue(proto.Marshal(&pb.ListEventsResponse{NextPageToken: []byte(expected)})) {
				select {
				case <-request.Context().Done():
					return
				case <-time.After(5 * time.Second):
				}
				_, _ = writer.Write([]byte{value})
				writer.(http.Flusher).Flush()
			}
		})}
		network := memnet.New(memnet.Conditions{Latency: time.Millisecond})
		host := network.GetHost("127.0.0.1")
		listener := requireValue(host.Listen("tcp", ":80"))
		go func() { _ = server.Serve(listener) }()
		defer host.Crash()
		services := requireValue(client.NewServices(client.Options{
			ServerURL: "http://127.0.0.1", FallbackURLs: []string{"http://127.0.0.2"}, Token: client.NewStaticToken("token"), Dial: network.GetHost("device").Dial,
		}))
		defer services.Close()
		if response, err := services.Rooms.ListEvents(t.Context(), &pb.ListEventsRequest{}); string(response.GetNextPageToken()) != expected {
			t.Errorf("ListEvents returned %v and the error %v, expected the page token %q", response, err, expected)
		}
	})
}

func TestUnansweredProbesAbortNoSlowUpload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size, bytesPerSecond = 200 << 10, 8 << 10
		var isHung atomic.Bool
		server := &http.Server{Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			for count := int64(1); count > 0; time.Sleep(time.Second) {
				count, _ = io.CopyN(io.Discard, request.Body, bytesPerSecond)
			}
			if request.URL.Path == "/healthz" || isHung.Load() {
				<-request.Context().Done()
			}
			writer.Header().Set("Content-Type", request.Header.Get("Content-Type"))
		})}
		network := memnet.New(memnet.Conditions{Latency: time.Millisecond})
		host := network.GetHost("127.0.0.1")
		listener := requireValue(host.Listen("tcp", ":80"))
		go func() { _ = server.Serve(listener) }()
		defer time.Sleep(time.Minute) // The handlers end meanwhile.
		defer host.Crash()
		services := requireValue(client.NewServices(client.Options{ServerURL: "http://127.0.0.1", Token: client.NewStaticToken("token"), Dial: network.GetHost("device").Dial}))
		defer services.Close()
		request := &pb.PublishDirectoryRequest{Directory: make([]byte, size)}
		if _, err := services.Admin.PublishDirectory(t.Context(), request); err != nil {
			t.Errorf("an upload of %d s failed: %v", size/bytesPerSecond, err)
		}
		isHung.Store(true)
		startedAt := time.Now()
		_, err := services.Admin.PublishDirectory(t.Context(), request)
		if duration := time.Since(startedAt); connect.CodeOf(err) != connect.CodeUnavailable || duration > 70*time.Second {
			t.Errorf("an upload to a hung node returned %v after %v, expected UNAVAILABLE within 70 s", err, duration)
		}
	})
}

func TestHTTP2PingsAbortNoSlowUpload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := memnet.New(memnet.Conditions{Latency: time.Millisecond, BytesPerSecond: 32 << 10})
		host := network.GetHost("example.com")
		server := &httptest.Server{Listener: requireValue(host.Listen("tcp", "example.com:443")), EnableHTTP2: true, Config: &http.Server{
			Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				_, _ = io.Copy(io.Discard, request.Body)
				writer.Header().Set("Content-Type", request.Header.Get("Content-Type"))
			}),
		}}
		server.StartTLS()
		defer server.Close()
		defer host.Crash()
		services := requireValue(client.NewServices(client.Options{
			ServerURL: "https://example.com", Token: client.NewStaticToken("token"), Dial: network.GetHost("device").Dial,
			TLSConfig: server.Client().Transport.(*http.Transport).TLSClientConfig,
		}))
		defer network.GetHost("device").Crash()
		// Only a connection that has the server's settings uses large frames.
		requireValue(services.Admin.GetStatus(t.Context(), &pb.GetStatusRequest{}))
		if _, err := services.Admin.PublishDirectory(t.Context(), &pb.PublishDirectoryRequest{Directory: make([]byte, 1<<20)}); err != nil {
			t.Errorf("an upload of 32 s failed: %v", err)
		}
	})
}
