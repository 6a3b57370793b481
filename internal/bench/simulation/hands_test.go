package simulation

import (
	"fmt"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// resettingConn closes itself instead of writing while isArmed is set, once.
type resettingConn struct {
	net.Conn
	isArmed *atomic.Bool
}

func (c resettingConn) Write(data []byte) (int, error) {
	if c.isArmed.Swap(false) {
		_ = c.Close()
	}
	return c.Conn.Write(data)
}

// The second round starts from an entry whose hand a moderator has lowered.
func TestRepeatedRaiseTakesEffectOnce(t *testing.T) {
	for _, isFirstCopyApplied := range []bool{true, false} {
		t.Run(fmt.Sprint("isFirstCopyApplied=", isFirstCopyApplied), func(t *testing.T) {
			simulateStage(t, "50", func(f stageFixture) {
				lowerHands := func() {
					if _, err := f.chair.Stage.LowerHand(f.Context(), &pb.LowerHandRequest{RoomId: f.roomID}); err != nil {
						f.Error(err)
					}
				}
				var dropsRequest, dropsReply atomic.Bool
				d := f.startDevice(deviceOptions{
					id: "resident", isListener: true,
					wrapConnection: func(socket net.Conn) net.Conn { return resettingConn{socket, &dropsRequest} },
					filterFrame: func(frame *pb.ServerFrame) bool {
						hasReply := slices.ContainsFunc(frame.Messages, func(message *pb.ServerMessage) bool { return message.GetReply() != nil })
						if !hasReply || !dropsReply.Swap(false) {
							return true
						}
						lowerHands()
						return false
					},
				}).waitJoined()
				for round := range 2 {
					dropsRequest.Store(!isFirstCopyApplied)
					dropsReply.Store(isFirstCopyApplied)
					f.requireNoError(d.RaiseHand(f.Context()))
					time.Sleep(time.Second)
					queue, err := f.chair.Stage.ListHands(f.Context(), &pb.ListHandsRequest{RoomId: f.roomID})
					f.requireNoError(err)
					if isRaised := queue.HandCount > 0; isRaised == isFirstCopyApplied {
						f.Errorf("round %d: isRaised is %t, expected %t", round, isRaised, !isRaised)
					}
					lowerHands()
				}
			})
		})
	}
}
