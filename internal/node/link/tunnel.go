package link

import (
	"cmp"
	"context"
	"io"
	"net"
	"slices"
	"sync"
	"time"
)

// Two nodes that both reach their leader keep their devices, so keys must pass between them even if their own path is cut.

const (
	// purposeTunnel starts with the size of an address as one byte, and the address. The acceptor then copies bytes to and from
	// a socket to that node, on which the dialer runs its own handshake.
	purposeTunnel Purpose = "rollcall-node-tunnel/1"
	// tunnelDelay is the head start of the direct dial.
	tunnelDelay = 400 * time.Millisecond
)

// SelectTunnel returns another of addresses than address for each dialCount in turn, or "" if there is none.
func SelectTunnel(addresses []string, address string, dialCount int) string {
	others := slices.DeleteFunc(slices.Clone(addresses), func(listed string) bool { return listed == address })
	if len(others) == 0 {
		return ""
	}
	return others[dialCount%len(others)]
}

// DialOrTunnel is Dial, but takes a path through the node at tunnelAddress if only that works. tunnelAddress may be empty.
// Such a connection would be lost with that third node, so it closes once the direct path works, and the caller dials again.
func (e *Endpoint) DialOrTunnel(ctx context.Context, address, tunnelAddress string, purpose Purpose) (net.Conn, error) {
	if tunnelAddress == "" {
		return e.Dial(ctx, address, purpose)
	}
	raceContext, endRace := context.WithCancel(ctx)
	defer endRace()
	var tunneled net.Conn
	var tunnel sync.WaitGroup
	tunnel.Go(func() {
		if sleep(raceContext, tunnelDelay) {
			if tunneled = e.dialTunnel(raceContext, address, tunnelAddress, purpose); tunneled != nil {
				endRace()
			}
		}
	})
	direct, err := e.Dial(raceContext, address, purpose)
	hasFailedAlone := err != nil && raceContext.Err() == nil
	if err == nil {
		endRace()
	}
	if tunnel.Wait(); tunneled == nil {
		return direct, err
	}
	if hasFailedAlone { // The node may have started since.
		retryContext, cancel := context.WithTimeout(ctx, tunnelDelay)
		defer cancel()
		direct, err = e.Dial(retryContext, address, purpose)
	}
	if err == nil {
		tunneled.Close()
		return direct, nil
	}
	return e.watchDirectPath(ctx, address, tunneled), nil
}

// sleep reports false if ctx ends first.
func sleep(ctx context.Context, duration time.Duration) bool {
	timer := time.NewTimer(duration)
	defer timer.Stop()
	select {
	case <-timer.C:
		return true
	case <-ctx.Done():
		return false
	}
}

// tunneledConnection ends its watch of the direct path when it is closed.
type tunneledConnection struct {
	net.Conn
	endWatch context.CancelFunc
}

func (c tunneledConnection) Close() error {
	c.endWatch()
	return c.Conn.Close()
}

// watchDirectPath closes tunneled when a dial of address succeeds, unless ctx ends first.
func (e *Endpoint) watchDirectPath(ctx context.Context, address string, tunneled net.Conn) net.Conn {
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		for sleep(ctx, spareInterval) {
			if probe, err := e.Dial(ctx, address, purposeSpare); err == nil {
				probe.Close()
				tunneled.Close()
				return
			}
		}
	}()
	return tunneledConnection{tunneled, cancel}
}

// dialTunnel returns nil after any failure.
func (e *Endpoint) dialTunnel(ctx context.Context, address, tunnelAddress string, purpose Purpose) net.Conn {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	tunnel, err := e.Dial(ctx, tunnelAddress, purposeTunnel)
	if err != nil {
		return nil
	}
	if err := writeTarget(tunnel, address); err != nil {
		tunnel.Close()
		return nil
	}
	dialed, _ := e.startClient(ctx, tunnel, address, purpose)
	return dialed
}

// ServeTunnels connects other nodes to those that listAddresses returns, until ctx ends.
func (e *Endpoint) ServeTunnels(ctx context.Context, listAddresses func() []string) {
	e.HandleConnections(ctx, purposeTunnel, func(accepted net.Conn) {
		address, err := readTarget(accepted)
		if err != nil || !slices.Contains(listAddresses(), address) {
			return
		}
		dialContext, cancel := context.WithTimeout(ctx, handshakeTimeout)
		defer cancel()
		if socket, err := e.connectSocket(dialContext, cmp.Or(e.options.AddressOverrides[address], address)); err == nil {
			Splice(ctx, accepted, socket, spareTimeout)
		}
	})
}

// Splice copies bytes between two connections until either fails or is silent for timeout, or ctx ends. It closes both.
func Splice(ctx context.Context, first, second net.Conn, timeout time.Duration) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer CloseWhenDone(ctx, first)()
	defer CloseWhenDone(ctx, second)()
	var copies sync.WaitGroup
	for _, ends := range [][2]net.Conn{{first, second}, {second, first}} {
		copies.Go(func() {
			_, _ = io.Copy(WithTimeout(ends[0], timeout), WithTimeout(ends[1], timeout)) // Both ends see the close.
			cancel()
		})
	}
	copies.Wait()
}
