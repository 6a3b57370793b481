package roster

import (
	"cmp"
	"maps"
	"slices"

	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// Absence is why a membership holds no running lease, although its leave is not committed yet.
type Absence uint8

const (
	// Present means that the lease is running.
	Present Absence = iota
	// Overdue follows a stall. The origin knows that the membership has not left, so it stays confirmed.
	Overdue
	// Unresumed follows a start. The origin may have lost the leave, so the membership is unconfirmed.
	Unresumed
)

// Audience is who is shown the absent entries of an origin.
type Audience uint8

const (
	// AudienceUnchanged is for other servers' entries: no absent one is added, and Expire hides the others.
	AudienceUnchanged Audience = iota
	// AudienceNone hides them.
	AudienceNone
	// AudienceDevices shows them, but leaves them out of the API.
	AudienceDevices
	// AudienceAll shows and lists them.
	AudienceAll
)

// Absences is what an origin's partial renewals except in one room. It is immutable, and nil if nobody is absent.
type Absences struct {
	ByPrefix map[uint64]Absence
	// IsHeld stops the confirmation of the whole origin, instead of that of each unresumed entry.
	IsHeld bool
	// The fields below are local, and are not encoded. Unlisted has the prefixes that the API omits despite AudienceAll, and Hidden
	// those that have AudienceNone whatever Audience is.
	Audience         Audience
	Unlisted, Hidden map[uint64]bool
}

// DecodeAbsences accepts nil. It ignores prefixes beyond the number of entries that an origin can have.
func DecodeAbsences(encoded *pb.Absences) *Absences {
	overdue, unresumed := encoded.GetOverduePrefixes(), encoded.GetUnresumedPrefixes()
	if len(overdue)+len(unresumed) == 0 {
		return nil
	}
	decoded := &Absences{ByPrefix: make(map[uint64]Absence), IsHeld: encoded.IsHeld}
	for absence, prefixes := range [...][]uint64{Overdue: overdue, Unresumed: unresumed} {
		for _, prefix := range prefixes[:min(len(prefixes), 2*limits.MaxCallSize)] {
			decoded.ByPrefix[prefix] = Absence(absence)
		}
	}
	return decoded
}

// Encode returns nil for nil.
func (a *Absences) Encode() *pb.Absences {
	if a == nil {
		return nil
	}
	encoded := &pb.Absences{IsHeld: a.IsHeld}
	for _, prefix := range slices.Sorted(maps.Keys(a.ByPrefix)) {
		if a.ByPrefix[prefix] == Overdue {
			encoded.OverduePrefixes = append(encoded.OverduePrefixes, prefix)
		} else {
			encoded.UnresumedPrefixes = append(encoded.UnresumedPrefixes, prefix)
		}
	}
	return encoded
}

func (a *Absences) getAudience(entry *Entry) Audience {
	if a.Hidden[entry.ID.GetPrefix()] {
		return AudienceNone
	}
	return a.Audience
}

// GetAbsences returns the last value of SetAbsences.
func (o *Origin) GetAbsences() *Absences { return o.absences }

// SetAbsences reports whether absences is new. It has then detached the origin, since they belong to its next renewal.
func (o *Origin) SetAbsences(absences *Absences) bool {
	previous := o.absences
	if previous == absences || (previous != nil && absences != nil &&
		previous.IsHeld == absences.IsHeld && previous.Audience == absences.Audience &&
		maps.Equal(previous.ByPrefix, absences.ByPrefix) && maps.Equal(previous.Unlisted, absences.Unlisted) && maps.Equal(previous.Hidden, absences.Hidden)) {
		return false
	}
	o.Detach()
	o.absences = absences
	return true
}

// HasHiddenAbsentEntry reports whether an entry is hidden that may be so only because partial renewals except it.
func (o *Origin) HasHiddenAbsentEntry() bool {
	if o.absences == nil {
		return false
	}
	for entry := range o.hidden {
		if o.IsAbsent(entry) {
			return true
		}
	}
	return false
}

// ExpireUnresumed hides the unresumed entries whose last renewal precedes renewedBefore, and reports whether it has hidden any.
// The renewal that follows its resume shows such an entry again.
func (o *Origin) ExpireUnresumed(renewedBefore clock.Time) bool {
	shownCount := o.CountShown()
	for _, entry := range o.entries {
		if o.IsUnresumed(entry) && o.GetEntryRenewedAt(entry) < renewedBefore {
			o.hide(entry, pb.LeaveReason_LEAVE_REASON_ENTRY_EXPIRED)
		}
	}
	return o.CountShown() < shownCount
}

// HasAbsences reports whether any origin has an absent entry, on which servers may differ for a few seconds.
func (r *Roster) HasAbsences() bool {
	return slices.ContainsFunc(r.origins, func(o *Origin) bool { return o.absences != nil })
}

// IsAbsent reports whether GetAbsences names entry.
func (o *Origin) IsAbsent(entry *Entry) bool { return o.getAbsence(entry) != Present }

// IsUnresumed reports whether it names entry as Unresumed.
func (o *Origin) IsUnresumed(entry *Entry) bool { return o.getAbsence(entry) == Unresumed }

func (o *Origin) getAbsence(entry *Entry) Absence {
	if o.absences == nil {
		return Present
	}
	return o.absences.ByPrefix[entry.ID.GetPrefix()]
}

// applyAbsences applies the absences to the entries. It must precede the confirmation that they belong to.
func (o *Origin) applyAbsences(previousRenewalAt clock.Time) {
	if o.absences == nil && !o.hasAppliedAbsences {
		return
	}
	o.hasAppliedAbsences = o.absences != nil
	for _, entry := range o.entries {
		absence := o.getAbsence(entry)
		var absentSince clock.Time
		if absence != Present {
			absentSince = cmp.Or(entry.absentSince, previousRenewalAt, 1)
		}
		if absentSince != entry.absentSince {
			entry.absentSince = absentSince
			o.entryDatesVersion++
		}
		// A hold confirms nobody, so it need not make an entry unconfirmed.
		isUnconfirmed := absence == Unresumed && (entry.isUnconfirmed || !o.absences.IsHeld)
		isUnlisted := absence != Present && (o.absences.Audience == AudienceDevices || o.absences.Unlisted[entry.ID.GetPrefix()])
		if isUnconfirmed != entry.isUnconfirmed || isUnlisted != entry.isUnlisted {
			entry.isUnconfirmed, entry.isUnlisted = isUnconfirmed, isUnlisted
			entry.markUpdated()
		}
		if absence != Present && o.absences.getAudience(entry) == AudienceNone {
			o.hide(entry, pb.LeaveReason_LEAVE_REASON_ENTRY_EXPIRED)
		}
	}
}
