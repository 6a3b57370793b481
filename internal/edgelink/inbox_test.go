package edgelink

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func TestInboxMergesWaitingBatchesOnTheLeadersClock(t *testing.T) {
	batches := newInbox()
	for _, number := range []int64{1, 2} {
		batch := &pb.EdgeBatch{
			Inputs:            []*pb.SessionInput{{Session: uint64(number), WrittenAtUs: 1}},
			KeepAliveSessions: []uint64{uint64(number)}, KeepAliveTimesUs: []int64{2}, IsOverloaded: number == 2,
			HasWaitingHandshakes: number == 2, ResumeProbes: map[uint32]bool{uint32(number): true},
		}
		if err := batches.addBatch(batch, func(at clock.Time) clock.Time { return at.Add(time.Duration(10*number) * time.Microsecond) }); err != nil {
			t.Fatal(err)
		}
	}
	if err := batches.addBatch(&pb.EdgeBatch{KeepAliveSessions: []uint64{3}}, KeepTime); err == nil {
		t.Error("a keep-alive without a time was accepted")
	}
	batches.close()
	expected := &pb.EdgeBatch{
		Inputs:            []*pb.SessionInput{{Session: 1, WrittenAtUs: 11}, {Session: 2, WrittenAtUs: 21}},
		KeepAliveSessions: []uint64{1, 2}, KeepAliveTimesUs: []int64{12, 22}, IsOverloaded: true,
		HasWaitingHandshakes: true, ResumeProbes: map[uint32]bool{1: true, 2: true},
	}
	if actual := batches.takeBatch(); !proto.Equal(actual, expected) || batches.takeBatch() != nil {
		t.Errorf("the first batch is %v, expected only %v", actual, expected)
	}
}
