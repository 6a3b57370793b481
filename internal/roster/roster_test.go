package roster

import (
	"crypto/ed25519"
	"encoding/binary"
	"maps"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func newOrigin() (*Roster, *Origin) {
	roster := New(func(*Entry) pb.LeaveReason { return pb.LeaveReason_LEAVE_REASON_UNSPECIFIED })
	return roster, roster.AddOrigin(&Source{Name: "a"})
}

func newEntryEvent(member, revision, variant byte) *event.Event {
	content := &pb.Event_CallEntry{CallEntry: &pb.CallEntry{Revision: uint64(revision)}}
	return &event.Event{ID: event.ID{variant, revision, member}, MembershipID: event.MembershipID{member}, Body: &pb.Event{Content: content}}
}

func TestOneOriginNeitherOverfillsTheRosterNorKeepsOthersOut(t *testing.T) {
	roster, own := newOrigin()
	flooder, other := roster.AddOrigin(&Source{Name: "m"}), roster.AddOrigin(&Source{Name: "b"})
	var memberCount uint64
	addEntries := func(origin *Origin, count int) {
		for range count {
			added := newEntryEvent(0, 0, 0)
			memberCount++
			binary.BigEndian.PutUint64(added.MembershipID[:], memberCount)
			origin.ApplyEntry(added, false)
		}
		origin.Follow(0)
	}
	addEntries(flooder, limits.MaxCallSize+1)
	addEntries(own, 10)
	addEntries(other, 20)
	roster.TakeChanges()
	addEntries(flooder, 1)
	if roster.Len() != limits.MaxCallSize || own.CountShown() != 10 || other.CountShown() != 20 || len(roster.dirtyEntries) > 0 {
		t.Errorf("%d entries are shown, %d and %d of the small origins; changed by a further entry: %t", roster.Len(), own.CountShown(), other.CountShown(), len(roster.dirtyEntries) > 0)
	}
}

func TestContentDoesNotDependOnTheOrderOfUpdates(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		small := rapid.ByteRange(1, 3)
		events := rapid.SliceOf(rapid.Custom(func(t *rapid.T) *event.Event {
			return newEntryEvent(small.Draw(t, "member"), small.Draw(t, "revision"), small.Draw(t, "variant"))
		})).Draw(t, "events")
		var results [2]map[event.MembershipID]event.ID
		for index := range results {
			_, origin := newOrigin()
			for _, applied := range rapid.Permutation(events).Draw(t, "order") {
				origin.ApplyEntry(applied, false)
			}
			results[index] = make(map[event.MembershipID]event.ID)
			for entry := range origin.ListEntries() {
				results[index][entry.ID] = entry.EventID
			}
		}
		if !maps.Equal(results[0], results[1]) {
			t.Fatalf("two orders give %v and %v", results[0], results[1])
		}
	})
}

func TestEntryEntersAndReturnsOnlyUnderAFreshRenewal(t *testing.T) {
	roster, origin := newOrigin()
	now := clock.Epoch
	renew := func(age time.Duration) {
		origin.Source.ConfirmedAt, origin.Source.RenewedAt = now.Add(-age), now.Add(-age)
		origin.Follow(now)
	}
	expectCount := func(step string, expected int) {
		t.Helper()
		if roster.Len() != expected {
			t.Fatalf("%s: the roster has %d members, expected %d", step, roster.Len(), expected)
		}
	}
	origin.ApplyEntry(newEntryEvent(1, 0, 0), false)
	for range 2 {
		renew(limits.RosterFreshness + time.Millisecond)
		expectCount("stale renewal", 0)
		renew(limits.RosterFreshness)
		expectCount("fresh renewal", 1)
		now = origin.GetConfirmedAt().Add(limits.EntryTTL)
		origin.Expire(now - 1)
		expectCount("just before the TTL ends", 1)
		origin.Expire(now)
		expectCount("at the end of the TTL", 0)
	}
}

