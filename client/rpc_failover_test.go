package client

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	"github.com/rollcall/rollcall/internal/bench/memnet"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
	"github.com/rollcall/rollcall/proto/rollcall/v1/rollcallv1connect"
)

const refusalDelay = 3500 * time.Millisecond

// cutOffRooms refuses each request on the first connection after refusalDelay, as a node without a leader does.
type cutOffRooms struct {
	rollcallv1connect.UnimplementedRoomServiceHandler
	firstAddress atomic.Value
}

func (r *cutOffRooms) GetRoster(ctx context.Context, _ *pb.GetRosterRequest) (*pb.GetRosterResponse, error) {
	address := ctx.Value(remoteAddressKey{})
	if r.firstAddress.CompareAndSwap(nil, address); r.firstAddress.Load() != address {
		return &pb.GetRosterResponse{}, nil
	}
	time.Sleep(refusalDelay)
	return nil, connect.NewError(connect.CodeUnavailable, errors.New("this node has no leader"))
}

type remoteAddressKey struct{}

func TestOverlappingRequestsLeaveAConnectionThatIsNeverIdle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := memnet.New(memnet.Conditions{Latency: time.Millisecond})
		host := network.GetHost("example.com")
		listener, err := host.Listen("tcp", "example.com:443")
		if err != nil {
			t.Fatal(err)
		}
		_, handler := rollcallv1connect.NewRoomServiceHandler(&cutOffRooms{})
		var openCount, totalCount atomic.Int32
		server := &httptest.Server{Listener: listener, EnableHTTP2: true, Config: &http.Server{
			Handler: handler,
			ConnContext: func(ctx context.Context, socket net.Conn) context.Context {
				openCount.Add(1)
				totalCount.Add(1)
				return context.WithValue(ctx, remoteAddressKey{}, socket.RemoteAddr().String())
			},
			ConnState: func(_ net.Conn, state http.ConnState) {
				if state == http.StateClosed {
					openCount.Add(-1)
				}
			},
		}}
		server.StartTLS()
		defer server.Close()
		defer host.Crash()
		services, err := NewServices(Options{
			ServerURL: "https://example.com", Token: NewStaticToken("token"),
			TLSConfig: &tls.Config{RootCAs: server.Client().Transport.(*http.Transport).TLSClientConfig.RootCAs},
			Dial:      network.GetHost("backend").Dial,
		})
		if err != nil {
			t.Fatal(err)
		}
		defer services.Close()
		var requests sync.WaitGroup
		for index := range 20 {
			requests.Go(func() {
				_, err := services.Rooms.GetRoster(t.Context(), &pb.GetRosterRequest{})
				if isAfterRefusal := time.Duration(index)*time.Second > refusalDelay; isAfterRefusal != (err == nil) {
					t.Errorf("request %d returned %v", index, err)
				}
			})
			time.Sleep(time.Second)
		}
		requests.Wait()
		if openCount.Load() != 1 || totalCount.Load() != 2 {
			t.Errorf("%d of %d connections are open, expected 1 of 2", openCount.Load(), totalCount.Load())
		}
	})
}
