package link

import (
	"context"
	"net"
	"time"
)

// connectSpacing is the time between two connection attempts of one dial. TCP repeats a lost SYN only after 1 s,
// which would turn a network outage of just over 1 s into one of 2 s, after which an edge closes its devices'
// connections.
const connectSpacing = 200 * time.Millisecond

// connectSocket starts attempts until one of them ends, and returns its result. It cancels none earlier, so a slow path works too.
func (e *Endpoint) connectSocket(ctx context.Context, address string) (net.Conn, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type result struct {
		socket net.Conn
		err    error
	}
	results, ticker := make(chan result), time.NewTicker(connectSpacing)
	defer ticker.Stop()
	for {
		go func() {
			socket, err := e.options.Dial(ctx, "tcp", address)
			select {
			case results <- result{socket, err}:
			case <-ctx.Done():
				if err == nil {
					socket.Close()
				}
			}
		}()
		select {
		case first := <-results:
			return first.socket, first.err
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-ticker.C:
		}
	}
}
