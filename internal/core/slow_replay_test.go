package core

import (
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/core/requests"
	"github.com/rollcall/rollcall/internal/core/rooms"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// replaySlowly is replayLate for a graph that takes duration to attach the records. The devices resume meanwhile.
func (s *testServer) replaySlowly(roomID string, records [][]byte, duration time.Duration, check func(), devices ...*testDevice) {
	s.restartForReplay()
	release := s.suspendGraph(roomID)
	must(0, s.engine.Replay(records...))
	for _, device := range devices {
		device.connect(true)
	}
	for startedAt := time.Now(); time.Since(startedAt) < duration; time.Sleep(250 * time.Millisecond) {
		check()
	}
	if !inspectRoom(s, roomID, func(r *rooms.Room) bool { return r.Control.HasPendingReplay() }) {
		s.federation.t.Error("the graph has attached the records before its release")
	}
	release()
	time.Sleep(3 * time.Second)
}

// P4, P6: a membership follows only the outcome of the records, and gets no key before that is known.
func TestSlowReplayEnforcesOnlyItsOutcome(t *testing.T) {
	type branch = func(a *testServer, roomID string)
	ban := func(userID string) branch {
		return func(a *testServer, roomID string) { a.applyMemberAction("owner", roomID, userID, requests.ActionBan) }
	}
	readmitBy := func(sender string) branch {
		return func(a *testServer, roomID string) {
			ban("@visitor:a")(a, roomID)
			a.applyMemberAction(sender, roomID, "@visitor:a", requests.ActionUnban)
			must(0, a.joinRoom("visitor", roomID))
		}
	}
	readmit := readmitBy("owner")
	setLevel := func(a *testServer, roomID string) {
		must(a.engine.SetPowerLevel(a.federation.t.Context(), roomID, "@owner:a", "@other:a", 10))
	}
	for name, test := range map[string]struct {
		lostBranches []branch
		isKept       bool
	}{
		"lifted ban":                           {[]branch{readmit}, true},
		"second ban":                           {[]branch{func(a *testServer, roomID string) { readmit(a, roomID); ban("@visitor:a")(a, roomID) }}, false},
		"ban on another branch":                {[]branch{ban("@visitor:a"), readmit}, false},
		"another user's ban on another branch": {[]branch{ban("@other:a"), readmit}, true},
		"level on another branch":              {[]branch{setLevel, readmit}, true},
		"revoked unban":                        {[]branch{ban("@moderator:a"), readmitBy("moderator")}, false},
		"lifted suspension":                    {[]branch{func(a *testServer, _ string) { a.setAccess("@visitor:a", true); a.setAccess("@visitor:a", false) }, setLevel}, true},
	} {
		t.Run(name, func(t *testing.T) {
			runFederation(t, abc[:1], func(f *testFederation) {
				a, roomID := f.servers["a"], f.shareRoom("a")
				must(0, a.joinRoom("visitor", roomID))
				must(0, a.joinRoom("moderator", roomID))
				must(a.engine.SetPowerLevel(f.t.Context(), roomID, "@owner:a", "@moderator:a", 50))
				var records [][]byte
				for _, write := range test.lostBranches {
					records = append(records, a.loseRecords(func() { write(a, roomID) })...)
				}
				visitor := a.join("visitor", roomID)
				time.Sleep(time.Second)
				a.replaySlowly(roomID, records, 30*time.Second, func() {
					if !test.isKept && inspectRoom(a, roomID, func(r *rooms.Room) bool { return r.IsPublished && r.Roster.Len() > 0 }) {
						f.t.Fatal("the banned visitor is published during the replay")
					}
				}, visitor)
				if reason := visitor.getView().endReason; (reason == pb.LeaveReason_LEAVE_REASON_UNSPECIFIED) != test.isKept || (len(a.listUsers(roomID)) == 1) != test.isKept {
					f.t.Errorf("the visitor's end reason is %v and the roster is %v, expected isKept %t", reason, a.listUsers(roomID), test.isKept)
				}
			})
		})
	}
}

// P6: the roster is not published until the server knows that b's unban is valid.
func TestSlowReplayHidesNoRemoteUserWhoseBanItLifts(t *testing.T) {
	runFederation(t, abc[:2], func(f *testFederation) {
		a, b, roomID := f.servers["a"], f.servers["b"], f.shareRoom("a", "b")
		must(a.engine.SetPowerLevel(f.t.Context(), roomID, "@owner:a", "@u:b", 50))
		must(0, b.joinRoom("visitor", roomID))
		time.Sleep(time.Second)
		backup := b.copyDisk()
		records := a.loseRecords(func() {
			a.applyMemberAction("owner", roomID, "@visitor:b", requests.ActionBan)
			time.Sleep(time.Second)
			b.applyMemberAction("u", roomID, "@visitor:b", requests.ActionUnban)
			must(0, b.joinRoom("visitor", roomID))
			time.Sleep(time.Second)
			b.crash()
		})
		b.disk = backup
		b.start()
		time.Sleep(30 * time.Second)
		b.join("visitor", roomID)
		time.Sleep(time.Second)
		a.replaySlowly(roomID, records, 30*time.Second, func() {
			if inspectRoom(a, roomID, func(r *rooms.Room) bool { return r.IsPublished && r.Roster.Len() == 0 }) {
				f.t.Fatal("a roster without the visitor is published during the replay")
			}
		})
		f.expectRoster(roomID, abc[:2], "@visitor:b")
	})
}
