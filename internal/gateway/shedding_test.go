package gateway

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/rollcall/rollcall/internal/admission"
	"github.com/rollcall/rollcall/internal/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func TestOverloadShedsOnlyNewJoins(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate := admission.NewGate(admission.Policy{MaxGroupSize: 1}, func() {})
		resume := gate.Suspend()
		h := startHarness(t, func(options *Options) { options.Gates.Joins = gate })
		sendJoin := func(deviceID string, join *pb.Join) *device {
			d := h.connect(binarySubprotocol, deviceID)
			d.send(&pb.ClientMessage{RequestId: 1, Body: &pb.ClientMessage_Join{Join: join}})
			return d
		}
		start := time.Now()
		sendJoin("resumed", &pb.Join{IsResume: true}).checkKeepAlive()
		sendJoin("rejoined", &pb.Join{IsRejoin: true}).checkKeepAlive()
		refusal := sendJoin("shed", &pb.Join{}).receiveMessage().GetError()
		if refusal.GetCode() != pb.ErrorCode_ERROR_CODE_UNAVAILABLE || refusal.GetRetryAfterMs() != 1000 || time.Since(start) != maxJoinDelay {
			t.Errorf("a new join got %v after %v, expected UNAVAILABLE with a hint of 1 s after %v", refusal, time.Since(start), maxJoinDelay)
		}
		synctest.Wait()
		if messageCount, _, isClosed := h.getSession("shed").getState(); messageCount != 0 || !isClosed {
			t.Errorf("the shed session got %d messages and isClosed is %t, expected 0 and true", messageCount, isClosed)
		}
		sendJoin("repeated", &pb.Join{RoomId: joinedRoomID}).checkKeepAlive()
		time.AfterFunc(maxJoinDelay-1, resume)
		sendJoin("delayed", &pb.Join{}).checkKeepAlive()
	})
}

func TestRetriesAreSpacedAndBounded(t *testing.T) {
	var schedule retrySchedule
	now := clock.Time(0).Add(time.Hour)
	for expected := maxJoinDelay; expected <= maxRetryDelay; expected += retrySpacing {
		if delay := schedule.reserveDelay(now); delay != expected {
			t.Fatalf("delay is %v, expected %v", delay, expected)
		}
	}
	for range 1000 {
		if delay := schedule.reserveDelay(now); delay < maxRetryDelay/2 || delay > maxRetryDelay {
			t.Fatalf("delay in a full schedule is %v, expected %v to %v", delay, maxRetryDelay/2, maxRetryDelay)
		}
	}
	if delay := schedule.reserveDelay(now.Add(maxRetryDelay)); delay != maxJoinDelay {
		t.Errorf("delay after the last retry is %v, expected %v", delay, maxJoinDelay)
	}
}
