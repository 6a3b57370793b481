// Package roster derives a call's roster from call entries, renewals and the time. It is pure and
// not safe for concurrent use.
//
// An entry is live from its join to its leave. A live entry is shown once a renewal of its origin
// admits it, and hidden again when the origin expires or the room's state excludes it. Only a later
// renewal shows it again, so a backlog of events takes effect as a whole, and a join that is
// followed by its leave is never seen. The caller keeps a leave final: it does not pass on an entry
// whose leave it has stored.
package roster

import (
	"iter"
	"slices"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// Entry is a live membership. Callers do not change it.
type Entry struct {
	ID     event.MembershipID
	UserID string
	// Content is from the event with the highest revision. It is replaced, never changed.
	Content *pb.CallEntry
	EventID event.ID
	// ControlParents are those of that event.
	ControlParents [][]byte
	Origin         *Origin
	// Stage is set by SetStage.
	Stage Stage
	// ExcludedAt is zero, or since when the ExclusionRule has deferred an exclusion. That rule sets it, and an admission clears it.
	ExcludedAt clock.Time

	isShown bool
	// isPublished is set from the Change that added the entry to the Change that removed it.
	isPublished bool
	// isWithheld is set while a checkpoint says that the entry has left, but its leave is unfetched.
	isWithheld bool
	// isDirty is set while the entry is in Roster.dirtyEntries, and isUpdated if Content changed since.
	isDirty, isUpdated bool
	isUnconfirmed      bool
	isReviewed         bool
	// isSuspect is the last result of Roster.IsSuspect for a shown entry.
	isSuspect bool
	// isUnlisted is set while only devices are shown the entry. wasListed is IsListed as of the last TakeChanges.
	isUnlisted, wasListed bool
	hiddenReason          pb.LeaveReason
	// hiddenConfirmedAt is the last first-hand renewal that covered a hidden entry.
	hiddenConfirmedAt clock.Time
	// absentSince is zero unless the last renewal excepted the entry. It is then the last one that did not, or 1.
	absentSince clock.Time
	// forwardedAt is the latest second-hand renewal that covered the entry.
	forwardedAt clock.Time
	// lapsedAt is the last Origin.HideLapsed that named the entry.
	lapsedAt clock.Time
}

// NewEntry returns the entry of a join or an update, for Origin.AddEntries.
func NewEntry(live *event.Event) Entry {
	return Entry{ID: live.MembershipID, UserID: live.Body.Sender, Content: live.Body.GetCallEntry(), EventID: live.ID, ControlParents: live.Body.ControlParents}
}

// IsReviewed reports whether the entry is known to be neither excluded nor suspect. That holds from Origin.AddEntries until its
// next content, Roster.HideExcluded or its first Change.
func (e *Entry) IsReviewed() bool { return e.isReviewed }

// ListJoinParents returns the control parents of the entry's join, or nil unless its home server accepts binding removals.
func (e *Entry) ListJoinParents() [][]byte {
	switch {
	case !e.Content.AcceptsBindingRemovals:
		return nil
	case e.Content.Revision == 0:
		return e.ControlParents
	}
	return e.Content.JoinParents
}

// IsShown reports whether the entry is in the roster.
func (e *Entry) IsShown() bool { return e.isShown }

// IsListed reports whether the API shows the entry too.
func (e *Entry) IsListed() bool { return e.isShown && !e.isUnlisted }

// WasListed returns IsListed as of the last TakeChanges.
func (e *Entry) WasListed() bool { return e.wasListed }

// MarkListed sets WasListed of an entry that has had no Change, because the API has shown it by other means.
func (e *Entry) MarkListed() {
	e.wasListed = true
	e.Origin.roster.markDirty(e)
}

// IsUnconfirmed reports whether the confirmations of the entry's origin leave it out.
func (e *Entry) IsUnconfirmed() bool { return e.isUnconfirmed || e.isSuspect }

// IsPublished reports whether the last Change of the entry has added or updated it.
func (e *Entry) IsPublished() bool { return e.isPublished }

// IsWithheld reports whether the entry's origin has stated that it has left, by a checkpoint.
func (e *Entry) IsWithheld() bool { return e.isWithheld }

// GetHiddenReason returns why the entry was last hidden or removed, or UNSPECIFIED.
func (e *Entry) GetHiddenReason() pb.LeaveReason { return e.hiddenReason }

func (e *Entry) markUpdated() {
	if e.isPublished || e.wasListed {
		e.isUpdated = true
		e.Origin.roster.markDirty(e)
	}
}

// ExclusionRule returns why the room's resolved state excludes an entry, or UNSPECIFIED.
type ExclusionRule func(*Entry) pb.LeaveReason

// Roster is the call of one room.
type Roster struct {
	// IsSuspect is nil, or reports whether an event that cannot be checked yet may exclude an entry. That entry stays unconfirmed.
	IsSuspect func(*Entry) bool
	// ConfirmationLimit is zero, or the latest confirmation that devices may be told, since any member may have been excluded since.
	ConfirmationLimit clock.Time

	getExclusion ExclusionRule
	origins      []*Origin
	dirtyEntries []*Entry
	shownCount   int
	callCounter  *CallCounter
	digest       uint64
}

// New returns an empty roster.
func New(getExclusion ExclusionRule) *Roster { return &Roster{getExclusion: getExclusion} }

// AddOrigin returns the part of the roster that one more server writes.
func (r *Roster) AddOrigin(source *Source) *Origin {
	origin := &Origin{Source: source, roster: r}
	r.origins = append(r.origins, origin)
	return origin
}

// Len returns the number of shown entries.
func (r *Roster) Len() int { return r.shownCount }

// GetDigest returns the XOR of the shown entries' ID prefixes.
func (r *Roster) GetDigest() uint64 { return r.digest }

// ListEntries yields every live entry, shown or not, in no particular order.
func (r *Roster) ListEntries() iter.Seq[*Entry] {
	return func(yield func(*Entry) bool) {
		for _, origin := range r.origins {
			for _, entry := range origin.entries {
				if !yield(entry) {
					return
				}
			}
		}
	}
}

// ListPublished yields the live entries that TakeChanges has added.
func (r *Roster) ListPublished() iter.Seq[*Entry] {
	return func(yield func(*Entry) bool) {
		for entry := range r.ListEntries() {
			if entry.isPublished && !yield(entry) {
				return
			}
		}
	}
}

// HideExcluded applies the exclusion rule and IsSuspect to the shown entries, after the room's state changed.
func (r *Roster) HideExcluded() {
	for entry := range r.ListEntries() {
		entry.isReviewed = false
		if reason := r.getExclusion(entry); (entry.isShown || entry.isPublished) && reason != pb.LeaveReason_LEAVE_REASON_UNSPECIFIED {
			entry.Origin.hide(entry, reason)
		}
		r.updateSuspicion(entry)
	}
}

func (r *Roster) updateSuspicion(entry *Entry) {
	if entry.isShown && r.IsSuspect != nil && r.IsSuspect(entry) != entry.isSuspect {
		entry.isSuspect = !entry.isSuspect
		entry.markUpdated()
	}
}

// Change is the net effect on one entry since the previous TakeChanges.
type Change struct {
	Entry *Entry
	// IsUpdate distinguishes new content from a new member.
	IsUpdate bool
	// IsListingChange marks a change of Entry.IsListed.
	IsListingChange bool
	// LeaveReason is set for a removal, and ConfirmedAt is then the last renewal that covered it.
	LeaveReason pb.LeaveReason
	ConfirmedAt clock.Time
}

// IsRemoval reports whether the entry left the roster.
func (c Change) IsRemoval() bool { return c.LeaveReason != pb.LeaveReason_LEAVE_REASON_UNSPECIFIED }

// TakeChanges returns the changes since the previous call.
func (r *Roster) TakeChanges() []Change {
	changes := slices.Grow([]Change(nil), len(r.dirtyEntries))
	for _, entry := range r.dirtyEntries {
		change := Change{Entry: entry, IsListingChange: entry.IsListed() != entry.wasListed}
		switch {
		case entry.isShown && (!entry.isPublished || entry.isUpdated):
			change.IsUpdate = entry.isUpdated
			changes = append(changes, change)
		case !entry.isShown && entry.isPublished:
			change.LeaveReason, change.ConfirmedAt = entry.hiddenReason, entry.hiddenConfirmedAt
			changes = append(changes, change)
		}
		entry.isDirty, entry.isUpdated, entry.isReviewed, entry.wasListed, entry.isPublished = false, false, false, entry.IsListed(), entry.isShown
	}
	r.dirtyEntries = nil
	return changes
}

func (r *Roster) markDirty(entry *Entry) {
	if !entry.isDirty {
		entry.isDirty = true
		r.dirtyEntries = append(r.dirtyEntries, entry)
	}
}
