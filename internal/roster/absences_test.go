package roster

import (
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
)

// partialOrigin has two entries, and has had a full renewal at clock.Epoch.
type partialOrigin struct {
	*Origin
	present, absent *Entry
}

func newPartialOrigin() partialOrigin {
	_, origin := newOrigin()
	origin.ApplyEntry(newEntryEvent(1, 0, 0), false)
	origin.ApplyEntry(newEntryEvent(2, 0, 0), false)
	origin.Source.ConfirmedAt, origin.Source.RenewedAt = clock.Epoch, clock.Epoch
	origin.Follow(clock.Epoch)
	return partialOrigin{origin, origin.Find(event.MembershipID{1}), origin.Find(event.MembershipID{2})}
}

func (o partialOrigin) renewPartially(elapsed time.Duration, absence Absence, isHeld bool) {
	stated := &Absences{ByPrefix: map[uint64]Absence{o.absent.ID.GetPrefix(): absence}, IsHeld: isHeld}
	o.SetAbsences(DecodeAbsences(stated.Encode()))
	o.Source.ConfirmedAt = clock.Epoch.Add(elapsed)
	o.Follow(o.Source.ConfirmedAt)
	o.Expire(o.Source.ConfirmedAt)
}

func TestPartialRenewalConfirmsNoUnresumedEntry(t *testing.T) {
	for name, test := range map[string]struct {
		absence               Absence
		isHeld, isUnconfirmed bool
		expectedAdvance       time.Duration
	}{
		"overdue":   {Overdue, false, false, time.Second},
		"unresumed": {Unresumed, false, true, time.Second},
		"held":      {Unresumed, true, false, 0},
	} {
		o := newPartialOrigin()
		o.renewPartially(time.Second, test.absence, test.isHeld)
		if advance := o.GetConfirmedAt().Sub(clock.Epoch); advance != test.expectedAdvance || o.absent.IsUnconfirmed() != test.isUnconfirmed || o.present.IsUnconfirmed() {
			t.Errorf("%s: the confirmation advanced by %v and IsUnconfirmed is %t, expected %v and %t", name, advance, o.absent.IsUnconfirmed(), test.expectedAdvance, test.isUnconfirmed)
		}
		o.SetAbsences(nil)
		o.Follow(o.Source.ConfirmedAt)
		if o.absent.IsUnconfirmed() || o.GetConfirmedAt() != o.Source.ConfirmedAt {
			t.Errorf("%s: the entry is not confirmed after its return", name)
		}
	}
}

func TestPartialRenewalExtendsNoTTLOfAnAbsentEntry(t *testing.T) {
	o := newPartialOrigin()
	expectShown := func(step string, isPresentShown, isAbsentShown bool) {
		t.Helper()
		if o.present.IsShown() != isPresentShown || o.absent.IsShown() != isAbsentShown {
			t.Fatalf("%s: IsShown is %t and %t, expected %t and %t", step, o.present.IsShown(), o.absent.IsShown(), isPresentShown, isAbsentShown)
		}
	}
	o.renewPartially(time.Millisecond, Overdue, false)
	o.renewPartially(limits.EntryTTL-time.Millisecond, Overdue, false)
	expectShown("just before the TTL ends", true, true)
	o.renewPartially(limits.EntryTTL, Overdue, false)
	expectShown("at the end of the TTL", true, false)
	o.Expire(o.Source.ConfirmedAt.Add(limits.EntryTTL))
	expectShown("one TTL after the last renewal", false, false)
	o.renewPartially(2*time.Minute, Overdue, false)
	expectShown("under the next renewal", true, false)
	if o.GetRenewedAt() != clock.Epoch || !o.HasHiddenAbsentEntry() {
		t.Errorf("the date to forward has advanced by %v, and HasHiddenAbsentEntry is %t", o.GetRenewedAt().Sub(clock.Epoch), o.HasHiddenAbsentEntry())
	}
}

func TestPartialRenewalRestartsTheTTLOfOnlyTheEntriesThatItCovers(t *testing.T) {
	const elapsed = 20 * time.Second
	firstHand, secondHand := newPartialOrigin(), newPartialOrigin()
	firstHand.renewPartially(elapsed, Unresumed, false)
	entryRenewedAt := make(map[uint64]clock.Time)
	for entry := range firstHand.ListEntries() {
		entryRenewedAt[entry.ID.GetPrefix()] = firstHand.GetEntryRenewedAt(entry)
	}
	secondHand.Detach()
	secondHand.ApplyForwarded(firstHand.GetRenewedAt(), entryRenewedAt, clock.Epoch.Add(elapsed))
	for age := elapsed; age <= time.Minute; age += time.Second {
		for name, o := range map[string]partialOrigin{"first-hand": firstHand, "second-hand": secondHand} {
			o.Expire(clock.Epoch.Add(age))
			if o.present.IsShown() != (age < elapsed+limits.EntryTTL) || o.absent.IsShown() != (age < limits.EntryTTL) {
				t.Fatalf("%s: IsShown is %t for the covered entry and %t for the absent one, %v after the full renewal", name, o.present.IsShown(), o.absent.IsShown(), age)
			}
		}
	}
}
