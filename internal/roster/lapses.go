package roster

import (
	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// HideLapsed hides the entries with prefixes from a detached origin. No forwarded renewal from before now shows them again.
func (o *Origin) HideLapsed(prefixes []uint64, now clock.Time) {
	isLapsed := make(map[uint64]bool, len(prefixes))
	for _, prefix := range prefixes {
		isLapsed[prefix] = true
	}
	for _, entry := range o.entries {
		if isLapsed[entry.ID.GetPrefix()] {
			entry.lapsedAt = now
			o.hide(entry, pb.LeaveReason_LEAVE_REASON_ENTRY_EXPIRED)
		}
	}
}
