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
	// MaxWatermarkCount bounds the watermarks of one message.
	MaxWatermarkCount = 1 << 16
	// maxDeferredRoomCount bounds peer.deferredRooms.
	maxDeferredRoomCount = 100_000
)

func (r *Room) encodeWatermarks() (watermarks []*pb.StreamMark) {
	for _, writer := range r.Origins {
		for _, position := range writer.Streams {
			watermarks = append(watermarks, position.GetWatermark().Encode())
		}
	}
	// This server's own watermarks come first, and only those affect renewals. So truncating the list only loses
	// some gap filling.
	return watermarks[:min(len(watermarks), MaxWatermarkCount)]
}

func (m *Machine) sendSummary(recipient *Origin, summary *pb.RoomSummary, cache forwardedRenewalCache) {
	summary.RosterDigest, summary.ForwardedRenewals = recipient.Room.Roster.GetDigest(), m.listForwardedRenewals(recipient, cache)
	summary.Absences = recipient.Room.Own.Entries.GetAbsences().Encode()
	summary.AcceptsChanges, summary.FetchMarkers = true, recipient.Room.history.ListFetchMarkers(!recipient.IsParticipant)
	summary.RefusedOrigins, recipient.refusedOrigins = recipient.refusedOrigins, nil
	if summary.IsAnswer {
		summary.MemberCount = uint32(recipient.Room.Roster.Len() - recipient.Entries.CountShown())
	}
	if summary.NeedsAnswer || summary.IsAnswer {
		summary.WallTimeMs = m.options.GetWallTime().UnixMilli()
	}
	mayHaveRestarted := !recipient.Entries.IsCovered() || recipient.Entries.GetAbsences() != nil
	if mayHaveRestarted && (summary.NeedsAnswer || summary.IsAnswer) {
		summary.ShownPrefixes = recipient.Entries.ListShownPrefixes()
	}
	if summary.NeedsAnswer && recipient.answerTimeoutAt == 0 {
		recipient.answerTimeoutAt = m.now.Add(answerTimeout)
	}
	m.SendToPeer(recipient.Peer, newSummaryMessage(recipient.Room.ID, summary))
}

func newSummaryMessage(roomID string, summary *pb.RoomSummary) *pb.ReplicationMessage {
	return &pb.ReplicationMessage{RoomId: roomID, Body: &pb.ReplicationMessage_Summary{Summary: summary}}
}

// RemindParticipants reports that a request waits for r. A peer that has deferred the room then adopts it, as for any other
// message with news, and sends its summary.
func (m *Machine) RemindParticipants(r *Room) {
	for _, remote := range r.ListRemoteOrigins() {
		if r.Own.IsParticipant && remote.IsParticipant && remote.Peer.isLinked && !remote.hasSummary && !remote.hasBeenReminded {
			remote.hasBeenReminded = true
			m.SendToPeer(remote.Peer, &pb.ReplicationMessage{RoomId: r.ID, Body: &pb.ReplicationMessage_SummaryReminder{SummaryReminder: true}})
		}
	}
}

// HandleSummary handles a summary from p. r is nil if the room is unknown.
func (m *Machine) HandleSummary(p *Peer, r *Room, roomID string, summary *pb.RoomSummary, watermarks map[string][]stream.Watermark, dating clock.Dating) {
	if r == nil || !r.history.IsCreated() {
		m.handleUnknownRoom(p, roomID, summary, watermarks)
		return
	}
	sender := m.EnsureOrigin(r, p.Name)
	m.checkAwaitedWatermarks(sender, watermarks, summary.NeedsAnswer)
	m.recordShownPrefixes(sender, summary.ShownPrefixes)
	if summary.WallTimeMs != 0 {
		sender.WallTimeMs, sender.WallTimeArrivedAt = summary.WallTimeMs, m.now
	}
	// A copy, because pushes raise it while the request still needs the original.
	sender.hasRefused, sender.hasStated, sender.stated = false, true, slices.Clone(watermarks[p.Name])
	if !sender.isCovered() {
		m.detachOrigin(sender)
	}
	m.SetAbsences(sender, roster.DecodeAbsences(summary.Absences))
	if !sender.Entries.IsCovered() {
		m.awaitRenewal(sender)
	}
	if summary.IsAnswer {
		sender.answerTimeoutAt = 0
	}
	if summary.NeedsAnswer {
		m.handleRequest(sender, summary.EnteringUserId, watermarks)
		sender.repeatIntroducedRequest()
	}
	hasSameEvents := m.collectOffers(sender, watermarks, summary.IsAnswer)
	sender.hasSummary, sender.summarizedAt, sender.interruptedOffers = true, dating.WrittenAt, nil
	if summary.IsAnswer {
		sender.reportedMemberCount = int(summary.MemberCount)
	}
	if hasSameEvents && !summary.IsAnswer && !summary.NeedsAnswer && sender.Entries.IsCovered() && !r.Roster.HasAbsences() && summary.RosterDigest != r.Roster.GetDigest() {
		m.getEffects().DisagreementCount++
	}
	m.handleRefusedOrigins(sender, summary.RefusedOrigins)
	for _, renewal := range summary.ForwardedRenewals {
		m.handleForwardedRenewal(sender, renewal, watermarks, dating)
	}
	sender.isParentRequestDue = sender.isParentRequestDue || summary.IsAnswer
	m.requestMissingParents(sender)
	m.observeBootstrapSummary(sender, watermarks, summary.IsAnswer)
}

