package keyring

import (
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
)

var expiryMembers = []Member{
	{Handle: 1, Origin: 1, ID: event.MembershipID{1}, IsSender: true},
	{Handle: 2, Origin: 2, ID: event.MembershipID{2}, PublicKey: ComputePublicKey([32]byte{2})},
}

func newConfirmingUpdate(now clock.Time, members ...Member) Update {
	return Update{WrittenAt: now, Members: members, Confirmations: []Confirmation{{Origin: 1, ConfirmedAt: now}, {Origin: 2, ConfirmedAt: now}}}
}

func newRingWithDeliveredKey() *Ring {
	ring := New(Options{RunBatch: runInOrder, ID: expiryMembers[0].ID, PrivateKey: [32]byte{1}, FillRandom: func([]byte) {}})
	ring.ApplySnapshot(clock.Epoch, newConfirmingUpdate(clock.Epoch, expiryMembers...))
	ring.HandleReport(ring.Poll(clock.Epoch).Bundles[0].ReportID, []uint32{2}, nil)
	return ring
}

func TestConfirmedKeyIsRepeatedOnlyAfterAnOutageThatExpiredItsSender(t *testing.T) {
	for outage, expectedCount := range map[time.Duration]int{limits.EntryTTL - time.Second: 0, limits.EntryTTL: 1} {
		ring, now := newRingWithDeliveredKey(), clock.Epoch.Add(outage)
		ring.ApplyDelta(now, newConfirmingUpdate(now))
		if count := len(ring.Poll(now).Bundles); count != expectedCount {
			t.Errorf("%d bundles after an outage of %v, expected %d", count, outage, expectedCount)
		}
	}
}

// The home server confirms for uptime after a resume. If it was unready throughout, it has issued no renewal for 46 s.
func TestConfirmedKeyIsRepeatedAfterACrashLoopOfTheHomeServer(t *testing.T) {
	for uptime, expectedCount := range map[time.Duration]int{9 * time.Second: 1, 10 * time.Second: 0} {
		ring, now := newRingWithDeliveredKey(), clock.Epoch.Add(15*time.Second)
		ring.ApplySnapshot(now, newConfirmingUpdate(now, expiryMembers...))
		now = now.Add(uptime)
		ring.ApplyDelta(now, newConfirmingUpdate(now))
		now = now.Add(22 * time.Second)
		ring.ApplySnapshot(now, newConfirmingUpdate(now, expiryMembers...))
		if count := len(ring.Poll(now).Bundles); count != expectedCount {
			t.Errorf("%d bundles after an uptime of %v, expected %d", count, uptime, expectedCount)
		}
	}
}
