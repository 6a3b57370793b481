package client_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/bench/memnet"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// The server answers each ping that it receives. It sends no WINDOW_UPDATE until its handler reads the buffered body.
func TestHTTP2PingsAbortNoSlowUploadWithoutWindowUpdates(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size, bytesPerSecond = 100 << 10, 8 << 10
		network := memnet.New(memnet.Conditions{Latency: time.Millisecond, BytesPerSecond: bytesPerSecond})
		host := network.GetHost("example.com")
		server := &httptest.Server{Listener: requireValue(host.Listen("tcp", "example.com:443")), EnableHTTP2: true, Config: &http.Server{
			Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				time.Sleep(time.Duration(max(request.ContentLength, 0)) * time.Second / bytesPerSecond)
				_, _ = io.Copy(io.Discard, request.Body)
				writer.Header().Set("Content-Type", request.Header.Get("Content-Type"))
			}),
		}}
		server.StartTLS()
		defer server.Close()
		defer time.Sleep(time.Minute) // The handler ends meanwhile.
		defer host.Crash()
		services := requireValue(client.NewServices(client.Options{
			ServerURL: "https://example.com", Token: client.NewStaticToken("token"), Dial: network.GetHost("device").Dial,
			TLSConfig: server.Client().Transport.(*http.Transport).TLSClientConfig,
		}))
		defer network.GetHost("device").Crash()
		// The upload uses the server's flow-control window only once the connection has its settings.
		requireValue(services.Admin.GetStatus(t.Context(), &pb.GetStatusRequest{}))
		if _, err := services.Admin.PublishDirectory(t.Context(), &pb.PublishDirectoryRequest{Directory: make([]byte, size)}); err != nil {
			t.Errorf("an upload of %d s failed: %v", size/bytesPerSecond, err)
		}
	})
}
