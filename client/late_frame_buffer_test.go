package client

import (
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func TestOnlyAStandingDelayLetsALateFrameAddAMember(t *testing.T) {
	const delay = 6 * time.Second
	for name, test := range map[string]struct {
		// writeOffset is the time between the writes of the first late frame and of the addition. answerOffset is that
		// for the answer to a keep-alive between them.
		writeOffset, answerOffset               time.Duration
		dataSize                                int
		nextMessage                             *pb.ServerMessage
		expectedMemberCount, expectedErrorCount int
	}{
		"standing delay":   {writeOffset: delay, answerOffset: 4 * time.Second, expectedMemberCount: 1},
		"second stall":     {writeOffset: delay},
		"large frame":      {dataSize: 20_000},
		"error":            {nextMessage: &pb.ServerMessage{Body: &pb.ServerMessage_Error{Error: &pb.Error{}}}, expectedErrorCount: 1},
		"membership ended": {nextMessage: &pb.ServerMessage{Body: &pb.ServerMessage_MembershipEnded{MembershipEnded: &pb.MembershipEnded{}}}},
	} {
		t.Run(name, func(t *testing.T) {
			var buffer lateFrameBuffer
			for _, writtenAt := range []clock.Time{clock.Epoch, clock.Epoch.Add(test.answerOffset)} {
				buffer.mustBuffer(&pb.ServerFrame{}, clock.Dating{WrittenAt: writtenAt}, writtenAt.Add(delay))
			}
			delta := &pb.RosterDelta{Members: []*pb.Member{{Handle: 2, PublicKey: []byte{2}, ApplicationData: make([]byte, test.dataSize)}}}
			frame := &pb.ServerFrame{Messages: []*pb.ServerMessage{{Body: &pb.ServerMessage_Delta{Delta: delta}}}}
			if test.nextMessage != nil {
				frame.Messages = append(frame.Messages, test.nextMessage)
			}
			dating := clock.Dating{WrittenAt: clock.Epoch.Add(test.writeOffset)}
			released := []datedFrame{{frame, dating}}
			if now := dating.WrittenAt.Add(delay); buffer.mustBuffer(frame, dating, now) {
				released = buffer.addFrame(frame, dating, now)
			}
			memberCount, errorCount := 0, 0
			for _, dated := range released {
				for _, message := range dated.frame.Messages {
					memberCount += len(message.GetDelta().GetMembers())
					if message.GetError() != nil {
						errorCount++
					}
				}
			}
			if memberCount != test.expectedMemberCount || errorCount != test.expectedErrorCount {
				t.Errorf("released %d members and %d errors, expected %d and %d", memberCount, errorCount, test.expectedMemberCount, test.expectedErrorCount)
			}
		})
	}
}
