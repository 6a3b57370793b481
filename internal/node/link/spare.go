package link

import (
	"context"
	"io"
	"net"
	"time"
)

// Raft's connections outlive a failover, while each edge needs a new one. A node therefore keeps a spare connection to every
// other, so that an edge can link to whichever leader its node could elect, even if no dial succeeds any more.

const (
	// purposeSpare carries idleSignal until the dialer sends claimSignal. The other end repeats that, and treats the rest as PurposeEdge.
	purposeSpare Purpose = "rollcall-node-spare/1"

	idleSignal, claimSignal byte = 0, 1

	spareInterval = time.Second
	// spareTimeout closes an accepted spare whose dialer is gone.
	spareTimeout = 10 * spareInterval
)

// KeepSpare has a connection ready for the next Dial of address with PurposeEdge, until ctx ends.
func (e *Endpoint) KeepSpare(ctx context.Context, address string) {
	offers := make(chan net.Conn)
	e.spares.Store(address, offers)
	ticker := time.NewTicker(spareInterval)
	defer ticker.Stop()
	for ctx.Err() == nil {
		spare, err := e.Dial(ctx, address, purposeSpare)
		if err == nil && !offerSpare(ctx, spare, offers, ticker.C) {
			spare.Close()
		}
		select {
		case <-ticker.C:
		case <-ctx.Done():
		}
	}
}

// offerSpare reports whether a reader of offers took spare before it failed or ctx ended.
func offerSpare(ctx context.Context, spare net.Conn, offers chan<- net.Conn, ticks <-chan time.Time) bool {
	for {
		select {
		case offers <- spare:
			return true
		case <-ctx.Done():
			return false
		case <-ticks:
			_, err := WithTimeout(spare, spareInterval).Write([]byte{idleSignal})
			if err != nil {
				return false
			}
		}
	}
}

// claimSpare returns nil unless a spare answers within connectSpacing. One that a cut has stalled is slower than a new connection.
func (e *Endpoint) claimSpare(address string) (spare net.Conn) {
	stored, _ := e.spares.Load(address)
	offers, _ := stored.(chan net.Conn)
	select {
	case spare = <-offers:
	default:
		return nil
	}
	timed, signal := WithTimeout(spare, connectSpacing), []byte{claimSignal}
	_, err := timed.Write(signal)
	if err == nil {
		_, err = io.ReadFull(timed, signal)
	}
	if err != nil || spare.SetDeadline(time.Time{}) != nil {
		spare.Close()
		return nil
	}
	return spare
}

// awaitClaim reports whether the dialer claimed an accepted spare before it failed or ctx ended.
func awaitClaim(ctx context.Context, spare net.Conn) bool {
	defer context.AfterFunc(ctx, func() { spare.Close() })()
	timed, signal := WithTimeout(spare, spareTimeout), []byte{idleSignal}
	var err error
	for err == nil && signal[0] != claimSignal {
		_, err = io.ReadFull(timed, signal)
	}
	if err == nil {
		_, err = timed.Write(signal)
	}
	return err == nil && spare.SetDeadline(time.Time{}) == nil
}
