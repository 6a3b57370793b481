package replication

import (
	"slices"
	"time"

	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
	"github.com/rollcall/rollcall/internal/roster"
	"github.com/rollcall/rollcall/internal/stream"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

const (
	// comparisonInterval is how long after a third server's event a room is compared with its other
	// servers, on average. With fetchDelay and two round trips it stays well inside the 10 s of P3.
	comparisonInterval = 2 * time.Second
	// parentFetchDelay is how long a missing parent may take to arrive from its own origin.
	parentFetchDelay = 100 * time.Millisecond
	// MaxMarkCount bounds the marks of one message.
	MaxMarkCount = 1 << 16
	// maxDeferredRoomCount bounds peer.deferredRooms.
	maxDeferredRoomCount = 100_000
)

// summaryRequest is a summary that needs an answer.
type summaryRequest struct {
	marks map[string][]stream.Mark
}

func (r *Room) encodeMarks() (marks []*pb.StreamMark) {
	for _, writer := range r.Origins {
		for _, position := range writer.Streams {
			marks = append(marks, position.GetMark().Encode())
		}
	}
	// Own marks come first, and they alone are binding, so a cut loses nothing but gap filling.
	return marks[:min(len(marks), MaxMarkCount)]
}

func (m *Machine) sendSummary(recipient *Origin, summary *pb.RoomSummary) {
	summary.RosterDigest, summary.ForwardedRenewals = recipient.Room.Roster.GetDigest(), m.listForwardedRenewals(recipient)
	summary.Absences = recipient.Room.Own.Entries.GetAbsences().Encode()
	mayHaveRestarted := !recipient.Entries.IsCovered() || recipient.Entries.GetAbsences() != nil
	if mayHaveRestarted && (summary.NeedsAnswer || summary.IsAnswer) {
		summary.ShownPrefixes = recipient.Entries.ListShownPrefixes()
	}
	m.SendToPeer(recipient.Peer, newSummaryMessage(recipient.Room.ID, summary))
}

func newSummaryMessage(roomID string, summary *pb.RoomSummary) *pb.ReplicationMessage {
	return &pb.ReplicationMessage{RoomId: roomID, Body: &pb.ReplicationMessage_Summary{Summary: summary}}
}

// HandleSummary takes a nil r for an unknown room.
func (m *Machine) HandleSummary(p *Peer, r *Room, roomID string, summary *pb.RoomSummary, marks map[string][]stream.Mark, dating clock.Dating) {
	if r == nil || !r.history.IsCreated() {
		m.handleUnknownRoom(p, roomID, summary, marks)
		return
	}
	sender := m.EnsureOrigin(r, p.Name)
	m.setAwaitingMarks(sender, false)
	m.recordShownPrefixes(sender, summary.ShownPrefixes)
	// A copy, because pushes raise it while the request still needs the original.
	sender.hasStated, sender.stated = true, slices.Clone(marks[p.Name])
	if !sender.isCovered() {
		m.detachOrigin(sender)
	}
	m.SetAbsences(sender, roster.DecodeAbsences(summary.Absences))
	if !sender.Entries.IsCovered() {
		m.awaitRenewal(sender)
	}
	if summary.NeedsAnswer {
		m.handleRequest(sender, summary.EnteringUserId, marks)
	}
	hasSameEvents := m.collectOffers(sender, marks, summary.IsAnswer)
	if hasSameEvents && !summary.IsAnswer && !summary.NeedsAnswer && sender.Entries.IsCovered() && !r.Roster.HasAbsences() && summary.RosterDigest != r.Roster.GetDigest() {
		m.getEffects().DisagreementCount++
	}
	for _, renewal := range summary.ForwardedRenewals {
		m.handleForwardedRenewal(sender, renewal, marks, dating)
	}
	if summary.IsAnswer {
		m.requestMissingParents(sender)
	}
	m.observeBootstrapSummary(sender, marks, summary.IsAnswer)
}

// handleRequest queues the answer. The request of a server that is not in the room is kept, since
// its join may be waiting for a parent.
func (m *Machine) handleRequest(sender *Origin, enteringUserID string, marks map[string][]stream.Mark) {
	sender.request = &summaryRequest{marks: sender.Room.selectKnownMarks(marks)}
	m.MarkDirty(sender.Room)
	switch {
	case sender.IsParticipant:
	case enteringUserID != "":
		m.admitGuest(sender, enteringUserID)
	case !m.MayRead(sender) && sender.wasAdmitted():
		// The server may have been unreachable when its last user was removed.
		m.sendControlEvents(sender, marks)
	}
}

// selectKnownMarks returns the marks in streams that the room has, so that a request keeps no more.
func (r *Room) selectKnownMarks(marks map[string][]stream.Mark) map[string][]stream.Mark {
	known := make(map[string][]stream.Mark)
	for _, writer := range r.Origins {
		for _, mark := range marks[writer.Peer.Name] {
			if writer.Streams.Find(mark.Stream) != nil {
				known[writer.Peer.Name] = append(known[writer.Peer.Name], mark)
			}
		}
	}
	return known
}

// handleUnknownRoom asks for a room in which the peer has events of this server, which must have
// lost them with its disk. It keeps no state, so a peer cannot fill memory with invented rooms.
func (m *Machine) handleUnknownRoom(p *Peer, roomID string, summary *pb.RoomSummary, marks map[string][]stream.Mark) {
	switch {
	case summary.EnteringUserId != "" && summary.NeedsAnswer:
		m.sendRefusal(p, roomID, "", newNotResidentError(m.self.Name))
	case summary.IsAnswer || len(marks[m.self.Name]) == 0:
	case m.hasReplayed:
		m.requestLostRoom(p, roomID)
	case len(p.deferredRooms) < maxDeferredRoomCount:
		p.deferredRooms = append(p.deferredRooms, roomID)
	}
}

// TakeDeferredRooms returns the unknown rooms that a peer named before MarkReplayed. The owner passes each to RequestDeferredRoom.
func (p *Peer) TakeDeferredRooms() (roomIDs []string) {
	roomIDs, p.deferredRooms = p.deferredRooms, nil
	return roomIDs
}

// RequestDeferredRoom asks for a room that the mirrors did not bring back, for which r is nil. For any other it asks
// for another summary: the peer may have entered it while this server was down.
func (m *Machine) RequestDeferredRoom(p *Peer, r *Room, roomID string) {
	if r == nil {
		m.requestLostRoom(p, roomID)
		return
	}
	m.setAwaitingMarks(m.EnsureOrigin(r, p.Name), true)
	m.MarkDirty(r)
}

func (m *Machine) requestLostRoom(p *Peer, roomID string) {
	m.getEffects().HasLostRoom = true
	m.SendToPeer(p, newSummaryMessage(roomID, &pb.RoomSummary{NeedsAnswer: true}))
}

// AskFormerServers follows a start. Mirrors hold no call events of other servers, and a server that
// has left the room may have the only copy of those that this server lost with its disk.
func (m *Machine) AskFormerServers(r *Room) {
	for _, remote := range r.ListRemoteOrigins() {
		if r.Own.IsParticipant && !remote.IsParticipant && remote.wasAdmitted() {
			m.setAwaitingMarks(remote, true)
			m.MarkDirty(r)
		}
	}
}

func (m *Machine) setAwaitingMarks(o *Origin, isAwaiting bool) {
	if o.isAwaitingMarks == isAwaiting {
		return
	}
	o.isAwaitingMarks = isAwaiting
	if isAwaiting {
		m.RetainLink(o.Peer)
	} else {
		m.ReleaseLink(o.Peer)
	}
}

// HandleRefusal records that the sender no longer pushes the room.
func (m *Machine) HandleRefusal(sender *Origin, refusal *pb.Error, refusedUserID string) {
	sender.hasStated, sender.stated = false, nil
	m.detachOrigin(sender)
	m.observeBootstrapRefusal(sender, refusal, refusedUserID)
}

// scheduleComparison follows a new event that this server did not just write. Its origin may have
// died before it reached the others, or have signed another event under the same number.
func (m *Machine) scheduleComparison(writer *Origin) {
	if r := writer.Room; writer == r.Own {
		// The next renewal would cover a member whose leave was lost, unless the new marks precede it.
		m.compareRoom(r)
	} else if len(r.Origins) > 2 {
		m.queueComparison(r)
	}
}

func (m *Machine) queueComparison(r *Room) {
	if r.compareAt == 0 {
		r.compareAt = m.now.Add(comparisonInterval - limits.RenewalInterval/2)
		m.comparisons = append(m.comparisons, r)
	}
}

// StartComparisons begins a seal. Summaries go with the periodic renewals, so that they cost no link writes of their own.
func (m *Machine) StartComparisons() {
	for m.now >= m.nextRenewalAt && len(m.comparisons) > 0 && m.now >= m.comparisons[0].compareAt {
		r := m.comparisons[0]
		r.compareAt, m.comparisons[0], m.comparisons = 0, nil, m.comparisons[1:]
		m.compareRoom(r)
	}
}

func (m *Machine) compareRoom(r *Room) {
	for _, remote := range r.ListRemoteOrigins() {
		remote.needsSummary = true
	}
	m.MarkDirty(r)
}

// ScheduleParentFetch asks sender for the parents of its events, unless they arrive by themselves first.
func (m *Machine) ScheduleParentFetch(sender *Origin) {
	sender.isParentFetchDue = true
	if r := sender.Room; r.parentFetchAt == 0 {
		r.parentFetchAt = m.now.Add(parentFetchDelay)
		m.markTimed(r)
	}
}

func (m *Machine) advanceParentFetch(r *Room) bool {
	if r.parentFetchAt != 0 && m.now >= r.parentFetchAt {
		r.parentFetchAt = 0
		for _, remote := range r.ListRemoteOrigins() {
			if remote.isParentFetchDue && r.history.HasMissingParents() {
				remote.needsAnswer = true
				m.MarkDirty(r)
			}
			remote.isParentFetchDue = false
		}
	}
	return r.parentFetchAt != 0
}

// Marks find a missing parent only if its origin is honest. One that signs two events under one
// number, or fills its quota here, could otherwise suspend the control events of every server that
// built on its own. So what an answer leaves missing is fetched by ID, from the server that named it.

// MaxRequestedParentCount bounds a ParentRequest. The rest follow the next answer.
const MaxRequestedParentCount = 64

// requestMissingParents follows an answer of sender.
func (m *Machine) requestMissingParents(sender *Origin) {
	r := sender.Room
	if ids := r.history.ListMissingParents(sender.Peer.Name, MaxRequestedParentCount); len(ids) > 0 && m.hasReplayed {
		m.SendToPeer(sender.Peer, &pb.ReplicationMessage{RoomId: r.ID, Body: &pb.ReplicationMessage_ParentRequest{ParentRequest: &pb.ParentRequest{EventIds: ids}}})
	}
}
