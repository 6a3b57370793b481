package server

import (
	"context"

	"github.com/rollcall/rollcall/internal/edgelink"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// connectEdges links this node's edge to a run that has not started. serve keeps the edges linked until ctx ends.
func (s *server) connectEdges(r *run) (serve func(ctx context.Context)) {
	if r.leadership == nil {
		return s.connectOnlyEdge(r)
	}
	hub := edgelink.NewHub(s.getEdgeLinkOptions(), r.getEdgeLinkCore())
	return func(ctx context.Context) {
		s.nodes.steering.hub.Store(hub)
		defer s.nodes.steering.hub.Store(nil)
		hub.Run(ctx)
	}
}

func (r *run) getEdgeLinkCore() edgelink.Core {
	return edgelink.Core{AttachEdge: func(digests *pb.RosterDigests, send func(*pb.CoreBatch)) edgelink.CoreLink {
		return r.engine.AttachEdge(digests, send)
	}}
}

// connectOnlyEdge is for a server of one node. No other core can take over, so every device is told why the run has ended.
func (s *server) connectOnlyEdge(r *run) (serve func(ctx context.Context)) {
	local := edgelink.ConnectLocalEdge(s.edge, r.getEdgeLinkCore(), nil)
	return func(ctx context.Context) {
		<-ctx.Done()
		r.engine.Close()
		cause := r.engine.CheckReady()
		local.Close(cause)
		s.edge.CloseConnections(cause)
	}
}
