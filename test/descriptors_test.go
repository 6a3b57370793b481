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

func TestConnectionsStayBelowOpenFileLimit(t *testing.T) {
	t.Parallel()
	// Half of so low a limit is reserved.
	const openFileLimit, connectionLimit = "128", 64
	federation, err := cluster.New(cluster.Options{RootDirectory: t.TempDir(), Executable: executable, UsePlainHTTP: true, Servers: make([]cluster.ServerOptions, 1)})
	requireSuccess(t, err)
	t.Cleanup(func() { federation.Close() })
	server := federation.Servers[0]
	server.Command = slices.Concat([]string{"sh", "-c", "ulimit -n " + openFileLimit + ` && exec "$@"`, "sh"}, server.Command)
	superviseProcess(t, &server.Process)
	requireSuccess(t, federation.Prepare())
	requireSuccess(t, federation.Start(newStepContext(t)))
	federation.HTTPClient.CloseIdleConnections()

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
