package engine

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/internal/clock"
	"github.com/rollcall/rollcall/internal/core/replication"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/federation"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/roster"
	"github.com/rollcall/rollcall/internal/store"
	"github.com/rollcall/rollcall/internal/stream"
	"github.com/rollcall/rollcall/internal/wire"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// eventChunkSize is how many events are verified on one goroutine, or applied under one hold of the
// mutex, so that a large batch neither takes long nor delays keep-alives.
const eventChunkSize = 64

// maxFrameFieldCount fits a summary of replication.MaxMarkCount marks, and bounds a decoded frame to about 70 MB.
const maxFrameFieldCount = 8 * replication.MaxMarkCount

// HandleMessages implements federation.Handler for the events and history lanes. An error closes the
// link, which affects only that peer.
func (e *Engine) HandleMessages(link federation.Link, lane federation.Lane, frames []federation.Message) error {
	received := &inboundBatch{engine: e, link: link, lane: lane, verifiedRenewals: make(map[string]bool)}
	var backlog <-chan struct{}
	err := e.submit(&task{lane: peerLane, change: func() error {
		if received.peer = e.ensurePeer(link.GetPeerName()); e.pipeline.IsFull() {
			backlog = e.pipeline.GetReleased()
		} else {
			backlog = received.peer.queueDrained
		}
		return nil
	}})
	if err == nil && backlog != nil {
		_, err = receive(context.Background(), e, backlog)
	}
	for index := 0; index < len(frames) && err == nil; index++ {
		in := &inbound{inboundBatch: received, dating: frames[index].Dating}
		err = in.handleFrame(frames[index].Payload)
	}
	return cmp.Or(received.applyChanges(), err)
}

// inbound is the handling of one frame. It verifies each message without the engine's mutex.
type inbound struct {
	*inboundBatch
	dating clock.Dating
	// message is the one being verified. chargedMessage is the last that was added to the peer's queuedSize.
	message, chargedMessage *pb.ReplicationMessage
}

func (in *inbound) handleFrame(payload []byte) error {
	frame := &pb.ReplicationFrame{}
	if err := wire.Decode(payload, frame, maxFrameFieldCount); err != nil {
		return fmt.Errorf("decode replication frame: %w", err)
	}
	for _, message := range frame.Messages {
		if err := in.handleMessage(message); err != nil {
			return err
		}
	}
	return nil
}

func (in *inbound) handleMessage(message *pb.ReplicationMessage) error {
	e, p := in.engine, in.peer
	in.message = message
	if (in.lane == federation.LaneHistory) != (message.GetHistoryPage() != nil || message.GetProofPage().GetIsRelayed()) {
		return errors.New("history pages and relayed proof pages, and nothing else, belong on the history lane")
	}
	if err := in.waitForQuota(1); err != nil {
		return err
	}
	switch body := message.Body.(type) {
	case *pb.ReplicationMessage_Renewal:
		return in.handleRenewal(body.Renewal, replication.FullRenewal)
	case *pb.ReplicationMessage_PartialRenewal:
		return in.handleRenewal(body.PartialRenewal, replication.PartialRenewal)
	case *pb.ReplicationMessage_ReturnedRenewal:
		return in.stage(func() error { e.handleReturnedRenewal(p, body.ReturnedRenewal, in.dating); return nil })
	case *pb.ReplicationMessage_Announcement:
		return in.handleRoomHash(body.Announcement, func(hash store.RoomHash) { e.handleAnnouncement(p, hash) })
	case *pb.ReplicationMessage_Offer:
		return in.handleRoomHash(body.Offer.RoomHash, func(store.RoomHash) { e.replication.HandleOffer(p.Peer, body.Offer) })
	case *pb.ReplicationMessage_RosterReport:
		return in.stage(func() error { e.handleRosterReport(p.Name, body.RosterReport); return nil })
	case *pb.ReplicationMessage_ErasureRequest:
		return in.handleErasureMessage(body.ErasureRequest, e.handleErasureRequest)
	case *pb.ReplicationMessage_ErasureConfirmation:
		return in.handleErasureMessage(body.ErasureConfirmation, e.handleErasureConfirmation)
	case nil:
		// A message of a later protocol revision.
		return nil
	}
	if err := event.ValidateRoomID(message.RoomId); err != nil {
		return err
	}
	return in.handleRoomMessage(message)
}

