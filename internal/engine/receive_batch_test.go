package engine

import (
	"slices"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"github.com/rollcall/rollcall/internal/clock"
	"github.com/rollcall/rollcall/internal/core/replication"
	"github.com/rollcall/rollcall/internal/federation"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func TestPendingChangeDoesNotWaitForTheQuotaOfALaterMessage(t *testing.T) {
	runWithEngine(t, func(e *Engine) {
		received := &inboundBatch{engine: e, peer: &peer{limiter: rate.NewLimiter(1, 1), holdLimiter: rate.NewLimiter(rate.Inf, 0)}}
		start := time.Now()
		var appliedAt time.Time
		must(0, received.waitForQuota(1))
		must(0, received.stage(func() error { appliedAt = time.Now(); return nil }))
		must(0, received.waitForQuota(1))
		if !appliedAt.Equal(start) || time.Since(start) != time.Second {
			t.Errorf("the change ran after %v and the wait ended after %v, expected 0s and 1s", appliedAt.Sub(start), time.Since(start))
		}
	})
}

// The quota runs out at the forwarded renewal, whose wait applies the invalid one.
func TestSummaryOfAThrottledPeerHidesNoEarlierError(t *testing.T) {
	runFederation(t, abm, func(f *testFederation) {
		roomID, _ := f.startCall(abm)
		f.muteServer("m")
		time.Sleep(time.Second)
		e := f.servers["a"].engine
		must(0, e.stage(func() error { e.peers["m"].limiter = rate.NewLimiter(1000, 2); return nil }))
		summary := &pb.RoomSummary{ForwardedRenewals: []*pb.ForwardedRenewal{{SignedRenewal: &pb.SignedRenewal{Origin: "b"}}}}
		frame := slices.Concat(
			replication.EncodeFrame(&pb.ReplicationMessage{Body: &pb.ReplicationMessage_Renewal{Renewal: &pb.Renewal{}}}),
			replication.EncodeFrame(newSummaryMessage(roomID, summary)))
		if e.handleFrame(f.getLink("a", "m"), federation.LaneEvents, frame, clock.Dating{}) == nil {
			t.Error("a renewal without an incarnation gave no error")
		}
	})
}
