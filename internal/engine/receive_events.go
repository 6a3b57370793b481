package engine

import (
	"slices"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/federation"
	"github.com/rollcall/rollcall/internal/stream"
)

// maxOutsiderEventCount bounds what a server can store in a room to which it was never admitted.
const maxOutsiderEventCount = 256

// applyPeerEvents applies verified events that sender pushed, answered with or served.
func (e *Engine) applyPeerEvents(sender *origin, events []*event.Event, source eventSource, lane federation.Lane) {
	r, hasNewEvent := sender.room, false
	for _, received := range events {
		if !r.isCreated() && received.Body.GetCreate() == nil {
			continue
		}
		isSendersOwn := received.Stream.Origin == sender.peer.Name
		isEntrant := isSendersOwn && !sender.isParticipant && e.mayRead(sender)
		isAllowed := !isSendersOwn || !sender.isOutsider() || sender.isWithinOutsiderQuota(received)
		// Before the mirrors are replayed, a push only raises the mark, and is fetched afterwards.
		isNew := isAllowed && e.recovery.HasReplayed() && e.applyEvent(r, received, source)
		if hasNewEvent = hasNewEvent || isNew; !isNew {
			r.control.ObserveEvent(received)
		}
		if isNew && isEntrant && received.Stream.Class == event.ClassControl {
			// Passing an entrant's join on introduces it to those who are entering at the same time.
			r.outgoing = append(r.outgoing, received)
		}
		if isSendersOwn && lane == federation.LaneEvents && sender.hasStated {
			e.raiseStatedMark(sender, received)
		}
	}
	e.applyGraphUpdate(r)
	// Without a new event, another probe would only bring the same answer again.
	if hasNewEvent && (r.control.HasMissingParents() || r.control.HasWork()) {
		e.scheduleProbe(sender)
	}
	e.advanceForwardedRenewals(r)
	e.checkEntry(r)
}

// raiseStatedMark records that the sender's renewals now speak for a pushed event. If the event was
// not applied, they stop counting until the gap is filled.
func (e *Engine) raiseStatedMark(sender *origin, pushed *event.Event) {
	sequence := pushed.Body.Sequence
	index := slices.IndexFunc(sender.stated, func(mark stream.Mark) bool { return mark.Stream == pushed.Stream })
	if index < 0 {
		if len(sender.stated) >= stream.MaxStreamsPerOrigin {
			e.handleRefusal(sender, nil, "")
			return
		}
		index, sender.stated = len(sender.stated), append(sender.stated, stream.Mark{Stream: pushed.Stream})
	}
	sender.stated[index].Advance(pushed)
	if sender.streams.GetMark(pushed.Stream).Applied < sequence {
		e.detachOrigin(sender)
		sender.dropMetOffers()
		e.addOffer(sender, historyOffer{stream: pushed.Stream, target: sequence}, fetchDelay)
	}
	e.awaitRenewal(sender)
}

// applyCheckpoint skips the sender's call streams to marks. The history below them is fetched later.
func (e *Engine) applyCheckpoint(sender *origin, marks []stream.Mark, liveIDs map[event.MembershipID]bool) {
	streamCount := len(sender.streams)
	for _, mark := range marks {
		if sender.streams.Find(mark.Stream) == nil {
			streamCount++
		}
	}
	if !sender.room.isCreated() || sender.isOutsider() || streamCount > stream.MaxStreamsPerOrigin {
		return
	}
	e.detachOrigin(sender)
	for _, mark := range marks {
		sender.streams.Ensure(mark.Stream).ApplyCheckpoint(mark)
	}
	// Without a gap, the events have overtaken the checkpoint and are exact.
	if !sender.streams.IsComplete() {
		sender.entries.ApplyCheckpoint(liveIDs)
	}
	e.awaitRenewal(sender)
	e.markDirty(sender.room)
}
