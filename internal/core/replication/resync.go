package replication

import (
	"maps"
	"slices"

	"github.com/rollcall/rollcall/internal/stream"
)

// This file has the exchanges that package resync starts.

// StartResync exchanges summaries with p, whose copy of a room differs. r is nil if the room is unknown.
func (m *Machine) StartResync(r *Room, p *Peer, roomID string) {
	if r == nil || !r.history.IsCreated() {
		m.requestLostRoom(p, roomID)
		return
	}
	switch remote := m.EnsureOrigin(r, p.Name); {
	case remote.hasSummary:
	case remote.wasAdmitted():
		remote.isResyncing = true
		m.askForWatermarks(remote)
	case !remote.isPushing:
		// The peer gets no watermarks until its events show that it has joined.
		m.requestLostRoom(p, roomID)
		m.sendRefusal(p, roomID, "", newNotInRoomError(p.Name))
	}
}

// FinishResync reports whether r has the events that p can serve. With isOverdue, a peer that has sent no summary has none.
func (m *Machine) FinishResync(r *Room, p *Peer, isOverdue bool) bool {
	if r == nil {
		return isOverdue
	}
	remote := m.EnsureOrigin(r, p.Name)
	isFinished := (remote.hasSummary || isOverdue) && !remote.hasBacklog()
	remote.isResyncing = remote.isResyncing && !isFinished
	return isFinished
}

// IsFormerServerTo reports whether this server has left r, and another server of r therefore pushes nothing to it.
func (r *Room) IsFormerServerTo(peerName string) bool {
	remote := r.FindOrigin(peerName)
	return !r.Own.IsParticipant && r.Own.wasAdmitted() && remote != nil && remote.wasAdmitted() && !remote.hasStated
}

// SetWithheldCursors records the EventBatch.withheld of o.
func (o *Origin) SetWithheldCursors(cursors map[string][]stream.Watermark) {
	if o.Room.Own.wasAdmitted() && o.wasAdmitted() {
		all := slices.Concat(slices.Collect(maps.Values(cursors))...)
		o.withheldCursors = slices.Clone(all[:min(len(all), maxOfferCount)])
	}
}

// LacksEventsWithheldBy reports whether this server has left r, and lacks a call event that the peer cannot order against that exit.
func (r *Room) LacksEventsWithheldBy(peerName string) bool {
	remote := r.FindOrigin(peerName)
	return !r.Own.IsParticipant && remote != nil && slices.ContainsFunc(remote.withheldCursors, func(cursor stream.Watermark) bool {
		return r.GetWatermark(cursor.Stream).Complete <= cursor.Complete
	})
}

// markNeedsPushUnlessResyncing keeps a server that is down from holding every compared room in memory. The peer from which
// the events come must push them to it.
func (m *Machine) markNeedsPushUnlessResyncing(r *Room) {
	r.needsPush = r.needsPush || m.hasReplayed && !slices.ContainsFunc(r.Origins, func(o *Origin) bool { return o.isResyncing })
}
