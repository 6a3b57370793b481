package keyring

import (
	"cmp"
	"iter"
	"time"

	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
)

// missRetention is how long after its backoff an unanswered key request still shows a missing key. Frames that lack the key
// repeat the request by then, and a single forged frame does not.
const missRetention = 2 * time.Second

// MemberState is what the ring knows of the keys between its own membership and another.
type MemberState struct {
	Member
	// LacksKey is true for a sender without a key, or one whose recent frames needed another.
	LacksKey bool
	// IsUnsent is true if the own membership is a sender, and its newest generation has not been encrypted for the member.
	IsUnsent bool
	// ConfirmedAt is that of the member's origin, or zero.
	ConfirmedAt clock.Time
}

// IsFresh reports whether the member may be sent keys at now.
func (s MemberState) IsFresh(now clock.Time) bool {
	return now <= s.ConfirmedAt.Add(limits.KeyFreshness)
}

// ListMemberStates iterates over the roster of r, and changes nothing.
func ListMemberStates(r *Ring, now clock.Time) iter.Seq[MemberState] {
	return func(yield func(MemberState) bool) {
		newest := cmp.Or(r.pending, r.current)
		for slot := range r.members {
			listed := &r.members[slot]
			if listed.isPresent() && !yield(MemberState{
				Member: listed.Member, ConfirmedAt: r.origins[listed.originIndex].confirmedAt, IsUnsent: r.IsSender() && (newest == nil || !newest.isHeldBy(listed)),
				LacksKey: r.isKeyMissing(listed) || listed.requestCount > 0 && now < listed.requestableAt.Add(missRetention),
			}) {
				return
			}
		}
	}
}
