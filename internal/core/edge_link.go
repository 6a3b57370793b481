package core

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/rollcall/rollcall/internal/core/call"
	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// EdgeLink is the core's end of the streams to one edge. Its exported methods are safe for concurrent use.
type EdgeLink struct {
	engine *Engine
	send   func(*pb.CoreBatch)
	edge   *call.Edge
	joins  joinPrefetcher
	// feedback is nil, or the argument of SetFeedback.
	feedback     atomic.Pointer[edgeFeedback]
	handledCount atomic.Uint64
	// acknowledgedAt is the clock.Time of the last acknowledgement.
	acknowledgedAt atomic.Int64
}

type edgeFeedback struct {
	takeKeepAlives      func() *pb.EdgeBatch
	acknowledgeRequests func(handledCount uint64)
}

// AttachEdge starts the streams to an edge. digests may be nil. send must not block or change the batch, and must be safe for concurrent use.
func (e *Engine) AttachEdge(digests *pb.RosterDigests, send func(*pb.CoreBatch)) *EdgeLink {
	link := &EdgeLink{engine: e, send: send, joins: joinPrefetcher{sessions: make(map[uint64]*pb.SessionOpen)}}
	// It precedes the adoption of further rooms, which the edge's first batch would have to list. A stopped engine sends nothing.
	_ = e.submit(&task{lane: commitLane, needsCommit: true, change: func() error {
		link.edge = e.calls.AddEdge(digests)
		e.edges[link.edge] = link
		e.rooms.Deferred.AdoptChanged(digests.GetPosition())
		if e.options.HasOtherNodes {
			e.loop.GetWrites() // A node that returns needs a new checkpoint of the elapsed clock, or it would miss its absence as a leader.
		}
		return nil
	}})
	return link
}

// Close ends the edge's sessions. Their leases go on.
func (l *EdgeLink) Close() {
	_ = l.engine.update(func() error {
		l.engine.calls.RemoveEdge(l.edge)
		releasePins(l.joins.takeDecided(l.edge, nil))
		delete(l.engine.edges, l.edge)
		return nil
	})
}

// SetFeedback must precede the first batch, and neither function may block. ApplyBatch calls takeKeepAlives, which removes and
// returns those that wait for the next batch, or nil, so that they pass the requests of a long batch (P6). Their times must be on
// the batches' clock. acknowledgeRequests gets the number of requests that the link has handled in all, on several goroutines and so in any order.
func (l *EdgeLink) SetFeedback(takeKeepAlives func() *pb.EdgeBatch, acknowledgeRequests func(handledCount uint64)) {
	l.feedback.Store(&edgeFeedback{takeKeepAlives, acknowledgeRequests})
}

// ApplyBatch applies the edge's next batch, and takes ownership of it. convertTime returns a lower bound, on the
// engine's clock, of a time on the edge's. It fails if the engine has stopped or the batch is malformed.
func (l *EdgeLink) ApplyBatch(batch *pb.EdgeBatch, convertTime func(clock.Time) clock.Time) error {
	if sessionCount, timeCount := len(batch.KeepAliveSessions), len(batch.KeepAliveTimesUs); sessionCount != timeCount {
		return fmt.Errorf("edge batch: %d keep-alive sessions, but %d times", sessionCount, timeCount)
	}
	needsCommit := slices.ContainsFunc(batch.Inputs, func(input *pb.SessionInput) bool { return input.GetClose() == nil })
	run := &edgeBatchRun{link: l, batch: batch, convertTime: convertTime, parts: l.joins.splitInputs(batch.Inputs, l.engine.isGraceOver.Load()), needsCommit: needsCommit}
	return run.applyParts()
}

// applyWaitingKeepAlives applies and removes the keep-alives of batch and of the next one. It begins each task of batch but the
// first, so a keep-alive waits for one task however many requests precede it.
func (l *EdgeLink) applyWaitingKeepAlives(batch *pb.EdgeBatch, convertTime func(clock.Time) clock.Time) {
	l.edge.ApplyKeepAlives(l.engine.calls, batch, convertTime)
	batch.KeepAliveSessions, batch.KeepAliveTimesUs, batch.DormantKeepAlives = nil, nil, nil
	if feedback := l.feedback.Load(); feedback != nil {
		l.edge.ApplyKeepAlives(l.engine.calls, feedback.takeKeepAlives(), convertTime)
	}
}