// handleRequest queues the answer. The request of a server that is not in the room is kept, since
// its join may be waiting for a parent.
func (m *Machine) handleRequest(sender *Origin, enteringUserID string, watermarks map[string][]stream.Watermark) {
	sender.request = sender.Room.selectKnownWatermarks(watermarks)
	m.MarkDirty(sender.Room)
	sender.needsControlEvents = enteringUserID == ""
	if !sender.IsParticipant && enteringUserID != "" {
		m.admitBootstrappingPeer(sender, enteringUserID)
	}
}

// selectKnownWatermarks returns the watermarks in streams that the room has, so that a request keeps no more.
func (r *Room) selectKnownWatermarks(watermarks map[string][]stream.Watermark) map[string][]stream.Watermark {
	known := make(map[string][]stream.Watermark)
	for _, writer := range r.Origins {
		for _, watermark := range watermarks[writer.Peer.Name] {
			if writer.Streams.Find(watermark.Stream) != nil {
				known[writer.Peer.Name] = append(known[writer.Peer.Name], watermark)
			}
		}
	}
	return known
}

// handleUnknownRoom asks for a room in which the peer has events of this server, which must have
// lost them with its disk. It keeps no state, so a peer cannot fill memory with invented rooms.
func (m *Machine) handleUnknownRoom(p *Peer, roomID string, summary *pb.RoomSummary, watermarks map[string][]stream.Watermark) {
	switch {
	case summary.EnteringUserId != "" && summary.NeedsAnswer:
		m.sendRefusal(p, roomID, "", newNotInRoomError(m.self.Name))
	case summary.IsAnswer || len(watermarks[m.self.Name]) == 0:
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
	m.askForWatermarks(m.EnsureOrigin(r, p.Name))
}

func (m *Machine) requestLostRoom(p *Peer, roomID string) {
	m.getEffects().HasLostRoom = true
	m.SendToPeer(p, newSummaryMessage(roomID, &pb.RoomSummary{NeedsAnswer: true}))
}

// HandleRefusal records that the sender no longer pushes the room.
func (m *Machine) HandleRefusal(sender *Origin, refusal *pb.Error, refusedUserID string) {
	// A refusal that follows a summary only ends the pushes, unless it names a user.
	endsPushes := sender.hasStated && refusedUserID == "" && refusal != nil
	sender.hasStated, sender.stated = false, nil
	m.detachOrigin(sender)
	if !endsPushes {
		m.observeBootstrapRefusal(sender, refusal, refusedUserID)
	}
	if refusal != nil {
		m.recordRefusal(sender)
	}
}

// scheduleComparison schedules an exchange of summaries after a new event that this server did not just write. Its
// origin may have crashed before it reached the other servers, or have signed another event under the same number.
func (m *Machine) scheduleComparison(writer *Origin, changed *stream.Position) {
	if r := writer.Room; writer == r.Own {
		// This server has recovered one of its own events, and announces its new watermarks at once. Otherwise its
		// next renewal could cover a member whose leave it had lost.
		m.compareRoom(r)
	} else if len(r.Origins) > 2 {
		r.recordChange(changed)
		m.queueComparison(r)
	}
}

func (m *Machine) queueComparison(r *Room) {
	if r.compareAt == 0 {
		r.compareAt = m.now.Add(comparisonInterval - limits.RenewalInterval/2)
		m.comparisons = append(m.comparisons, r)
	}
}

// StartComparisons schedules the summaries that are due, at the start of a finalisation. They are sent with the periodic
// renewals, so that they cost no link writes of their own.
func (m *Machine) StartComparisons() {
	for m.now >= m.nextRenewalAt && len(m.comparisons) > 0 && m.now >= m.comparisons[0].compareAt {
		r := m.comparisons[0]
		r.compareAt, m.comparisons[0], m.comparisons = 0, nil, m.comparisons[1:]
		m.runPeriodicComparison(r)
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
		m.scheduleTick(r)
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

// Comparing watermarks finds a missing parent only if its origin is honest. An origin that signs two events under
// one number, or fills its quota here, could otherwise block the control events of every server that built on its
// events. So a parent that is still missing after an answer is fetched by ID, from the server that named it.

// MaxRequestedParentCount bounds a ParentRequest. The rest follow the next answer.
const MaxRequestedParentCount = 64

// requestMissingParents asks sender for the parents that are still missing after its answer. It waits for the rest of a
// truncated answer, which would otherwise come twice.
func (m *Machine) requestMissingParents(sender *Origin) {
	if !sender.isParentRequestDue || sender.hasControlBacklog() {
		return
	}
	sender.isParentRequestDue = false
	r := sender.Room
	if ids := r.history.ListMissingParents(sender.Peer.Name, MaxRequestedParentCount); len(ids) > 0 && m.hasReplayed {
		m.SendToPeer(sender.Peer, &pb.ReplicationMessage{RoomId: r.ID, Body: &pb.ReplicationMessage_ParentRequest{ParentRequest: &pb.ParentRequest{EventIds: ids}}})
	}
}
