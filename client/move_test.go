package client

import (
	"testing"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func newJoinedCall(t *testing.T) *Call {
	t.Helper()
	owner, err := New(Options{ServerURL: "https://a.test", Token: NewStaticToken("token"), DeviceID: "device"})
	if err != nil {
		t.Fatal(err)
	}
	call := owner.newCall()
	call.startMembership("@alice:a.test")
	call.membership.hasSnapshot, call.request.isJoined, call.isSynchronized = true, true, true
	return call
}

// The move's goroutine has finished its dial, and gets the mutex after Close.
func TestMoveSendsNoResumeAfterClose(t *testing.T) {
	call := newJoinedCall(t)
	call.Close()
	if call.move = (&nodeMove{call: call}); call.move.sendResume() {
		t.Error("a closed call has sent a resume")
	}
}

func TestStageRoleStaysDuringARejoinAndAfterTheEnd(t *testing.T) {
	const expected = pb.StageRole_STAGE_ROLE_SILENCED
	call := newJoinedCall(t)
	call.applyOwnRole(expected)
	call.applyMembershipEnded(&pb.MembershipEnded{PublicKey: call.membership.publicKey, Reason: pb.LeaveReason_LEAVE_REASON_LEASE_EXPIRED})
	rejoining := call.GetStage()
	call.Close()
	if ended := call.GetStage(); rejoining.Role != expected || ended.Role != expected {
		t.Errorf("the role is %v during a rejoin and %v after the end, expected %v", rejoining.Role, ended.Role, expected)
	}
}
