package federation

import (
	"context"
	"crypto/tls"
	"math/rand/v2"
	"time"

	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

const (
	// keyAnswerTimeout is the wait, beyond one round trip, from which a key link is suspect. The other end answers within 200 ms.
	keyAnswerTimeout = 400 * time.Millisecond
	// keyDialSpacing is the time between the dials of one round, unless the previous one has failed. The next dial takes the next
	// address, or the next node behind a load balancer.
	keyDialSpacing = 200 * time.Millisecond
	// minKeyRoundSize passes the peer's leader, which refuses, and two lost nodes.
	minKeyRoundSize = 4
	// The pause after a round of failed dials doubles up to maxKeyDialPause. The leader's link carries the keys meanwhile.
	minKeyDialPause = 250 * time.Millisecond
	maxKeyDialPause = 8 * time.Second
)

// keyDialer keeps this node's key link to one peer.
type keyDialer struct {
	name        string
	neededUntil clock.Time
	// link is nil or the latest link, which may be closing.
	link *keyLink
	// round ends the dials that have not finished, and is nil between rounds. remainingCount is the dials that it has not started.
	round                        context.Context
	cancelRound                  context.CancelFunc
	remainingCount, pendingCount int
	addressIndex                 int
	nextDialAt                   clock.Time
	pause                        time.Duration
}

// RequestLink keeps a key link to the server name up for a minute. It never blocks, and never calls AddLink itself.
func (k *KeyNetwork) RequestLink(name string) {
	now := k.network.options.Clock.Now()
	k.mutex.Lock()
	defer k.mutex.Unlock()
	dialer := k.dialers[name]
	if dialer == nil {
		dialer = &keyDialer{name: name, addressIndex: rand.IntN(1 << 16)}
		k.dialers[name] = dialer
	}
	dialer.neededUntil = now.Add(idleTimeout)
	k.startKeyDial(dialer, now)
}

// startKeyDial starts the next dial if it is due, because the peer has no link or a suspect one. It needs k.mutex.
func (k *KeyNetwork) startKeyDial(dialer *keyDialer, now clock.Time) {
	if dialer.link != nil && dialer.link.measureWait(now) < keyAnswerTimeout {
		dialer.endRound()
		return
	}
	addresses, err := k.network.listAddresses(dialer.name)
	if err != nil || k.ctx == nil || now < dialer.nextDialAt || now >= dialer.neededUntil {
		return
	}
	if dialer.round != nil && dialer.remainingCount == 0 {
		dialer.endRound()
	}
	if dialer.round == nil {
		dialer.round, dialer.cancelRound = context.WithCancel(k.ctx)
		dialer.remainingCount = max(len(addresses), minKeyRoundSize)
	}
	dialer.remainingCount--
	dialer.pendingCount++
	dialer.addressIndex++
	dialer.nextDialAt = now.Add(keyDialSpacing)
	if dialer.remainingCount == 0 {
		// The last dial has time for its three round trips.
		dialer.nextDialAt = now.Add(max(3*dialAnswerTimeout/2, dialer.pause))
	}
	round, addressIndex := dialer.round, dialer.addressIndex
	k.goroutines.Go(func() {
		err := k.dialKeyLink(round, dialer, addressIndex)
		k.mutex.Lock()
		defer k.mutex.Unlock()
		dialer.pendingCount--
		if err == nil || round != dialer.round {
			return
		}
		k.network.options.Logger.Debug("key link dial failed", "peer", dialer.name, "error", err)
		if now := k.network.options.Clock.Now(); dialer.remainingCount > 0 {
			dialer.nextDialAt = now
			k.startKeyDial(dialer, now)
		} else if dialer.pendingCount == 0 {
			dialer.nextDialAt = now.Add(max(dialer.pause, minKeyDialPause))
		}
	})
	if dialer.remainingCount == 0 {
		dialer.pause = min(max(2*dialer.pause, minKeyDialPause), maxKeyDialPause)
	}
}

func (d *keyDialer) endRound() {
	if d.round != nil {
		d.cancelRound()
		d.round = nil
	}
}

// dialKeyLink replaces the link of dialer, unless that has answered meanwhile. On a path that is only slow it has, since the
// handshake waits in the same queue.
func (k *KeyNetwork) dialKeyLink(round context.Context, dialer *keyDialer, addressIndex int) error {
	n := k.network
	ctx, cancel := context.WithTimeoutCause(round, handshakeTimeout, errHandshakeTimeout)
	defer cancel()
	socket, err := n.dialAddress(ctx, dialer.name, addressIndex)
	if err != nil {
		return err
	}
	guard := guardSocket(ctx, socket)
	defer guard.Close()
	c, err := n.startTLS(socket, tls.Client)
	if err == nil {
		err = n.runDialerHandshake(c, &pb.LinkHello{PeerName: dialer.name, Purpose: pb.LinkPurpose_LINK_PURPOSE_LINK})
	}
	if err == nil && c.roundTrip >= maxKeyLinkRoundTrip {
		return errSlowKeyLink
	}
	if err == nil {
		_, err = c.readVerdict()
	}
	if err != nil {
		return explainFailure(ctx, err)
	}
	k.mutex.Lock()
	defer k.mutex.Unlock()
	now, replaced := n.options.Clock.Now(), dialer.link
	if round != dialer.round || replaced != nil && replaced.measureWait(now) < keyAnswerTimeout {
		return errDuplicate
	}
	started, err := k.startLink(c, guard, dialer)
	if err != nil {
		return err
	}
	if replaced != nil {
		replaced.session.Close(errReplaced)
	}
	dialer.endRound()
	dialer.link, dialer.pause, dialer.nextDialAt = started, 0, now.Add(keyDialSpacing)
	return nil
}
