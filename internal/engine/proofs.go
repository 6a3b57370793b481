package engine

import (
	"cmp"
	"fmt"
	"slices"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"

	"github.com/rollcall/rollcall/internal/core/replication"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/federation"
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
	return in.serveRequest(roomID, func(r *room, reader *replication.Origin) {
		if e := in.engine; e.replication.MayRead(reader) {
			page := r.control.AnswerProofRequest(request)
			in.peer.chargeWork(len(request.EventIds) + len(page.Links))
			e.sendProofPage(in.peer, roomID, page)
		}
	})
}

// sendProofPage keeps relayed events, whose amount other servers decide, off the events lane.
func (e *Engine) sendProofPage(p *peer, roomID string, page *pb.ProofPage) {
	if message := newProofMessage(roomID, page); page.IsRelayed {
		e.sendFrames(p, federation.LaneHistory, [][]byte{replication.EncodeFrame(message)})
	} else {
		e.replication.SendToPeer(p.Peer, message)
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
	return in.withOrigin(roomID, func(r *room, _ *replication.Origin) {
		if page.RelayPageId != 0 && r.isCreated() {
			e.replication.SendToPeer(in.peer.Peer, &pb.ReplicationMessage{RoomId: roomID, Body: &pb.ReplicationMessage_RelayAcknowledgement{RelayAcknowledgement: page.RelayPageId}})
		}
		r.control.FinishProofPage(source, page)
		e.applyGraphUpdate(r)
	})
}

// relayExclusions sends each server that may read the room its next page, unless one is in flight.
func (e *Engine) relayExclusions(r *room) {
	if !r.control.IsRelaying() {
		return
	}
	for _, remote := range r.ListRemoteOrigins() {
		if p := e.ensurePeer(remote.Peer.Name); p.link != nil && e.replication.MayRead(remote) {
			if page := r.control.BuildRelayPage(p.Name, p.GetLinkEpoch()); page != nil {
				e.sendProofPage(p, r.ID, page)
			}
		}
	}
}
