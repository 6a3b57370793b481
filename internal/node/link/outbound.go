package link

import (
	"context"
	"errors"
	"io"
	"net"
	"time"
)

// A server reaches whatever one of its voters reaches (P8). See journal/decisions/failures/dials-through-voters.md.

// purposeOutbound starts with the size of a target as one byte, and the target. The acceptor answers with one byte once it has a socket
// to that target, and then copies bytes to and from it.
const purposeOutbound Purpose = "rollcall-node-outbound/1"

// maxTargetSize is what one byte can state.
const maxTargetSize = 255

// DialFunc opens a socket that outlives ctx.
type DialFunc func(ctx context.Context) (net.Conn, error)

// RaceDials returns the first socket of two. fallback starts when direct has failed or has taken tunnelDelay. If both fail, the error is that of direct.
func RaceDials(ctx context.Context, direct, fallback DialFunc) (net.Conn, error) {
	raceContext, endRace := context.WithCancel(ctx)
	defer endRace()
	delayContext, endDelay := context.WithCancel(raceContext)
	defer endDelay()
	result := make(chan net.Conn)
	go func() {
		var socket net.Conn
		if sleep(delayContext, tunnelDelay); raceContext.Err() == nil {
			if dialed, err := fallback(raceContext); err == nil {
				socket = dialed
				endRace()
			}
		}
		result <- socket
	}()
	socket, err := direct(raceContext)
	if err == nil {
		endRace()
	}
	endDelay()
	if other := <-result; other != nil && err != nil {
		return other, nil
	} else if other != nil {
		other.Close()
	}
	return socket, err
}

// DialOutbound returns a socket that the node at address has opened to target, as ServeOutbound resolves that. CloseSilentForwards applies to it.
func (e *Endpoint) DialOutbound(ctx context.Context, address, target string) (net.Conn, error) {
	if len(target) > maxTargetSize {
		return nil, errors.New("target has more than 255 bytes")
	}
	dialed, err := e.Dial(ctx, address, purposeOutbound)
	if err != nil {
		return nil, err
	}
	stop := context.AfterFunc(ctx, func() { dialed.Close() })
	if err = writeTarget(dialed, target); err == nil {
		_, err = io.ReadFull(WithTimeout(dialed, 2*handshakeTimeout), []byte{0})
	}
	if !stop() {
		return nil, ctx.Err()
	}
	if err = errors.Join(err, dialed.SetDeadline(time.Time{})); err != nil {
		dialed.Close()
		return nil, err
	}
	return e.trackForwarded(dialed, computeNodeLabel(address)), nil
}

// ServeOutbound answers DialOutbound until ctx ends. It closes a connection on which one direction has been silent for maxSilence.
func (e *Endpoint) ServeOutbound(ctx context.Context, dialTarget func(ctx context.Context, target string) (net.Conn, error), maxSilence time.Duration) {
	e.HandleConnections(ctx, purposeOutbound, func(accepted net.Conn) {
		target, err := readTarget(accepted)
		if err != nil {
			return
		}
		dialContext, cancel := context.WithTimeout(ctx, handshakeTimeout)
		defer cancel()
		if socket, err := dialTarget(dialContext, target); err == nil {
			_, _ = WithTimeout(accepted, handshakeTimeout).Write([]byte{0}) // A failure ends the splice too.
			Splice(ctx, accepted, socket, maxSilence)
		}
	})
}

func writeTarget(dialed net.Conn, target string) error {
	_, err := dialed.Write(append([]byte{byte(len(target))}, target...))
	return err
}

func readTarget(accepted net.Conn) (string, error) {
	timed, size := WithTimeout(accepted, handshakeTimeout), []byte{0}
	if _, err := io.ReadFull(timed, size); err != nil {
		return "", err
	}
	target := make([]byte, size[0])
	_, err := io.ReadFull(timed, target)
	return string(target), err
}
