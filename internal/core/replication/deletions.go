package replication

import (
	"cmp"
	"slices"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/stream"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// Invariant: no deletion revives a member. A stay's events go together, and their sequence numbers become ranges of a
// stream.Deletion, in which no event is taken again. Only a stay that has ended gets a final range. One that may
// still be live gets a provisional range, which lasts until its origin is heard again. See journal/retention.md.

// DeletionChange is a position to store with its Deletion.
type DeletionChange struct {
	Position *stream.Position
	Added    []stream.Range
}

// IsAbsent reports whether nobody vouches for the entries of a remote origin. It states its marks again before its renewals show any.
func (o *Origin) IsAbsent() bool {
	return o != o.Room.Own && !o.hasStated && o.Entries.CountShown() == 0
}

// listLiveEvents returns the stored event of each live entry that isSelected accepts.
func (o *Origin) listLiveEvents(isSelected func(*event.Event) bool) (events []*event.Event) {
	for entry := range o.Entries.ListEntries() {
		// Only a failed store returns an invalid event.
		if live, err := event.Decode(o.Room.history.ReadLiveEntry(entry.ID)); err == nil && isSelected(live) {
			events = append(events, live)
		}
	}
	return events
}

// ListDeletedEntries returns the live entries in deletions. If the origin itself has made those, they have ended.
func (o *Origin) ListDeletedEntries(deletions ...*stream.Deletion) []*event.Event {
	byStream := make(map[event.Stream]*stream.Deletion, len(deletions))
	for _, deletion := range deletions {
		byStream[deletion.Stream] = deletion
	}
	return o.listLiveEvents(func(live *event.Event) bool { return byStream[live.Stream].Contains(live.Body.Sequence) })
}

// hasDeletionAfter reports whether this server cannot serve every event that follows cursor.
func (r *Room) hasDeletionAfter(cursor stream.Mark) bool {
	writer := r.FindOrigin(cursor.Stream.Origin)
	return writer != nil && writer.Streams.FindDeletion(cursor.Stream).HasRangeAfter(cursor.Complete)
}

// encodeDeletions returns all deletions of each origin that has one after a cursor. A reader needs them at once,
// because a stay can span streams.
func (r *Room) encodeDeletions(cursors map[string][]stream.Mark) (encoded []*pb.StreamDeletion) {
	for _, writer := range r.Origins {
		if !slices.ContainsFunc(cursors[writer.Peer.Name], r.hasDeletionAfter) {
			continue
		}
		for _, position := range writer.Streams {
			if position.Deletion != nil {
				encoded = append(encoded, position.Deletion.Encode(""))
			}
		}
	}
	return encoded
}

// AddDeletion skips ranges in a stream of writer. The owner stores position.
func (m *Machine) AddDeletion(writer *Origin, position *stream.Position, ranges []stream.Range, anchor stream.Anchor) {
	wasComplete := writer.Streams.IsComplete()
	m.detachOrigin(writer)
	position.AddDeletion(ranges, anchor)
	if !wasComplete && writer.Streams.IsComplete() {
		writer.Entries.EndCheckpoint()
	}
	m.awaitRenewal(writer)
	m.scheduleComparison(writer)
	m.markTimed(writer.Room)
}

// HandleDeletions skips what sender cannot serve. The owner stores the changes and drops sender's ended entries in the same turn.
//
// The origin's word is final. A third server could hide a leave, so its word counts only provisionally and while the
// origin is absent, or for this server's own lost events, whose entries have leases.
func (m *Machine) HandleDeletions(sender *Origin, deletions []*stream.Deletion) (changes []DeletionChange, ended []*event.Event) {
	r := sender.Room
	if !r.history.IsCreated() || !m.hasReplayed || sender.isOutsider() {
		return nil, nil
	}
	isLacked := func(deletion *stream.Deletion) bool {
		return deletion.HasRangeAfter(r.GetMark(deletion.Stream).Complete)
	}
	// A server that lacks nothing has every leave. One that does takes all of the origin's ranges, also those whose events
	// it keeps, so that it never offers an entry as live whose leave it has skipped.
	mayLackLeaves := slices.ContainsFunc(sender.offers, func(offer historyOffer) bool { return offer.isAudit }) ||
		slices.ContainsFunc(deletions, func(deletion *stream.Deletion) bool {
			return deletion.Stream.Origin == sender.Peer.Name && isLacked(deletion)
		})
	for _, deletion := range deletions {
		sender.advanceAudit(deletion)
		writer := m.EnsureOrigin(r, deletion.Stream.Origin)
		isOwnLost := writer == r.Own && deletion.Stream.Incarnation != m.self.incarnation
		after := writer.Streams.GetMark(deletion.Stream).Complete
		if writer == sender && mayLackLeaves {
			after = 0
		}
		isFinal := writer == sender || isOwnLost
		added := writer.Streams.FindDeletion(deletion.Stream).ListNewRanges(deletion, after, !isFinal)
		if len(added) > 0 && (isFinal || writer.IsAbsent()) && writer.Streams.HasCapacityFor(deletion.Stream) {
			position := writer.Streams.Ensure(deletion.Stream)
			m.AddDeletion(writer, position, added, deletion.Anchor)
			changes = append(changes, DeletionChange{position, added})
		}
	}
	if mayLackLeaves {
		ended = sender.ListDeletedEntries(deletions...)
	}
	return changes, ended
}

// DropProvisionalRanges precedes the summary in which an origin states marks. The owner stores changed, and deletes the
// entries and events of dropped in the same turn, so that the origin decides on each entry behind such a range.
func (m *Machine) DropProvisionalRanges(o *Origin, marks []stream.Mark) (changed []*stream.Position, dropped []*event.Event) {
	for _, position := range o.Streams {
		hasDropped := position.Deletion != nil && position.DropProvisionalRanges(stream.FindMark(marks, position.Stream))
		if hasDropped {
			changed = append(changed, position)
		}
	}
	if len(changed) == 0 {
		return nil, nil
	}
	o.needsAnswer = true
	m.detachOrigin(o)
	m.markTimed(o.Room)
	return changed, o.listLiveEvents(func(live *event.Event) bool {
		position := o.Streams.Find(live.Stream)
		return slices.Contains(changed, position) && live.Body.Sequence > position.Complete
	})
}

// advanceAudit moves the audit of a stream over what o has deleted in it.
func (o *Origin) advanceAudit(deletion *stream.Deletion) {
	for index := range o.offers {
		if offer := &o.offers[index]; offer.isAudit && offer.stream == deletion.Stream {
			offer.deletion, offer.cursor = deletion, deletion.Skip(offer.cursor)
		}
	}
}

// pushLiveEntries precedes an audit of the origin's own stream. By its end the origin then knows every entry that this server has there.
func (m *Machine) pushLiveEntries(o *Origin, audited event.Stream) {
	for _, push := range encodePushes(o.Room, o.listLiveEvents(func(live *event.Event) bool { return live.Stream == audited })) {
		m.sendEncodedToPeer(o.Peer, push)
	}
}

// finishAudit takes the origin's digest for a stream in which either side has deleted events.
func (m *Machine) finishAudit(source *Origin, offer historyOffer) {
	if offer.stream.Origin != source.Peer.Name {
		return
	}
	position := source.Streams.Find(offer.stream)
	if position == nil || cmp.Or(position.Deletion, offer.deletion) == nil {
		return
	}
	position.AnchorAtOrigin(offer.conflict)
	effects := m.getEffects()
	effects.Positions = append(effects.Positions, RoomPosition{source.Room, position})
	m.awaitRenewal(source)
	m.markTimed(source.Room)
}
