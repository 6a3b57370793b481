package link

import (
	"context"
	"io"
	"net"
	"time"
)

// Raft's connections outlive a failover, but each edge needs a new connection to the new leader. A node therefore
// keeps a spare connection to every other node, so that its edge can link to any leader that the node could elect,
// even if new dials fail.

const (
	// purposeSpare is an idle connection, on which the dialer sends idleSignal until it sends claimSignal. The
	// other end echoes claimSignal, and from then on treats the connection as PurposeEdge.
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
		if err == nil {
			isTaken := offerSpare(ctx, spare, offers, ticker.C)
			if !isTaken {
				spare.Close()
			}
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

// claimSpare returns the spare connection to address, or nil unless it answers within connectSpacing. A connection
// that a network outage has stalled is slower than a new one.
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
	if err == nil {
		err = spare.SetDeadline(time.Time{})
	}
	if err != nil {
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
