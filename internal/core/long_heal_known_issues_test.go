//go:build knownissues

package core

import (
	"fmt"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/core/requests"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// startReversedLockBacklog joins a guest on b after a has locked the room for lockDuration. It returns 1 s after the lock
// has reached b, and the unlock follows the lock by lockDuration.
func (f *testFederation) startReversedLockBacklog(lockDuration time.Duration) (roomID string, guest *testDevice) {
	a, b := f.servers["a"], f.servers["b"]
	roomID = f.startModeratedRoom()
	b.join("bob", roomID)
	time.Sleep(time.Second)
	f.stallLinks(lockDuration + 2*time.Second)
	must(a.engine.SetJoinRule(f.t.Context(), roomID, "@owner:a", pb.JoinRule_JOIN_RULE_INVITE))
	for index := range int(lockDuration / time.Second) {
		a.applyMemberAction("owner", roomID, fmt.Sprintf("@u%d:a", index), requests.ActionInvite)
		time.Sleep(time.Second)
	}
	must(a.engine.SetJoinRule(f.t.Context(), roomID, "@owner:a", pb.JoinRule_JOIN_RULE_PUBLIC))
	guest = b.join("guest", roomID)
	time.Sleep(time.Second)
	f.stallLinks(0)
	time.Sleep(2 * time.Second)
	return roomID, guest
}

func (f *testFederation) expectGuestInCall(roomID string, guest *testDevice) {
	time.Sleep(15 * time.Second)
	f.expectJoinRule(roomID, abc[:2], pb.JoinRule_JOIN_RULE_PUBLIC)
	f.servers["b"].expectMembership(roomID, "@guest:b", pb.RoomMembership_ROOM_MEMBERSHIP_JOIN)
	if reason := guest.getView().endReason; reason != pb.LeaveReason_LEAVE_REASON_UNSPECIFIED {
		f.t.Errorf("the reversed lock ended the guest's device with %v", reason)
	}
}

func TestReversedLockEndsNoDeviceDuringALongHeal(t *testing.T) {
	runFederation(t, abc, func(f *testFederation) { f.expectGuestInCall(f.startReversedLockBacklog(maxDeferral + 2*time.Second)) })
}

func TestReversedLockEndsNoDeviceAfterARestartDuringAHeal(t *testing.T) {
	runFederation(t, abc, func(f *testFederation) {
		roomID, guest := f.startReversedLockBacklog(backlogDuration)
		f.expectJoinRule(roomID, []string{"b"}, pb.JoinRule_JOIN_RULE_INVITE)
		f.servers["b"].restart()
		f.servers["b"].isolate()
		time.Sleep(2500 * time.Millisecond)
		guest.connect(true)
		time.Sleep(1500 * time.Millisecond)
		f.connect("a", "b")
		f.expectGuestInCall(roomID, guest)
	})
}