// acknowledgeRequests opens the edge's window, unless the open batch is full or peers go first. Each finalisation calls it again.
// A join that waits for its room or for its commit occupies no part of that window. It needs no iteration.
func (l *EdgeLink) acknowledgeRequests() {
	e, now := l.engine, l.engine.options.Clock.Now()
	// The requests of other edges extend the delay, and an edge of release 0.4 never waits for it.
	isDelayed := e.peerPriority.isDelaying(now) && now.Sub(clock.Time(l.acknowledgedAt.Load())) < maxAcknowledgementDelay
	if feedback := l.feedback.Load(); feedback != nil && !e.batchLimit.isFull() && !isDelayed {
		l.acknowledgedAt.Store(int64(now))
		feedback.acknowledgeRequests(l.handledCount.Load())
	}
}

func (l *EdgeLink) handleInput(input *pb.SessionInput, writtenAt clock.Time, part *prefetchedPart) {
	request := input.GetRequest()
	if request != nil {
		l.handledCount.Add(1)
		if !request.GetJoin().GetIsResume() && request.GetLobbyRequest() == nil {
			l.engine.batchLimit.requestCount.Add(1)
		}
	}
	if beforeJoin := l.engine.options.BeforeJoin; beforeJoin != nil && request.GetJoin() != nil {
		beforeJoin()
	}
	if userID := l.edge.FindUserID(input.Session); request != nil && userID != "" {
		if err := l.engine.admitInput(userID, getRequestKind(request)); err != nil {
			l.edge.RefuseRequest(input.Session, request.RequestId, err)
			return
		}
	}
	if request.GetLobbyRequest() != nil {
		l.handleLobbyRequest(input.Session, request)
	} else {
		l.adoptRequestedRoom(input.Session, request)
		l.engine.calls.HandleInput(l.edge, input, writtenAt, part.findKeys(request.GetJoin()))
	}
}

func getRequestKind(request *pb.ClientMessage) string {
	switch request.Body.(type) {
	case *pb.ClientMessage_Join:
		return "Join"
	case *pb.ClientMessage_Update:
		return "Update"
	case *pb.ClientMessage_Leave:
		return "Leave"
	default:
		return "LobbyRequest"
	}
}

// adoptRequestedRoom gives package call the membership that a Leave or an Update concerns. request may be nil.
func (l *EdgeLink) adoptRequestedRoom(session uint64, request *pb.ClientMessage) {
	if e := l.engine; e.rooms.Deferred.Count() > 0 && request != nil && request.GetJoin() == nil {
		e.rooms.Deferred.Adopt(request.GetLeave().GetRoomId())
		e.rooms.Deferred.Adopt(l.edge.FindDeferredRoom(session))
		e.executeEffects()
	}
}

// minParallelUpdateCount is the rooms and leases of a batch that take about 0.2 ms to encode or apply.
const minParallelUpdateCount = 256

// sendEdgeBatches sends once the open batch is durable. Large batches go in parallel, since each takes up to 0.3 s to encode or apply.
func (e *Engine) sendEdgeBatches(batches []call.EdgeBatch) {
	var senders sync.WaitGroup
	for _, taken := range batches {
		link := e.edges[taken.Edge]
		taken.Batch.ResumeWindowSize = e.resumeCost.computeWindowSize(len(e.edges))
		send := func() { link.send(taken.Batch) }
		if taken.Batch.IsComplete || len(taken.Batch.Rooms)+len(taken.Batch.Leases.GetLeases()) >= minParallelUpdateCount {
			e.loop.Pipeline.AddEffect(func() { senders.Go(send) })
		} else {
			e.loop.Pipeline.AddEffect(send)
		}
	}
	e.loop.Pipeline.AddEffect(senders.Wait)
}

// sendReceipt needs no iteration.
func (l *EdgeLink) sendReceipt(request call.Acknowledge, receipt *pb.Receipt) {
	reply := &pb.ServerMessage{Body: &pb.ServerMessage_Reply{Reply: &pb.Reply{RequestId: request.RequestID, Result: &pb.Reply_Receipt{Receipt: receipt}}}}
	l.send(&pb.CoreBatch{Outputs: []*pb.SessionOutput{{Session: request.Session, Body: &pb.SessionOutput_Message{Message: reply}}}})
}
