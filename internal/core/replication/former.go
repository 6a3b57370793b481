package replication

import (
	"slices"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/stream"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// A former server once had a joined user in the room. Nothing is pushed to it, but it may read the control events,
// and the call events that it could read then.
// It trusts its copy for as long as that shows a user of its own, and answers bootstraps from a copy that shows no
// user at all. So each participant awaits its watermarks (checkExit): the room stays loaded, and therefore
// active at the next start, until the former server has been sent the control events that it lacks.

// AskFormerServers exchanges summaries with the former servers of r. After a start, one of them may still lack an
// event of the previous run, or have the only copy of call events that this server lost with its disk.
func (m *Machine) AskFormerServers(r *Room) {
	if !r.Own.wasAdmitted() {
		return
	}
	for _, remote := range r.ListRemoteOrigins() {
		if !remote.IsParticipant && remote.wasAdmitted() {
			m.askForWatermarks(remote)
		}
	}
}

// checkExit maintains an invariant: a participant has awaited the watermarks of each former server since it last
// entered the room, since that server could last read it, and since that server's last control event, which may be a join
// that arrived already revoked. It depends on the state alone, and so on no order of arrival.
func (m *Machine) checkExit(o *Origin) {
	if !o.Room.Own.IsParticipant || m.MayRead(o) || !o.wasAdmitted() {
		o.checkedEventCount = 0
	} else if eventCount := o.countControlEvents(); eventCount != o.checkedEventCount {
		o.checkedEventCount = eventCount
		m.askForWatermarks(o)
	}
}

// countControlEvents returns the number of control events that o is known to have signed.
func (o *Origin) countControlEvents() (count uint64) {
	for _, position := range o.Streams {
		if position.Stream.Class == event.ClassControl {
			count += max(position.Complete, position.Highest)
		}
	}
	return count
}

// disputesParticipation reports whether o refuses this server the room, although this copy has both as participants. One
// of the copies then lacks control events, so each comparison asks o for an answer, and schedules another.
func (o *Origin) disputesParticipation() bool {
	return o.hasRefused && o.IsParticipant && o.Room.Own.IsParticipant
}

// recordRefusal records that o has the room, or has been asked for it, and does not push it to this server.
func (m *Machine) recordRefusal(o *Origin) {
	o.hasRefused = true
	if o.disputesParticipation() {
		m.queueComparison(o.Room)
	}
}

// askForWatermarks sends o a summary that needs an answer, now and on each new link, until o has answered.
func (m *Machine) askForWatermarks(o *Origin) {
	o.hasAskedForWatermarks, o.hasRepeatedAsk = false, false
	m.markNeedsPushUnlessResyncing(o.Room)
	m.setAwaitingWatermarks(o, true)
	m.MarkDirty(o.Room)
}

func (m *Machine) setAwaitingWatermarks(o *Origin, isAwaiting bool) {
	if o.isAwaitingWatermarks == isAwaiting {
		return
	}
	o.isAwaitingWatermarks = isAwaiting
	if isAwaiting {
		m.RetainLink(o.Peer)
	} else {
		m.ReleaseLink(o.Peer)
	}
}

// checkAwaitedWatermarks ends the wait for sender unless it is a former server that lacks control events. It is then
// sent those, and asked once more on this link, which bounds the exchange with a server that refuses them.
func (m *Machine) checkAwaitedWatermarks(sender *Origin, watermarks map[string][]stream.Watermark, needsAnswer bool) {
	switch {
	case !sender.isAwaitingWatermarks:
	case m.MayRead(sender) || !sender.wasAdmitted() || len(sender.Room.listControlCursors(sender, watermarks)) == 0:
		m.setAwaitingWatermarks(sender, false)
	case !sender.hasRepeatedAsk:
		if !needsAnswer {
			m.sendControlEvents(sender, watermarks)
		}
		sender.hasAskedForWatermarks, sender.hasRepeatedAsk = false, true
		m.MarkDirty(sender.Room)
	}
}

// sendFinalSummary sends a summary to a server that is not pushed to. A refusal must follow, so that the server
// applies no renewal to the room.
func (m *Machine) sendFinalSummary(recipient *Origin, isAnswer, needsAnswer bool) {
	r := recipient.Room
	m.SendToPeer(recipient.Peer, newSummaryMessage(r.ID, &pb.RoomSummary{Marks: r.encodeWatermarks(), IsAnswer: isAnswer, NeedsAnswer: needsAnswer}))
}

// mayAlwaysRead reports whether the former server o may fetch every event of a stream.
func (o *Origin) mayAlwaysRead(checked event.Stream) bool {
	return checked.Class == event.ClassControl || checked.Origin == o.Peer.Name
}

// isEmpty reports whether the resolved state has no joined user, except those of revoked peers. A graph without
// the creator's join is incomplete.
func (r *Room) isEmpty() bool {
	return r.countParticipants() == 0 && r.history.WasAdmitted(event.GetServerName(r.ID))
}

// mayHaveEntered reports whether the server of o can have joined a room that is empty in this server's copy.
func (o *Origin) mayHaveEntered() bool {
	return o.wasAdmitted() || o.isAwaitingWatermarks || o.bootstrapAccessUntil != 0
}

// HasCurrentGraph reports whether the server's copy of the control graph is current: peers keep it so, or no other server
// can have changed it.
func (r *Room) HasCurrentGraph() bool {
	return r.Own.IsParticipant || (r.isEmpty() && !slices.ContainsFunc(r.ListRemoteOrigins(), (*Origin).mayHaveEntered))
}
