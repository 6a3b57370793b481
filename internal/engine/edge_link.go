package engine

import (
	"fmt"

	"github.com/rollcall/rollcall/internal/clock"
	"github.com/rollcall/rollcall/internal/core/call"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// EdgeLink is the core's end of the streams to one edge. Its exported methods are safe for concurrent use.
type EdgeLink struct {
	engine *Engine
	send   func(*pb.CoreBatch)
	edge   *call.Edge
}

// AttachEdge starts the streams to an edge. send must not block or change the batch, and must be safe for concurrent use.
func (e *Engine) AttachEdge(send func(*pb.CoreBatch)) *EdgeLink {
	link := &EdgeLink{engine: e, send: send}
	_ = e.update(func() error { // A stopped engine sends nothing.
		link.edge = e.calls.AddEdge()
		e.edges[link.edge] = link
		return nil
	})
	return link
}

// Close ends the edge's sessions. Their leases go on.
func (l *EdgeLink) Close() {
	_ = l.engine.update(func() error {
		l.engine.calls.RemoveEdge(l.edge)
		delete(l.engine.edges, l.edge)
		return nil
	})
}

// ApplyBatch applies the edge's next batch, and keeps parts of it. convertTime returns a lower bound, on the
// engine's clock, of a time on the edge's. It fails if the engine has stopped or the batch is malformed.
func (l *EdgeLink) ApplyBatch(batch *pb.EdgeBatch, convertTime func(clock.Time) clock.Time) error {
	e := l.engine
	if sessionCount, timeCount := len(batch.KeepAliveSessions), len(batch.KeepAliveTimesUs); sessionCount != timeCount {
		return fmt.Errorf("edge batch: %d keep-alive sessions, but %d times", sessionCount, timeCount)
	}
	changes := make([]func() error, 0, len(batch.Inputs)+1)
	for _, input := range batch.Inputs {
		if input.GetClose() == nil {
			changes = append(changes, func() error {
				e.calls.HandleInput(l.edge, input, convertTime(clock.Time(input.WrittenAtUs)))
				return nil
			})
		}
	}
	group := task{lane: edgeLane, needsCommit: len(changes) > 0}
	changes = append(changes, func() error { e.calls.FinishBatch(l.edge, batch, convertTime); return nil })
	for len(changes) > 0 {
		runCount, _, err := e.submitGroup(group, changes)
		if err != nil {
			return err
		}
		changes = changes[runCount:]
	}
	return nil
}

// sendReceipt needs no turn.
func (l *EdgeLink) sendReceipt(request call.Acknowledge, receipt *pb.Receipt) {
	reply := &pb.ServerMessage{Body: &pb.ServerMessage_Reply{Reply: &pb.Reply{RequestId: request.RequestID, Result: &pb.Reply_Receipt{Receipt: receipt}}}}
	l.send(&pb.CoreBatch{Outputs: []*pb.SessionOutput{{Session: request.Session, Body: &pb.SessionOutput_Message{Message: reply}}}})
}
