package keyring

import (
	"time"

	"github.com/rollcall/rollcall/internal/platform/clock"
)

// A large call collects leaves until 5 s before valid_until, so its lockout is up to 14 s. Where a rotation is cheap, it
// starts at the first leave instead. See journal/decisions/keys/key-rotation.md.
const (
	// maxCheapPairCount bounds members × senders. senders counts as at least minCheapSenderCount, which protects a
	// sender's uplink.
	maxCheapPairCount   = 200_000
	minCheapSenderCount = 32
	// With few senders, a leaver is locked out within lockoutTarget even if reports wait for vanished devices, as they
	// nearly always do in a large call. That covers the delivery of the generation that was pending, and of its successor.
	lockoutTarget = 2 * deliveryTimeout
)

func (r *roster) isRotationCheap() bool {
	return r.GetMemberCount() > maxSmallCallSize && r.countPairs(minCheapSenderCount) <= maxCheapPairCount
}

func (r *roster) hasFewSenders() bool {
	return r.isRotationCheap() && r.senderCount <= maxSmallCallSize
}

// getEarlyRotationTime returns when a cheap call replaces its current generation after a leave, or Never. There must be no
// pending one.
func (r *Ring) getEarlyRotationTime() clock.Time {
	var lifetime time.Duration
	switch {
	case r.current.departedCount == 0 || !r.isRotationCheap() || r.isDraining(r.current):
		return Never
	case r.hasFewSenders():
		lifetime = deliveryTimeout
	default:
		lifetime = rotationPeriod
	}
	return r.current.createdAt.Add(lifetime)
}

// getEarlySwitchTime returns when a call of few senders switches to next without reports, or Never. next has then had as
// long to arrive as before a deadline. While an origin's confirmation is overdue, only the deadline applies (P5).
func (r *Ring) getEarlySwitchTime(next *generation, now clock.Time) clock.Time {
	if next == nil || !r.hasFewSenders() || !r.isLasting(next, now) || now >= min(r.current.confirmedAt, next.confirmedAt).Add(keepAliveAge) {
		return Never
	}
	at := Never
	if r.current.departedCount > 0 {
		at = r.current.firstDepartureAt.Add(lockoutTarget)
	}
	if next.departedCount > 0 {
		at = min(at, next.firstDepartureAt.Add(lockoutTarget-deliveryTimeout))
	}
	return max(at, max(next.createdAt, next.awaitedSince).Add(deliveryTimeout))
}

// isLasting reports whether a switch to next would not leave a successor less time than it has now, or than it needs.
func (s *sender) isLasting(next *generation, now clock.Time) bool {
	return next.getValidUntil() >= min(s.current.getValidUntil(), now.Add(rotationLead))
}

// findFreeSlot returns a generation slot that neither the current nor the interim generation has.
func (s *sender) findFreeSlot() (slot int) {
	for slot == s.current.generationSlot || s.interim != nil && slot == s.interim.generationSlot {
		slot++
	}
	return slot
}

// switchTo makes next current, and erases the older generations.
func (s *sender) switchTo(next *generation) {
	for _, older := range [...]*generation{s.current, s.interim} {
		if older != nil && older != next {
			*older = generation{}
		}
	}
	s.current, s.interim = next, nil
}
