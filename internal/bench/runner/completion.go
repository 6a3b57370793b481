package runner

import (
	"context"
	"io"
	"net"
	"time"
)

// A load host listens on its host port until it has made its final comparison. A server host
// keeps its servers until the ports of all load hosts are closed. No data crosses these connections,
// and a host that was started again needs no earlier state to use them. The checker of a split call
// accepts its parts on the same port, before time 0.

const (
	completionDialTimeout = 5 * time.Second
	// completionTimeout bounds the wait for the load hosts, from the end of the scenario.
	completionTimeout = 10 * time.Minute
)

// listenOnHostPort opens this host's port. Closing the listener resets the connections that wait in
// its backlog, so the coordinator never accepts any.
func listenOnHostPort(hosts *Hosts) (*net.TCPListener, error) {
	return net.ListenTCP("tcp", &net.TCPAddr{Port: hosts.getHostPort(hosts.Index)})
}

// waitForLoadHosts returns when every load host has finished or cannot be reached.
func waitForLoadHosts(ctx context.Context, hosts *Hosts) {
	ctx, cancel := context.WithTimeout(ctx, completionTimeout)
	defer cancel()
	dialer := net.Dialer{Timeout: completionDialTimeout}
	for _, host := range hosts.LoadHosts {
		connection, err := dialer.DialContext(ctx, "tcp", hosts.getHostAddress(host))
		if err != nil {
			continue
		}
		context.AfterFunc(ctx, func() { connection.Close() })
		_, _ = io.Copy(io.Discard, connection)
	}
}
