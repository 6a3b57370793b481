package replication

import (
	"slices"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/stream"
)

// MaxNonMemberEventCount bounds what a server can push into a room to which it was never admitted.
const MaxNonMemberEventCount = 256

// Arrival is an event between BeginEvent and FinishEvent.
type Arrival struct {
	// IsNew is set if the owner must apply and store the event.
	IsNew bool
	// IsHistory is set for an event below a checkpoint.
	IsHistory bool

	writer   *Origin
	event    *event.Event
	position *stream.Position
	previous stream.Watermark
	// target is the result of findTargetedParticipant before the event.
	target *Origin
}

// HasGapBefore reports whether an event of the origin is ahead of its stream.
func (o *Origin) HasGapBefore(checked *event.Event) bool {
	return checked.Body.Sequence > o.Streams.GetWatermark(checked.Stream).Applied+1
}

// BeginEvent starts to process an event from any source, for which HasGapBefore must be false. isCheckpoint is set
// for a live entry that a peer sent ahead of its history.
func (m *Machine) BeginEvent(writer *Origin, arrived *event.Event, isCheckpoint bool) Arrival {
	a := Arrival{writer: writer, event: arrived, previous: writer.Streams.GetWatermark(arrived.Stream), position: writer.Streams.Ensure(arrived.Stream)}
	sequence := arrived.Body.Sequence
	isNextControl := arrived.Stream.Class == event.ClassControl && sequence > a.position.Complete
	a.IsNew = sequence > a.position.Highest || isNextControl || !writer.Room.history.HasEvent(arrived)
	a.IsHistory = !isCheckpoint && a.position.Complete < sequence && sequence <= a.position.Applied
	if a.IsNew && !a.IsHistory {
		// A renewal that preceded the event says nothing about it.
		m.detachOrigin(writer)
	}
	if a.IsNew && arrived.Stream.Class == event.ClassCall {
		m.closeReadLimits(writer.Room)
	}
	if arrived.Stream.Class == event.ClassControl {
		writer.getReadLimit() // It must be compared with the streams before they advance.
	}
	a.target = writer.Room.findTargetedParticipant(arrived)
	return a
}

// FinishEvent advances the stream. It returns nil, or the position to store together with the event.
func (m *Machine) FinishEvent(a Arrival, isLocal bool) (changed *stream.Position) {
	writer, position := a.writer, a.position
	position.Record(a.event, a.IsNew)
	switch {
	case !position.IsDigestStale():
	case position.Hashed == a.previous.Complete:
		writer.Room.hashNextSequence(position)
	default:
		m.scheduleTick(writer.Room)
	}
	if a.IsNew || position.Complete != a.previous.Complete {
		changed = position
		m.awaitRenewal(writer)
	}
	if a.previous.Complete < a.previous.Applied && writer.Streams.IsComplete() {
		writer.Entries.EndCheckpoint()
		if !writer.isCovered() {
			// The history has an event that the checkpoint's digest did not cover.
			m.detachOrigin(writer)
		}
	}
	switch {
	case a.IsNew && (isLocal || a.event.Stream.Class == event.ClassControl && m.hasReplayed):
		writer.Room.MarkNeedsPush()
	case a.IsNew:
		m.markNeedsPushUnlessResyncing(writer.Room)
	}
	if a.IsNew && !isLocal {
		m.scheduleComparison(writer, position)
	}
	switch {
	case a.IsNew && !isLocal && (writer == writer.Room.Own || !m.hasReplayed):
		m.discardReadLimits(writer.Room)
	case isLocal && a.target != nil && !a.target.IsParticipant:
		// Every stored event precedes an exit that this server decides, even if the target has no link.
		m.closeReadLimit(a.target)
	case writer.hasEventsAfterReadLimit():
		m.setReadLimit(writer, writer.getReadLimit())
	}
	return changed
}

// RecordOutOfOrder notes a stored control event or grant without advancing its stream. It returns nil, or the position to store.
func (m *Machine) RecordOutOfOrder(writer *Origin, stored *event.Event) *stream.Position {
	if !writer.Streams.HasCapacityFor(stored.Stream) {
		return nil
	}
	position := writer.Streams.Ensure(stored.Stream)
	position.RecordOutOfOrder(stored)
	m.scheduleTick(writer.Room)
	return position
}

// PushEvent makes the next finalisation send an event to the room's servers.
func (m *Machine) PushEvent(r *Room, pushed *event.Event) {
	r.Outgoing = append(r.Outgoing, pushed)
	m.skipped.isNeeded = m.skipped.isNeeded || pushed.Body.GetCallLeave() != nil && r.Roster.Len() > maxSmallCallSize
	m.MarkDirty(r)
}

