package roster

import (
	"cmp"
	"iter"
	"maps"
	"slices"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// Source is a server's stream of renewals, shared by all rosters. Advancing ConfirmedAt renews
// every Origin that follows it, so a renewal costs nothing per room or per device.
type Source struct {
	Name string
	// ConfirmedAt is the last renewal, and RenewedAt the last full one.
	ConfirmedAt, RenewedAt clock.Time
}

// Origin is one server's entries in one roster.
type Origin struct {
	Source *Source

	roster  *Roster
	entries map[event.MembershipID]*Entry
	// hidden is the entries that are not shown. It is nil when empty.
	hidden map[*Entry]struct{}
	// While isCovered, the renewals of Source from coveredAt on apply. Otherwise coveredAt is the last that did.
	isCovered bool
	coveredAt clock.Time
	// confirmedAt and renewedAt are the two dates of Source as of the last Detach.
	confirmedAt, renewedAt clock.Time
	// forwardedAt is the latest second-hand full renewal, and latestForwardedAt the greatest Entry.forwardedAt.
	forwardedAt, latestForwardedAt clock.Time
	// absences is nil unless the renewals except an entry. hasAppliedAbsences is set while an entry may be
	// unconfirmed or unlisted.
	absences           *Absences
	hasAppliedAbsences bool
	// entryDatesVersion changes whenever the result of ListEntryDates may gain or lose an entry, or a date.
	entryDatesVersion uint32
	// KeepsExclusions makes Follow return no entry that was excluded. The caller sets it if the renewal precedes a control
	// event of the origin, which may be a room join that has overtaken the entry's leave (P3).
	KeepsExclusions bool
}

// GetConfirmedAt returns the last first-hand renewal that confirmed the origin, which keys rely on.
func (o *Origin) GetConfirmedAt() clock.Time {
	if o.IsFollowing() {
		return o.Source.ConfirmedAt
	}
	return o.confirmedAt
}

// GetLimitedConfirmedAt returns what devices are told of GetConfirmedAt, which is at most Roster.ConfirmationLimit.
func (o *Origin) GetLimitedConfirmedAt() clock.Time {
	return min(o.GetConfirmedAt(), cmp.Or(o.roster.ConfirmationLimit, o.GetConfirmedAt()))
}

// GetRenewedAt returns the last full renewal, first-hand or second-hand. It covers every entry.
func (o *Origin) GetRenewedAt() clock.Time {
	if o.isCovered && o.Source.RenewedAt >= o.coveredAt {
		return max(o.Source.RenewedAt, o.forwardedAt)
	}
	return max(o.renewedAt, o.forwardedAt)
}

// GetEntryRenewedAt returns the last renewal that covered entry, from which its TTL counts. P2: its lease was running then.
func (o *Origin) GetEntryRenewedAt(entry *Entry) clock.Time {
	coveredAt := o.GetCoveredAt()
	return max(o.GetRenewedAt(), entry.forwardedAt, min(cmp.Or(entry.absentSince, coveredAt), coveredAt))
}

// GetLatestRenewalTime returns the last renewal of any kind that was applied. The roster has every leave from before it.
func (o *Origin) GetLatestRenewalTime() clock.Time {
	return max(o.GetCoveredAt(), o.forwardedAt, o.latestForwardedAt)
}

// GetExpiryTime returns when a shown entry expires without another renewal, or zero before the first.
func (o *Origin) GetExpiryTime(entry *Entry) clock.Time {
	if renewedAt := o.GetEntryRenewedAt(entry); renewedAt > 0 {
		return renewedAt.Add(limits.EntryTTL)
	}
	return 0
}

// GetCoveredAt returns the last first-hand renewal, full or partial, that applied.
func (o *Origin) GetCoveredAt() clock.Time {
	if o.isCovered {
		return o.Source.ConfirmedAt
	}
	return o.coveredAt
}

// IsCovered reports whether the renewals of Source apply to the roster.
func (o *Origin) IsCovered() bool { return o.isCovered }

// IsFollowing reports whether they also advance GetConfirmedAt.
func (o *Origin) IsFollowing() bool { return o.isCovered && (o.absences == nil || !o.absences.IsHeld) }

// Find returns a live entry, or nil.
func (o *Origin) Find(id event.MembershipID) *Entry { return o.entries[id] }

// ListEntries yields the live entries in no particular order.
func (o *Origin) ListEntries() iter.Seq[*Entry] { return maps.Values(o.entries) }

// ListShownPrefixes returns the ID prefixes of the shown entries in no particular order.
func (o *Origin) ListShownPrefixes() (prefixes []uint64) {
	for _, entry := range o.entries {
		if entry.isShown {
			prefixes = append(prefixes, entry.ID.GetPrefix())
		}
	}
	return prefixes
}

// HasExcludedEntry reports whether Entry.WasExcluded holds for a live entry.
func (o *Origin) HasExcludedEntry() bool {
	for entry := range o.hidden {
		if entry.WasExcluded() {
			return true
		}
	}
	return false
}

// WasExcluded reports whether the entry has been hidden since the room's state excluded it.
func (e *Entry) WasExcluded() bool {
	return !e.isShown && (e.ExcludedAt != 0 || e.hiddenReason != pb.LeaveReason_LEAVE_REASON_UNSPECIFIED && e.hiddenReason != pb.LeaveReason_LEAVE_REASON_ENTRY_EXPIRED)
}

// CountEntries returns the number of live entries.
func (o *Origin) CountEntries() int { return len(o.entries) }

// CountShown returns the number of shown entries.
func (o *Origin) CountShown() int { return len(o.entries) - len(o.hidden) }

// AddEntries takes ownership of results of NewEntry, and adds them to an origin that has none. isReviewed is their Entry.IsReviewed.
func (o *Origin) AddEntries(entries []Entry, isReviewed bool) {
	if len(entries) == 0 {
		return
	}
	o.entries, o.hidden = make(map[event.MembershipID]*Entry, len(entries)), make(map[*Entry]struct{}, len(entries))
	o.roster.dirtyEntries = slices.Grow(o.roster.dirtyEntries, len(entries))
	for index := range entries {
		entry := &entries[index]
		entry.Origin, entry.isReviewed = o, isReviewed
		o.entries[entry.ID], o.hidden[entry] = entry, struct{}{}
	}
}

// ApplyEntry applies a join or an update, and reports whether the event is now the entry's content.
// isHistory marks an event from below a checkpoint, whose leave may be still to come.
func (o *Origin) ApplyEntry(applied *event.Event, isHistory bool) bool {
	content := applied.Body.GetCallEntry()
	entry := o.entries[applied.MembershipID]
	if entry == nil {
		entry = &Entry{ID: applied.MembershipID, UserID: applied.Body.Sender, Origin: o, isWithheld: isHistory}
		if o.entries == nil {
			o.entries = make(map[event.MembershipID]*Entry)
		}
		o.entries[entry.ID] = entry
		o.addHidden(entry)
	} else if cmp.Or(cmp.Compare(content.Revision, entry.Content.Revision), applied.ID.Compare(entry.EventID)) <= 0 {
		return false
	}
	entry.Content, entry.EventID, entry.ControlParents, entry.isReviewed = content, applied.ID, applied.Body.ControlParents, false
	entry.markUpdated()
	return true
}

// ApplyLeave removes an entry, if it is live.
func (o *Origin) ApplyLeave(id event.MembershipID, reason pb.LeaveReason) {
	if entry := o.entries[id]; entry != nil {
		o.hide(entry, reason)
		o.removeHidden(entry)
		delete(o.entries, id)
	}
}

// ApplyCheckpoint withholds every entry that the origin does not list as live.
func (o *Origin) ApplyCheckpoint(liveIDs map[event.MembershipID]bool) {
	for id, entry := range o.entries {
		entry.isWithheld = !liveIDs[id]
		if entry.isWithheld {
			o.hide(entry, pb.LeaveReason_LEAVE_REASON_ENTRY_EXPIRED)
		}
	}
}

// EndCheckpoint reports that the history below the checkpoint is complete. From then on the events
// alone decide, so a false checkpoint cannot split the roster for good.
func (o *Origin) EndCheckpoint() {
	for entry := range o.hidden {
		entry.isWithheld = false
	}
}

// Detach freezes the confirmation until the next Follow. The caller detaches before it applies a
// new event of the origin, and when the origin's events may have a gap or its renewals stop.
func (o *Origin) Detach() {
	o.confirmedAt, o.renewedAt, o.coveredAt, o.isCovered = o.GetConfirmedAt(), o.GetRenewedAt(), o.GetCoveredAt(), false
}

// Follow applies the latest renewal of Source, which must cover every live entry, and each later
// one. It does nothing, and returns false, unless that renewal is fresh.
func (o *Origin) Follow(now clock.Time) bool {
	if now.Sub(o.Source.ConfirmedAt) > limits.RosterFreshness {
		return false
	}
	o.cover()
	o.admit(func(entry *Entry) bool {
		return (!o.IsAbsent(entry) || o.absences.getAudience(entry) > AudienceNone) && (!o.KeepsExclusions || !entry.WasExcluded())
	})
	return true
}

// Extend applies the latest renewal of Source, which must cover every live entry, to the dates of a detached origin. It admits no
// entry, so that renewal may have any age.
func (o *Origin) Extend() {
	o.cover()
	o.Detach()
}

func (o *Origin) cover() {
	previousRenewalAt := o.GetCoveredAt()
	if !o.isCovered {
		o.isCovered, o.coveredAt = true, o.Source.ConfirmedAt
	}
	o.applyAbsences(previousRenewalAt)
}

// ApplyForwarded applies a second-hand renewal. renewedAt is the forwarder's GetRenewedAt, and entryRenewedAt has its
// GetEntryRenewedAt for the ID prefix of each entry that it shows.
func (o *Origin) ApplyForwarded(renewedAt clock.Time, entryRenewedAt map[uint64]clock.Time, now clock.Time) {
	o.forwardedAt = max(o.forwardedAt, renewedAt)
	for _, entry := range o.entries {
		entry.forwardedAt = max(entry.forwardedAt, entryRenewedAt[entry.ID.GetPrefix()])
		o.latestForwardedAt = max(o.latestForwardedAt, entry.forwardedAt)
	}
	o.entryDatesVersion++
	o.admit(func(entry *Entry) bool {
		forwardedAt, isShown := entryRenewedAt[entry.ID.GetPrefix()]
		return isShown && (entry.lapsedAt == 0 || forwardedAt > entry.lapsedAt) && now.Sub(forwardedAt) < limits.EntryTTL
	})
}

// Expire hides the entries whose TTL has ended.
func (o *Origin) Expire(now clock.Time) {
	if o.CountShown() == 0 || now.Sub(o.GetRenewedAt()) < limits.EntryTTL {
		return
	}
	if now.Sub(o.GetCoveredAt()) >= limits.EntryTTL {
		o.Detach()
	}
	for _, entry := range o.entries {
		if now.Sub(o.GetEntryRenewedAt(entry)) >= limits.EntryTTL {
			o.hide(entry, pb.LeaveReason_LEAVE_REASON_ENTRY_EXPIRED)
		}
	}
}

// ExpireEarly hides every entry before its TTL has ended. A later renewal shows it again.
func (o *Origin) ExpireEarly() {
	o.Detach()
	for _, entry := range o.entries {
		o.hide(entry, pb.LeaveReason_LEAVE_REASON_ENTRY_EXPIRED)
	}
}

func (o *Origin) admit(isCovered func(*Entry) bool) {
	for entry := range o.hidden {
		if !entry.isWithheld && isCovered(entry) && o.roster.getExclusion(entry) == pb.LeaveReason_LEAVE_REASON_UNSPECIFIED {
			hasCapacity := o.roster.shownCount < limits.MaxCallSize || o.evictFromLargerOrigin()
			if !hasCapacity {
				return
			}
			o.removeHidden(entry)
			entry.ExcludedAt = 0
			o.setShown(entry, true, 1)
		}
	}
}

// evictFromLargerOrigin hides one entry of the largest other origin, if that is larger than o will be.
// Devices refuse a roster above limits.MaxCallSize, and an origin that fills one must keep nobody out.
// The first origin is the local server, which enforces its own limit.
func (o *Origin) evictFromLargerOrigin() bool {
	largest := o
	for _, candidate := range o.roster.origins[1:] {
		if candidate.CountShown() > max(largest.CountShown(), o.CountShown()+1) {
			largest = candidate
		}
	}
	if largest == o {
		return false
	}
	for _, entry := range largest.entries {
		if entry.isShown {
			largest.hide(entry, pb.LeaveReason_LEAVE_REASON_ENTRY_EXPIRED)
			break
		}
	}
	return true
}

func (o *Origin) hide(entry *Entry, reason pb.LeaveReason) {
	// A final reason replaces an expiry that has not been reported yet.
	if entry.isShown || reason != pb.LeaveReason_LEAVE_REASON_ENTRY_EXPIRED {
		entry.hiddenReason = reason
	}
	if entry.isShown {
		if !entry.IsUnconfirmed() {
			entry.hiddenConfirmedAt = o.GetLimitedConfirmedAt()
		}
		o.addHidden(entry)
		o.setShown(entry, false, -1)
	}
}

func (o *Origin) setShown(entry *Entry, isShown bool, countChange int) {
	entry.isShown = isShown
	o.roster.updateSuspicion(entry)
	o.roster.addShownCount(countChange)
	o.roster.digest ^= entry.ID.GetPrefix()
	o.roster.markDirty(entry)
}

func (o *Origin) addHidden(entry *Entry) {
	if o.hidden == nil {
		o.hidden = make(map[*Entry]struct{})
	}
	o.hidden[entry] = struct{}{}
}

func (o *Origin) removeHidden(entry *Entry) {
	delete(o.hidden, entry)
	if len(o.hidden) == 0 {
		o.hidden = nil
	}
}
