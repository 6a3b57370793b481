//go:build knownissues

package core

import (
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/core/requests"
)

// P6: the guest's join does not descend from the other lost branch, whose change of a level does not concern the guest.
func TestSlowLateReplayOfTwoBranchesEnforcesNoLiftedBan(t *testing.T) {
	runFederation(t, abc[:1], func(f *testFederation) {
		a, roomID := f.servers["a"], f.shareRoom("a")
		must(0, a.joinRoom("guest", roomID))
		records := a.loseRecords(func() { must(a.engine.SetPowerLevel(f.t.Context(), roomID, "@owner:a", "@other:a", 10)) })
		records = append(records, a.loseRecords(func() { a.banAndReadmit(roomID) })...)
		a.join("guest", roomID)
		time.Sleep(time.Second)
		release := a.suspendGraph(roomID)
		a.replayLate(records...)
		time.Sleep(maxReplayDeferral + time.Second)
		release()
		time.Sleep(time.Second)
		a.expectMemberCount(roomID, "after the replay", 1)
	})
}

// P6: a cannot tell that b's unban is valid.
func TestSlowLateReplayHidesNoRemoteUserWhomItsServerUnbanned(t *testing.T) {
	verifySlowReplayOfRemoteGuest(t, 1, func(_, b *testServer, roomID string) {
		b.applyMemberAction("u", roomID, "@guest:b", requests.ActionUnban)
		must(0, b.joinRoom("guest", roomID))
	})
}
