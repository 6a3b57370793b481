package server

import (
	"context"

	"github.com/rollcall/rollcall/internal/edge"
	"github.com/rollcall/rollcall/internal/edgelink"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// connectEdges links this node's edge to a run that has not started. serve keeps the edges linked until ctx ends.
func (s *server) connectEdges(r *run) (serve func(ctx context.Context)) {
	if r.leadership == nil {
		return s.connectOnlyEdge(r)
	}
	hub := edgelink.NewHub(s.getEdgeLinkOptions(), edgelink.Core{
		AttachEdge: func(digests *pb.RosterDigests, send func(*pb.CoreBatch)) edgelink.CoreLink {
			return r.engine.AttachEdge(digests, send)
		},
	})
	return func(ctx context.Context) {
		s.nodes.steering.hub.Store(hub)
		defer s.nodes.steering.hub.Store(nil)
		hub.Run(ctx)
	}
}

// connectOnlyEdge is for a server of one node. No other core can take over, so every device is told why the run has ended.
func (s *server) connectOnlyEdge(r *run) (serve func(ctx context.Context)) {
	var local *edge.Link
	core := r.engine.AttachEdge(nil, func(batch *pb.CoreBatch) { local.ApplyBatch(batch, edgelink.KeepTime) })
	local = s.edge.Connect(edge.Core{
		SendBatch: func(batch *pb.EdgeBatch) { _ = core.ApplyBatch(batch, edgelink.KeepTime) }, // Run reports that the engine has stopped.
	})
	core.SetKeepAliveSource(local.TakeKeepAlives)
	return func(ctx context.Context) {
		<-ctx.Done()
		r.engine.Close()
		cause := r.engine.CheckReady()
		local.Close(cause)
		s.edge.CloseConnections(cause)
	}
}
