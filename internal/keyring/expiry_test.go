package keyring

import (
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/clock"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/limits"
)

func TestConfirmedKeyIsRepeatedOnlyAfterAnOutageThatExpiredItsSender(t *testing.T) {
	for outage, expectedCount := range map[time.Duration]int{limits.EntryTTL - time.Second: 0, limits.EntryTTL: 1} {
		newUpdate := func(now clock.Time, members ...Member) Update {
			return Update{WrittenAt: now, Members: members, Confirmations: []Confirmation{{Origin: 1, ConfirmedAt: now}, {Origin: 2, ConfirmedAt: now}}}
		}
		own := Member{Handle: 1, Origin: 1, ID: event.MembershipID{1}, IsSender: true}
		ring, now := New(Options{ID: own.ID, PrivateKey: [32]byte{1}, FillRandom: func([]byte) {}}), clock.Epoch
		ring.ApplySnapshot(now, newUpdate(now, own, Member{Handle: 2, Origin: 2, ID: event.MembershipID{2}, PublicKey: ComputePublicKey([32]byte{2})}))
		ring.HandleReport(ring.Poll(now).Bundles[0].ReportID, []uint32{2}, nil)
		now = now.Add(outage)
		ring.ApplyDelta(now, newUpdate(now))
		if count := len(ring.Poll(now).Bundles); count != expectedCount {
			t.Errorf("%d bundles after an outage of %v, expected %d", count, outage, expectedCount)
		}
	}
}
