package roster

import (
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// P2, P6: after any renewals, a new leader expires each shown entry when the previous one would have. The dates are
// published only when their version changes, as the core does.
func TestInheritMovesNoExpiry(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const entryCount = 4
		addEntries := func() *Origin {
			_, origin := newOrigin()
			for member := range byte(entryCount) {
				origin.ApplyEntry(newEntryEvent(member+1, 0, 0), false)
			}
			return origin
		}
		origin, now := addEntries(), clock.Epoch
		var entryDates []*pb.EntryDates
		var publishedVersion uint32
		for range rapid.IntRange(1, 20).Draw(t, "stepCount") {
			now = now.Add(time.Duration(rapid.IntRange(1, 20).Draw(t, "seconds")) * time.Second)
			stated := &Absences{ByPrefix: map[uint64]Absence{}, IsHeld: rapid.Bool().Draw(t, "isHeld")}
			forwardedAt := map[uint64]clock.Time{}
			for member := range byte(entryCount) {
				prefix := event.MembershipID{member + 1}.GetPrefix()
				if absence := Absence(rapid.IntRange(0, 2).Draw(t, "absence")); absence != Present {
					stated.ByPrefix[prefix] = absence
				} else {
					forwardedAt[prefix] = now
				}
			}
			switch rapid.SampledFrom([]string{"full", "partial", "forwarded", "silence"}).Draw(t, "renewal") {
			case "full":
				origin.SetAbsences(nil)
				origin.Source.ConfirmedAt, origin.Source.RenewedAt = now, now
				origin.Follow(now)
			case "partial":
				origin.SetAbsences(DecodeAbsences(stated.Encode()))
				origin.Source.ConfirmedAt = now
				origin.Follow(now)
			case "forwarded":
				origin.Detach()
				origin.ApplyForwarded(origin.GetRenewedAt(), forwardedAt, now)
			}
			origin.Expire(now)
			if version := origin.GetEntryDatesVersion(); version != publishedVersion {
				publishedVersion, entryDates = version, origin.ListEntryDates()
			}
		}
		isUnconfirmedByID := map[event.MembershipID]bool{}
		for entry := range origin.ListEntries() {
			if entry.IsShown() {
				isUnconfirmedByID[entry.ID] = entry.IsUnconfirmed()
			}
		}
		inherited := addEntries()
		inherited.Inherit(&pb.RoomOrigin{
			ConfirmedAtUs: int64(origin.GetConfirmedAt()), RenewedAtUs: int64(origin.GetRenewedAt()), CoveredAtUs: int64(origin.GetCoveredAt()), EntryDates: entryDates,
		}, isUnconfirmedByID, now)
		for entry := range origin.ListEntries() {
			copied := inherited.Find(entry.ID)
			if copied.IsShown() != entry.IsShown() {
				t.Fatalf("entry %v: IsShown is %t, expected %t", entry.ID, copied.IsShown(), entry.IsShown())
			}
			if expiryTime, expected := inherited.GetExpiryTime(copied), origin.GetExpiryTime(entry); entry.IsShown() && expiryTime != expected {
				t.Fatalf("entry %v expires after %v, expected %v", entry.ID, expiryTime.Sub(now), expected.Sub(now))
			}
		}
	})
}
