package engine

import (
	"cmp"
	"slices"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/stream"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

const (
	// maxAnswerSize bounds the events in an answer. The peer fetches the rest on the history lane.
	maxAnswerSize = 2 << 20
	// checkpointThreshold is how many call events a peer may lack, beyond twice the live entries,
	// before it gets a checkpoint instead.
	checkpointThreshold = 64
	// maxPushCount splits a push, so that each part fits in a link message.
	maxPushCount = 64
)

// replicateRoom tells each linked peer what the batch changed in a room: new events first, then
// answers and summaries, whose marks include those events.
func (e *Engine) replicateRoom(r *room) {
	outgoing, pushes := r.outgoing, encodePushes(r, r.outgoing)
	r.outgoing = nil
	if proofs := r.control.BuildPushedProofs(outgoing); proofs != nil {
		pushes = append(pushes, encodeFrame(newProofMessage(r.id, proofs)))
	}
	var marks []*pb.StreamMark
	for _, remote := range r.listRemoteOrigins() {
		if remote.peer.link == nil {
			continue
		}
		mayRead, enteringUserID := e.mayRead(remote), r.entry.getUserFor(remote)
		if !remote.isPushing && (mayRead || enteringUserID != "") {
			remote.isPushing, remote.needsSummary = true, true
			remote.needsAnswer = remote.needsAnswer || remote.request == nil || len(remote.offers) > 0
		}
		if remote.isPushing && len(outgoing) > 0 {
			readable := pushes
			if !mayRead {
				// The summary or refusal below keeps renewals from covering the events that are left out.
				readable, remote.needsSummary = encodePushes(r, remote.selectReadable(outgoing)), true
			}
			for _, push := range readable {
				e.sendEncodedToPeer(remote.peer, push)
			}
		}
		isAnswer := mayRead && remote.request != nil
		if isAnswer {
			e.sendControlEvents(remote, remote.request.marks)
			e.sendOwnEntries(remote, remote.request.marks[e.self.Name])
			remote.request = nil
		}
		switch {
		case remote.isPushing && !mayRead && enteringUserID == "":
			remote.isPushing = false
			e.sendRefusal(remote.peer, r.id, "", newNotResidentError(remote.peer.Name))
		case remote.isPushing && (isAnswer || remote.needsSummary || remote.needsAnswer):
			if marks == nil {
				marks = r.encodeMarks()
			}
			e.sendSummary(remote, &pb.RoomSummary{Marks: marks, IsAnswer: isAnswer, NeedsAnswer: remote.needsAnswer, EnteringUserId: enteringUserID})
		case !remote.isPushing && remote.isAwaitingMarks && !remote.hasAskedForMarks:
			// The refusal says that no pushes follow the summary, so no renewal applies to it.
			remote.hasAskedForMarks = true
			e.sendToPeer(remote.peer, newSummaryMessage(r.id, &pb.RoomSummary{Marks: r.encodeMarks(), NeedsAnswer: true}))
			e.sendRefusal(remote.peer, r.id, "", newNotResidentError(remote.peer.Name))
		}
		if remote.needsSummary, remote.needsAnswer = false, false; mayRead {
			e.relayExclusions(remote)
		}
	}
}

func encodePushes(r *room, events []*event.Event) (pushes [][]byte) {
	for chunk := range slices.Chunk(events, maxPushCount) {
		pushes = append(pushes, encodeFrame(newEventsMessage(r, &pb.EventBatch{Events: listSigned(chunk)})))
	}
	return pushes
}

// selectReadable returns what a server outside the room is pushed: control events if it once had a
// user there, such as the event that removed the last one.
func (o *origin) selectReadable(events []*event.Event) []*event.Event {
	if !o.wasAdmitted() {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(events), func(pushed *event.Event) bool { return pushed.Stream.Class != event.ClassControl })
}

func (o *origin) wasAdmitted() bool {
	return o.isParticipant || o.room.getState().WasAdmitted(o.peer.Name)
}

// isOutsider reports whether nothing shows that a server may write to the room. Its join may still be
// waiting for a parent. While this server waits for a resident's graph, its own shows nothing either way.
func (o *origin) isOutsider() bool {
	return !o.wasAdmitted() && (o.room.entry == nil || len(o.room.entry.waiters) == 0)
}

// isWithinOutsiderQuota admits an outsider's first small events, one for each sequence number.
func (o *origin) isWithinOutsiderQuota(candidate *event.Event) bool {
	var eventCount uint64
	for _, position := range o.streams {
		eventCount += position.Complete
	}
	isNext := candidate.Body.Sequence == o.streams.GetMark(candidate.Stream).Complete+1
	return isNext && eventCount < maxOutsiderEventCount && len(candidate.Signed.Body) <= event.MaxSmallEventSize
}

// mayRead reports whether a server is sent the room's events.
func (e *Engine) mayRead(o *origin) bool { return o.isParticipant || e.now < o.guestUntil }

func newNotResidentError(serverName string) error {
	return apierror.New(pb.ErrorCode_ERROR_CODE_NOT_FOUND, "server %s is not in the room", serverName)
}

// sendRefusal takes an empty enteringUserID unless the refusal concerns that user alone.
func (e *Engine) sendRefusal(p *peer, roomID, enteringUserID string, cause error) {
	e.sendToPeer(p, &pb.ReplicationMessage{RoomId: roomID, RefusedUserId: enteringUserID, Body: &pb.ReplicationMessage_Refusal{Refusal: apierror.Encode(cause)}})
}

func newEventsMessage(r *room, batch *pb.EventBatch) *pb.ReplicationMessage {
	return &pb.ReplicationMessage{RoomId: r.id, Body: &pb.ReplicationMessage_Events{Events: batch}}
}

func listSigned(events []*event.Event) []*pb.SignedEvent {
	signed := make([]*pb.SignedEvent, len(events))
	for index, listed := range events {
		signed[index] = listed.Signed
	}
	return signed
}

// sendControlEvents sends the control events, of any origin, that the peer's marks lack.
func (e *Engine) sendControlEvents(recipient *origin, marks map[string][]stream.Mark) {
	r := recipient.room
	// If the answer is cut short, it still has the create event and the recipient's own events, which
	// a server that lost its disk needs to accept the room.
	getRank := func(o *origin) int {
		return slices.Index([]string{recipient.peer.Name, event.GetServerName(r.id)}, o.peer.Name)
	}
	var cursors []stream.Mark
	for _, writer := range slices.SortedFunc(slices.Values(r.origins), func(a, b *origin) int { return cmp.Compare(getRank(b), getRank(a)) }) {
		if r.control.Usage.IsSuspended(writer.peer.Name) && len(marks[writer.peer.Name]) > 0 {
			// The recipient would refuse them, or else fetches them after the summary.
			continue
		}
		for _, position := range writer.streams {
			if mark := stream.FindMark(marks[writer.peer.Name], position.Stream); position.Stream.Class == event.ClassControl && mark.Complete < position.Complete {
				cursors = append(cursors, mark)
			}
		}
	}
	if events := e.readEvents(recipient, cursors, maxAnswerSize); len(events) > 0 {
		e.sendToPeer(recipient.peer, newEventsMessage(r, &pb.EventBatch{Events: events}))
	}
}

// sendOwnEntries brings the peer up to date with this server's call entries, at a cost set by the
// live members and not by history. Only the origin may send a checkpoint: anyone else could use one
// to hide a leave.
func (e *Engine) sendOwnEntries(recipient *origin, marks []stream.Mark) {
	r := recipient.room
	var cursors []stream.Mark
	var missingCount uint64
	batch := &pb.EventBatch{}
	for _, position := range r.own.streams {
		if position.Stream.Class != event.ClassCall {
			continue
		}
		batch.Checkpoint = append(batch.Checkpoint, position.GetMark().Encode())
		if applied := stream.FindMark(marks, position.Stream).Applied; applied < position.Complete {
			cursors = append(cursors, stream.Mark{Stream: position.Stream, Complete: applied})
			missingCount += position.Complete - applied
		}
	}
	switch {
	case missingCount == 0:
		return
	case missingCount <= uint64(2*r.own.entries.CountEntries()+checkpointThreshold):
		batch.Events, batch.Checkpoint = e.readEvents(recipient, cursors, maxAnswerSize), nil
	default:
		for entry := range r.own.entries.ListEntries() {
			live, err := e.getStore().ReadLiveEntry(r.hash, entry.ID)
			if e.checkStore(err); err != nil {
				return
			}
			batch.Events = append(batch.Events, live.Signed)
		}
		recipient.peer.chargeWork(len(batch.Events))
	}
	e.sendToPeer(recipient.peer, newEventsMessage(r, batch))
}

// readEvents returns about sizeLimit bytes of the events after each cursor, charged to the reader.
func (e *Engine) readEvents(reader *origin, cursors []stream.Mark, sizeLimit int) (events []*pb.SignedEvent) {
	for _, cursor := range cursors {
		if sizeLimit <= 0 {
			break
		}
		read, size, err := e.getStore().ReadStream(reader.room.hash, cursor.Stream, cursor.Complete, sizeLimit)
		e.checkStore(err)
		events, sizeLimit = append(events, read...), sizeLimit-size
	}
	reader.peer.chargeWork(len(events))
	return events
}
