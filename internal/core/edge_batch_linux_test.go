package core

import (
	"sync"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// The event loop can then continue while the batch's goroutine waits for a core.
func TestLargeBatchHasAnotherTaskQueuedDuringItsFirst(t *testing.T) {
	const joinCount = maxQueuedTaskCount * maxPartJoinCount
	e := startStandaloneEngine(t)
	awaitQueuedTask := sync.OnceFunc(func() {
		for deadline := time.Now().Add(30 * time.Second); len(e.lanes[edgeLane]) == 0; time.Sleep(time.Millisecond) {
			if time.Now().After(deadline) {
				t.Error("edgeLane has no task during the first join, expected at least one")
				return
			}
		}
	})
	must(0, e.stage(func() error { e.options.BeforeJoin = awaitQueuedTask; return nil }))
	link := e.AttachEdge(nil, func(*pb.CoreBatch) {})
	batch := &pb.EdgeBatch{}
	for session := range uint64(joinCount) {
		request := &pb.ClientMessage{RequestId: 1, Body: &pb.ClientMessage_Join{Join: &pb.Join{IsResume: true}}}
		batch.Inputs = append(batch.Inputs, &pb.SessionInput{Session: session + 1, Body: &pb.SessionInput_Request{Request: request}})
	}
	must(0, link.ApplyBatch(batch, func(at clock.Time) clock.Time { return at }))
	if handledCount := link.handledCount.Load(); handledCount != joinCount {
		t.Errorf("%d requests were handled, expected %d", handledCount, joinCount)
	}
}
