package cluster

import (
	"fmt"
	"math/rand/v2"
	"net"
	"strconv"
)

// Reserved ports lie below the ephemeral range, which tuned hosts start as low as 16384, so
// that no outgoing connection takes the port of a server while that server restarts.
const (
	minPort = 10_000
	maxPort = 16_383
)

// PortReservation keeps a TCP port from every other reservation on the machine, whether or not
// anything listens on it. The lock is a UDP socket on the same port number, which does not
// conflict with the TCP listener and which the kernel releases when the process dies.
type PortReservation struct {
	Port int
	lock net.PacketConn
}

// ReservePort returns a reservation of a TCP port that is free on host.
func ReservePort(host string) (*PortReservation, error) {
	const portCount = maxPort - minPort + 1
	var lastErr error
	start := rand.N(portCount)
	for offset := range portCount {
		port := minPort + (start+offset)%portCount
		address := joinHostPort(host, port)
		lock, err := net.ListenPacket("udp", address)
		if err != nil {
			lastErr = err
			continue
		}
		listener, err := net.Listen("tcp", address)
		if err != nil {
			lastErr = err
			lock.Close()
			continue
		}
		listener.Close()
		return &PortReservation{Port: port, lock: lock}, nil
	}
	return nil, fmt.Errorf("no port from %d to %d is free on host %q: %w", minPort, maxPort, host, lastErr)
}

// Close ends the reservation.
func (r *PortReservation) Close() error { return r.lock.Close() }

func joinHostPort(host string, port int) string { return net.JoinHostPort(host, strconv.Itoa(port)) }
