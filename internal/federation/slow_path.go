package federation

import (
	"time"

	"github.com/rollcall/rollcall/internal/platform/clock"
)

// A link leaves a slow path for a prompt and much faster one. Only the arbiter measures, dials and decides, so both ends agree. The round trip
// includes queues, so a thin path is slow under load. See journal/decisions/failures/slow-paths.md. Everything here needs Network.mutex.

const (
	// promptRoundTrip is that of connected servers. A direct path below it replaces a relay. The gap to slowRoundTrip is hysteresis.
	promptRoundTrip = time.Second
	slowRoundTrip   = 1250 * time.Millisecond
	// longPeakLifetime is how long a delay keeps a link from being half of a faster path. A thin one would be slow with more load.
	longPeakLifetime = 20 * time.Second
	// maxTransferDelay is what the 3 KB more of a TLS handshake take at 120 kbit/s.
	maxTransferDelay = 200 * time.Millisecond
	// maxKeyLinkRoundTrip, without queues of the link's own, leaves the keys to the main link, which can take a relay.
	maxKeyLinkRoundTrip = 2 * time.Second

	// A thin path looks fast while it is idle, so a link does not return to a direct one for minPathHold. Each further move
	// multiplies that by pathHoldGain, unless the previous hold ended maxPathHold ago.
	minPathHold, maxPathHold = time.Minute, 16 * time.Minute
	pathHoldGain             = 4
	// pathHoldDivisor gives the part of a hold after which the link may leave its new path for being slow too.
	pathHoldDivisor = 6
	// alternativeDialInterval spaces the dials for a link that works, since their handshakes may cross its bottleneck.
	alternativeDialInterval = 5 * time.Second
)

// roundTripPeak is the longest sample, until that expires.
type roundTripPeak struct {
	value     time.Duration
	expiresAt clock.Time
}

func (p *roundTripPeak) addSample(roundTrip, lifetime time.Duration, now clock.Time) {
	if roundTrip >= p.getValue(now) {
		*p = roundTripPeak{roundTrip, now.Add(lifetime)}
	}
}

func (p *roundTripPeak) getValue(now clock.Time) time.Duration {
	if now >= p.expiresAt {
		return 0
	}
	return p.value
}

// pathChoice is the state of the choice between working paths to one peer.
type pathChoice struct {
	// slowSince is zero unless this server seeks a faster path.
	slowSince clock.Time
	// movedAt is when the link last left a slow path. holdDuration is zero before that.
	movedAt      clock.Time
	holdDuration time.Duration
	// roundTripAtDial is the link's when a relay was last dialled. It stands until nextRelayedDialAt, since a queue can end during the handshake.
	roundTripAtDial time.Duration
	// nextRelayedDialAt and nextDirectDialAt apply only while the link works.
	nextRelayedDialAt, nextDirectDialAt clock.Time
}

func isMuchFaster(roundTrip, otherRoundTrip time.Duration) bool {
	return 3*roundTrip < 2*otherRoundTrip
}

func (c *pathChoice) hasHeld(duration time.Duration, now clock.Time) bool {
	return c.holdDuration == 0 || now.Sub(c.movedAt) >= duration
}

// shouldLeave reports whether a link in state should move to a path with roundTrip. It relies only on answered probes: a path that
// has failed must begin no hold.
func (c *pathChoice) shouldLeave(state sessionState, roundTrip time.Duration, now clock.Time) bool {
	return state.peakRoundTrip >= slowRoundTrip && roundTrip < promptRoundTrip && isMuchFaster(roundTrip, state.peakRoundTrip) && c.hasHeld(c.holdDuration/pathHoldDivisor, now)
}

// leaveSlowPath reports whether candidate replaces the link in state for being slow, and then starts a hold.
func (c *pathChoice) leaveSlowPath(state sessionState, candidate *connection, now clock.Time) bool {
	if now < c.nextRelayedDialAt && candidate.relayName != "" {
		state.peakRoundTrip = max(state.peakRoundTrip, c.roundTripAtDial)
	}
	switch {
	case candidate.relayName == state.newest.relayName || candidate.transferDelay >= maxTransferDelay || !c.shouldLeave(state, candidate.roundTrip, now):
		return false
	case c.hasHeld(c.holdDuration+maxPathHold, now):
		c.holdDuration = minPathHold
	default:
		c.holdDuration = min(pathHoldGain*c.holdDuration, maxPathHold)
	}
	c.movedAt = now
	return true
}

// shouldLeaveRelay reports whether the link in state has a relay, and migrates to the direct connection candidate.
func (c *pathChoice) shouldLeaveRelay(state sessionState, candidate *connection, now clock.Time) bool {
	return state.newest.relayName != "" && candidate.relayName == "" &&
		candidate.roundTrip < max(promptRoundTrip, state.peakRoundTrip) && c.hasHeld(c.holdDuration, now)
}

// hasDirectPath reports whether the peer, whose link is in state, can be half of a relayed path. That has a connection of its own, so
// a direct path that answers its dials suffices, even if the link keeps its relay (P5).
func (c *pathChoice) hasDirectPath(state sessionState, now clock.Time) bool {
	return state.newest.relayName == "" || c.nextDirectDialAt != 0 && now < c.nextDirectDialAt.Add(alternativeDialInterval)
}

// getHopRoundTrip returns the round trip of the direct path as half of a relayed one. One that the link avoids counts as slow,
// so it replaces no working path.
func (state sessionState) getHopRoundTrip() time.Duration {
	if state.newest.relayName != "" {
		return max(state.offeredRoundTrip, slowRoundTrip)
	}
	return state.offeredRoundTrip
}

// updateSlowness reports whether this server seeks a faster path to p. It then keeps the link's round trip current.
func (n *Network) updateSlowness(p *peer, now clock.Time) bool {
	s, choice := p.getOpenSession(), &p.choice
	if s == nil || !n.isArbiterOf(p.name) || p.search.startsAt != 0 ||
		s.getState(now).pendingRoundTrip < slowRoundTrip || !choice.hasHeld(choice.holdDuration/pathHoldDivisor, now) {
		choice.slowSince = 0
		return false
	}
	if choice.slowSince == 0 {
		choice.slowSince = now
	}
	s.requestProbe(now)
	return true
}

// acceptsOffers is false for the answers to the first query, whose round trips may precede a delay that all paths share.
func (c *pathChoice) acceptsOffers(now clock.Time) bool {
	return c.slowSince != 0 && now.Sub(c.slowSince) >= relayQueryInterval
}

// selectFasterRelay returns the relay that the working link of p should dial now, or "".
func (p *peer) selectFasterRelay(state sessionState, now clock.Time) string {
	if !p.choice.acceptsOffers(now) || now < p.choice.nextRelayedDialAt {
		return ""
	}
	name := p.search.selectRelay(now, func(name string, offer relayOffer) bool {
		return name != state.newest.relayName && p.choice.shouldLeave(state, offer.roundTrip, now)
	})
	if name != "" {
		p.choice.nextRelayedDialAt, p.choice.roundTripAtDial = now.Add(alternativeDialInterval), state.peakRoundTrip
	}
	return name
}

// requestProbe makes the session measure its round trip, unless its last probe is recent.
func (s *session) requestProbe(now clock.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.window.requestProbe(now) {
		s.isHeartbeatDue = true
		wakeGoroutine(s.writable)
	}
}
