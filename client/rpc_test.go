package client

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	"github.com/rollcall/rollcall/internal/bench/memnet"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
	"github.com/rollcall/rollcall/proto/rollcall/v1/rollcallv1connect"
)

// releasedAdmin serves WatchRosters as the releases without keep-alives do.
type releasedAdmin struct {
	rollcallv1connect.UnimplementedAdminServiceHandler
}

func (releasedAdmin) WatchRosters(ctx context.Context, _ *pb.WatchRostersRequest, stream *connect.ServerStream[pb.WatchRostersResponse]) error {
	err := stream.Send(&pb.WatchRostersResponse{})
	<-ctx.Done()
	return err
}

func TestWatchWithoutKeepAlivesEndsByName(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := memnet.New(memnet.Conditions{Latency: time.Millisecond})
		host := network.GetHost("example.com")
		listener, err := host.Listen("tcp", "example.com:443")
		if err != nil {
			t.Fatal(err)
		}
		_, handler := rollcallv1connect.NewAdminServiceHandler(releasedAdmin{})
		server := &httptest.Server{Listener: listener, Config: &http.Server{Handler: handler}, EnableHTTP2: true}
		server.StartTLS()
		defer server.Close()
		defer host.Crash()
		services, err := NewServices(Options{
			ServerURL: "https://example.com", Token: NewStaticToken("token"),
			TLSConfig: &tls.Config{RootCAs: server.Client().Transport.(*http.Transport).TLSClientConfig.RootCAs},
			Dial: func(ctx context.Context, name, address string) (net.Conn, error) {
				return network.GetHost("sfu").Dial(ctx, name, address)
			},
		})
		if err != nil {
			t.Fatal(err)
		}
		defer services.Close()
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		stream, err := services.Admin.WatchRosters(ctx, &pb.WatchRostersRequest{})
		if err != nil {
			t.Fatal(err)
		}
		defer stream.Close()
		startedAt := time.Now()
		for stream.Receive() {
		}
		if delay := time.Since(startedAt); delay > 4*time.Second || !strings.Contains(stream.Err().Error(), "not even a keep-alive") {
			t.Errorf("the stream ended after %v with %v, expected an error that names the keep-alive", delay, stream.Err())
		}
	})
}

// A load balancer can pass the next connection to the same hung node.
func TestWatchOfTheOnlyURLGivesUpAHungHandshakeEarly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		socket, hungNode := net.Pipe()
		defer hungNode.Close()
		dial := func(context.Context, string, string) (net.Conn, error) { return socket, nil }
		services, err := NewServices(Options{ServerURL: "https://example.com", Token: NewStaticToken("token"), Dial: dial})
		if err != nil {
			t.Fatal(err)
		}
		defer services.Close()
		startedAt := time.Now()
		stream, err := services.Admin.WatchRosters(t.Context(), &pb.WatchRostersRequest{})
		if err == nil {
			defer stream.Close()
			stream.Receive()
			err = stream.Err()
		}
		if delay := time.Since(startedAt); connect.CodeOf(err) != connect.CodeUnavailable || delay > 5*time.Second {
			t.Errorf("the watch ended after %v with %v, expected UNAVAILABLE within 5 s", delay, err)
		}
	})
}
