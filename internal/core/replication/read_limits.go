package replication

import (
	"slices"
	"sort"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/stream"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// A former server may fetch the call events that this server had when that server was last both linked and in the room.
// It could have fetched them then, and it got each event that it ever had from a peer in that state. So the peers' limits
// together cover what it can lose with its disk, and reveal nothing new, whatever the clocks say.

// getReadLimit reads the store on its first call.
func (o *Origin) getReadLimit() stream.ReadLimit {
	if o.readLimit == nil {
		o.readLimit = new(o.Room.history.FindReadLimit(o.Peer.Name))
		if o.readLimit.State == stream.ReadLimitOpen && !o.IsParticipant || o.hasEventsAfterReadLimit() {
			// Release 0.2 has stored the exit, or a restart has interrupted its resolution.
			o.readLimit.State = stream.ReadLimitUnknown
		}
	}
	return *o.readLimit
}

func (o *Origin) hasEventsAfterReadLimit() bool {
	return o.readLimit != nil && o.readLimit.State == stream.ReadLimitClosed && o.countCompleteControlEvents() > o.readLimit.ControlEventCount
}

func (o *Origin) countCompleteControlEvents() (count uint64) {
	for _, position := range o.Streams {
		if position.Stream.Class == event.ClassControl {
			count += position.Complete
		}
	}
	return count
}

func (m *Machine) setReadLimit(reader *Origin, limit stream.ReadLimit) {
	limit.ControlEventCount = reader.countCompleteControlEvents()
	reader.readLimit = &limit
	effects := m.getEffects()
	effects.ReadLimits = append(effects.ReadLimits, OriginReadLimit{reader, limit})
}

// openReadLimit must precede the sending of call events to reader.
func (m *Machine) openReadLimit(reader *Origin) {
	if reader.getReadLimit().State != stream.ReadLimitOpen {
		m.setReadLimit(reader, stream.ReadLimit{State: stream.ReadLimitOpen})
	}
}

// closeReadLimit limits reader to the call events that are stored now.
func (m *Machine) closeReadLimit(reader *Origin) {
	sequences := make(map[event.Stream]uint64)
	for _, writer := range reader.Room.Origins {
		for _, position := range writer.Streams {
			if position.Stream.Class == event.ClassCall && position.Complete > 0 {
				sequences[position.Stream] = position.Complete
			}
		}
	}
	m.setReadLimit(reader, stream.ReadLimit{State: stream.ReadLimitClosed, Sequences: sequences})
}

// closeReadLimits must precede the storing of a call event. Unlike a write at the end of a link, that also covers a crash.
func (m *Machine) closeReadLimits(r *Room) {
	for _, reader := range r.ListRemoteOrigins() {
		if (!reader.Peer.isLinked || !m.MayRead(reader)) && reader.getReadLimit().State == stream.ReadLimitOpen {
			m.closeReadLimit(reader)
		}
	}
}

// discardReadLimits follows the recovery of a lost event. The lost disk may have had higher limits.
func (m *Machine) discardReadLimits(r *Room) {
	for _, reader := range r.ListRemoteOrigins() {
		isReading := m.hasReplayed && reader.Peer.isLinked && m.MayRead(reader)
		if !isReading && reader.getReadLimit().State != stream.ReadLimitUnknown {
			m.setReadLimit(reader, stream.ReadLimit{})
		}
	}
}

// hasRevokedSource reports whether a server that was once in r is revoked. It serves no events, so the read limits of the
// remaining peers may not cover what a former server had.
func (r *Room) hasRevokedSource() bool {
	return slices.ContainsFunc(r.ListRemoteOrigins(), func(o *Origin) bool { return o.isRevoked() && o.wasAdmitted() })
}

// findTargetedParticipant returns the other participant of whose user decided sets the membership, or nil. A repetition decides nothing.
func (r *Room) findTargetedParticipant(decided *event.Event) *Origin {
	if member := decided.Body.GetMember(); member != nil && len(decided.Body.RepeatedEvent) == 0 {
		if target := r.FindOrigin(event.GetServerName(member.UserId)); target != nil && target != r.Own && target.IsParticipant {
			return target
		}
	}
	return nil
}

// readFormerEvents returns a history page for a former server. Only a recorded limit discloses another origin's call events. If
// that limit may be too low, the last page has the cursors at which the reader may lack events from before its exit.
func (m *Machine) readFormerEvents(reader *Origin, cursors []stream.Watermark) (events []*pb.SignedEvent, withheld []*pb.StreamMark) {
	history, limit := reader.Room.history, reader.getReadLimit()
	if limit.State != stream.ReadLimitClosed {
		limit.Sequences = history.ReadReadableRange(reader.Peer.Name)
		m.chargeWork(reader.Peer, len(limit.Sequences))
	}
	events = m.readLimitedEvents(reader, cursors, limit.Sequences)
	if len(events) > 0 || len(cursors) == 0 || limit.State == stream.ReadLimitClosed && !reader.Room.hasRevokedSource() {
		return events, nil
	}
	mayPrecedeExit, cost := history.BuildExitFilter(reader.Peer.Name)
	m.chargeWork(reader.Peer, cost+len(cursors))
	for _, cursor := range cursors {
		if next, _ := history.ReadStream(cursor.Stream, cursor.Complete, 1); len(next) > 0 {
			if decoded, err := event.Decode(next[0]); err == nil && mayPrecedeExit(decoded) {
				withheld = append(withheld, cursor.Encode())
			}
		}
	}
	return nil, withheld
}

// readLimitedEvents returns a history page for a former server that may read each call stream up to sequences.
func (m *Machine) readLimitedEvents(reader *Origin, cursors []stream.Watermark, sequences map[event.Stream]uint64) (events []*pb.SignedEvent) {
	sizeLimit, cost := MaxPageSize, 0
	for _, cursor := range cursors {
		isLimited, lastSequence := !reader.mayAlwaysRead(cursor.Stream), sequences[cursor.Stream]
		if sizeLimit <= 0 || isLimited && cursor.Complete >= lastSequence {
			continue
		}
		isBeyondLimit := func(signed *pb.SignedEvent) bool {
			decoded, err := event.Decode(signed)
			return isLimited && (err != nil || decoded.Body.Sequence > lastSequence)
		}
		// A stream whose readable events are deleted must not use up sizeLimit, because an empty page ends the fetch.
		cost++
		if first, _ := reader.Room.history.ReadStream(cursor.Stream, cursor.Complete, 1); len(first) == 0 || isBeyondLimit(first[0]) {
			continue
		}
		read, size := reader.Room.history.ReadStream(cursor.Stream, cursor.Complete, sizeLimit)
		readableCount := sort.Search(len(read), func(index int) bool { return isBeyondLimit(read[index]) })
		events, sizeLimit, cost = append(events, read[:readableCount]...), sizeLimit-size, cost+len(read)
	}
	m.chargeWork(reader.Peer, cost)
	return events
}
