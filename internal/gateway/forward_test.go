package gateway

import (
	"context"
	"errors"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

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
