package core

import (
	"crypto/rand"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/core/requests"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// removalSchedule orders a first join against a cut and a removal.
type removalSchedule struct {
	joinStep        string
	moderatorOffset time.Duration
	isEnded         bool
}

// runRemovalSchedule removes targetID on a, which is cut off. A device on b loses two leases and rejoins twice, around a restart.
func (f *testFederation) runRemovalSchedule(schedule removalSchedule, targetID string, reason pb.LeaveReason) {
	b, roomID := f.servers["b"], f.shareRoomWithClockOffset(schedule.moderatorOffset)
	var device *testDevice
	runStep := func(step string) {
		time.Sleep(time.Second)
		if step == schedule.joinStep {
			device = b.join("u", roomID)
			device.expireLease()
		}
	}
	other := &testDevice{server: b, userID: "@u:b", deviceID: "laptop", roomID: roomID, publicKey: make([]byte, 32), additions: make(map[string]int)}
	rand.Read(other.publicKey)
	other.connect(false)
	runStep("before the cut")
	f.servers["a"].isolate()
	runStep("before the removal")
	must(f.servers["a"].engine.RemoveFromCall(f.t.Context(), roomID, "@owner:a", targetID, ""))
	f.servers["a"].crash()
	runStep("after the removal")
	device = device.rejoinAfterEnd()
	device.expireLease()
	b.restart()
	time.Sleep(10 * time.Second)
	device = device.rejoinAfterEnd()
	f.servers["a"].start()
	time.Sleep(10 * time.Second)
	expected := pb.LeaveReason_LEAVE_REASON_UNSPECIFIED
	if schedule.isEnded {
		expected = reason
	}
	if actual := device.getView().endReason; actual != expected {
		f.t.Errorf("the rejoin has the end reason %v, expected %v", actual, expected)
	} else if !schedule.isEnded {
		f.expectRoster(roomID, abc, "@u:b")
	}
}

func TestRemovalDuringACutEndsEveryRejoin(t *testing.T) {
	schedules := map[string]removalSchedule{
		"unknown join under a lagging clock": {joinStep: "before the removal", moderatorOffset: -time.Hour, isEnded: true},
		"later join":                         {joinStep: "after the removal", isEnded: true},
		"earlier join":                       {joinStep: "before the removal", isEnded: true},
		"known join under a lagging clock":   {joinStep: "before the cut", moderatorOffset: -time.Hour, isEnded: true},
	}
	for targetID, reason := range map[string]pb.LeaveReason{"": pb.LeaveReason_LEAVE_REASON_CALL_ENDED, "@u:b": pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_CALL} {
		for name, schedule := range schedules {
			t.Run(reason.String()+", "+name, func(t *testing.T) {
				runFederation(t, abc, func(f *testFederation) {
					f.runRemovalSchedule(schedule, targetID, reason)
				})
			})
		}
	}
}

// No clock orders a rejoin. The kick and the invite precede the first join, on the other side of a cut. The user's later member events replace them.
func TestReversedKickDuringACutEndsARejoin(t *testing.T) {
	runFederation(t, abc, func(f *testFederation) {
		a, b, roomID := f.servers["a"], f.servers["b"], f.shareRoom(abc...)
		must(0, b.joinRoom("other", roomID))
		time.Sleep(time.Second)
		a.isolate()
		a.applyMemberAction("owner", roomID, "@u:b", requests.ActionLeave)
		a.applyMemberAction("owner", roomID, "@u:b", requests.ActionInvite)
		time.Sleep(10 * time.Second)
		b.leaveRoom("u", roomID)
		time.Sleep(time.Second)
		device := b.join("u", roomID)
		device.expireLease()
		device = device.rejoinAfterEnd()
		time.Sleep(time.Second)
		f.expectRoster(roomID, []string{"b"}, "@u:b")
		f.connect("a", "b")
		f.connect("a", "c")
		time.Sleep(15 * time.Second)
		device.expectEndReason(pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_ROOM)
		b.join("u", roomID)
		time.Sleep(time.Second)
		f.expectRoster(roomID, abc, "@u:b")
	})
}
