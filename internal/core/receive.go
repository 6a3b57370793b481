package core

import (
	"context"
	"errors"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/internal/core/inbound"
	"github.com/rollcall/rollcall/internal/core/panics"
	"github.com/rollcall/rollcall/internal/core/replication"
	"github.com/rollcall/rollcall/internal/core/requests"
	"github.com/rollcall/rollcall/internal/core/rooms"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/federation"
	"github.com/rollcall/rollcall/internal/platform/clock"
	"github.com/rollcall/rollcall/internal/store"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// This file applies the inputs of package inbound.

// errLinkClosed drops the rest of a closed link's inputs. The next link is silent until then, so its peer would take this server for cut off (P3).
var errLinkClosed = errors.New("the link has closed")

// HandleMessages implements federation.Handler for the events, history and restrictions lanes. An error closes the link.
func (e *Engine) HandleMessages(link federation.Link, lane federation.Lane, frames []federation.Message) error {
	receivedAt := e.options.Clock.Now()
	loopLane, isRestriction := peerLane, lane == federation.LaneRestrictions
	if isRestriction {
		loopLane = controlLane
	}
	from, err := awaitSender(e, senderKey{link, lane}, loopLane)
	if err != nil {
		return err
	}
	quota := from.quota
	if isRestriction {
		quota = from.restrictionQuota
	}
	return inbound.HandleFrames(inbound.Options{
		ServerName: e.options.ServerName, PeerName: from.Name, Lane: lane, Directory: e.options.Directory, Quota: quota, Stopped: e.stopped, Store: e.options.Store,
		Fragments: from.linkFragments, ElapsedClock: e.loop.ElapsedClock, ReceivedAt: receivedAt, WaitForDowntime: func() { waitForDowntime(e.loop.ElapsedClock, e.options.Clock) },
		Apply: func(inputs []inbound.Input) (int, time.Duration, error) {
			count, duration, err := e.submitGroup(task{lane: loopLane, needsCommit: true}, len(inputs), func(index int) error {
				defer from.updateBacklog()
				return from.applyInput(inputs[index])
			})
			if err == nil && count < len(inputs) && !isRestriction && federation.IsClosed(link) {
				err = errLinkClosed
			}
			return count, duration, err
		},
	}, frames)
}

// awaitSender returns when the lane may apply further messages. It needs a task only if the previous ones have left a reason to wait,
// since each costs a late peer one more turn of all peers.
func awaitSender(e *Engine, key senderKey, loopLane lane) (*sender, error) {
	if known, isKnown := e.senders.Load(key); isKnown {
		if from := known.(*sender); from.hasReplayed && from.backlog == nil {
			return from, nil
		}
	}
	from := &sender{link: key.link, lane: key.lane}
	err := e.submit(&task{lane: loopLane, change: func() error {
		from.peer, from.hasReplayed = e.ensurePeer(key.link.GetPeerName()), e.recovery.HasReplayed()
		from.linkFragments = from.fragments
		if from.updateBacklog(); from.peer.link == key.link {
			e.senders.Store(key, from)
		}
		return nil
	}})
	if err == nil && from.backlog != nil {
		err = e.waitForSignal(context.Background(), from.backlog)
	}
	return from, err
}

func (from *sender) updateBacklog() {
	if from.backlog = from.queueDrained; from.engine.loop.Pipeline.IsFull() && from.lane != federation.LaneRestrictions {
		from.backlog = from.engine.loop.Pipeline.GetReleased()
	}
}

type senderKey struct {
	link federation.Link
	lane federation.Lane
}

// sender is the lane of a peer's link that carried an input.
type sender struct {
	*peer
	link federation.Link
	lane federation.Lane
	// linkFragments is peer.fragments, for use outside the event loop.
	linkFragments *inbound.FragmentBuffer
	// backlog is nil, or closed when the lane's next messages may be applied.
	backlog <-chan struct{}
	// hasReplayed is that of the recovery before the inputs were read.
	hasReplayed bool
	// chargedMessage is the last message that was added to the peer's queuedSize.
	chargedMessage *pb.ReplicationMessage
}

func (from *sender) applyInput(input inbound.Input) error {
	if err := from.engine.admitInput(from.Name, panics.PeerMessages); err != nil {
		return err
	}
	if from.lane == federation.LaneEvents {
		from.engine.peerPriority.observeMessage(from.Name, input.ArrivedAt, from.engine.loop.Now)
	}
	switch body := input.Body.(type) {
	case *pb.ReplicationMessage_Renewal:
		from.ServedAt = from.engine.loop.Now
		return from.handleRenewal(body.Renewal, replication.FullRenewal, input)
	case *pb.ReplicationMessage_PartialRenewal:
		return from.handleRenewal(body.PartialRenewal, replication.PartialRenewal, input)
	case *pb.ReplicationMessage_ReturnedRenewal:
		from.handleReturnedRenewal(body.ReturnedRenewal, input.Dating)
	case inbound.Announcement:
		// A server that is still replaying its mirrors does not know that it lacks the room.
		if from.engine.loop.CheckStore(body.StoreError); body.RoomID != "" || from.hasReplayed {
			from.engine.replication.HandleAnnouncement(from.Peer, body.Hash, body.RoomID)
		}
	case *pb.ReplicationMessage_Offer:
		from.engine.replication.HandleOffer(from.Peer, body.Offer)
	case inbound.RoomListAnswer:
		if from.engine.loop.CheckStore(body.StoreError); from.hasReplayed {
			from.engine.replication.SendToPeer(from.Peer, &pb.ReplicationMessage{Body: &pb.ReplicationMessage_RoomListPage{RoomListPage: body.Page}})
		}
	case *pb.ReplicationMessage_RoomListPage:
		from.engine.resync.HandlePage(from.Peer, body.RoomListPage)
	case *pb.ReplicationMessage_RosterReport:
		from.ServedAt = from.engine.loop.Now
		from.engine.requestHooks.HandleRosterReport(from.Name, body.RosterReport)
	case *pb.ReplicationMessage_ErasureRequest:
		from.engine.erasures.HandleRequest(from.Peer, body.ErasureRequest)
	case *pb.ReplicationMessage_ErasureConfirmation:
		from.engine.erasures.HandleConfirmation(from.Peer, body.ErasureConfirmation)
	case *pb.ReplicationMessage_Notices:
		if from.peer.link == from.link {
			from.engine.rooms.Notices.HandleMessage(from.Name, body.Notices, input.Dating.WrittenAt)
		}
	case inbound.OwnRoom:
		_, _ = from.engine.rooms.EnsureRoom(input.Message.RoomId) // The next input waits for a load.
	default:
		from.applyOrEnqueue(input)
	}
	return nil
}

func (p *peer) handleRenewal(renewal *pb.Renewal, kind replication.RenewalKind, input inbound.Input) error {
	dating := input.Dating
	p.endSilence()
	p.renewalLag = p.engine.loop.Now.Sub(dating.ConvertTime(clock.Time(renewal.AsOfUs)))
	p.checkEventBacklog(input.ArrivedAt)
	p.engine.options.Metrics.replicationLag.WithLabelValues(p.Name).Set(p.renewalLag.Seconds())
	return p.engine.replication.HandleRenewal(p.Peer, renewal, kind, dating)
}

// applyOrEnqueue puts the input for a loading room in the room's queue, since waiting would delay the peer's other rooms.
func (from *sender) applyOrEnqueue(input inbound.Input) {
	r, err := from.engine.findInputRoom(input)
	if err == nil {
		from.applyRoomInput(r, input)
		return
	}
	size := 0
	if from.chargedMessage != input.Message {
		from.chargedMessage, size = input.Message, proto.Size(input.Message)+queuedMessageOverhead
	}
	from.addQueuedSize(size)
	queued := input // Only this copy escapes.
	from.engine.rooms.EnqueueIfBusy(err, func() {
		from.addQueuedSize(-size)
		from.applyRoomInput(from.engine.rooms.Loaded[queued.Message.RoomId], queued)
	})
}

// findInputRoom adopts no deferred room for a summary that brings no news. A new link begins with one for each shared room, and
// the peer's events and renewals would otherwise wait until all of them have been adopted.
func (e *Engine) findInputRoom(input inbound.Input) (*rooms.Room, error) {
	summary, isSummary := input.Body.(inbound.Summary)
	if isSummary && summary.EnteringUserId == "" && e.rooms.Deferred.HasWatermarks(input.Message.RoomId, summary.WatermarksByOrigin) {
		return nil, rooms.NewBusyError(input.Message.RoomId)
	}
	return e.rooms.FindRoom(input.Message.RoomId)
}

// applyRoomInput is given nil for an unknown room. Events and proofs are signed; all else holds only on the link that carried it.
func (from *sender) applyRoomInput(r *rooms.Room, input inbound.Input) {
	isLinked := from.peer.link == from.link
	switch body := input.Body.(type) {
	case inbound.Events:
		if r != nil {
			source := r.EnsureOrigin(from.Name)
			r.Backlog.ObserveBacklog(source, body.Events)
			r.ApplyPeerEvents(source, body, from.lane)
		}
	case inbound.Restrictions:
		if r != nil && r.Own.IsParticipant {
			source := r.EnsureOrigin(from.Name)
			r.Backlog.ObserveBacklog(source, body)
			r.ApplyPeerEvents(source, inbound.Events{Events: body}, from.lane)
			replication.RestrictionsLane{Machine: from.engine.replication}.CheckRestrictions(source, body, r.GetState().HasAllEvents)
		}
	case *pb.KnockMessage:
		if isLinked {
			from.engine.Guests.HandleMessage(from.Name, input.Message.RoomId, r, body)
		}
	case inbound.ProofLinks:
		if r != nil && r.IsCreated() && r.SupportsEvents(body.Events...) {
			r.MarkNeedsPush()
			r.Control.AddProofLinks(store.ProofSource{ServerName: from.Name, IsRelayed: body.Page.IsRelayed}, body.Links, body.Events)
			r.ApplyGraphUpdate()
		}
	case inbound.Summary:
		if isLinked {
			from.handleSummary(r, input, body)
		}
	default:
		if isLinked && r != nil {
			from.engine.applyOriginInput(r, r.EnsureOrigin(from.Name), input.Body)
		}
	}
}

func (p *peer) handleSummary(r *rooms.Room, input inbound.Input, summary inbound.Summary) {
	if r != nil && (summary.IsAnswer || summary.NeedsAnswer) {
		// A peer sends one after each cause of a lost message: a new link, and its entry into the room.
		r.Control.RestartProofExchange(p.Name)
		r.ApplyGraphUpdate()
	}
	if r != nil && r.IsCreated() {
		r.DropProvisionalRanges(r.EnsureOrigin(p.Name), summary.WatermarksByOrigin[p.Name])
		r.Backlog.AdoptFetchMarkers(r.EnsureOrigin(p.Name), summary.FetchMarkers)
	}
	p.engine.replication.HandleSummary(p.Peer, r.GetReplication(), input.Message.RoomId, summary.RoomSummary, summary.WatermarksByOrigin, input.Dating)
	p.endSilence()
	if r != nil {
		r.ObserveSummary()
	}
}

// applyOriginInput applies an input about the part o of its sender in r.
func (e *Engine) applyOriginInput(r *rooms.Room, o *replication.Origin, body any) {
	switch body := body.(type) {
	case inbound.SummaryChanges:
		r.Backlog.AdoptFetchMarkers(o, body.FetchMarkers)
		e.replication.HandleSummaryChanges(o, body.SummaryChanges, body.WatermarksByOrigin)
	case inbound.Introduction:
		if newcomer := e.peers[event.GetServerName(body.UserID)]; newcomer != nil {
			o.HandleIntroduction(e.replication, body.UserID, body.WatermarksByOrigin)
		}
	case inbound.Absences:
		e.replication.SetAbsences(o, body.Absences)
	case inbound.Refusal:
		e.replication.HandleRefusal(o, body.Error, body.UserID)
	case inbound.Checkpoint:
		e.replication.ApplyCheckpoint(o, body.Marks, body.LiveIDs)
	case inbound.GrantMessage:
		replication.GrantExchange{Machine: e.replication}.HandleGrantMessage(o, body.GrantMessage, body.ReceivedPrefixes)
	case inbound.Deletions:
		r.HandleDeletions(o, body)
	case inbound.HistoryRequest:
		e.replication.ServeHistory(o, body.Cursors)
	case inbound.ControlRequest:
		replication.RestrictionsLane{Machine: e.replication}.ServeControlRequest(o, body.Cursors)
	case *pb.ReplicationMessage_HasMoreControlEvents:
		replication.RestrictionsLane{Machine: e.replication}.FinishControlRequest(o, body.HasMoreControlEvents)
	case inbound.DeferredLeaves:
		replication.DeferredPushes{Machine: e.replication}.HandleDeferredLeaves(o, body)
	case inbound.WithheldCursors:
		o.SetWithheldCursors(body)
	case inbound.HistoryPageEnd:
		e.replication.FinishFetch(o, body)
	case inbound.ProofPageEnd:
		e.ensurePeer(o.Peer.Name).finishProofPage(r, body.Page)
	case *pb.ReplicationMessage_ParentRequest:
		e.ensurePeer(o.Peer.Name).serveParents(r, o, body.ParentRequest)
	case *pb.ReplicationMessage_ProofRequest:
		e.ensurePeer(o.Peer.Name).serveProofs(r, o, body.ProofRequest)
	case *pb.ReplicationMessage_RelayAcknowledgement:
		r.Control.AcknowledgeRelayPage(o.Peer.Name, body.RelayAcknowledgement)
		r.ApplyGraphUpdate()
	case *pb.ReplicationMessage_RosterQuery:
		if o.IsParticipant && e.recovery.IsServing() {
			report := requests.NewRosterReport(r.Roster, body.RosterQuery)
			e.replication.SendToPeer(o.Peer, &pb.ReplicationMessage{Body: &pb.ReplicationMessage_RosterReport{RosterReport: report}})
		}
	}
}
