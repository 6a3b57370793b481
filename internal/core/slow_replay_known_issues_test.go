//go:build knownissues

package core

import (
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/core/requests"
)

// P6: the guest's join does not descend from the other lost branch, which does not concern the guest.
func TestSlowLateReplayOfTwoBranchesEnforcesNoLiftedBan(t *testing.T) {
	runFederation(t, abc[:1], func(f *testFederation) {
		a, roomID := f.servers["a"], f.shareRoom("a")
		must(0, a.joinRoom("guest", roomID))
		records := a.loseRecords(func() { a.applyMemberAction("owner", roomID, "@other:a", requests.ActionBan) })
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