func (in *inbound) handleRenewal(renewal *pb.Renewal, kind replication.RenewalKind) error {
	return in.stage(func() error {
		e := in.engine
		e.options.Metrics.replicationLag.WithLabelValues(in.peer.Name).Set(e.now.Sub(in.dating.ConvertTime(clock.Time(renewal.AsOfUs))).Seconds())
		return e.replication.HandleRenewal(in.peer.Peer, renewal, kind, in.dating)
	})
}

func (e *Engine) handleAnnouncement(p *peer, hash store.RoomHash) {
	events, _, err := e.getStore().ListEvents(hash, nil, 1, limits.MaxEventSize)
	e.checkStore(err)
	var roomID string
	if len(events) > 0 {
		roomID = events[0].RoomID
	}
	e.replication.HandleAnnouncement(p.Peer, hash[:], roomID)
}

func (in *inbound) handleRoomMessage(message *pb.ReplicationMessage) error {
	e, roomID := in.engine, message.RoomId
	switch body := message.Body.(type) {
	case *pb.ReplicationMessage_Events:
		return in.handleEvents(roomID, body.Events)
	case *pb.ReplicationMessage_HistoryPage:
		return in.handleEvents(roomID, body.HistoryPage)
	case *pb.ReplicationMessage_Summary:
		return in.handleSummary(roomID, body.Summary)
	case *pb.ReplicationMessage_Absences:
		absences := roster.DecodeAbsences(body.Absences)
		return in.withOrigin(roomID, func(r *room, o *replication.Origin) { e.replication.SetAbsences(o, absences) })
	case *pb.ReplicationMessage_Refusal:
		return in.withOrigin(roomID, func(r *room, o *replication.Origin) {
			e.replication.HandleRefusal(o, body.Refusal, message.RefusedUserId)
		})
	case *pb.ReplicationMessage_HistoryRequest:
		cursors, err := in.decodeMarks(body.HistoryRequest.Cursors)
		if err != nil {
			return err
		}
		acceptsDeletions := body.HistoryRequest.AcceptsDeletions
		return in.serveRequest(roomID, func(r *room, o *replication.Origin) { e.replication.ServeHistory(o, cursors, acceptsDeletions) })
	case *pb.ReplicationMessage_ParentRequest:
		if err := validateEventIDs("event_ids of a parent request", body.ParentRequest.EventIds, replication.MaxRequestedParentCount); err != nil {
			return err
		}
		return in.serveRequest(roomID, func(r *room, o *replication.Origin) { e.serveParents(r, o, body.ParentRequest) })
	case *pb.ReplicationMessage_ProofRequest:
		return in.handleProofRequest(roomID, body.ProofRequest)
	case *pb.ReplicationMessage_ProofPage:
		return in.handleProofPage(roomID, body.ProofPage)
	case *pb.ReplicationMessage_RelayAcknowledgement:
		return in.withOrigin(roomID, func(r *room, o *replication.Origin) {
			r.control.AcknowledgeRelayPage(o.Peer.Name, body.RelayAcknowledgement)
			e.applyGraphUpdate(r)
		})
	case *pb.ReplicationMessage_RosterQuery:
		return in.withOrigin(roomID, func(r *room, o *replication.Origin) { e.handleRosterQuery(r, o, body.RosterQuery) })
	}
	return nil
}

// withRoom calls handle in a turn, with nil for an unknown room. Waiting for a load would delay the peer's other
// rooms, so handle then goes into the room's queue.
func (in *inbound) withRoom(roomID string, handle func(*room)) error {
	e, message := in.engine, in.message
	return in.stage(func() error {
		r, err := e.findRoom(roomID)
		if err == nil {
			handle(r)
			return nil
		}
		size := 0
		if in.chargedMessage != message {
			in.chargedMessage, size = message, proto.Size(message)+queuedMessageOverhead
		}
		in.peer.addQueuedSize(size)
		e.enqueueIfBusy(err, func() {
			in.peer.addQueuedSize(-size)
			handle(e.rooms[roomID])
		})
		return nil
	})
}

// withLinkedRoom is withRoom for a message that holds only on the link that carried it.
func (in *inbound) withLinkedRoom(roomID string, handle func(*room)) error {
	return in.withRoom(roomID, func(r *room) {
		if in.peer.link == in.link {
			handle(r)
		}
	})
}

