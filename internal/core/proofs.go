package core

import (
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"

	"github.com/rollcall/rollcall/internal/core/replication"
	"github.com/rollcall/rollcall/internal/federation"
	"github.com/rollcall/rollcall/internal/store"
)

// This file carries the proofs of package graph over the links.

func (e *Engine) serveProofs(r *room, reader *replication.Origin, asked *pb.ProofRequest) {
	if e.replication.MayRead(reader) {
		p, page := e.ensurePeer(reader.Peer.Name), r.control.AnswerProofRequest(asked)
		p.quota.ChargeWork(len(asked.EventIds) + len(page.Links))
		e.sendProofPage(p, r.ID, page)
	}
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

func (e *Engine) finishProofPage(r *room, o *replication.Origin, page *pb.ProofPage) {
	if page.RelayPageId != 0 && r.isCreated() {
		e.replication.SendToPeer(o.Peer, &pb.ReplicationMessage{RoomId: r.ID, Body: &pb.ReplicationMessage_RelayAcknowledgement{RelayAcknowledgement: page.RelayPageId}})
	}
	r.control.FinishProofPage(store.ProofSource{ServerName: o.Peer.Name, IsRelayed: page.IsRelayed}, page)
	e.applyGraphUpdate(r)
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