// HandleEvents handles the events that sender pushed or answered with, or with isFetched those of a history page.
// It calls apply for each, with whether the room may store it. apply reports whether it stored a new event.
func (m *Machine) HandleEvents(sender *Origin, events []*event.Event, isFetched bool, apply func(received *event.Event, mayStore bool) bool) {
	r, hasNewEvent := sender.Room, false
	for _, received := range events {
		if !r.history.IsCreated() && received.Body.GetCreate() == nil {
			continue
		}
		isSendersOwn := received.Stream.Origin == sender.Peer.Name
		isBootstrapping := isSendersOwn && !sender.IsParticipant && m.MayRead(sender)
		isAllowed := !isSendersOwn || !sender.isNonMember() || sender.isWithinNonMemberQuota(received, isFetched)
		// Until the mirrors are replayed, a pushed event is not stored. It only raises the sender's watermark, and
		// is fetched afterwards.
		isNew := apply(received, isAllowed && m.hasReplayed)
		hasNewEvent = hasNewEvent || isNew
		if isNew && isBootstrapping && received.Stream.Class == event.ClassControl {
			// Forward a bootstrapping peer's join, so that servers that bootstrap at the same time learn of each other.
			m.PushEvent(r, received)
		}
		if isSendersOwn && !isFetched && sender.hasStated {
			m.raiseStatedWatermark(sender, received)
		}
	}
	if hasNewEvent && isFetched && r.bootstrap != nil {
		r.bootstrap.fetchedAt = m.now
	}
	// Without a new event, another fetch would only bring the same answer again.
	if hasNewEvent && (r.history.HasMissingParents() || r.history.IsResolving()) {
		m.ScheduleParentFetch(sender)
	}
	m.advanceForwardedRenewals(r)
	m.checkBootstrap(r)
}

// raiseStatedWatermark records that the sender's later renewals include a pushed event. If the event was not
// applied, those renewals do not count until the gap is filled.
func (m *Machine) raiseStatedWatermark(sender *Origin, pushed *event.Event) {
	sequence := pushed.Body.Sequence
	index := slices.IndexFunc(sender.stated, func(watermark stream.Watermark) bool { return watermark.Stream == pushed.Stream })
	if index < 0 {
		if len(sender.stated) >= stream.MaxStreamsPerOrigin {
			m.HandleRefusal(sender, nil, "")
			return
		}
		index, sender.stated = len(sender.stated), append(sender.stated, stream.Watermark{Stream: pushed.Stream})
	}
	sender.stated[index].Advance(pushed)
	if sender.Streams.GetWatermark(pushed.Stream).Applied < sequence {
		m.detachOrigin(sender)
		sender.dropMetOffers()
		m.addOffer(sender, historyOffer{stream: pushed.Stream, target: sequence}, fetchDelay)
	}
	m.awaitRenewal(sender)
}

// ApplyCheckpoint skips the sender's call streams to watermarks. The history below them is fetched later.
func (m *Machine) ApplyCheckpoint(sender *Origin, watermarks []stream.Watermark, liveIDs map[event.MembershipID]bool) {
	streamCount := len(sender.Streams)
	for _, watermark := range watermarks {
		if sender.Streams.Find(watermark.Stream) == nil {
			streamCount++
		}
	}
	if !sender.Room.history.IsCreated() || sender.isNonMember() || streamCount > stream.MaxStreamsPerOrigin {
		return
	}
	m.detachOrigin(sender)
	for _, watermark := range watermarks {
		position := sender.Streams.Ensure(watermark.Stream)
		position.ApplyCheckpoint(watermark)
		if position.Complete < watermark.Complete {
			// No push brings the events below a checkpoint. The summary that follows starts their fetch, so that it takes no bandwidth from a deferred room.
			m.addOffer(sender, historyOffer{stream: watermark.Stream, target: watermark.Complete, isBacklog: true}, refetchTimeout)
		}
	}
	// If no history is missing, the events have overtaken the checkpoint, and the entries are exact without it.
	if !sender.Streams.IsComplete() {
		sender.Entries.ApplyCheckpoint(liveIDs)
	}
	m.awaitRenewal(sender)
	m.MarkDirty(sender.Room)
}

// isNonMember reports whether no event shows that a server may write to the room, although its join may be waiting
// for a parent. It is false while this server bootstraps the room, because its own graph is incomplete then.
func (o *Origin) isNonMember() bool {
	return !o.wasAdmitted() && (o.Room.bootstrap == nil || o.Room.bootstrap.phase != bootstrapFetching)
}

// isWithinNonMemberQuota admits a non-member server's first small events, one for each sequence number. Of those that were
// fetched it admits only the first of each control stream, one of which is the server's join. They have a quota of the
// same size beyond the pushed ones, which therefore cannot keep that join out.
func (o *Origin) isWithinNonMemberQuota(candidate *event.Event, isFetched bool) bool {
	var eventCount uint64
	for _, position := range o.Streams {
		eventCount += position.Complete
	}
	isNext := candidate.Body.Sequence == o.Streams.GetWatermark(candidate.Stream).Complete+1
	hasCapacity := eventCount < MaxNonMemberEventCount
	if isFetched {
		hasCapacity = eventCount < 2*MaxNonMemberEventCount && candidate.Body.Sequence == 1 && candidate.Stream.Class == event.ClassControl
	}
	return isNext && hasCapacity && len(candidate.Signed.Body) <= event.MaxSmallEventSize
}
