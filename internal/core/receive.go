package core

import (
	"context"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/internal/core/inbound"
	"github.com/rollcall/rollcall/internal/core/replication"
	"github.com/rollcall/rollcall/internal/core/requests"
	"github.com/rollcall/rollcall/internal/core/roomsync"
	"github.com/rollcall/rollcall/internal/federation"
	"github.com/rollcall/rollcall/internal/platform/clock"
	"github.com/rollcall/rollcall/internal/store"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// This file applies the inputs of package inbound.

// HandleMessages implements federation.Handler for the events and history lanes. An error closes the link.
func (e *Engine) HandleMessages(link federation.Link, lane federation.Lane, frames []federation.Message) error {
	from := &sender{link: link, lane: lane}
	receivedAt := e.options.Clock.Now()
	var backlog <-chan struct{}
	err := e.submit(&task{lane: peerLane, change: func() error {
		from.peer = e.ensurePeer(link.GetPeerName())
		backlog = from.queueDrained
		if e.pipeline.IsFull() {
			backlog = e.pipeline.GetReleased()
		}
		return nil
	}})
	if err == nil && backlog != nil {
		err = e.waitForSignal(context.Background(), backlog)
	}
	if err != nil {
		return err
	}
	return inbound.HandleFrames(inbound.Options{
		ServerName: e.options.ServerName, PeerName: from.Name, Lane: lane, Directory: e.options.Directory, Quota: from.quota, Stopped: e.stopped,
		ElapsedClock: e.elapsedClock, ReceivedAt: receivedAt,
		Apply: func(inputs []inbound.Input) (int, time.Duration, error) {
			return e.submitGroup(task{lane: peerLane, needsCommit: true}, len(inputs), func(index int) error { return e.applyInput(from, inputs[index]) })
		},
	}, frames)
}

// sender is the lane of a peer's link that carried an input.
type sender struct {
	*peer
	link federation.Link
	lane federation.Lane
	// chargedMessage is the last message that was added to the peer's queuedSize.
	chargedMessage *pb.ReplicationMessage
}

func (e *Engine) applyInput(from *sender, input inbound.Input) error {
	switch body := input.Body.(type) {
	case *pb.ReplicationMessage_Renewal:
		return e.handleRenewal(from.peer, body.Renewal, replication.FullRenewal, input.Dating)
	case *pb.ReplicationMessage_PartialRenewal:
		return e.handleRenewal(from.peer, body.PartialRenewal, replication.PartialRenewal, input.Dating)
	case *pb.ReplicationMessage_ReturnedRenewal:
		e.handleReturnedRenewal(from.peer, body.ReturnedRenewal, input.Dating)
	case *pb.ReplicationMessage_Announcement:
		e.handleAnnouncement(from.peer, store.RoomHash(body.Announcement))
	case *pb.ReplicationMessage_Offer:
		e.replication.HandleOffer(from.Peer, body.Offer)
	case *pb.ReplicationMessage_RoomListRequest:
		if e.recovery.HasReplayed() {
			e.resync.ServePage(from.Peer, body.RoomListRequest)
		}
	case *pb.ReplicationMessage_RoomListPage:
		e.resync.HandlePage(from.Peer, body.RoomListPage)
	case *pb.ReplicationMessage_RosterReport:
		e.requestHooks.HandleRosterReport(from.Name, body.RosterReport)
	case *pb.ReplicationMessage_ErasureRequest:
		e.erasures.HandleRequest(from.Peer, body.ErasureRequest)
	case *pb.ReplicationMessage_ErasureConfirmation:
		e.erasures.HandleConfirmation(from.Peer, body.ErasureConfirmation)
	case inbound.OwnRoom:
		_, _ = e.ensureRoom(input.Message.RoomId) // The next input waits for a load.
	default:
		e.applyOrEnqueue(from, input)
	}
	return nil
}

func (e *Engine) handleRenewal(p *peer, renewal *pb.Renewal, kind replication.RenewalKind, dating clock.Dating) error {
	e.outages.RecordMessage(p.Name, e.now)
	p.renewalLag = e.now.Sub(dating.ConvertTime(clock.Time(renewal.AsOfUs)))
	e.options.Metrics.replicationLag.WithLabelValues(p.Name).Set(p.renewalLag.Seconds())
	return e.replication.HandleRenewal(p.Peer, renewal, kind, dating)
}

func (e *Engine) handleAnnouncement(p *peer, hash store.RoomHash) {
	roomID, err := e.getStore().FindRoomID(hash)
	e.checkStore(err)
	e.replication.HandleAnnouncement(p.Peer, hash[:], roomID)
}

// applyOrEnqueue puts the input for a loading room in the room's queue, since waiting would delay the peer's other rooms.
func (e *Engine) applyOrEnqueue(from *sender, input inbound.Input) {
	r, err := e.findRoom(input.Message.RoomId)
	if err == nil {
		e.applyRoomInput(from, r, input)
		return
	}
	size := 0
	if from.chargedMessage != input.Message {
		from.chargedMessage, size = input.Message, proto.Size(input.Message)+queuedMessageOverhead
	}
	from.addQueuedSize(size)
	queued := input // Only this copy escapes.
	e.enqueueIfBusy(err, func() {
		from.addQueuedSize(-size)
		e.applyRoomInput(from, e.rooms[queued.Message.RoomId], queued)
	})
}

// applyRoomInput is given nil for an unknown room. Events and proofs are signed; all else holds only on the link that carried it.
func (e *Engine) applyRoomInput(from *sender, r *room, input inbound.Input) {
	isLinked := from.peer.link == from.link
	switch body := input.Body.(type) {
	case inbound.Events:
		if r != nil {
			source := e.ensureOrigin(r, from.Name)
			e.observeBacklog(r, source, body.Events)
			e.applyPeerEvents(r, source, body, from.lane)
		}
	case inbound.ProofLinks:
		if r != nil && r.isCreated() {
			r.MarkNeedsPush()
			r.control.AddProofLinks(store.ProofSource{ServerName: from.Name, IsRelayed: body.Page.IsRelayed}, body.Links, body.Events)
			e.applyGraphUpdate(r)
		}
	case inbound.Summary:
		if isLinked {
			e.handleSummary(from.peer, r, input, body)
		}
	default:
		if isLinked && r != nil {
			e.applyOriginInput(r, e.ensureOrigin(r, from.Name), input.Body)
		}
	}
}

func (e *Engine) handleSummary(p *peer, r *room, input inbound.Input, summary inbound.Summary) {
	if r != nil && (summary.IsAnswer || summary.NeedsAnswer) {
		// A peer sends one after each cause of a lost message: a new link, and its entry into the room.
		r.control.RestartProofExchange(p.Name)
		e.applyGraphUpdate(r)
	}
	if r != nil && r.isCreated() {
		e.dropProvisionalRanges(r, e.ensureOrigin(r, p.Name), summary.WatermarksByOrigin[p.Name])
		e.adoptFetchMarkers(r, e.ensureOrigin(r, p.Name), summary.FetchMarkers)
	}
	e.replication.HandleSummary(p.Peer, r.getReplication(), input.Message.RoomId, summary.RoomSummary, summary.WatermarksByOrigin, input.Dating)
	e.outages.RecordMessage(p.Name, e.now)
	if r == nil {
		return
	}
	r.hasCheckedAdmissions = false
	e.writeServerMarkers(r)
	if r.sync.FollowsOutage(e.now) && e.recovery.HasReplayed() {
		e.startSync(r, roomsync.OutageControlEvents, roomsync.OutageEntries)
	}
	if r.sync.IsPending(roomsync.ControlEvents) {
		e.advanceSync(r)
	}
}

// applyOriginInput applies an input about the part o of its sender in r.
func (e *Engine) applyOriginInput(r *room, o *replication.Origin, body any) {
	switch body := body.(type) {
	case inbound.SummaryChanges:
		e.adoptFetchMarkers(r, o, body.FetchMarkers)
		e.replication.HandleSummaryChanges(o, body.SummaryChanges, body.WatermarksByOrigin)
	case inbound.Absences:
		e.replication.SetAbsences(o, body.Absences)
	case inbound.Refusal:
		e.replication.HandleRefusal(o, body.Error, body.UserID)
	case inbound.Checkpoint:
		e.replication.ApplyCheckpoint(o, body.Marks, body.LiveIDs)
	case inbound.Deletions:
		e.handleDeletions(r, o, body)
	case inbound.HistoryRequest:
		e.replication.ServeHistory(o, body.Cursors)
	case inbound.WithheldCursors:
		o.SetWithheldCursors(body)
	case inbound.HistoryPageEnd:
		e.replication.FinishFetch(o, body)
	case inbound.ProofPageEnd:
		e.finishProofPage(r, o, body.Page)
	case *pb.ReplicationMessage_ParentRequest:
		e.serveParents(r, o, body.ParentRequest)
	case *pb.ReplicationMessage_ProofRequest:
		e.serveProofs(r, o, body.ProofRequest)
	case *pb.ReplicationMessage_RelayAcknowledgement:
		r.control.AcknowledgeRelayPage(o.Peer.Name, body.RelayAcknowledgement)
		e.applyGraphUpdate(r)
	case *pb.ReplicationMessage_RosterQuery:
		if o.IsParticipant && e.recovery.IsServing() {
			report := requests.NewRosterReport(r.Roster, body.RosterQuery)
			e.replication.SendToPeer(o.Peer, &pb.ReplicationMessage{Body: &pb.ReplicationMessage_RosterReport{RosterReport: report}})
		}
	}
}
