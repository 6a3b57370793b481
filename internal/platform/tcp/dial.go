package tcp

import (
	"cmp"
	"context"
	"math/rand/v2"
	"net"
	"slices"
	"time"
)

// attemptDelay is the time between the connection attempts to one host's addresses (RFC 8305).
const attemptDelay = 250 * time.Millisecond

// Dial has the signature of net.Dialer.DialContext. network must be a TCP network. It resolves the host with
// DefaultResolver, and races its addresses. net.Dialer would give the first one half of the timeout.
func Dial(ctx context.Context, network, address string) (net.Conn, error) {
	dial := func(ctx context.Context, address string) (net.Conn, error) {
		return DialWith(ctx, &net.Dialer{KeepAlive: -1}, network, address)
	}
	host, port, err := net.SplitHostPort(address)
	if err != nil || host == "" {
		return dial(ctx, address)
	}
	addresses, err := LookupHost(ctx, host)
	if err != nil {
		return nil, &net.OpError{Op: "dial", Net: network, Err: err}
	}
	for index, ip := range addresses {
		addresses[index] = net.JoinHostPort(ip, port)
	}
	if len(addresses) == 1 {
		return dial(ctx, addresses[0])
	}
	// With a fixed order, an address that accepts connections and then hangs would get every dial.
	firstIndex := rand.IntN(len(addresses))
	socket, _, err := DialFirst(ctx, slices.Concat(addresses[firstIndex:], addresses[:firstIndex]), dial)
	return socket, err
}

// DialFirst dials addresses in their order, attemptDelay apart or as soon as an attempt fails. It returns the first
// connection and its address, or else the last failure and its address.
func DialFirst(ctx context.Context, addresses []string, dial func(ctx context.Context, address string) (net.Conn, error)) (net.Conn, string, error) {
	type attempt struct {
		socket  net.Conn
		address string
		err     error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var result attempt
	results := make(chan attempt, len(addresses))
	for runningCount := 0; runningCount > 0 || len(addresses) > 0 && ctx.Err() == nil; {
		var nextStart <-chan time.Time
		if len(addresses) > 0 && ctx.Err() == nil {
			go func(address string) {
				socket, err := dial(ctx, address)
				results <- attempt{socket, address, err}
			}(addresses[0])
			addresses, runningCount, nextStart = addresses[1:], runningCount+1, time.After(attemptDelay)
		}
		select {
		case <-nextStart:
		case ended := <-results:
			runningCount--
			if result.socket == nil {
				result = ended
			} else if ended.err == nil {
				_ = ended.socket.Close()
			}
			if ended.err == nil {
				cancel()
			}
		}
	}
	if result.socket == nil {
		result.err = cmp.Or(result.err, context.Cause(ctx))
	}
	return result.socket, result.address, result.err
}
