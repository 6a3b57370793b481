package edge

import (
	"time"

	"github.com/rollcall/rollcall/internal/budget"
	"github.com/rollcall/rollcall/internal/platform/clock"
)

// unmuteSpacing bounds how often the keys of one membership travel like a joiner's, because an Update passes no admission control.
const unmuteSpacing = 10 * time.Second

// unmuteState is the part of a member that follows its change from a listener to a sender.
type unmuteState struct {
	// isFirstKeyAwaited is set from that change to the next bundle, whose time is firstKeyAt.
	isFirstKeyAwaited bool
	firstKeyAt        clock.Time
}

func (u *unmuteState) recordUnmute(now clock.Time) {
	u.isFirstKeyAwaited = u.firstKeyAt == 0 || now.Sub(u.firstKeyAt) >= unmuteSpacing
}

// setSender follows a change of the device's own entry. A new sender is told at once, because it draws its key on that write.
func (o *outbox) setSender(isSender bool, now clock.Time) {
	isNewSender := isSender && !o.isSender
	if o.isSender = isSender; !isNewSender {
		return
	}
	if o.followsSummary() {
		o.setFollowsSummary(false)
		o.version, o.isResuming = 0, false
	}
	o.needsAllConfirmations = true
	o.writeBy(now, budget.Key, now)
}

// recordBundle reports whether a bundle that arrives now belongs to an unmute.
func (u *unmuteState) recordBundle(now clock.Time) (isUnmuting bool) {
	if u.isFirstKeyAwaited {
		u.isFirstKeyAwaited, u.firstKeyAt = false, now
	}
	return u.firstKeyAt != 0 && now.Sub(u.firstKeyAt) < joinDuration
}
