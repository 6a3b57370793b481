package core

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func TestFullBatchDelaysTheAcknowledgementOfRequests(t *testing.T) {
	runFederation(t, abc[:1], func(f *testFederation) {
		e := f.servers["a"].engine
		link := e.AttachEdge(nil, func(*pb.CoreBatch) {})
		var acknowledgedCount atomic.Uint64
		link.SetFeedback(func() *pb.EdgeBatch { return nil }, acknowledgedCount.Store)
		released := make(chan struct{})
		if err := e.update(func() error {
			e.loop.Pipeline.AddEffect(func() { <-released }) // No further batch is finalised meanwhile.
			return nil
		}); err != nil {
			f.t.Fatal(err)
		}
		expectCount := func(expected uint64) {
			synctest.Wait()
			if count := acknowledgedCount.Load(); count != expected {
				f.t.Errorf("%d requests are acknowledged, expected %d", count, expected)
			}
		}
		sendRequests := func(count int, request *pb.ClientMessage) {
			batch := &pb.EdgeBatch{}
			for range count {
				batch.Inputs = append(batch.Inputs, &pb.SessionInput{Session: 1, Body: &pb.SessionInput_Request{Request: request}})
			}
			if err := link.ApplyBatch(batch, func(at clock.Time) clock.Time { return at }); err != nil {
				f.t.Error(err)
			}
		}
		resume, update := &pb.ClientMessage{Body: &pb.ClientMessage_Join{Join: &pb.Join{IsResume: true}}}, &pb.ClientMessage{Body: &pb.ClientMessage_Update{Update: &pb.Update{}}}
		expectCount(0)
		sendRequests(minBatchLimit, resume)
		sendRequests(minBatchLimit-1, update)
		expectCount(2*minBatchLimit - 1)
		sendRequests(1, update)
		expectCount(2*minBatchLimit - 1)
		close(released)
		expectCount(2 * minBatchLimit)
	})
}

func TestBatchLimitFollowsTheTimePerRequestOnAnyDisk(t *testing.T) {
	for _, syncDuration := range []time.Duration{time.Millisecond, 100 * time.Millisecond, 1500 * time.Millisecond} {
		for _, requestDuration := range []time.Duration{20 * time.Microsecond, time.Millisecond} {
			var limit batchLimit
			count := int64(1)
			for range 5 {
				limit.observeCommit(count, syncDuration+time.Duration(count)*requestDuration)
				count = max(limit.limit.Load(), minBatchLimit)
			}
			if duration := time.Duration(count) * requestDuration; duration < targetCommitDelay || duration > targetCommitDelay*11/10 {
				t.Errorf("with a sync of %v, a full batch has %d requests of %v, expected %v in all", syncDuration, count, requestDuration, targetCommitDelay)
			}
		}
	}
}