// withOrigin is withLinkedRoom for the peer's part in a known room.
func (in *inbound) withOrigin(roomID string, handle func(*room, *replication.Origin)) error {
	return in.withLinkedRoom(roomID, func(r *room) {
		if r != nil {
			handle(r, in.engine.ensureOrigin(r, in.peer.Name))
		}
	})
}

// serveRequest runs serve at once, so that the next message waits for the work that serve charges to the peer.
func (in *inbound) serveRequest(roomID string, serve func(*room, *replication.Origin)) error {
	return cmp.Or(in.withOrigin(roomID, serve), in.applyChanges())
}

func (in *inbound) handleRoomHash(hash []byte, handle func(store.RoomHash)) error {
	if len(hash) != len(store.RoomHash{}) {
		return fmt.Errorf("room hash has %d bytes, expected %d", len(hash), len(store.RoomHash{}))
	}
	return in.stage(func() error { handle(store.RoomHash(hash)); return nil })
}

func (in *inbound) decodeMarks(encoded []*pb.StreamMark) (map[string][]stream.Mark, error) {
	if len(encoded) > replication.MaxMarkCount {
		return nil, fmt.Errorf("message has %d marks, limit is %d", len(encoded), replication.MaxMarkCount)
	}
	in.peer.chargeWork(len(encoded) / marksPerWorkUnit)
	return stream.DecodeMarks(encoded)
}

// marksPerWorkUnit is how many marks cost as much as verifying one event.
const marksPerWorkUnit = 32

func (in *inbound) handleSummary(roomID string, summary *pb.RoomSummary) error {
	marks, err := in.decodeMarks(summary.Marks)
	if errors.Is(err, stream.ErrTooManyStreams) {
		// An honest server can exceed the limit with the leaves that it owes. Its members in this room
		// then expire, and the link goes on serving the other rooms.
		return in.withOrigin(roomID, func(r *room, o *replication.Origin) { in.engine.replication.HandleRefusal(o, nil, "") })
	}
	if err != nil {
		return err
	}
	if summary.EnteringUserId != "" && (event.ValidateUserID(summary.EnteringUserId) != nil || event.GetServerName(summary.EnteringUserId) != in.peer.Name) {
		return fmt.Errorf("entering_user_id %.80q is not a user of server %s", summary.EnteringUserId, in.peer.Name)
	}
	// A forwarder does not check what an origin gave it first-hand, so a bad signature is not its fault.
	isRepeated := make(map[string]bool)
	summary.ForwardedRenewals = slices.DeleteFunc(summary.ForwardedRenewals, func(forwarded *pb.ForwardedRenewal) bool {
		// One for each origin bounds the work under the mutex.
		if isRepeated[forwarded.SignedRenewal.GetOrigin()] {
			return true
		}
		isRepeated[forwarded.SignedRenewal.GetOrigin()] = true
		key := string(wire.Encode(forwarded.SignedRenewal))
		if _, isChecked := in.verifiedRenewals[key]; !isChecked && err == nil {
			err = in.waitForQuota(1)
			in.verifiedRenewals[key] = roster.VerifyRenewal(forwarded.SignedRenewal, in.engine.options.Directory.Get().LookupKey)
		}
		return !in.verifiedRenewals[key]
	})
	if err != nil {
		return err
	}
	return in.withLinkedRoom(roomID, func(r *room) {
		if r != nil && (summary.IsAnswer || summary.NeedsAnswer) {
			// A peer sends one after each cause of a lost message: a new link, and its entry into the room.
			r.control.RestartProofExchange(in.peer.Name)
			in.engine.applyGraphUpdate(r)
		}
		if r != nil && r.isCreated() {
			in.engine.dropProvisionalRanges(r, in.engine.ensureOrigin(r, in.peer.Name), marks[in.peer.Name])
		}
		in.engine.replication.HandleSummary(in.peer.Peer, r.getReplication(), roomID, summary, marks, in.dating)
	})
}

