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
		"another user's ban on another branch": {[]branch{func(a *testServer, roomID string) {
			a.applyMemberAction("owner", roomID, "@other:a", requests.ActionBan)
		}, (*testServer).banAndReadmit}, 1},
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

// P4: the other branch bans the sender of the unban, so the guest stays banned.
func TestSlowLateReplayEnforcesABanWhoseUnbanIsRevoked(t *testing.T) {
	runFederation(t, abc[:1], func(f *testFederation) {
		a, roomID := f.servers["a"], f.shareRoom("a")
		must(0, a.joinRoom("guest", roomID))
		must(0, a.joinRoom("moderator", roomID))
		must(a.engine.SetPowerLevel(context.Background(), roomID, "@owner:a", "@moderator:a", 50))
		records := a.loseRecords(func() { a.applyMemberAction("owner", roomID, "@moderator:a", requests.ActionBan) })
		records = append(records, a.loseRecords(func() {
			a.applyMemberAction("owner", roomID, "@guest:a", requests.ActionBan)
			a.applyMemberAction("moderator", roomID, "@guest:a", requests.ActionUnban)
			must(0, a.joinRoom("guest", roomID))
		})...)
		a.join("guest", roomID)
		time.Sleep(time.Second)
		defer a.suspendGraph(roomID)()
		a.replayLate(records...)
		time.Sleep(maxReplayDeferral + time.Second)
		a.expectMemberCount(roomID, "during the replay", 0)
	})
}

// verifySlowReplayOfRemoteGuest has a and b lose a ban of @guest:b and the events of afterBan. @u:b is a moderator.
func verifySlowReplayOfRemoteGuest(t *testing.T, expectedCount int, afterBan func(a, b *testServer, roomID string)) {
	runFederation(t, abc[:2], func(f *testFederation) {
		a, b, roomID := f.servers["a"], f.servers["b"], f.shareRoom("a", "b")
		must(a.engine.SetPowerLevel(context.Background(), roomID, "@owner:a", "@u:b", 50))
		must(0, b.joinRoom("guest", roomID))
		time.Sleep(time.Second)
		backup := b.copyDisk()
		records := a.loseRecords(func() {
			a.applyMemberAction("owner", roomID, "@guest:b", requests.ActionBan)
			time.Sleep(time.Second)
			afterBan(a, b, roomID)
			time.Sleep(time.Second)
			b.crash()
		})
		b.disk = backup
		b.start()
		time.Sleep(30 * time.Second)
		b.join("guest", roomID)
		time.Sleep(time.Second)
		a.expectMemberCount(roomID, "before the replay", 1)
		defer a.suspendGraph(roomID)()
		a.replayLate(records...)
		time.Sleep(maxReplayDeferral + time.Second)
		a.expectMemberCount(roomID, "during the replay", expectedCount)
	})
}

func TestSlowLateReplayHidesNoRemoteUserWhomThisServerUnbanned(t *testing.T) {
	for name, test := range map[string]struct {
		actions       []requests.MemberAction
		isJoined      bool
		expectedCount int
	}{
		"unban and join":         {[]requests.MemberAction{requests.ActionUnban}, true, 1},
		"unban, invite and join": {[]requests.MemberAction{requests.ActionUnban, requests.ActionInvite}, true, 1},
		"unban without a join":   {[]requests.MemberAction{requests.ActionUnban}, false, 0},
	} {
		t.Run(name, func(t *testing.T) {
			verifySlowReplayOfRemoteGuest(t, test.expectedCount, func(a, b *testServer, roomID string) {
				for _, action := range test.actions {
					a.applyMemberAction("owner", roomID, "@guest:b", action)
				}
				if time.Sleep(time.Second); test.isJoined {
					must(0, b.joinRoom("guest", roomID))
				}
			})
		})
	}
}
