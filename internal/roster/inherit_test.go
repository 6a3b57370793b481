package roster

import (
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func TestNewLeaderInheritsAnEntryThatOnlyPartialRenewalsCover(t *testing.T) {
	renewedAt := clock.Epoch
	confirmedAt := renewedAt.Add(limits.EntryTTL + 5*time.Second)
	for _, electionDuration := range []time.Duration{time.Second, limits.RosterFreshness} {
		roster, origin := newOrigin()
		entry := newEntryEvent(1, 0, 0)
		origin.ApplyEntry(entry, false)
		now := confirmedAt.Add(electionDuration)
		origin.Inherit(&pb.RoomOrigin{ConfirmedAtUs: int64(confirmedAt), RenewedAtUs: int64(renewedAt)}, map[event.MembershipID]bool{entry.MembershipID: false}, now)
		for ; now <= confirmedAt.Add(limits.RosterFreshness); now = now.Add(time.Second) {
			origin.Expire(now)
			if isShown, expected := roster.Len() == 1, now.Sub(confirmedAt) < limits.RosterFreshness; isShown != expected {
				t.Errorf("%v after the last partial renewal, the entry is shown: %t, expected %t", now.Sub(confirmedAt), isShown, expected)
			}
		}
	}
}

// P2: the edge does not know since when an absent entry has had no lease.
func TestNewLeaderRestartsNoTTLOfAnAbsentEntry(t *testing.T) {
	confirmedAt := clock.Epoch.Add(time.Minute)
	for name, test := range map[string]struct {
		isUnconfirmed, hasConfirmedAbsentEntry bool
		expectedTTL                            time.Duration
	}{
		"present":   {false, false, limits.EntryTTL},
		"unresumed": {true, false, limits.RosterFreshness},
		"overdue":   {false, true, limits.RosterFreshness},
	} {
		roster, origin := newOrigin()
		roster.HasNoLegacyServer = true
		entry := newEntryEvent(1, 0, 0)
		origin.ApplyEntry(entry, false)
		published := &pb.RoomOrigin{ConfirmedAtUs: int64(confirmedAt), RenewedAtUs: int64(clock.Epoch), HasConfirmedAbsentEntry: test.hasConfirmedAbsentEntry}
		origin.Inherit(published, map[event.MembershipID]bool{entry.MembershipID: test.isUnconfirmed}, confirmedAt)
		if ttl := origin.GetExpiryTime(origin.Find(entry.MembershipID)).Sub(confirmedAt); ttl != test.expectedTTL || roster.Len() != 1 {
			t.Errorf("%s: %d entries are shown for %v, expected 1 for %v", name, roster.Len(), ttl, test.expectedTTL)
		}
	}
}
