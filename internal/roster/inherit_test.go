package roster

import (
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
)

func TestNewLeaderInheritsAnEntryThatOnlyPartialRenewalsCover(t *testing.T) {
	renewedAt := clock.Epoch
	confirmedAt := renewedAt.Add(limits.EntryTTL + 5*time.Second)
	for _, electionDuration := range []time.Duration{time.Second, limits.RosterFreshness} {
		roster, origin := newOrigin()
		entry := newEntryEvent(1, 0, 0)
		origin.ApplyEntry(entry, false)
		now := confirmedAt.Add(electionDuration)
		origin.Inherit(confirmedAt, renewedAt, map[event.MembershipID]bool{entry.MembershipID: false}, now)
		for ; now <= confirmedAt.Add(limits.RosterFreshness); now = now.Add(time.Second) {
			origin.Expire(now)
			if isShown, expected := roster.Len() == 1, now.Sub(confirmedAt) < limits.RosterFreshness; isShown != expected {
				t.Errorf("%v after the last partial renewal, the entry is shown: %t, expected %t", now.Sub(confirmedAt), isShown, expected)
			}
		}
	}
}
