package core

import (
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/core/requests"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// The SDKs repeat an Update after UNAVAILABLE, also for the membership of an automatic rejoin.
func TestUpdateDuringAProvisionalRemovalIsRetryable(t *testing.T) {
	runFederation(t, abc, func(f *testFederation) {
		a, b, roomID := f.servers["a"], f.servers["b"], f.startModeratedRoom()
		a.applyMemberAction("owner", roomID, "@invitee:b", requests.ActionInvite)
		b.join("bob", roomID)
		time.Sleep(time.Second)
		f.stallLinks(2 * backlogDuration)
		a.applyMemberAction("owner", roomID, "@invitee:b", requests.ActionLeave)
		f.sendInvites(roomID)
		a.applyMemberAction("owner", roomID, "@invitee:b", requests.ActionInvite)
		invitee := b.join("invitee", roomID)
		time.Sleep(time.Second)
		f.stallLinks(0)
		time.Sleep(backlogDuration)

		expectRefusal := func(requestID uint32, expectedCode pb.ErrorCode, expectedReason pb.LeaveReason) {
			invitee.send(&pb.ClientMessage{RequestId: requestID, Body: &pb.ClientMessage_Update{Update: &pb.Update{ApplicationData: []byte("muted")}}})
			time.Sleep(500 * time.Millisecond)
			view := invitee.getView()
			if view.lastReply.GetRequestId() != requestID || view.lastReply.GetError().GetCode() != expectedCode || view.endReason != expectedReason {
				t.Errorf("request %d has the reply %v with the end reason %v, expected %v with %v", requestID, view.lastReply, view.endReason, expectedCode, expectedReason)
			}
		}
		expectRefusal(2, pb.ErrorCode_ERROR_CODE_UNAVAILABLE, pb.LeaveReason_LEAVE_REASON_UNSPECIFIED)
		time.Sleep(15 * time.Second)
		expectRefusal(3, pb.ErrorCode_ERROR_CODE_NOT_IN_CALL, pb.LeaveReason_LEAVE_REASON_LEASE_EXPIRED)
	})
}
