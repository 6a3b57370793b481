package engine

import (
	"fmt"

	"github.com/rollcall/rollcall/internal/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// EdgeLink is the core's end of the streams to one edge. Its exported methods are safe for concurrent use.
type EdgeLink struct {
	engine *Engine
	send   func(*pb.CoreBatch)

	// The engine's mutex guards the fields below.
	sessions map[uint64]*session
	// outputs are those of the open batch.
	outputs []*pb.SessionOutput
	// isSynchronized is set once the edge has been sent every room.
	isSynchronized bool
	isOverloaded   bool
}

// AttachEdge starts the streams to an edge. send must not block or change the batch, and must be safe for concurrent use.
func (e *Engine) AttachEdge(send func(*pb.CoreBatch)) *EdgeLink {
	link := &EdgeLink{engine: e, send: send, sessions: map[uint64]*session{}}
	_ = e.update(func() error { // A stopped engine sends nothing.
		e.edges[link] = struct{}{}
		return nil
	})
	return link
}

// Close ends the edge's sessions. Their leases go on.
func (l *EdgeLink) Close() {
	_ = l.engine.update(func() error {
		for number := range l.sessions {
			l.closeSession(number)
		}
		delete(l.engine.edges, l)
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
	// Each input is a change of its own, so that a commit can start amid a long batch.
	for _, input := range batch.Inputs {
		if input.GetClose() != nil {
			continue
		}
		err := e.update(func() error {
			l.applyInput(input, convertTime(clock.Time(input.WrittenAtUs)))
			return nil
		})
		if err != nil {
			return err
		}
	}
	return e.stage(func() error {
		l.isOverloaded = batch.IsOverloaded
		for index, number := range batch.KeepAliveSessions {
			if s := l.sessions[number]; s != nil {
				s.recordKeepAlive(convertTime(clock.Time(batch.KeepAliveTimesUs[index])))
			}
		}
		// P6: a connection's last keep-alive counts.
		for _, input := range batch.Inputs {
			if input.GetClose() != nil {
				l.closeSession(input.Session)
			}
		}
		return nil
	})
}

func (l *EdgeLink) applyInput(input *pb.SessionInput, writtenAt clock.Time) {
	e := l.engine
	switch body := input.Body.(type) {
	case *pb.SessionInput_Open:
		e.sessionCount++
		l.sessions[input.Session] = &session{
			engine: e, edge: l, edgeNumber: input.Session, number: e.sessionCount, userID: body.Open.UserId, deviceID: body.Open.DeviceId,
		}
	case *pb.SessionInput_Request:
		if s := l.sessions[input.Session]; s != nil {
			s.handleRequest(body.Request, writtenAt)
		}
	}
}

func (l *EdgeLink) closeSession(number uint64) {
	if closed := l.sessions[number]; closed != nil {
		closed.join = nil
		l.engine.unbindSession(closed)
		delete(l.sessions, number)
	}
}

// isOverloaded reports whether an edge sheds joins.
func (e *Engine) isOverloaded() bool {
	for link := range e.edges {
		if link.isOverloaded {
			return true
		}
	}
	return false
}
