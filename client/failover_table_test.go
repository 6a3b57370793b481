package client_test

import (
	"context"
	"encoding/json"
	"io"
	"net"
	"net/http"
	"os"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"
	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/bench/memnet"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// scriptedNode is a node that is healthy until healthy ends, and then has fault.
type scriptedNode struct {
	fault      string
	healthy    context.Context
	beginFault context.CancelFunc
	// served is closed when the node has served a device or a request.
	served     chan struct{}
	markServed func()
}

func startScriptedNode(t *testing.T, host *memnet.Host, fault string) *scriptedNode {
	node := &scriptedNode{fault: fault, served: make(chan struct{})}
	node.markServed = sync.OnceFunc(func() { close(node.served) })
	node.healthy, node.beginFault = context.WithCancel(t.Context())
	listener, server := requireValue(host.Listen("tcp", ":80")), &http.Server{Handler: node}
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(host.Crash)
	if fault == "refuses" {
		context.AfterFunc(node.healthy, host.Crash)
	}
	return node
}

func (n *scriptedNode) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	_, _ = io.Copy(io.Discard, request.Body)
	fault := ""
	if n.healthy.Err() != nil {
		fault = n.fault
	}
	writer.Header().Set("Content-Type", request.Header.Get("Content-Type"))
	writer.Header().Set(limits.WatchKeepAliveHeader, "1000")
	switch {
	case fault == "resets":
		panic(http.ErrAbortHandler)
	case fault == "status502":
		writer.WriteHeader(http.StatusBadGateway)
	case fault == "hangs", fault == "hangsAfterHeaders" && request.URL.Path == "/healthz":
		<-request.Context().Done()
	case request.URL.Path == "/v1/device":
		socket, _, _, _ := ws.HTTPUpgrader{Protocol: func(string) bool { return true }}.Upgrade(request, writer)
		n.serveDevice(socket)
	case fault == "unavailable":
		_ = connect.NewErrorWriter().Write(writer, request, connect.NewError(connect.CodeUnavailable, nil))
	case fault == "hangsAfterHeaders":
		writer.(http.Flusher).Flush()
		<-request.Context().Done()
	default:
		n.markServed()
	}
}

func (n *scriptedNode) serveDevice(socket net.Conn) {
	defer socket.Close()
	writeFrame := func(messages ...*pb.ServerMessage) {
		_ = wsutil.WriteServerBinary(socket, requireValue(proto.Marshal(&pb.ServerFrame{Messages: messages})))
	}
	context.AfterFunc(n.healthy, func() {
		if n.fault == "unavailable" {
			writeFrame(&pb.ServerMessage{Body: &pb.ServerMessage_Error{Error: &pb.Error{Code: pb.ErrorCode_ERROR_CODE_UNAVAILABLE}}})
		}
		if !strings.HasPrefix(n.fault, "hangs") {
			_ = socket.Close()
		}
	})
	for {
		if _, err := wsutil.ReadClientBinary(socket); err != nil {
			return
		}
		if n.healthy.Err() == nil {
			writeFrame()
			n.markServed()
		}
	}
}

// runFailoverOperation starts operation, and calls beginFault before it, or during a call. It repeats a failed RPC once.
func runFailoverOperation(t *testing.T, operation string, options client.Options, beginFault func()) {
	if operation != "call" {
		beginFault()
	}
	if operation == "call" || operation == "firstDial" {
		t.Cleanup(requireValue(requireValue(client.New(options)).StartJoin("!"+strings.Repeat("A", 43)+":a.test", client.JoinOptions{})).Close)
		if operation == "call" {
			time.Sleep(100 * time.Millisecond)
			beginFault()
		}
		return
	}
	services := requireValue(client.NewServices(options))
	t.Cleanup(services.Close)
	sendRPC := func() error {
		if operation == "request" {
			_, err := services.Rooms.GetRoster(t.Context(), &pb.GetRosterRequest{})
			return err
		}
		stream, err := services.Admin.WatchRosters(t.Context(), &pb.WatchRostersRequest{})
		if err != nil {
			return err
		}
		defer stream.Close()
		stream.Receive()
		return stream.Err()
	}
	go func() {
		if connect.CodeOf(sendRPC()) == connect.CodeUnavailable {
			_ = sendRPC()
		}
	}()
}

// P8. web/test/unit/failover-table.test.ts runs the same table, which has the time in which each operation must reach the second node.
func TestOperationsLeaveAFaultyNode(t *testing.T) {
	const transitDuration = 50 * time.Millisecond
	var rows []struct {
		Fault     string
		TimeoutMs map[string]int
	}
	requireSuccess(json.Unmarshal(requireValue(os.ReadFile("testdata/failover.json")), &rows))
	for _, row := range rows {
		for operation, timeoutMs := range row.TimeoutMs {
			t.Run(row.Fault+"/"+operation, func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					network := memnet.New(memnet.Conditions{Latency: time.Millisecond})
					first, second := startScriptedNode(t, network.GetHost("127.0.0.1"), row.Fault), startScriptedNode(t, network.GetHost("127.0.0.2"), "")
					runFailoverOperation(t, operation, client.Options{
						ServerURL: "http://127.0.0.1", FallbackURLs: []string{"http://127.0.0.2"}, Token: client.NewStaticToken("token"),
						DeviceID: "laptop", Dial: network.GetHost("device").Dial, Clock: clock.NewRuntime(),
					}, func() { first.beginFault(); synctest.Wait() })
					select {
					case <-second.served:
					case <-time.After(time.Duration(timeoutMs)*time.Millisecond + transitDuration):
						t.Errorf("the second node has served nothing after %d ms", timeoutMs)
					}
				})
			})
		}
	}
}
