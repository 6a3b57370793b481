package inbound

import (
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/time/rate"

	"github.com/rollcall/rollcall/internal/core/replication"
	"github.com/rollcall/rollcall/internal/directory"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/federation"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

var roomID = event.FormatRoomID(event.ID{1}, "a")

func encodeFrames(messages ...*pb.ReplicationMessage) (frames []federation.Message) {
	for _, message := range messages {
		frames = append(frames, federation.Message{Payload: replication.EncodeFrame(message)})
	}
	return frames
}

// newOptions returns Options whose core applies one input for each call of Apply.
func newOptions(apply func(Input) error) Options {
	return Options{
		ServerName: "a", PeerName: "b", Lane: federation.LaneEvents, Quota: NewQuota(), Directory: directory.NewHolder(&directory.Directory{}, nil),
		Apply: func(inputs []Input) (int, time.Duration, error) { return 1, 0, apply(inputs[0]) },
	}
}

var renewal = &pb.ReplicationMessage{Body: &pb.ReplicationMessage_Renewal{Renewal: &pb.Renewal{}}}

func TestPendingInputDoesNotWaitForTheQuotaOfALaterMessage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start := time.Now()
		var delays []time.Duration
		options := newOptions(func(Input) error { delays = append(delays, time.Since(start)); return nil })
		options.Quota.work = rate.NewLimiter(1, 1)
		err := HandleFrames(options, encodeFrames(renewal, renewal))
		if expected := []time.Duration{0, time.Second}; err != nil || !slices.Equal(delays, expected) {
			t.Errorf("the inputs were applied after %v with error %v, expected %v", delays, err, expected)
		}
	})
}

func TestErrorOfAnInputDiscardsTheLaterOnes(t *testing.T) {
	appliedCount, expected := 0, errors.New("invalid renewal")
	err := HandleFrames(newOptions(func(Input) error { appliedCount++; return expected }), encodeFrames(renewal, renewal))
	if !errors.Is(err, expected) || appliedCount != 1 {
		t.Errorf("%d inputs were applied with error %v, expected 1 and %v", appliedCount, err, expected)
	}
}

func TestInputsBeforeAnInvalidMessageAreApplied(t *testing.T) {
	appliedCount := 0
	invalid := &pb.ReplicationMessage{Body: &pb.ReplicationMessage_Announcement{Announcement: []byte{1}}}
	err := HandleFrames(newOptions(func(Input) error { appliedCount++; return nil }), encodeFrames(renewal, invalid, renewal))
	if err == nil || appliedCount != 1 {
		t.Errorf("%d inputs were applied with error %v, expected 1 and an error", appliedCount, err)
	}
}

// The quota runs out at the forwarded renewal, whose wait applies the invalid one.
func TestSummaryOfAThrottledPeerHidesNoEarlierError(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		expected := errors.New("invalid renewal")
		options := newOptions(func(input Input) error {
			if input.Message.GetRenewal() != nil {
				return expected
			}
			return nil
		})
		options.Quota.work = rate.NewLimiter(1000, 2)
		summary := &pb.RoomSummary{ForwardedRenewals: []*pb.ForwardedRenewal{{SignedRenewal: &pb.SignedRenewal{Origin: "c"}}}}
		err := HandleFrames(options, encodeFrames(renewal, &pb.ReplicationMessage{RoomId: roomID, Body: &pb.ReplicationMessage_Summary{Summary: summary}}))
		if !errors.Is(err, expected) || options.Quota.GetRemainingWork() >= 1 {
			t.Errorf("HandleFrames returned %v with %v work units left, expected %v and none", err, options.Quota.GetRemainingWork(), expected)
		}
	})
}
