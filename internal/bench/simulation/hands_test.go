package simulation

import (
	"fmt"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/limits"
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

// Devices keep the hand of a member that has not resumed, so its resume changes no queue_version, and a partial list would last.
func TestQueueWaitsForAHandWhoseDeviceHasNotResumed(t *testing.T) {
	simulateStage(t, "50", func(f stageFixture) {
		f.joinListener(serverB, "remote")
		first, second := f.joinListener(serverA, "first"), f.joinListener(serverA, "second")
		f.requireNoError(first.RaiseHand(f.Context()))
		first.host.Pause()
		f.restartAfterEntryExpiry(serverA)
		f.requireNoError(second.RaiseHand(f.Context()))
		verifyQueue := func() error {
			queue, err := f.chair.Stage.ListHands(f.Context(), &pb.ListHandsRequest{RoomId: f.roomID})
			if err == nil && queue.HandCount != 2 {
				f.Fatalf("ListHands has %d hands, and the devices have %d", queue.HandCount, second.GetStage().HandCount)
			}
			return err
		}
		time.Sleep(time.Second)
		_, floorError := f.chair.Stage.GiveFloor(f.Context(), &pb.GiveFloorRequest{RoomId: f.roomID})
		for name, err := range map[string]error{"GiveFloor": floorError, "ListHands": verifyQueue()} {
			if getRefusal(err).GetCode() != pb.ErrorCode_ERROR_CODE_UNAVAILABLE {
				f.Errorf("%s returned %v, expected UNAVAILABLE", name, err)
			}
		}
		first.host.Resume()
		f.waitUntil(limits.ConvergenceTimeout, verifyQueue)
		if actual, expected := f.giveFloor(nil, 0), f.formatUserID(serverA, "first"); actual != expected {
			f.Errorf("%s has got the floor, expected %s", actual, expected)
		}
	})
}
