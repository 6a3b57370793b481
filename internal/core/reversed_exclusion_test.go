package core

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/core/requests"
	"github.com/rollcall/rollcall/internal/core/rooms"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func TestExclusionThatIsReversedInItsBatchEndsTheMembership(t *testing.T) {
	// The scheduler sometimes finalises between the two requests, so each case runs 8 times.
	for _, expected := range slices.Repeat([]pb.LeaveReason{pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_ROOM, pb.LeaveReason_LEAVE_REASON_ACCESS_REVOKED}, 8) {
		t.Run(expected.String(), func(t *testing.T) {
			runFederation(t, abc[:1], func(f *testFederation) {
				a := f.servers["a"]
				roomID, devices := f.startCall(abc[:1])
				setExclusion := func(isExcluded bool) {
					switch {
					case expected == pb.LeaveReason_LEAVE_REASON_ACCESS_REVOKED:
						must(a.engine.SetAccess(context.Background(), &pb.SetAccessRequest{UserId: "@u:a", IsDenied: isExcluded}))
					case isExcluded:
						a.applyMemberAction("owner", roomID, "@u:a", requests.ActionLeave)
					default:
						must(0, a.joinRoom("u", roomID))
					}
				}
				// Both requests queue behind a blocked iteration.
				release := make(chan struct{})
				go inspectRoom(a, roomID, func(*rooms.Room) struct{} { return <-release })
				for _, isExcluded := range []bool{true, false} {
					time.Sleep(time.Millisecond)
					go setExclusion(isExcluded)
				}
				time.Sleep(time.Millisecond)
				close(release)
				time.Sleep(time.Second)
				if actual := devices[0].getView().endReason; actual != expected {
					t.Errorf("the end reason is %v, expected %v", actual, expected)
				}
				f.expectRoster(roomID, abc[:1])
			})
		})
	}
}
