package core

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

type laggingMirror struct{ Mirror }

func (laggingMirror) IsBehind() bool { return true }

func TestLaggingMirrorsPaceUpdatesButNotResumes(t *testing.T) {
	const requestCount = 100
	runFederation(t, abc[:1], func(f *testFederation) {
		e := f.servers["a"].engine
		must(0, e.update(func() error { e.options.Mirror = laggingMirror{e.options.Mirror}; return nil }))
		link := e.AttachEdge(nil, func(*pb.CoreBatch) {})
		var acknowledgedCount atomic.Uint64
		link.SetFeedback(func() *pb.EdgeBatch { return nil }, acknowledgedCount.Store)
		sendRequests := func(request *pb.ClientMessage) {
			batch := &pb.EdgeBatch{}
			for range requestCount {
				batch.Inputs = append(batch.Inputs, &pb.SessionInput{Session: 1, Body: &pb.SessionInput_Request{Request: request}})
			}
			must(0, link.ApplyBatch(batch, func(at clock.Time) clock.Time { return at }))
		}
		expectCountAfter := func(duration time.Duration, expected uint64) {
			time.Sleep(duration)
			synctest.Wait()
			if count := acknowledgedCount.Load(); count != expected {
				f.t.Errorf("%d requests are acknowledged, expected %d", count, expected)
			}
		}
		sendRequests(&pb.ClientMessage{Body: &pb.ClientMessage_Join{Join: &pb.Join{IsResume: true}}})
		expectCountAfter(0, requestCount)
		sendRequests(&pb.ClientMessage{Body: &pb.ClientMessage_Update{Update: &pb.Update{}}})
		expectCountAfter((requestCount-1)*mirrorPacingInterval, requestCount)
		expectCountAfter(mirrorPacingInterval+tickInterval, 2*requestCount)
	})
}

func TestLatePeerWithoutABacklogDelaysNoRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var priority peerPriority
		timeSource := clock.NewRuntime()
		time.Sleep(time.Hour)
		now := timeSource.Now()
		priority.observeMessage("b", now.Add(-latePeerWait), now)
		if priority.chargeRequest(now.Add(-time.Second), timeSource, false); !priority.isDelaying(now) {
			t.Fatal("isDelaying is false with a late peer, expected true")
		}
		if priority.expireLatePeers(now, map[string]*peer{"b": {}}); priority.isDelaying(now) || len(priority.lateAt) > 0 {
			t.Errorf("isDelaying is %t with %d late peers, expected false and none", priority.isDelaying(now), len(priority.lateAt))
		}
	})
}

// A follower of release 0.4 has no window, so its joins and updates renew the delay without an end.
func TestRequestsOfAnotherEdgeDelayAnAcknowledgementOnlyUpToTheLimit(t *testing.T) {
	runFederation(t, abc[:1], func(f *testFederation) {
		e := f.servers["a"].engine
		link := e.AttachEdge(nil, func(*pb.CoreBatch) {})
		var acknowledgedCount atomic.Uint64
		link.SetFeedback(func() *pb.EdgeBatch { return nil }, acknowledgedCount.Store)
		const stepDuration = 50 * time.Millisecond
		applyStep := func(inputs ...*pb.SessionInput) {
			err := e.stage(func() error {
				for range 2 * stepDuration / mirrorPacingInterval {
					e.peerPriority.chargeRequest(e.loop.Now, e.options.Clock, true)
				}
				return nil
			})
			if err == nil {
				err = link.ApplyBatch(&pb.EdgeBatch{Inputs: inputs}, func(at clock.Time) clock.Time { return at })
			}
			if err != nil {
				f.t.Fatal(err)
			}
		}
		for count := uint64(1); count <= 3; count++ {
			applyStep(&pb.SessionInput{Session: 1, Body: &pb.SessionInput_Request{Request: &pb.ClientMessage{Body: &pb.ClientMessage_Leave{Leave: &pb.Leave{}}}}})
			if count > 1 && acknowledgedCount.Load() == count {
				f.t.Errorf("request %d was acknowledged at once, expected a delay for the mirrors", count)
			}
			for range maxAcknowledgementDelay / stepDuration {
				time.Sleep(stepDuration)
				applyStep()
			}
			if actual := acknowledgedCount.Load(); actual != count {
				f.t.Fatalf("%d requests are acknowledged after %v, expected %d", actual, maxAcknowledgementDelay, count)
			}
		}
	})
}

func TestLatePeersShareTheTimeWithJoinsAndUpdates(t *testing.T) {
	const requestDuration = 10 * time.Millisecond
	for peerNames, expected := range map[string]time.Duration{"": 0, "b": requestDuration, "bcd": 9 * requestDuration, "bcdefghijk": maxAcknowledgementDelay} {
		synctest.Test(t, func(t *testing.T) {
			var priority peerPriority
			timeSource := clock.NewRuntime()
			time.Sleep(time.Second)
			startedAt := timeSource.Now()
			for _, name := range peerNames {
				priority.observeMessage(string(name), startedAt.Add(-latePeerWait), startedAt)
			}
			time.Sleep(requestDuration)
			priority.chargeRequest(startedAt, timeSource, false)
			if endsAt := timeSource.Now().Add(expected); priority.isDelaying(endsAt) || expected > 0 && !priority.isDelaying(endsAt-1) {
				t.Errorf("with the late peers %q, the delay ends at %v, expected %v", peerNames, priority.delayedUntil.Load(), endsAt)
			}
		})
	}
}
