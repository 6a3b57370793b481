package client_test

import (
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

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
