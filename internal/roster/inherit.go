package roster

import (
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// A failover moves no expiry. A leader publishes to its edges every date from which an entry's TTL counts, and the next
// leader continues from its own edge's copy. See journal/decisions/failures/deadlines-across-failovers.md.

// GetEntryDatesVersion returns a value that changes with the result of ListEntryDates.
func (o *Origin) GetEntryDatesVersion() uint32 { return o.entryDatesVersion }

// ListEntryDates returns the entries whose TTL counts from neither GetRenewedAt nor GetCoveredAt, grouped by their dates.
func (o *Origin) ListEntryDates() (groups []*pb.EntryDates) {
	if !o.hasAppliedAbsences && o.latestForwardedAt <= max(o.GetRenewedAt(), o.GetCoveredAt()) {
		return nil
	}
	groupByDates := make(map[[2]clock.Time]*pb.EntryDates)
	for _, entry := range o.entries {
		if entry.absentSince == 0 && entry.forwardedAt <= max(o.GetRenewedAt(), o.GetCoveredAt()) {
			continue
		}
		dates := [2]clock.Time{entry.absentSince, entry.forwardedAt}
		if groupByDates[dates] == nil {
			groupByDates[dates] = &pb.EntryDates{AbsentSinceUs: int64(entry.absentSince), ForwardedAtUs: int64(entry.forwardedAt)}
			groups = append(groups, groupByDates[dates])
		}
		groupByDates[dates].MembershipPrefixes = append(groupByDates[dates].MembershipPrefixes, entry.ID.GetPrefix())
	}
	return groups
}

// Inherit gives a detached origin the dates and the shown entries that it had under the server's previous leader.
func (o *Origin) Inherit(published *pb.RoomOrigin, isUnconfirmedByID map[event.MembershipID]bool, now clock.Time) {
	confirmedAt, coveredAt := clock.Time(published.ConfirmedAtUs), clock.Time(published.CoveredAtUs)
	o.confirmedAt, o.coveredAt, o.forwardedAt = max(o.confirmedAt, confirmedAt), max(o.coveredAt, coveredAt), max(o.forwardedAt, clock.Time(published.RenewedAtUs))
	datesByPrefix := make(map[uint64]*pb.EntryDates)
	for _, dates := range published.EntryDates {
		for _, prefix := range dates.MembershipPrefixes {
			datesByPrefix[prefix] = dates
		}
	}
	for _, entry := range o.entries {
		if dates := datesByPrefix[entry.ID.GetPrefix()]; dates != nil {
			entry.absentSince, entry.forwardedAt = clock.Time(dates.AbsentSinceUs), max(entry.forwardedAt, clock.Time(dates.ForwardedAtUs))
			o.latestForwardedAt = max(o.latestForwardedAt, entry.forwardedAt)
		}
	}
	o.hasAppliedAbsences = true
	o.entryDatesVersion++
	o.admit(func(entry *Entry) bool {
		isUnconfirmed, wasShown := isUnconfirmedByID[entry.ID]
		entry.isUnconfirmed = isUnconfirmed
		return wasShown && now.Sub(o.GetEntryRenewedAt(entry)) < limits.EntryTTL
	})
}
