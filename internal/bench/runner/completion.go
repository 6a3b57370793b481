package runner

import (
	"context"
	"io"
	"net"
	"strconv"
	"time"
)

// A load host listens on its completion port until it has made its final comparison. A server host
// keeps its servers until the ports of all load hosts are closed. No data crosses these connections,
// and a host that was started again needs no earlier state to use them.

const (
	completionDialTimeout = 5 * time.Second
	// completionTimeout bounds the wait for the load hosts, from the end of the scenario.
	completionTimeout = 10 * time.Minute
)

// listenForCompletion opens this host's completion port. Closing the listener resets the
// connections that wait in its backlog, so it never accepts any.
func listenForCompletion(hosts *Hosts) (net.Listener, error) {
	return net.Listen("tcp", ":"+strconv.Itoa(hosts.getCompletionPort(hosts.Index)))
}

// waitForLoadHosts returns when every load host has finished or cannot be reached.
func waitForLoadHosts(ctx context.Context, hosts *Hosts) {
	ctx, cancel := context.WithTimeout(ctx, completionTimeout)
	defer cancel()
	dialer := net.Dialer{Timeout: completionDialTimeout}
	for _, host := range hosts.LoadHosts {
		connection, err := dialer.DialContext(ctx, "tcp", net.JoinHostPort(hosts.Names[host], strconv.Itoa(hosts.getCompletionPort(host))))
		if err != nil {
			continue
		}
		context.AfterFunc(ctx, func() { connection.Close() })
		_, _ = io.Copy(io.Discard, connection)
	}
}
