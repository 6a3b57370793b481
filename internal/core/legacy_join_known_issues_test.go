//go:build knownissues

package core

import (
	"slices"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/core/requests"
	"github.com/rollcall/rollcall/internal/event"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// P6: server b admits the device as release 0.2 does, with a call event and no member event.
func TestRepeatedKickUndoesNoLaterJoinOnAnEarlierRelease(t *testing.T) {
	runFederation(t, abc, func(f *testFederation) {
		a, b, roomID := f.servers["a"], f.servers["b"], f.startRevertedExclusion(requests.ActionLeave)
		must(a.engine.SetJoinRule(f.t.Context(), roomID, "@owner:a", pb.JoinRule_JOIN_RULE_PUBLIC))
		device := b.join("guest", b.createRoom())
		time.Sleep(time.Second)
		history := b.listHistory(device.roomID)
		template := history[slices.IndexFunc(history, func(stored *event.Event) bool { return stored.Stream.Class != event.ClassControl })].Body

		f.muteServer("b")
		body := &pb.Event{Sender: template.Sender, CreatedAtMs: template.CreatedAtMs, Content: template.Content}
		must(0, f.injectEvents("b", "a", roomID, b.newForger(roomID).signEvent(body, b.listHeads(roomID)...)))
		b.crash()
		time.Sleep(time.Second)
		if actual := a.countCallEvents(roomID, "@guest:b"); actual != 1 {
			f.t.Fatalf("a has %d call events of @guest:b, expected 1", actual)
		}
		f.servers["c"].start()
		time.Sleep(15 * time.Second)
		a.expectMembership(roomID, "@guest:b", pb.RoomMembership_ROOM_MEMBERSHIP_JOIN)
	})
}

// P6: the user joined the public room after the kick, and a lock removes no member.
func TestLockEnforcesNoKickThatPrecedesAnUnrecordedJoin(t *testing.T) {
	runFederation(t, abc, func(f *testFederation) {
		device := f.upgradeAfterUnrecordedJoin()
		f.servers["c"].lockRoom(device.roomID)
		if reason := device.getView().endReason; reason != pb.LeaveReason_LEAVE_REASON_UNSPECIFIED {
			t.Errorf("the membership ended with %v after the lock, expected no end", reason)
		}
	})
}
