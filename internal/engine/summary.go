package engine

import (
	"slices"
	"time"

	"github.com/rollcall/rollcall/internal/clock"
	"github.com/rollcall/rollcall/internal/core/recovery"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/roster"
	"github.com/rollcall/rollcall/internal/stream"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

const (
	// comparisonInterval is how long after a third server's event a room is compared with its other
	// servers, on average. With fetchDelay and two round trips it stays well inside the 10 s of P3.
	comparisonInterval = 2 * time.Second
	// probeDelay is how long a missing parent may take to arrive from its own origin.
	probeDelay = 100 * time.Millisecond
	// maxMarkCount bounds the marks of one message.
	maxMarkCount = 1 << 16
	// maxDeferredRoomCount bounds peer.deferredRooms.
	maxDeferredRoomCount = 100_000
)

// summaryRequest is a summary that needs an answer.
type summaryRequest struct {
	marks map[string][]stream.Mark
}

func (r *room) encodeMarks() (marks []*pb.StreamMark) {
	for _, writer := range r.origins {
		for _, position := range writer.streams {
			marks = append(marks, position.GetMark().Encode())
		}
	}
	// Own marks come first, and they alone are binding, so a cut loses nothing but gap filling.
	return marks[:min(len(marks), maxMarkCount)]
}

func (e *Engine) sendSummary(recipient *origin, summary *pb.RoomSummary) {
	summary.RosterDigest, summary.ForwardedRenewals = recipient.room.roster.GetDigest(), e.listForwardedRenewals(recipient)
	summary.Absences = recipient.room.own.entries.GetAbsences().Encode()
	e.sendToPeer(recipient.peer, newSummaryMessage(recipient.room.id, summary))
}

func newSummaryMessage(roomID string, summary *pb.RoomSummary) *pb.ReplicationMessage {
	return &pb.ReplicationMessage{RoomId: roomID, Body: &pb.ReplicationMessage_Summary{Summary: summary}}
}

// handleSummary takes a nil r for an unknown room.
func (e *Engine) handleSummary(p *peer, r *room, roomID string, summary *pb.RoomSummary, marks map[string][]stream.Mark, dating clock.Dating) {
	if r == nil || !r.isCreated() {
		e.handleUnknownRoom(p, roomID, summary, marks)
		return
	}
	sender := e.ensureOrigin(r, p.Name)
	if summary.IsAnswer || summary.NeedsAnswer {
		e.restartProofExchange(sender)
	}
	e.setAwaitingMarks(sender, false)
	// A copy, because pushes raise it while the request still needs the original.
	sender.hasStated, sender.stated = true, slices.Clone(marks[p.Name])
	if !e.isCovered(sender) {
		e.detachOrigin(sender)
	}
	e.setAbsences(sender, roster.DecodeAbsences(summary.Absences))
	if !sender.entries.IsCovered() {
		e.awaitRenewal(sender)
	}
	if summary.NeedsAnswer {
		e.handleRequest(sender, summary.EnteringUserId, marks)
	}
	hasSameEvents := e.collectOffers(sender, marks, summary.IsAnswer)
	if hasSameEvents && !summary.IsAnswer && !summary.NeedsAnswer && sender.entries.IsCovered() && !r.roster.HasAbsences() && summary.RosterDigest != r.roster.GetDigest() {
		e.options.Metrics.rosterDisagreements.Inc()
	}
	for _, renewal := range summary.ForwardedRenewals {
		e.handleForwardedRenewal(sender, renewal, marks, dating)
	}
	if summary.IsAnswer {
		e.requestMissingParents(sender)
	}
	e.observeEntrySummary(sender, marks, summary.IsAnswer)
}

// handleRequest queues the answer. The request of a server that is not in the room is kept, since
// its join may be waiting for a parent.
func (e *Engine) handleRequest(sender *origin, enteringUserID string, marks map[string][]stream.Mark) {
	sender.request = &summaryRequest{marks: sender.room.selectKnownMarks(marks)}
	e.markDirty(sender.room)
	switch {
	case sender.isParticipant:
	case enteringUserID != "":
		e.admitGuest(sender, enteringUserID)
	case !e.mayRead(sender) && sender.wasAdmitted():
		// The server may have been unreachable when its last user was removed.
		e.sendControlEvents(sender, marks)
	}
}

// selectKnownMarks returns the marks in streams that the room has, so that a request keeps no more.
func (r *room) selectKnownMarks(marks map[string][]stream.Mark) map[string][]stream.Mark {
	known := make(map[string][]stream.Mark)
	for _, writer := range r.origins {
		for _, mark := range marks[writer.peer.Name] {
			if writer.streams.Find(mark.Stream) != nil {
				known[writer.peer.Name] = append(known[writer.peer.Name], mark)
			}
		}
	}
	return known
}

// handleUnknownRoom asks for a room in which the peer has events of this server, which must have
// lost them with its disk. It keeps no state, so a peer cannot fill memory with invented rooms.
func (e *Engine) handleUnknownRoom(p *peer, roomID string, summary *pb.RoomSummary, marks map[string][]stream.Mark) {
	switch {
	case summary.EnteringUserId != "" && summary.NeedsAnswer:
		e.sendRefusal(p, roomID, "", newNotResidentError(e.self.Name))
	case summary.IsAnswer || len(marks[e.self.Name]) == 0:
	case e.recovery.HasReplayed():
		e.requestLostRoom(p, roomID)
	case len(p.deferredRooms) < maxDeferredRoomCount:
		p.deferredRooms = append(p.deferredRooms, roomID)
	}
}

// requestDeferredRooms asks for the rooms that the mirrors did not bring back, and for another
// summary of the others: the peer may have entered them while this server was down.
func (e *Engine) requestDeferredRooms(p *peer) {
	for _, roomID := range p.deferredRooms {
		e.requestDeferredRoom(p, roomID)
	}
	p.deferredRooms = nil
}

func (e *Engine) requestDeferredRoom(p *peer, roomID string) {
	switch r, err := e.findRoom(roomID); {
	case e.enqueueIfBusy(err, func() { e.requestDeferredRoom(p, roomID) }):
	case r == nil:
		e.requestLostRoom(p, roomID)
	default:
		e.setAwaitingMarks(e.ensureOrigin(r, p.Name), true)
		e.markDirty(r)
	}
}

func (e *Engine) requestLostRoom(p *peer, roomID string) {
	e.stepRecovery(recovery.LostRoom{})
	e.sendToPeer(p, newSummaryMessage(roomID, &pb.RoomSummary{NeedsAnswer: true}))
}

// askFormerServers follows a start. Mirrors hold no call events of other servers, and a server that
// has left the room may have the only copy of those that this server lost with its disk.
func (e *Engine) askFormerServers(r *room) {
	for _, remote := range r.listRemoteOrigins() {
		if r.own.isParticipant && !remote.isParticipant && remote.wasAdmitted() {
			e.setAwaitingMarks(remote, true)
			e.markDirty(r)
		}
	}
}

func (e *Engine) setAwaitingMarks(o *origin, isAwaiting bool) {
	if o.isAwaitingMarks == isAwaiting {
		return
	}
	if o.isAwaitingMarks = isAwaiting; isAwaiting {
		e.retainLink(o.peer)
	} else {
		e.releaseLink(o.peer)
	}
}

// handleRefusal records that the sender no longer pushes the room.
func (e *Engine) handleRefusal(sender *origin, refusal *pb.Error, refusedUserID string) {
	sender.hasStated, sender.stated = false, nil
	e.detachOrigin(sender)
	e.observeEntryRefusal(sender, refusal, refusedUserID)
}

// scheduleComparison follows a new event that this server did not just write. Its origin may have
// died before it reached the others, or have signed another event under the same number.
func (e *Engine) scheduleComparison(writer *origin) {
	if r := writer.room; writer == r.own {
		// The next renewal would cover a member whose leave was lost, unless the new marks precede it.
		e.compareRoom(r)
	} else if len(r.origins) > 2 {
		e.queueComparison(r)
	}
}

func (e *Engine) queueComparison(r *room) {
	if r.compareAt == 0 {
		r.compareAt = e.now.Add(comparisonInterval - limits.RenewalInterval/2)
		e.comparisons = append(e.comparisons, r)
	}
}

// startComparisons runs with the periodic renewals, so that summaries cost no link writes of their own.
func (e *Engine) startComparisons() {
	for len(e.comparisons) > 0 && e.now >= e.comparisons[0].compareAt {
		r := e.comparisons[0]
		r.compareAt, e.comparisons[0], e.comparisons = 0, nil, e.comparisons[1:]
		e.compareRoom(r)
	}
}

func (e *Engine) compareRoom(r *room) {
	for _, remote := range r.listRemoteOrigins() {
		remote.needsSummary = true
	}
	e.markDirty(r)
}

// scheduleProbe asks sender for the parents of its events, unless they arrive by themselves first.
func (e *Engine) scheduleProbe(sender *origin) {
	sender.isProbeDue = true
	if r := sender.room; r.probeAt == 0 {
		r.probeAt = e.now.Add(probeDelay)
		e.markTimed(r)
	}
}

func (e *Engine) advanceProbe(r *room) bool {
	if r.probeAt != 0 && e.now >= r.probeAt {
		r.probeAt = 0
		for _, remote := range r.listRemoteOrigins() {
			if remote.isProbeDue && r.control.HasMissingParents() {
				remote.needsAnswer = true
				e.markDirty(r)
			}
			remote.isProbeDue = false
		}
	}
	return r.probeAt != 0
}
