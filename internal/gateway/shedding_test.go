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
		checkAdmitted := func(d *device) {
			t.Helper()
			d.send(newKeepAlive())
			if mark, answer := d.receiveMessage(), d.receiveMessage(); mark.GetResumeMark().GetText() == "" || answer.GetDelta() == nil {
				t.Fatalf("got %v and %v, expected a resume mark and the answer to a keep-alive", mark, answer)
			}
		}
		start := time.Now()
		checkAdmitted(sendJoin("resumed", &pb.Join{IsResume: true}))
		checkAdmitted(sendJoin("rejoined", &pb.Join{IsRejoin: true}))
		shed := sendJoin("shed", &pb.Join{})
		if mark := shed.receiveMessage().GetResumeMark(); mark == nil || mark.GetText() != "" {
			t.Errorf("a new join got the mark %v, expected an empty one", mark)
		}
		refusal := shed.receiveMessage().GetError()
		if refusal.GetCode() != pb.ErrorCode_ERROR_CODE_UNAVAILABLE || refusal.GetRetryAfterMs() != 1000 || time.Since(start) != maxJoinDelay {
			t.Errorf("a new join got %v after %v, expected UNAVAILABLE with a hint of 1 s after %v", refusal, time.Since(start), maxJoinDelay)
		}
		synctest.Wait()
		if messageCount, _, isClosed := h.getSession("shed").getState(); messageCount != 0 || !isClosed {
			t.Errorf("the shed session got %d messages and isClosed is %t, expected 0 and true", messageCount, isClosed)
		}
		checkAdmitted(sendJoin("repeated", &pb.Join{RoomId: joinedRoomID}))
		time.AfterFunc(maxJoinDelay-1, resume)
		checkAdmitted(sendJoin("delayed", &pb.Join{}))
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
