package replication

import (
	"cmp"
	"slices"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/stream"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// Invariant: no deletion revives a member. The events of a membership are deleted together, and their sequence numbers
// become ranges of a stream.Deletion, in which no event is accepted again. Only a membership that has ended gets a final
// range. One that may still be live gets a provisional range, which lasts until its origin sends a summary again.
// See journal/decisions/roster/retention.md.

// DeletionChange is a position to store with its Deletion.
type DeletionChange struct {
	Position *stream.Position
	Added    []stream.Range
}

// IsAbsent reports whether o is a remote origin that has sent no summary on the current link, and has no entry on
// the roster. Its renewals can add none before it sends a summary.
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
func (r *Room) hasDeletionAfter(cursor stream.Watermark) bool {
	writer := r.FindOrigin(cursor.Stream.Origin)
	return writer != nil && writer.Streams.FindDeletion(cursor.Stream).HasRangeAfter(cursor.Complete)
}

// encodeDeletions returns all deletions of each origin that has one after a cursor. A reader needs them at once,
// because a membership can span streams.
func (r *Room) encodeDeletions(cursors map[string][]stream.Watermark) (encoded []*pb.StreamDeletion) {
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
	m.scheduleComparison(writer, position)
	m.scheduleTick(writer.Room)
}

// HandleDeletions marks as deleted the events that sender can no longer serve. The owner stores changes, and
// removes the entries in ended, in the same iteration.
//
// A deletion that the origin itself states is final. A third server could hide a leave with a false one, so its
// deletions count only provisionally and while the origin is absent. The exception is this server's own lost
// events, whose entries end with their leases anyway.
func (m *Machine) HandleDeletions(sender *Origin, deletions []*stream.Deletion) (changes []DeletionChange, ended []*event.Event) {
	r := sender.Room
	if !r.history.IsCreated() || !m.hasReplayed || sender.isNonMember() {
		return nil, nil
	}
	isLacked := func(deletion *stream.Deletion) bool {
		return deletion.HasRangeAfter(r.GetWatermark(deletion.Stream).Complete)
	}
	// A server that lacks no event has every leave. One that lacks some adopts all of the origin's ranges, even
	// those whose events it still has, so that it never offers an entry as live whose leave it has skipped.
	mayLackLeaves := slices.ContainsFunc(sender.offers, func(offer historyOffer) bool { return offer.isAudit }) ||
		slices.ContainsFunc(deletions, func(deletion *stream.Deletion) bool {
			return deletion.Stream.Origin == sender.Peer.Name && isLacked(deletion)
		})
	for _, deletion := range deletions {
		sender.advanceAudit(deletion)
		writer := m.EnsureOrigin(r, deletion.Stream.Origin)
		isOwnLost := writer == r.Own && deletion.Stream.Incarnation != m.self.incarnation
		claimedAnchor := deletion.Anchor
		if isOwnLost {
			deletion = writer.Streams.RestrictOwnDeletion(deletion)
		}
		after := writer.Streams.GetWatermark(deletion.Stream).Complete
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
		if position := writer.Streams.Find(deletion.Stream); isOwnLost && position != nil {
			position.DeferAnchor(claimedAnchor)
		}
	}
	if mayLackLeaves {
		ended = sender.ListDeletedEntries(deletions...)
	}
	return changes, ended
}

// DropProvisionalRanges must be called before the summary in which an origin states watermarks is handled. The
// owner stores changed, and deletes the entries and events of dropped, in the same iteration. The origin then decides
// again whether each entry after such a range is live.
func (m *Machine) DropProvisionalRanges(o *Origin, watermarks []stream.Watermark) (changed []*stream.Position, dropped []*event.Event) {
	for _, position := range o.Streams {
		hasDropped := position.Deletion != nil && position.DropProvisionalRanges(stream.FindWatermark(watermarks, position.Stream))
		if hasDropped {
			changed = append(changed, position)
		}
	}
	if len(changed) == 0 {
		return nil, nil
	}
	o.needsAnswer = true
	m.detachOrigin(o)
	m.scheduleTick(o.Room)
	return changed, o.listLiveEvents(func(live *event.Event) bool {
		position := o.Streams.Find(live.Stream)
		return slices.Contains(changed, position) && live.Body.Sequence > position.Complete
	})
}

// advanceAudit moves the audit of a stream past the events that o has deleted in it.
func (o *Origin) advanceAudit(deletion *stream.Deletion) {
	for index := range o.offers {
		if offer := &o.offers[index]; offer.isAudit && offer.stream == deletion.Stream {
			offer.deletion, offer.cursor = deletion, deletion.Skip(offer.cursor)
		}
	}
}

// pushLiveEntries sends an origin the live entries that this server has in its stream, before an audit of that
// stream. When the audit ends, the origin thus knows all of them.
func (m *Machine) pushLiveEntries(o *Origin, audited event.Stream) {
	for _, push := range encodePushes(o.Room, o.listLiveEvents(func(live *event.Event) bool { return live.Stream == audited })) {
		m.sendEncodedToPeer(o.Peer, push)
	}
}

// finishAudit adopts the origin's digest for a stream in which either side has deleted events, since such digests
// cannot be recomputed.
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
	m.scheduleTick(source.Room)
}
