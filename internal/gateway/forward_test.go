package gateway

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
	"github.com/rollcall/rollcall/proto/rollcall/v1/rollcallv1connect"
)

func TestNodeThatIsNotReadyKeepsNoConnectionOfAnAPIClient(t *testing.T) {
	for _, isHTTP2 := range []bool{false, true} {
		for readiness, expected := range map[error]int32{nil: 1, errors.New("no leader"): 3} {
			synctest.Test(t, func(t *testing.T) {
				h := startHarness(t, func(o *Options) { o.Nodes, o.CheckReady = newFakeNodes(), func() error { return readiness } })
				var dialCount atomic.Int32
				transport := h.newHTTP2Transport(func(ctx context.Context, network, address string) (net.Conn, error) {
					dialCount.Add(1)
					return h.listener.dial(ctx, network, address)
				})
				if !isHTTP2 {
					transport.Protocols = nil
				}
				rooms := rollcallv1connect.NewRoomServiceClient(&http.Client{Transport: transport}, "http://a.example")
				for range 3 {
					_, err := rooms.GetRoom(withToken(t.Context(), h.issueToken("alice", time.Hour)), &pb.GetRoomRequest{})
					checkNoError(t, err)
					time.Sleep(2 * time.Second)
				}
				if actual := dialCount.Load(); actual != expected {
					t.Errorf("HTTP/2 %v, readiness %v: 3 requests took %d connections, expected %d", isHTTP2, readiness, actual, expected)
				}
			})
		}
	}
}

// interruptedNodes has a leader that is lost after the headers of each response.
type interruptedNodes struct{ Nodes }

func (n interruptedNodes) RouteRequest(request *http.Request) *Leader {
	return &Leader{Context: request.Context(), Transport: n}
}

func (interruptedNodes) RoundTrip(request *http.Request) (*http.Response, error) {
	return &http.Response{
		Request: request, StatusCode: http.StatusOK, Header: http.Header{"Content-Type": request.Header["Content-Type"]},
		ContentLength: -1, Body: io.NopCloser(iotest.ErrReader(io.ErrUnexpectedEOF)),
	}, nil
}

func TestLossOfTheLeaderInAResponseIsUnavailableInEveryProtocol(t *testing.T) {
	for name, options := range map[string][]connect.ClientOption{"Connect": nil, "gRPC": {connect.WithGRPC()}, "gRPC-Web": {connect.WithGRPCWeb()}} {
		synctest.Test(t, func(t *testing.T) {
			h := startHarness(t, func(o *Options) { o.Nodes = interruptedNodes{newFakeNodes()} })
			rooms := rollcallv1connect.NewRoomServiceClient(&http.Client{Transport: h.newHTTP2Transport(h.listener.dial)}, "http://a.example", options...)
			_, err := rooms.GetRoom(withToken(t.Context(), h.issueToken("alice", time.Hour)), &pb.GetRoomRequest{})
			if connect.CodeOf(err) != connect.CodeUnavailable || !connect.IsWireError(err) {
				t.Errorf("%s: got %v, expected UNAVAILABLE from the follower", name, err)
			}
		})
	}
}
