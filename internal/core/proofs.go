package core

import (
	"github.com/rollcall/rollcall/internal/core/replication"
	"github.com/rollcall/rollcall/internal/core/rooms"
	"github.com/rollcall/rollcall/internal/federation"
	"github.com/rollcall/rollcall/internal/store"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// This file carries the proofs of package graph over the links.

func (p *peer) serveProofs(r *rooms.Room, reader *replication.Origin, asked *pb.ProofRequest) {
	if p.engine.replication.MayRead(reader) {
		page := r.Control.AnswerProofRequest(asked)
		p.quota.ChargeWork(len(asked.EventIds) + len(page.Links))
		p.sendProofPage(r.ID, page)
	}
}

// sendProofPage keeps relayed events, whose amount other servers decide, off the events lane.
func (p *peer) sendProofPage(roomID string, page *pb.ProofPage) {
	message := &pb.ReplicationMessage{RoomId: roomID, Body: &pb.ReplicationMessage_ProofPage{ProofPage: page}}
	if page.IsRelayed {
		p.sendFrames(federation.LaneHistory, [][]byte{replication.EncodeFrame(message)})
	} else {
		p.engine.replication.SendToPeer(p.Peer, message)
	}
}

func (p *peer) finishProofPage(r *rooms.Room, page *pb.ProofPage) {
	if page.RelayPageId != 0 && r.IsCreated() {
		p.engine.replication.SendToPeer(p.Peer, &pb.ReplicationMessage{RoomId: r.ID, Body: &pb.ReplicationMessage_RelayAcknowledgement{RelayAcknowledgement: page.RelayPageId}})
	}
	r.Control.FinishProofPage(store.ProofSource{ServerName: p.Name, IsRelayed: page.IsRelayed}, page)
	r.ApplyGraphUpdate()
}

// relayExclusions sends each server that may read the room its next page, unless one is in flight.
func (e *Engine) relayExclusions(r *rooms.Room) {
	if !r.Control.IsRelaying() {
		return
	}
	for _, remote := range r.ListRemoteOrigins() {
		if p := e.ensurePeer(remote.Peer.Name); p.link != nil && e.replication.MayRead(remote) {
			if page := r.Control.BuildRelayPage(p.Name, p.GetLinkEpoch()); page != nil {
				p.sendProofPage(r.ID, page)
			}
		}
	}
}

func (p *peer) serveParents(r *rooms.Room, reader *replication.Origin, asked *pb.ParentRequest) {
	if !p.engine.replication.MayRead(reader) {
		return
	}
	if events := r.Control.ReadParents(asked.EventIds, replication.MaxPageSize); len(events) > 0 {
		p.quota.ChargeWork(len(events))
		p.engine.replication.SendToPeer(p.Peer, replication.NewEventsMessage(r.ID, &pb.EventBatch{Events: events}))
	}
}
