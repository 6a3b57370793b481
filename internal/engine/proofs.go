package engine

import (
	"cmp"
	"fmt"
	"slices"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/graph"
	roomgraph "github.com/rollcall/rollcall/internal/room"
	"github.com/rollcall/rollcall/internal/store"
)

// This file carries the proofs of package graph over the links.

func (in *inbound) handleProofRequest(roomID string, request *pb.ProofRequest) error {
	err := cmp.Or(
		validateEventIDs("event_ids of a proof request", request.EventIds, graph.MaxRequestedProofCount),
		validateEventIDs("attached_event_ids of a proof request", request.AttachedEventIds, graph.MaxAttachedIDCount))
	if err != nil {
		return err
	}
	return in.serveRequest(roomID, func(reader *origin) {
		if e := in.engine; e.mayRead(reader) {
			page := reader.room.control.AnswerProofRequest(request)
			reader.peer.chargeWork(len(request.EventIds) + len(page.Links))
			e.sendProofPage(reader, page)
		}
	})
}

// sendProofPage keeps relayed events, whose amount other servers decide, off the events lane.
func (e *Engine) sendProofPage(recipient *origin, page *pb.ProofPage) {
	if message := newProofMessage(recipient.room.id, page); page.IsRelayed {
		e.sendOnHistoryLane(recipient.peer, message)
	} else {
		e.sendToPeer(recipient.peer, message)
	}
}

func newProofMessage(roomID string, page *pb.ProofPage) *pb.ReplicationMessage {
	return &pb.ReplicationMessage{RoomId: roomID, Body: &pb.ReplicationMessage_ProofPage{ProofPage: page}}
}

func (in *inbound) verifyProofPage(roomID string, page *pb.ProofPage) ([]*event.Event, error) {
	signed := make([]*pb.SignedEvent, len(page.Links))
	for index, link := range page.Links {
		isMalformed := func(id []byte) bool { return len(id) != 0 && len(id) != len(event.ID{}) }
		if count := len(link.AuthEventIds); (count != 0 && count != roomgraph.AuthRoleCount) || slices.ContainsFunc(link.AuthEventIds, isMalformed) {
			return nil, fmt.Errorf("proof link %d must have 0 or %d auth_event_ids of 0 or %d bytes", index, roomgraph.AuthRoleCount, len(event.ID{}))
		}
		signed[index] = link.Event
	}
	events, err := in.verifyEvents(roomID, signed)
	if err != nil {
		return nil, err
	}
	if index := slices.IndexFunc(events, func(linked *event.Event) bool { return linked.Stream.Class != event.ClassControl }); index >= 0 {
		return nil, fmt.Errorf("proof link %d is not a control event", index)
	}
	return events, nil
}

func (in *inbound) handleProofPage(roomID string, page *pb.ProofPage) error {
	events, err := in.verifyProofPage(roomID, page)
	if err != nil {
		return err
	}
	e, source := in.engine, store.ProofSource{ServerName: in.peer.Name, IsRelayed: page.IsRelayed}
	for start := 0; start < len(events); start += eventChunkSize {
		end := min(start+eventChunkSize, len(events))
		err := in.withRoom(roomID, func(r *room) {
			if r != nil && r.isCreated() {
				r.control.AddProofLinks(source, page.Links[start:end], events[start:end])
				e.applyGraphUpdate(r)
			}
		})
		if err != nil {
			return err
		}
	}
	return in.withOrigin(roomID, func(sender *origin) {
		if page.RelayPageId != 0 && sender.room.isCreated() {
			e.sendToPeer(in.peer, &pb.ReplicationMessage{RoomId: roomID, Body: &pb.ReplicationMessage_RelayAcknowledgement{RelayAcknowledgement: page.RelayPageId}})
		}
		sender.room.control.FinishProofPage(source, page)
		e.applyGraphUpdate(sender.room)
	})
}

// restartProofExchange follows a summary that is or needs an answer. A peer sends one after each cause of a lost
// message: a new link, and its entry into the room.
func (e *Engine) restartProofExchange(sender *origin) {
	sender.room.control.RestartProofRequests(sender.peer.Name)
	if sender.relay.IsInFlight() {
		sender.relay.Rewind()
		e.markDirty(sender.room)
	}
}

// relayExclusions sends recipient the next page, unless one is in flight.
func (e *Engine) relayExclusions(recipient *origin) {
	if page := recipient.room.control.BuildRelayPage(&recipient.relay); page != nil {
		e.sendProofPage(recipient, page)
		e.markTimed(recipient.room)
	}
}

func (e *Engine) handleRelayAcknowledgement(sender *origin, pageID uint64) {
	if sender.relay.Acknowledge(pageID) {
		e.markDirty(sender.room)
	}
}

// advanceRelay reports whether the room has a page in flight.
func (e *Engine) advanceRelay(r *room) (isInFlight bool) {
	for _, remote := range r.listRemoteOrigins() {
		if remote.relay.HasTimedOut(e.now) {
			remote.relay.Rewind()
			e.markDirty(r)
		}
		isInFlight = isInFlight || remote.relay.IsInFlight()
	}
	return isInFlight
}
