package cluster

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"strconv"
)

// Reserved ports lie below the ephemeral range, which tuned hosts start as low as 16384, so
// that no outgoing connection takes the port of a server while that server restarts. They lie above
// 10080, the highest port that browsers and Node's fetch refuse to connect to.
const (
	minPort = 10_081
	maxPort = 16_383
)

// PortReservation keeps consecutive TCP ports from every other reservation on the machine, whether or
// not anything listens on them. Each lock is a UDP socket on the same port number, which does not
// conflict with the TCP listener and which the kernel releases when the process dies.
type PortReservation struct {
	// Port is the first of the ports.
	Port  int
	locks []net.PacketConn
}

// ReservePort returns a reservation of a TCP port that is free on host.
func ReservePort(host string) (*PortReservation, error) { return ReservePorts(host, 1) }

// ReservePorts returns a reservation of portCount consecutive TCP ports that are free on host.
func ReservePorts(host string, portCount int) (*PortReservation, error) {
	var err error
	candidateCount := maxPort - minPort + 2 - portCount
	start := rand.N(candidateCount)
	for offset := range candidateCount {
		reservation := &PortReservation{Port: minPort + (start+offset)%candidateCount}
		err = reservation.lockPorts(host, portCount)
		if err == nil {
			return reservation, nil
		}
		reservation.Close()
	}
	return nil, fmt.Errorf("no range of %d ports from %d to %d is free on host %q: %w", portCount, minPort, maxPort, host, err)
}

func (r *PortReservation) lockPorts(host string, portCount int) error {
	for offset := range portCount {
		address := joinHostPort(host, r.Port+offset)
		lock, err := net.ListenPacket("udp", address)
		if err != nil {
			return err
		}
		r.locks = append(r.locks, lock)
		listener, err := net.Listen("tcp", address)
		if err != nil {
			return err
		}
		listener.Close()
	}
	return nil
}

// Close ends the reservation.
func (r *PortReservation) Close() (err error) {
	for _, lock := range r.locks {
		err = errors.Join(err, lock.Close())
	}
	return err
}

func joinHostPort(host string, port int) string { return net.JoinHostPort(host, strconv.Itoa(port)) }
