package test

import (
	"errors"
	"net"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/bench/cluster"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// sendAdminRequest returns a connection that has sent a request with the admin token, which forbids its eviction.
func sendAdminRequest(t *testing.T, server *cluster.Server) net.Conn {
	t.Helper()
	connection, err := net.Dial("tcp", server.DeviceAddress)
	requireSuccess(t, err)
	t.Cleanup(func() { connection.Close() })
	_, err = connection.Write([]byte("HEAD /metrics HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer " + server.Secrets.AdminToken + "\r\n\r\n"))
	requireSuccess(t, err)
	return connection
}

func waitForResponse(connection net.Conn, timeout time.Duration) error {
	deadlineErr := connection.SetReadDeadline(time.Now().Add(timeout))
	_, err := connection.Read(make([]byte, 1))
	return errors.Join(deadlineErr, err)
}

// Half of so low a limit is reserved.
const openFileLimit, connectionLimit = "128", 64

func startWithOpenFileLimit(t *testing.T, nodeCount int) *cluster.Federation {
	options := cluster.ServerOptions{OtherNodes: make([]cluster.NodeOptions, nodeCount-1)}
	federation, err := cluster.New(cluster.Options{RootDirectory: t.TempDir(), Executable: executable, UsePlainHTTP: true, Servers: []cluster.ServerOptions{options}})
	requireSuccess(t, err)
	t.Cleanup(func() { federation.Close() })
	for _, node := range federation.ListLocalNodes() {
		node.Command = slices.Concat([]string{"sh", "-c", "ulimit -n " + openFileLimit + ` && exec "$@"`, "sh"}, node.Command)
		superviseProcess(t, &node.Process)
	}
	requireSuccess(t, federation.Prepare())
	requireSuccess(t, federation.Start(newStepContext(t)))
	federation.HTTPClient.CloseIdleConnections()
	return federation
}

func TestForwardedRequestsStayBelowOpenFileLimit(t *testing.T) {
	t.Parallel()
	federation := startWithOpenFileLimit(t, 3)
	for _, node := range federation.ListLocalNodes() {
		// The rest of connectionLimit is for connections whose close the node has not seen yet.
		for range connectionLimit - 4 {
			stream, err := node.NewAdminClient().WatchRosters(newStepContext(t), &pb.WatchRostersRequest{})
			requireSuccess(t, err)
			t.Cleanup(func() { stream.Close() })
			if !stream.Receive() {
				t.Fatalf("a watch on node %d failed: %v", node.NodeIndex, stream.Err())
			}
		}
	}
}

func TestFullNodeClosesAConnectionAtOnce(t *testing.T) {
	t.Parallel()
	node := startWithOpenFileLimit(t, 3).Servers[0]
	var err error
	for count := 0; err == nil && count <= connectionLimit; count++ {
		err = waitForResponse(sendAdminRequest(t, node), stepTimeout)
	}
	if err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("the first connection above the limit has error %v, expected a close", err)
	}
}

func TestConnectionsStayBelowOpenFileLimit(t *testing.T) {
	t.Parallel()
	server := startWithOpenFileLimit(t, 1).Servers[0]
	var accepted net.Conn
	for range connectionLimit {
		accepted = sendAdminRequest(t, server)
		requireSuccess(t, waitForResponse(accepted, stepTimeout))
	}
	queued := sendAdminRequest(t, server)
	if err := waitForResponse(queued, time.Second); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("connection %d: error = %v, expected no response", connectionLimit+1, err)
	}
	requireSuccess(t, accepted.Close())
	requireSuccess(t, waitForResponse(queued, stepTimeout))
	if log := readFile(t, server.LogPath); strings.Contains(log, "too many open files") {
		t.Error("the server ran out of file descriptors")
	}
}
