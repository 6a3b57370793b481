//go:build knownissues

package core

import (
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/core/requests"
)

func TestSlowLateReplayEnforcesNoLiftedBan(t *testing.T) {
	runFederation(t, abc[:1], func(f *testFederation) {
		a, roomID := f.servers["a"], f.shareRoom("a")
		must(0, a.joinRoom("u", roomID))
		records := a.loseRecords(func() {
			a.applyMemberAction("owner", roomID, "@u:a", requests.ActionBan)
			a.applyMemberAction("owner", roomID, "@u:a", requests.ActionUnban)
			must(0, a.joinRoom("u", roomID))
		})
		a.join("u", roomID)
		time.Sleep(time.Second)
		release := a.suspendGraph(roomID)
		a.replayLate(records...)
		time.Sleep(maxReplayDeferral + time.Second)
		release()
		time.Sleep(time.Second)
		if inspectRoom(a, roomID, func(r *room) int { return r.Roster.Len() }) == 0 {
			t.Error("the lifted ban removed the device")
		}
	})
}