func (in *inbound) handleEvents(roomID string, batch *pb.EventBatch) error {
	e := in.engine
	events, err := in.verifyEvents(roomID, batch.Events)
	if err != nil {
		return err
	}
	if len(batch.Checkpoint) > 0 {
		return in.handleCheckpoint(roomID, events, batch.Checkpoint)
	}
	// Streams come in any order, but a room begins with its create event.
	if index := slices.IndexFunc(events, func(candidate *event.Event) bool { return candidate.Body.GetCreate() != nil }); index >= 0 {
		create := events[index]
		events = slices.Insert(slices.Delete(events, index, index+1), 0, create)
		// Only a room that this server is entering, or once wrote to, is worth its disk.
		if slices.ContainsFunc(events, func(candidate *event.Event) bool { return candidate.Stream.Origin == e.options.ServerName }) {
			if err := in.stage(func() error { _, _ = e.ensureRoom(roomID); return nil }); err != nil {
				return err
			}
		}
	}
	if err := in.handleDeletions(roomID, batch.Deletions); err != nil {
		return err
	}
	if err := in.applyEvents(roomID, events, fromPeer); err != nil {
		return err
	}
	if in.lane == federation.LaneHistory {
		return in.withOrigin(roomID, func(r *room, o *replication.Origin) { e.replication.FinishFetch(o, events) })
	}
	return nil
}

func (in *inbound) handleCheckpoint(roomID string, events []*event.Event, encodedMarks []*pb.StreamMark) error {
	marksByOrigin, err := in.decodeMarks(encodedMarks)
	if errors.Is(err, stream.ErrTooManyStreams) {
		return nil // The summary that follows has the same marks; see handleSummary.
	}
	if err != nil {
		return err
	}
	marks := marksByOrigin[in.peer.Name]
	if len(marks) != len(encodedMarks) || in.lane != federation.LaneEvents || slices.ContainsFunc(marks, func(mark stream.Mark) bool { return mark.Stream.Class != event.ClassCall }) {
		return fmt.Errorf("a checkpoint may cover only the call streams of server %s, on the events lane", in.peer.Name)
	}
	liveIDs := make(map[event.MembershipID]bool, len(events))
	for _, live := range events {
		if live.Stream.Origin != in.peer.Name || live.Body.GetCallEntry() == nil {
			return fmt.Errorf("checkpoint event %s is not a call entry of server %s", live.ID, in.peer.Name)
		}
		liveIDs[live.MembershipID] = true
	}
	if err := in.withOrigin(roomID, func(r *room, o *replication.Origin) { in.engine.replication.ApplyCheckpoint(o, marks, liveIDs) }); err != nil {
		return err
	}
	return in.applyEvents(roomID, events, fromCheckpoint)
}

func (in *inbound) applyEvents(roomID string, events []*event.Event, source eventSource) error {
	for chunk := range slices.Chunk(events, eventChunkSize) {
		err := in.withRoom(roomID, func(r *room) {
			if e := in.engine; r != nil {
				e.applyPeerEvents(r, e.ensureOrigin(r, in.peer.Name), chunk, source, in.lane)
			}
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (in *inbound) verifyEvents(roomID string, signed []*pb.SignedEvent) ([]*event.Event, error) {
	if len(signed) > peerWorkBurst {
		return nil, fmt.Errorf("message has %d events, limit is %d", len(signed), peerWorkBurst)
	}
	cost := len(signed)
	for _, received := range signed {
		cost += len(received.GetBody()) / bytesPerWorkUnit
	}
	if err := in.waitForQuota(cost); err != nil {
		return nil, err
	}
	events := make([]*event.Event, len(signed))
	lookupKey := in.engine.options.Directory.Get().LookupKey
	verifyChunk := func(start int) (err error) {
		for index := start; index < min(start+eventChunkSize, len(signed)); index++ {
			if events[index], err = event.Verify(signed[index], lookupKey); err != nil {
				return err
			}
			if events[index].RoomID != roomID {
				return fmt.Errorf("event %s belongs to room %s, not %s", events[index].ID, events[index].RoomID, roomID)
			}
		}
		return nil
	}
	if len(signed) <= eventChunkSize {
		return events, verifyChunk(0)
	}
	// Earlier messages must not wait for a long verification.
	if err := in.applyChanges(); err != nil {
		return nil, err
	}
	var group errgroup.Group
	group.SetLimit(max(runtime.GOMAXPROCS(0)-1, 1))
	for start := 0; start < len(signed); start += eventChunkSize {
		group.Go(func() error { return verifyChunk(start) })
	}
	return events, group.Wait()
}
