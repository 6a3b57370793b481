package core

import (
	"context"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/core/requests"
)

func (s *testServer) banAndReadmit(roomID string) {
	s.applyMemberAction("owner", roomID, "@guest:a", requests.ActionBan)
	s.applyMemberAction("owner", roomID, "@guest:a", requests.ActionUnban)
	must(0, s.joinRoom("guest", roomID))
}

func (s *testServer) expectMemberCount(roomID, step string, expected int) {
	s.federation.t.Helper()
	if actual := inspectRoom(s, roomID, func(r *room) int { return r.Roster.Len() }); actual != expected {
		s.federation.t.Errorf("%s: the roster has %d members, expected %d", step, actual, expected)
	}
}

func TestSlowLateReplayEnforcesNoLiftedBan(t *testing.T) {
	ban := func(a *testServer, roomID string) {
		a.applyMemberAction("owner", roomID, "@guest:a", requests.ActionBan)
	}
	type branch = func(a *testServer, roomID string)
	for name, test := range map[string]struct {
		lostBranches  []branch
		expectedCount int
	}{
		"lifted ban":            {[]branch{(*testServer).banAndReadmit}, 1},
		"second ban":            {[]branch{func(a *testServer, roomID string) { a.banAndReadmit(roomID); ban(a, roomID) }}, 0},
		"ban on another branch": {[]branch{ban, (*testServer).banAndReadmit}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			runFederation(t, abc[:1], func(f *testFederation) {
				a, roomID := f.servers["a"], f.shareRoom("a")
				must(0, a.joinRoom("guest", roomID))
				var records [][]byte
				for _, write := range test.lostBranches {
					records = append(records, a.loseRecords(func() { write(a, roomID) })...)
				}
				a.join("guest", roomID)
				time.Sleep(time.Second)
				release := a.suspendGraph(roomID)
				a.replayLate(records...)
				time.Sleep(maxReplayDeferral + time.Second)
				a.expectMemberCount(roomID, "during the replay", test.expectedCount)
				time.Sleep(time.Minute)
				release()
				a.expectMemberCount(roomID, "after the replay", test.expectedCount)
			})
		})
	}
}

func TestLiftedBanOfASlowLateReplayDelaysNoNewBan(t *testing.T) {
	runFederation(t, abc[:2], func(f *testFederation) {
		a, b, roomID := f.servers["a"], f.servers["b"], f.shareRoom("a", "b")
		must(a.engine.SetPowerLevel(context.Background(), roomID, "@owner:a", "@u:b", 50))
		must(0, a.joinRoom("guest", roomID))
		time.Sleep(time.Second)
		b.crash()
		records := a.loseRecords(func() { a.banAndReadmit(roomID) })
		b.start()
		time.Sleep(10 * time.Second)
		a.join("guest", roomID)
		time.Sleep(time.Second)
		defer a.suspendGraph(roomID)()
		a.replayLate(records...)
		time.Sleep(2 * maxReplayDeferral)
		b.applyMemberAction("u", roomID, "@other:b", requests.ActionBan)
		time.Sleep(2 * time.Second)
		a.expectMemberCount(roomID, "after the ban of another user", 1)
		b.applyMemberAction("u", roomID, "@guest:a", requests.ActionBan)
		time.Sleep(2 * time.Second)
		a.expectMemberCount(roomID, "after the new ban", 0)
	})
}
