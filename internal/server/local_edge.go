package server

import (
	"github.com/rollcall/rollcall/internal/clock"
	"github.com/rollcall/rollcall/internal/edge"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// keepTime is the conversion between two users of one clock.
func keepTime(at clock.Time) clock.Time { return at }

// connectEdge links the edge to a run in the same process, before that has started.
func connectEdge(local *edge.Edge, r *run) (link *edge.Link) {
	core := r.engine.AttachEdge(func(batch *pb.CoreBatch) { link.ApplyBatch(batch, keepTime) })
	return local.Connect(edge.Core{
		SendBatch: func(batch *pb.EdgeBatch) { _ = core.ApplyBatch(batch, keepTime) }, // Run reports that the engine has stopped.
		SendKeys:  r.sendKeys,
	})
}

// disconnectEdge tells every device why the run has ended.
func (s *server) disconnectEdge(r *run) {
	r.engine.Close()
	cause := r.engine.CheckReady()
	r.edge.Close(cause)
	s.edge.CloseConnections(cause)
}
