package keyring

import (
	"cmp"
	"time"

	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
)

// The rotation policy decides cost and availability. No value here affects valid_until.
// journal/decisions/keys/key-rotation.md has the measurements behind them.
const (
	// rotationLead is the least time from a planned rotation to the valid_until that forces it.
	// P5: less switchMargin, it covers a link that takes 4.5 s to fail over to a relay.
	rotationLead = 5 * time.Second
	// switchMargin is how long before valid_until a sender switches without delivery reports.
	switchMargin = 250 * time.Millisecond
	// deliveryTimeout is the time that a pending key gets to reach all members.
	deliveryTimeout = rotationLead - switchMargin
	// resendTimeout is the time that a repeated pending key gets: a round trip of 1 s, and the servers' batching.
	resendTimeout = 2 * time.Second
	// A rotation that starts earlier than rotationLead lets the server use up to maxSlack of the difference, in which
	// the bundles of many senders share one write to each peer. See journal/decisions/speed/delivery-cost.md.
	maxSlack = 500 * time.Millisecond

	// staleJitter spreads the rotations that a silent origin forces. They start when its confirmation
	// is 7 to 9 s old, which is past limits.KeyFreshness, so the new generation excludes it.
	staleJitter = 2 * time.Second

	// A large call rotates between rotationLead and rotationLead + wideJitter before valid_until. A
	// generation younger than rotationPeriod waits longer, down to narrowJitter, which bounds the
	// traffic under constant churn.
	wideJitter     = 5 * time.Second
	narrowJitter   = time.Second
	rotationPeriod = 9 * time.Second

	// A call is draining once drainCount holders of a generation, and a tenth of the roster's size, have left. It
	// then delays its rotation until no holder has left for limits.DrainQuietTime, or until drainLead before
	// valid_until, because the next leave would freeze an earlier generation at once. The delay saves each device
	// one key for each sender. That is too little in a call of up to maxSmallCallSize senders, which keeps the
	// whole rotationLead.
	drainCount  = 100
	drainLead   = 2750 * time.Millisecond
	drainJitter = 500 * time.Millisecond

	// maxSmallCallSize is the largest roster that rotates as soon as a holder leaves.
	maxSmallCallSize = 128
	// In a small call, a generation lives for at least leaveCost × members × senders, where senders is at least
	// minLeaveSenderCount. A device that joins and leaves in a loop thus causes at most 2,000 key deliveries a
	// second, unless valid_until forces more.
	leaveCost           = 500 * time.Microsecond
	minLeaveSenderCount = 20
	// minRotationSpacing is the least lifetime of a generation that is replaced early because of a removal.
	minRotationSpacing = 250 * time.Millisecond
	// maxReportedCallSize is the largest roster that asks for urgent delivery reports on every rotation.
	maxReportedCallSize = 1024

	// Rotations that follow moderators' removals are at least deliveryCost × members × senders apart. senders is
	// at least minSenderCount, which protects the uplink of a single sender in a large call.
	deliveryCost        = 4 * time.Microsecond
	minSenderCount      = 100
	maxModerationJitter = 2 * time.Second

	// replacementSpacing is the least lifetime of a pending generation. A superseded generation stays in use for
	// at most limits.KeyValidity, so it has at most 7 successors meanwhile.
	replacementSpacing = 2 * time.Second

	// rotationStep is the ratchet step that freezes a generation. At most one step a second follows
	// for limits.KeyValidity, so no step is more than maxLookAhead ahead of any holder.
	rotationStep = 128
	maxLookAhead = 160

	// An extra keep-alive is due when a confirmation is keepAliveAge old, which a healthy path never
	// reaches, and then every keepAliveSpacing.
	keepAliveAge     = 5500 * time.Millisecond
	keepAliveSpacing = time.Second
)

// scaleJitter returns a fraction of span. The fraction is random, and fixed for each generation.
func (g *generation) scaleJitter(span time.Duration) time.Duration {
	return time.Duration(span.Microseconds()*int64(g.jitter)>>16) * time.Microsecond
}

// getRotationTime returns when to draw a new pending generation.
func (r *Ring) getRotationTime(now clock.Time) clock.Time {
	switch {
	case !r.getOwnOrigin().isFresh(now):
		// The own origin is stale, so a new generation would expire together with the old one, and no member could
		// be sent it.
		return Never
	case r.current == nil:
		return now
	case r.pending != nil && !r.canReplacePending(now):
		return Never
	}
	return r.getSuccessorTime()
}

