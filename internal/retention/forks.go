package retention

import (
	"context"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/store"
)

// In a forked stream several events share a sequence number. A deletion is a range of those numbers, so it takes all of
// them. Before an erasure takes events of other membership records with it, their origin signs them again under new numbers.

// forkedEvent is one of the events that share a sequence number.
type forkedEvent struct {
	key          store.EventKey
	membershipID event.MembershipID
}

// deleteForked deletes the membership records of batch, which share the sequence numbers of forks, or else records them as kept.
func (s *sweep) deleteForked(ctx context.Context, room store.RoomHash, streams []event.Stream, batch Batch, forks [][]forkedEvent) error {
	isDeleted := map[event.MembershipID]bool{}
	for _, membership := range batch.Records {
		isDeleted[membership.ID] = true
	}
	isDisplaced, displacedIDs := map[store.EventKey]bool{}, map[event.MembershipID]bool{}
	for _, fork := range forks {
		if slices.ContainsFunc(fork, func(next forkedEvent) bool { return isDeleted[next.membershipID] }) {
			for _, next := range fork {
				if !isDeleted[next.membershipID] {
					isDisplaced[next.key], displacedIDs[next.membershipID] = true, true
					batch.DisplacedEvents = append(batch.DisplacedEvents, next.key)
				}
			}
		}
	}
	if len(isDisplaced) == 0 {
		return s.deleteBatch(ctx, batch)
	}
	// An expired membership record can wait for the others to expire.
	if !slices.ContainsFunc(batch.Records, func(membership *MembershipRecord) bool { return membership.IsErased }) {
		return nil
	}
	eventsByID := map[event.MembershipID][]*event.Event{}
	err := scanStreams(ctx, s.store, room, streams, func(scanned *event.Event) bool {
		if displacedIDs[scanned.MembershipID] {
			eventsByID[scanned.MembershipID] = append(eventsByID[scanned.MembershipID], scanned)
		}
		return true
	})
	if err != nil {
		return err
	}
	var originals []*event.Event
	isDeletable := true
	for _, events := range eventsByID {
		uncopied, hasEnded := listUncopied(events, isDisplaced)
		originals, isDeletable = append(originals, uncopied...), isDeletable && hasEnded && len(uncopied) == 0
	}
	if isDeletable {
		return s.deleteBatch(ctx, batch)
	}
	s.recordKept(batch.Records) // The next attempt finds the copies.
	if len(originals) == 0 {
		return nil
	}
	return s.engine.CopyEvents(ctx, batch.RoomID, originals)
}

// listUncopied returns the events of one membership record that must be signed again before its displaced events are deleted. Its
// leave comes first, so that no server shows the membership again. A membership record that has not ended needs its entries as they are.
func listUncopied(events []*event.Event, isDisplaced map[store.EventKey]bool) (uncopied []*event.Event, hasEnded bool) {
	leaveIndex := slices.IndexFunc(events, func(next *event.Event) bool { return next.Body.GetCallLeave() != nil })
	if leaveIndex < 0 {
		return nil, false
	}
	for _, original := range events {
		if isDisplaced[store.GetEventKey(original)] && !slices.ContainsFunc(events, func(other *event.Event) bool {
			return !isDisplaced[store.GetEventKey(other)] && isCopy(other, original)
		}) {
			uncopied = append(uncopied, original)
		}
	}
	if len(uncopied) == 0 {
		return nil, true
	}
	leave := events[leaveIndex]
	return append([]*event.Event{leave}, slices.DeleteFunc(uncopied, func(next *event.Event) bool { return next == leave })...), true
}

// isCopy compares two events of one membership.
func isCopy(a, b *event.Event) bool {
	return a.Body.CreatedAtMs == b.Body.CreatedAtMs &&
		proto.Equal(a.Body.GetCallEntry(), b.Body.GetCallEntry()) && proto.Equal(a.Body.GetCallLeave(), b.Body.GetCallLeave()) && proto.Equal(a.Body.GetCallGrant(), b.Body.GetCallGrant())
}
