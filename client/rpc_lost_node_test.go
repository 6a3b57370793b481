package client

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	"github.com/rollcall/rollcall/internal/bench/memnet"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// One URL stands for a load balancer, whose first connection leads to the faulty node.
func TestRequestLeavesALostNodeAndStaysOnASlowOne(t *testing.T) {
	for name, test := range map[string]struct {
		isWrite, isLost          bool
		expectedCode             connect.Code
		expectedCount            int32
		minDuration, maxDuration time.Duration
	}{
		"a read moves":       {false, true, 0, 2, 0, 2 * time.Second},
		"a write fails":      {true, true, connect.CodeUnavailable, 1, 0, 2 * time.Second},
		"a slow write stays": {true, false, 0, 1, 10 * time.Second, 11 * time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			network := memnet.New(memnet.Conditions{Latency: 40 * time.Millisecond})
			host := network.GetHost("example.com")
			listener, err := host.Listen("tcp", "example.com:443")
			if err != nil {
				t.Fatal(err)
			}
			var connectionCount, requestCount atomic.Int32
			server := &httptest.Server{Listener: listener, EnableHTTP2: true, Config: &http.Server{
				ConnContext: func(ctx context.Context, _ net.Conn) context.Context {
					return context.WithValue(ctx, remoteAddressKey{}, connectionCount.Add(1))
				},
				Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
					if request.Method == http.MethodPost && requestCount.Add(1) == 1 && !test.isLost {
						time.Sleep(10 * time.Second)
					} else if test.isLost && request.Context().Value(remoteAddressKey{}) == int32(1) {
						<-request.Context().Done()
					}
					writer.Header().Set("Content-Type", request.Header.Get("Content-Type"))
				}),
			}}
			server.StartTLS()
			defer server.Close()
			defer host.Crash()
			defer network.GetHost("device").Crash()
			services, err := NewServices(Options{
				ServerURL: "https://example.com", Token: NewStaticToken("token"), Dial: network.GetHost("device").Dial,
				TLSConfig: &tls.Config{RootCAs: server.Client().Transport.(*http.Transport).TLSClientConfig.RootCAs},
			})
			if err != nil {
				t.Fatal(err)
			}
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			startedAt := time.Now()
			if test.isWrite {
				_, err = services.Rooms.SetRoomName(ctx, &pb.SetRoomNameRequest{})
			} else {
				_, err = services.Rooms.GetRoster(ctx, &pb.GetRosterRequest{})
			}
			duration := time.Since(startedAt)
			if (err == nil) != (test.expectedCode == 0) || err != nil && connect.CodeOf(err) != test.expectedCode ||
				requestCount.Load() != test.expectedCount || duration < test.minDuration || duration > test.maxDuration {
				t.Errorf("%s: %d copies gave the error %v after %v, expected %+v", name, requestCount.Load(), err, duration, test)
			}
		})
	}
}

// P3: one timeout for each hung node would exceed its 10 s.
func TestWatchPassesSeveralHungNodes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := memnet.New(memnet.Conditions{Latency: time.Millisecond})
		defer network.GetHost("device").Crash()
		var urls []string
		for index, name := range []string{"127.0.0.1", "127.0.0.2", "127.0.0.3"} {
			listener, err := network.GetHost(name).Listen("tcp", ":80")
			if err != nil {
				t.Fatal(err)
			}
			defer network.GetHost(name).Crash()
			watch := connect.NewServerStreamHandlerSimple("/", func(_ context.Context, _ *pb.WatchRostersRequest, stream *connect.ServerStream[pb.WatchRostersResponse]) error {
				return stream.Send(&pb.WatchRostersResponse{})
			})
			if urls = append(urls, "http://"+name); index == 2 {
				mux := http.NewServeMux()
				mux.Handle("/", watch)
				mux.HandleFunc("/healthz", func(http.ResponseWriter, *http.Request) {})
				go func() { _ = http.Serve(listener, mux) }()
			}
		}
		services, err := NewServices(Options{ServerURL: urls[0], FallbackURLs: urls[1:], Token: NewStaticToken("token"), Dial: network.GetHost("device").Dial})
		if err != nil {
			t.Fatal(err)
		}
		defer services.Close()
		startedAt := time.Now()
		stream, err := services.Admin.WatchRosters(t.Context(), &pb.WatchRostersRequest{})
		if err != nil {
			t.Fatal(err)
		}
		defer stream.Close()
		if !stream.Receive() || time.Since(startedAt) >= watchFailoverTimeout {
			t.Errorf("the stream has the error %v after %v, expected a response within %v", stream.Err(), time.Since(startedAt), watchFailoverTimeout)
		}
	})
}

// P3: a large server answers over 5 s after its start.
func TestWatchWaitsForAHealthyNodeOfAStartingServer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := memnet.New(memnet.Conditions{Latency: time.Millisecond})
		defer network.GetHost("device").Crash()
		defer network.GetHost("127.0.0.1").Crash()
		listener, err := network.GetHost("127.0.0.1").Listen("tcp", ":80")
		if err != nil {
			t.Fatal(err)
		}
		mux := http.NewServeMux()
		mux.Handle("/", connect.NewServerStreamHandlerSimple("/", func(ctx context.Context, _ *pb.WatchRostersRequest, stream *connect.ServerStream[pb.WatchRostersResponse]) error {
			select {
			case <-time.After(watchFailoverTimeout + time.Second):
				return stream.Send(&pb.WatchRostersResponse{})
			case <-ctx.Done():
				return ctx.Err()
			}
		}))
		mux.HandleFunc("/healthz", func(http.ResponseWriter, *http.Request) {})
		go func() { _ = http.Serve(listener, mux) }()
		services, err := NewServices(Options{ServerURL: "http://127.0.0.1", FallbackURLs: []string{"http://127.0.0.2"}, Token: NewStaticToken("token"), Dial: network.GetHost("device").Dial})
		if err != nil {
			t.Fatal(err)
		}
		defer services.Close()
		stream, err := services.Admin.WatchRosters(t.Context(), &pb.WatchRostersRequest{})
		if err != nil {
			t.Fatal(err)
		}
		defer stream.Close()
		if !stream.Receive() {
			t.Errorf("the stream has the error %v, expected a response", stream.Err())
		}
	})
}
