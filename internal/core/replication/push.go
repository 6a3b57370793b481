package replication

import (
	"cmp"
	"slices"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/roster"
	"github.com/rollcall/rollcall/internal/stream"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

const (
	// MaxAnswerSize bounds the events in an answer. The peer fetches the rest on the history lane.
	MaxAnswerSize = 2 << 20
	// maxOutsideAnswerSize replaces it for the control events of a server that is no participant. It may lack the room's
	// whole history, which would delay the renewals of every other room on the link.
	maxOutsideAnswerSize = 32 << 10
	// CheckpointThreshold is how many call events a peer may lack, beyond twice the live entries,
	// before it gets a checkpoint instead.
	CheckpointThreshold = 64
	// maxPushCount splits a push, so that each part fits in a link message.
	maxPushCount = 64
)

// ReplicateRoom tells each linked peer what the batch changed in a room: new events first, then answers and
// summaries, whose watermarks include those events. proofs may be nil, and is sent after the room's Outgoing
// events.
func (m *Machine) ReplicateRoom(r *Room, proofs *pb.ProofPage) {
	outgoing := r.Outgoing
	if r.Outgoing = nil; len(r.ListRemoteOrigins()) == 0 {
		return
	}
	pushes, restrictions := encodePushes(r, outgoing), encodeRestrictions(r, outgoing)
	var proofPushes [][]byte
	if proofs != nil {
		proofPushes = append(proofPushes, EncodeFrame(&pb.ReplicationMessage{RoomId: r.ID, Body: &pb.ReplicationMessage_ProofPage{ProofPage: proofs}}))
	}
	pushes = append(pushes, proofPushes...)
	var watermarks []*pb.StreamMark
	renewals := forwardedRenewalCache{}
	for _, remote := range r.ListRemoteOrigins() {
		m.checkExit(remote)
		if !remote.Peer.isLinked {
			continue
		}
		m.askForOmittedOffers(remote) // It may have been a non-member server.
		mayRead, enteringUserID := m.MayRead(remote), r.bootstrap.getUserFor(remote)
		if remote.disputesParticipation() {
			// A request that names a refused user gets no control events.
			enteringUserID = ""
			m.queueComparison(r)
		}
		if mayRead {
			m.openReadLimit(remote)
		}
		startsPushing := !remote.isPushing && (mayRead || enteringUserID != "")
		isAnswer := remote.request != nil && (mayRead || remote.needsControlEvents && remote.wasAdmitted())
		isAskDue := !remote.isPushing && remote.isAwaitingWatermarks && !remote.hasAskedForWatermarks
		isPostponed := (startsPushing || isAnswer || isAskDue) && m.pacer.postponeIfCongested(remote)
		if isPostponed && !remote.isPushing {
			continue
		}
		if startsPushing {
			remote.isPushing, remote.needsSummary = true, true
			remote.needsAnswer = remote.needsAnswer || remote.request == nil || len(remote.offers) > 0 || !remote.isCovered()
		}
		if remote.isPushing && len(outgoing) > 0 {
			readable := pushes
			if !mayRead {
				// The summary or refusal below keeps renewals from covering the events that are left out.
				readable, remote.needsSummary = encodePushes(r, remote.selectReadable(outgoing)), true
			} else if (RestrictionsLane{m}).sendRestrictions(remote.Peer, restrictions...); (DeferredPushes{m}).deferPushes(remote, outgoing) {
				readable = proofPushes
			}
			for _, push := range readable {
				m.sendEncodedToPeer(remote.Peer, push)
			}
		}
		isAnswer = isAnswer && !isPostponed
		// A peer with the whole control graph applies the pushed events, so the answer need not read them back from the store.
		var applicable []*event.Event
		if isAnswer {
			if lacksControlEvents := m.sendControlEvents(remote, remote.request); !lacksControlEvents && remote.isPushing && remote.IsParticipant && remote.deferral.cursors == nil {
				applicable = outgoing
			}
			remote.needsControlEvents = false
		}
		if isAnswer && mayRead {
			if batch, _ := m.readOwnEntries(remote, remote.request[m.self.Name], applicable); batch != nil {
				m.SendToPeer(remote.Peer, NewEventsMessage(r.ID, batch))
			}
			remote.request = nil
		}
		switch {
		case !mayRead && enteringUserID == "":
			isAskDue = remote.isAwaitingWatermarks && !remote.hasAskedForWatermarks
			if isAnswer || isAskDue {
				m.sendFinalSummary(remote, isAnswer, isAskDue)
			}
			if isAnswer || isAskDue || remote.isPushing {
				m.sendRefusal(remote.Peer, r.ID, "", newNotInRoomError(remote.Peer.Name))
			}
			remote.isPushing, remote.hasAskedForWatermarks = false, remote.isAwaitingWatermarks
		case remote.deferral.cursors != nil && !isAnswer && !remote.needsAnswer:
			remote.deferral.needsSummary = remote.deferral.needsSummary || remote.needsSummary
		case isAnswer || remote.needsSummary || remote.needsAnswer:
			if watermarks == nil {
				watermarks = r.encodeWatermarks()
			}
			if isAnswer || remote.needsAnswer {
				GrantExchange{m}.offerGrants(remote)
			}
			m.sendSummary(remote, &pb.RoomSummary{Marks: watermarks, IsAnswer: isAnswer, NeedsAnswer: remote.needsAnswer, EnteringUserId: enteringUserID}, renewals)
		}
		if isAnswer && mayRead {
			DeferredPushes{m}.endDeferral(remote)
		}
		remote.needsSummary, remote.needsAnswer = false, false
	}
	r.sendIntroductions(m)
}

func encodePushes(r *Room, events []*event.Event) (pushes [][]byte) {
	for chunk := range slices.Chunk(events, maxPushCount) {
		pushes = append(pushes, EncodeFrame(NewEventsMessage(r.ID, &pb.EventBatch{Events: listSigned(chunk)})))
	}
	return pushes
}

// selectReadable returns those of events that are pushed to a server outside the room. If it once had a user
// there, those are the control events, such as the one that removed its last user.
func (o *Origin) selectReadable(events []*event.Event) []*event.Event {
	if !o.wasAdmitted() {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(events), func(pushed *event.Event) bool { return pushed.Stream.Class != event.ClassControl })
}

func (o *Origin) wasAdmitted() bool {
	return o.IsParticipant || o.Room.history.WasAdmitted(o.Peer.Name)
}

// MayRead reports whether a server is sent the room's events.
func (m *Machine) MayRead(o *Origin) bool {
	return o.IsParticipant || m.now < o.bootstrapAccessUntil
}

func newNotInRoomError(serverName string) error {
	return apierror.New(pb.ErrorCode_ERROR_CODE_NOT_FOUND, "server %s is not in the room", serverName)
}

// sendRefusal tells p that it is not sent the room. enteringUserID is empty unless the refusal concerns that user
// alone.
func (m *Machine) sendRefusal(p *Peer, roomID, enteringUserID string, cause error) {
	m.SendToPeer(p, &pb.ReplicationMessage{RoomId: roomID, RefusedUserId: enteringUserID, Body: &pb.ReplicationMessage_Refusal{Refusal: apierror.Encode(cause)}})
}

// NewEventsMessage returns a push or an answer.
func NewEventsMessage(roomID string, batch *pb.EventBatch) *pb.ReplicationMessage {
	return &pb.ReplicationMessage{RoomId: roomID, Body: &pb.ReplicationMessage_Events{Events: batch}}
}

func listSigned(events []*event.Event) []*pb.SignedEvent {
	signed := make([]*pb.SignedEvent, len(events))
	for index, listed := range events {
		signed[index] = listed.Signed
	}
	return signed
}

// sendControlEvents sends the control events, of any origin, that the peer's watermarks lack, and reports whether there are any.
func (m *Machine) sendControlEvents(recipient *Origin, watermarks map[string][]stream.Watermark) (isLacking bool) {
	events, isTruncated := m.readControlEvents(recipient, watermarks)
	if len(events) > 0 {
		m.SendToPeer(recipient.Peer, NewEventsMessage(recipient.Room.ID, &pb.EventBatch{Events: events}))
	}
	return len(events) > 0 || isTruncated
}

func (m *Machine) readControlEvents(recipient *Origin, watermarks map[string][]stream.Watermark) (events []*pb.SignedEvent, isTruncated bool) {
	r, sizeLimit := recipient.Room, maxOutsideAnswerSize
	if recipient.IsParticipant {
		sizeLimit = MaxAnswerSize
	}
	cursors := r.listControlCursors(recipient, watermarks)
	events = m.readEvents(recipient, cursors, sizeLimit)
	var missingCount uint64
	for _, cursor := range cursors {
		missingCount += r.GetWatermark(cursor.Stream).Complete - cursor.Complete
	}
	switch {
	case uint64(len(events)) >= missingCount:
		return events, false
	case len(watermarks) > 0 && !recipient.wasAdmitted():
		// It has begun to fetch the rest in packed pages, which these events would repeat and delay.
		events = nil
	}
	return append(m.readFirstEvents(recipient, cursors), events...), true
}

// readFirstEvents returns the create event and one of the recipient's own, if cursors lack them. A truncated answer
// must have both: a room begins with the first, and a server that lost its disk accepts it only with the second.
func (m *Machine) readFirstEvents(recipient *Origin, cursors []stream.Watermark) (events []*pb.SignedEvent) {
	creator, hasCreate, hasOwn := event.GetServerName(recipient.Room.ID), false, false
	for _, cursor := range cursors {
		mayBeCreate, isOwn := !hasCreate && cursor.Stream.Origin == creator, !hasOwn && cursor.Stream.Origin == recipient.Peer.Name
		if cursor.Complete > 0 || !mayBeCreate && !isOwn {
			continue
		}
		for _, signed := range m.readEvents(recipient, []stream.Watermark{cursor}, 1) {
			first, err := event.Decode(signed)
			if isCreate := err == nil && first.Body.GetCreate() != nil; isCreate || isOwn {
				events, hasCreate, hasOwn = append(events, signed), hasCreate || isCreate, hasOwn || isOwn
			}
		}
	}
	return events
}

// listControlCursors returns the recipient's watermark in each control stream of which it lacks events.
func (r *Room) listControlCursors(recipient *Origin, watermarks map[string][]stream.Watermark) (cursors []stream.Watermark) {
	// The events of the creator's server and the recipient's own go first, since the others depend on them.
	getRank := func(o *Origin) int {
		return slices.Index([]string{recipient.Peer.Name, event.GetServerName(r.ID)}, o.Peer.Name)
	}
	for _, writer := range slices.SortedFunc(slices.Values(r.Origins), func(a, b *Origin) int { return cmp.Compare(getRank(b), getRank(a)) }) {
		if r.history.IsSuspended(writer.Peer.Name) && len(watermarks[writer.Peer.Name]) > 0 {
			// Skip a suspended origin's events. The recipient would refuse them, and fetches any that it needs
			// after the summary.
			continue
		}
		for _, position := range writer.Streams {
			if watermark := stream.FindWatermark(watermarks[writer.Peer.Name], position.Stream); position.Stream.Class == event.ClassControl && watermark.Complete < position.Complete {
				cursors = append(cursors, watermark)
			}
		}
	}
	return cursors
}

// readOwnEntries returns nil, or what brings the peer up to date with this server's call entries, at a cost set by the
// live members and not by history. Only the origin may send a checkpoint: anyone else could use one
// to hide a leave. pushed has the events that precede the answer in its batch. isWhole is set if it has each missing event.
func (m *Machine) readOwnEntries(recipient *Origin, watermarks []stream.Watermark, pushed []*event.Event) (_ *pb.EventBatch, isWhole bool) {
	r := recipient.Room
	var cursors []stream.Watermark
	var missingCount uint64
	batch := &pb.EventBatch{}
	for _, position := range r.Own.Streams {
		if position.Stream.Class != event.ClassCall {
			continue
		}
		batch.Checkpoint = append(batch.Checkpoint, position.GetWatermark().Encode())
		applied := stream.FindWatermark(watermarks, position.Stream).Applied
		for _, sent := range pushed {
			if sent.Stream == position.Stream && sent.Body.Sequence == applied+1 {
				applied++
			}
		}
		if applied < position.Complete {
			cursors = append(cursors, stream.Watermark{Stream: position.Stream, Complete: applied})
			missingCount += position.Complete - applied
		}
	}
	switch {
	case missingCount == 0:
		return nil, true
	case missingCount <= uint64(2*r.Own.Entries.CountEntries()+CheckpointThreshold) && !slices.ContainsFunc(cursors, r.hasDeletionAfter):
		batch.Events, batch.Checkpoint = m.readEvents(recipient, cursors, MaxAnswerSize), nil
	default:
		if r.Grants != nil {
			batch.Events = r.Grants.ListOwnGrants()
		}
		for entry := range r.Own.Entries.ListEntries() {
			batch.Events = append(batch.Events, r.history.ReadLiveEntry(entry.ID))
		}
		m.chargeWork(recipient.Peer, len(batch.Events))
	}
	return batch, batch.Checkpoint == nil && uint64(len(batch.Events)) >= missingCount
}

// readEvents returns about sizeLimit bytes of the events after each cursor, charged to the reader.
func (m *Machine) readEvents(reader *Origin, cursors []stream.Watermark, sizeLimit int) (events []*pb.SignedEvent) {
	for _, cursor := range cursors {
		if sizeLimit <= 0 {
			break
		}
		read, size := reader.Room.history.ReadStream(cursor.Stream, cursor.Complete, sizeLimit)
		events, sizeLimit = append(events, read...), sizeLimit-size
	}
	m.chargeWork(reader.Peer, len(events))
	return events
}

// PushAbsences tells the room's servers of this server's new absences, ahead of the finalisation's renewals.
func (m *Machine) PushAbsences(r *Room, absences *roster.Absences) {
	isNew := m.SetAbsences(r.Own, absences)
	if !isNew {
		return
	}
	frame := EncodeFrame(&pb.ReplicationMessage{RoomId: r.ID, Body: &pb.ReplicationMessage_Absences{Absences: cmp.Or(absences.Encode(), &pb.Absences{})}})
	for _, remote := range r.ListRemoteOrigins() {
		if remote.isPushing {
			m.sendEncodedToPeer(remote.Peer, frame)
		}
	}
}
