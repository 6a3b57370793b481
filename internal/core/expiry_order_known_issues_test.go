//go:build knownissues

package core

import (
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/core/requests"
	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// P6: the lease fires while the state of c lacks the earlier removal.
func TestRepeatedRemovalForbidsNoRejoinAfterAnExpiryInTheFork(t *testing.T) {
	runFederation(t, abc, func(f *testFederation) {
		roomID := f.createPromotionRoom()
		f.servers["c"].join("u", roomID)
		time.Sleep(time.Second)
		f.forkPromotion(roomID, func(a *testServer) {
			must(a.engine.RemoveFromCall(f.t.Context(), roomID, "@moderator:a", "@u:c", ""))
		})
		f.expectRejoinAfterRepetition(f.servers["c"].join("u", roomID))
	})
}

// R8: the join is requested after the end of the call, and before its repetition.
func TestRepetitionOfAnUnattachedCallEndRefusesNoLaterJoin(t *testing.T) {
	runFederation(t, abc, func(f *testFederation) {
		b, roomID := f.servers["b"], f.startCallEndFork()
		time.Sleep(10 * time.Second)
		release := b.suspendGraph(roomID)
		f.connectAllExcept("")
		time.Sleep(3 * time.Second)
		release()
		delayed := &testDevice{server: b, userID: "@u:b", roomID: roomID, publicKey: make([]byte, 32), additions: make(map[string]int), ageMs: 8000}
		delayed.connect(false)
		time.Sleep(10 * time.Second)
		if reason := delayed.getView().endReason; reason != pb.LeaveReason_LEAVE_REASON_UNSPECIFIED {
			f.t.Errorf("the pending join ended with %v, expected no end", reason)
		}
	})
}

// R9: the Expiry names no join of the room, because that was not yet attached.
func TestRejoinAfterASlowRestoreUndoesNoKickThatAnInviteReplaced(t *testing.T) {
	runFederation(t, abc[:1], func(f *testFederation) {
		a := f.servers["a"]
		roomID, _ := f.startCall(abc[:1])
		device := a.join("u", roomID)
		device.expireDuringRestore(true, func(body *pb.Event) bool { return body.GetMember().GetUserId() == device.userID })()
		a.applyMemberAction("owner", roomID, device.userID, requests.ActionLeave)
		a.applyMemberAction("owner", roomID, device.userID, requests.ActionInvite)
		if reason := device.rejoinAfterEnd().getView().endReason; reason != pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_ROOM {
			f.t.Errorf("the rejoin has the end reason %v, expected LEAVE_REASON_REMOVED_FROM_ROOM", reason)
		}
		f.expectRoster(roomID, abc[:1])
	})
}

// P6: the kick precedes the device's first join.
func TestRevertedKickForbidsNoRejoinAfterAnUnrecordedJoin(t *testing.T) {
	runFederation(t, abc, func(f *testFederation) {
		device := f.startUnrecordedJoin(requests.ActionLeave)
		device.stopKeepAlives()
		time.Sleep(limits.LeaseDelay + 2*limits.ResumeGrace)
		if reason := device.getView().endReason; reason != pb.LeaveReason_LEAVE_REASON_LEASE_EXPIRED {
			f.t.Fatalf("the membership ended with %v, expected LEAVE_REASON_LEASE_EXPIRED", reason)
		}
		if err := inspectRoom(device.server, device.roomID, func(r *room) error {
			_, err := device.server.engine.joinRoom(r, device.userID, true)
			return err
		}); err != nil {
			f.t.Errorf("the rejoin returned %v, expected no error", err)
		}
	})
}
