//go:build knownissues

package core

import (
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/core/requests"
)

func TestEarlierKickForbidsNoRejoinWithoutContext(t *testing.T) {
	runFederation(t, abc[:2], func(f *testFederation) {
		a, b := f.servers["a"], f.servers["b"]
		roomID := a.createRoom()
		must(0, b.joinRoom("other", roomID))
		must(0, b.joinRoom("u", roomID))
		time.Sleep(time.Second)
		a.applyMemberAction("owner", roomID, "@u:b", requests.ActionLeave)
		device, decidedAt := b.loseJoin(roomID)
		device.rejoinWithAge(decidedAt)
		time.Sleep(5 * time.Second)
		if len(b.listUsers(roomID)) == 0 {
			f.t.Error("the roster is empty after the rejoin, expected @u:b")
		}
	})
}

func TestReloadUndoesNoCallEndWithoutContext(t *testing.T) {
	runFederation(t, abc[:2], func(f *testFederation) {
		a, b := f.servers["a"], f.servers["b"]
		roomID := a.createRoom()
		must(0, b.joinRoom("u", roomID))
		device, _ := b.loseJoin(roomID)
		must(a.engine.RemoveFromCall(f.t.Context(), roomID, "@owner:a", "", ""))
		time.Sleep(5 * time.Second)
		device.rejoinWithAge(time.Now())
		time.Sleep(5 * time.Second)
		if userIDs := b.listUsers(roomID); len(userIDs) > 0 {
			f.t.Errorf("the reload has rejoined the ended call: the roster is %v, expected none", userIDs)
		}
	})
}