func TestRemovalCarriesTheLastRenewalBeforeTheLeave(t *testing.T) {
	roster, origin := newOrigin()
	origin.ApplyEntry(newEntryEvent(1, 0, 0), false)
	origin.Source.ConfirmedAt = clock.Epoch
	origin.Follow(clock.Epoch)
	added := roster.TakeChanges()
	origin.Detach()
	origin.ApplyEntry(newEntryEvent(2, 0, 0), false)
	for member := range byte(2) {
		origin.ApplyLeave(event.MembershipID{member + 1}, pb.LeaveReason_LEAVE_REASON_HANG_UP)
	}
	origin.Source.ConfirmedAt += 1000
	origin.Follow(origin.Source.ConfirmedAt)
	expected := Change{Entry: added[0].Entry, IsListingChange: true, LeaveReason: pb.LeaveReason_LEAVE_REASON_HANG_UP, ConfirmedAt: clock.Epoch}
	if changes := roster.TakeChanges(); len(changes) != 1 || changes[0] != expected || roster.GetDigest() != 0 {
		t.Errorf("changes are %+v, expected only %+v", changes, expected)
	}
}

// P3: the first forwarder has the latest renewal, but has not applied it to its room yet.
func TestOldDateOfOneForwarderDoesNotCapTheOthers(t *testing.T) {
	renewal := SignRenewal("a", event.Incarnation{1}, 20*time.Second, ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)))
	issuedAt, now := clock.Epoch.Add(20*time.Second), clock.Epoch.Add(25*time.Second)
	var ledger Ledger
	ledger.CreditForwarded(renewal, clock.Epoch, now)
	if credited := ledger.CreditForwarded(renewal, issuedAt, now); credited != issuedAt {
		t.Errorf("the renewal is credited at %d, expected %d", credited, issuedAt)
	}
	if later := now.Add(time.Minute); ledger.CreditForwarded(renewal, later, later).Sub(now) > ledgerSlack {
		t.Error("a repeated renewal is credited long after its first arrival")
	}
}

func TestLedgerCreditsEachNumberOnce(t *testing.T) {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	lookup := func(string, uint32) []ed25519.PublicKey { return []ed25519.PublicKey{key.Public().(ed25519.PublicKey)} }
	first, later := SignRenewal("a", event.Incarnation{1}, 100*time.Second, key), SignRenewal("a", event.Incarnation{1}, 160*time.Second, key)
	var ledger Ledger
	ledger.RecordFirstHand(first, clock.Epoch)
	claimedAt := clock.Epoch.Add(time.Minute)
	if credited := ledger.CreditForwarded(first, claimedAt, claimedAt); credited.Sub(clock.Epoch) > ledgerSlack {
		t.Errorf("a repeated renewal is credited %v after its issue", credited.Sub(clock.Epoch))
	}
	if credited := ledger.CreditForwarded(later, claimedAt, claimedAt); credited != claimedAt || ledger.Latest != later || !VerifyRenewal(later, lookup) {
		t.Errorf("a later renewal is credited at %d, expected %d", credited, claimedAt)
	}
	if later.Number++; VerifyRenewal(later, lookup) {
		t.Error("a renewal with a raised number verifies")
	}
}

func TestReviewOfAnEntryEndsWithAChangeOfTheRoomState(t *testing.T) {
	members, entries := New(func(*Entry) pb.LeaveReason { return pb.LeaveReason_LEAVE_REASON_UNSPECIFIED }), []Entry{{Content: &pb.CallEntry{}}}
	members.AddOrigin(&Source{}).AddEntries(entries, true)
	wasReviewed := entries[0].IsReviewed()
	if members.HideExcluded(); !wasReviewed || entries[0].IsReviewed() {
		t.Errorf("IsReviewed is %v before HideExcluded and %v after it, expected true and false", wasReviewed, entries[0].IsReviewed())
	}
}