// getSuccessorTime returns when the newest generation needs a successor.
func (r *Ring) getSuccessorTime() clock.Time {
	newest := cmp.Or(r.pending, r.current)
	at := newest.confirmedAt.Add(limits.KeyValidity - rotationLead - newest.scaleJitter(staleJitter))
	if newest.frozenUntil != Never {
		at = min(at, r.getBatchEndTime(newest))
	}
	spacing := r.countPairs(minSenderCount) * deliveryCost
	// A pending generation with urgent reports is about to become current. Its successor is drawn after that
	// switch.
	if newest.moderatedAt != 0 && (r.pending == nil || !newest.needsUrgentReports) {
		at = min(at, max(newest.moderatedAt.Add(newest.scaleJitter(min(spacing/2, maxModerationJitter))), newest.createdAt.Add(max(spacing, minRotationSpacing))))
	}
	if r.pending != nil {
		return max(at, newest.createdAt.Add(replacementSpacing))
	}
	if newest.frozenUntil != Never && r.GetMemberCount() <= maxSmallCallSize {
		at = min(at, newest.createdAt.Add(max(r.countPairs(minLeaveSenderCount)*leaveCost, minRotationSpacing)))
	}
	return min(at, r.getEarlyRotationTime())
}

// countPairs returns members × senders, the number of key deliveries if every sender rotates once. It counts at
// least leastSenderCount senders, and returns a Duration so that callers can multiply it by one.
func (r *roster) countPairs(leastSenderCount int) time.Duration {
	return time.Duration(r.GetMemberCount() * max(r.senderCount, leastSenderCount))
}

// getBatchEndTime returns when a frozen generation is replaced. Until then, further leaves share that one
// rotation.
func (r *roster) getBatchEndTime(frozen *generation) clock.Time {
	earliest := frozen.frozenUntil.Add(-rotationLead - frozen.scaleJitter(wideJitter))
	at := min(max(earliest, frozen.createdAt.Add(rotationPeriod)), frozen.frozenUntil.Add(-rotationLead-frozen.scaleJitter(narrowJitter)))
	if r.isDraining(frozen) {
		jitter := frozen.scaleJitter(drainJitter)
		at = min(max(at, frozen.lastDepartureAt.Add(limits.DrainQuietTime+jitter)), frozen.frozenUntil.Add(-drainLead-jitter))
	}
	return at
}

func (r *roster) isDraining(frozen *generation) bool {
	return r.senderCount > maxSmallCallSize && frozen.departedCount >= max(drainCount, r.GetMemberCount()/10)
}

// canReplacePending reports whether the current generation lasts until a replacement for the pending
// one is delivered, or at least as long as the pending one would.
func (r *Ring) canReplacePending(now clock.Time) bool {
	validUntil := r.current.getValidUntil()
	return validUntil >= r.pending.getValidUntil() || validUntil >= max(now, r.getSuccessorTime()).Add(rotationLead)
}

// getDeadlineSwitchTime returns the last moment to leave the current generation for a longer-lived one.
func (r *Ring) getDeadlineSwitchTime() clock.Time {
	if r.pending.getValidUntil() <= r.current.getValidUntil() {
		return Never
	}
	return r.current.getValidUntil().Add(-switchMargin)
}

// getSwitchTime returns when the pending generation becomes current.
func (r *Ring) getSwitchTime(now clock.Time) clock.Time {
	if r.pending == nil {
		return Never
	}
	at := r.getDeadlineSwitchTime()
	if now >= at {
		return now
	}
	if r.isLasting(r.pending, now) && r.isPendingDelivered() {
		return min(at, max(now, r.pending.installedAt))
	}
	// P5: a key that was lost with a connection, and then withheld from a stale origin, is sent before its timeouts apply.
	if r.isPendingOwed(r.current, now) {
		return at
	}
	at = min(at, r.getEarlySwitchTime(r.pending, now))
	if r.getOwnOrigin().isFresh(now) && !r.canReplacePending(now) {
		// The pending generation needs a successor, but the current one would expire before a replacement arrived.
		// So the pending one becomes current after deliveryTimeout, which gives its successor as long to arrive.
		// A repetition gets resendTimeout, or half of the time that is left for both.
		resentAt := r.pending.awaitedSince
		resendEndsAt := resentAt.Add(min(resendTimeout, r.pending.getValidUntil().Sub(resentAt)/2))
		at = min(at, max(r.getSuccessorTime(), r.pending.createdAt.Add(r.pending.slack+deliveryTimeout), resendEndsAt))
	}
	return at
}

// getKeepAliveTime returns when to send an extra keep-alive, whose reply has fresher confirmations. An origin that
// has been silent for limits.KeyValidity is ignored: its members hold no valid key, and the server reports its
// return unasked.
func (r *Ring) getKeepAliveTime(now clock.Time) clock.Time {
	at := Never
	if r.hasStaleJoiner {
		at = now
	}
	for index := range r.origins {
		if source := &r.origins[index]; source.memberCount > 0 && !source.isSilent && now < source.confirmedAt.Add(limits.KeyValidity) {
			at = min(at, source.confirmedAt.Add(keepAliveAge))
		}
	}
	return max(at, r.keepAliveAskedAt.Add(keepAliveSpacing))
}
