package core

import (
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/core/requests"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func TestLockOmitsARemovedAttendeeWhoHadReloaded(t *testing.T) {
	for name, isCut := range map[string]bool{"connected": false, "cut": true} {
		t.Run(name, func(t *testing.T) {
			runHall(t, abc, func(f *testFederation, roomID string) {
				a, b := f.servers["a"], f.servers["b"]
				b.visitCall("u", roomID)
				b.attend("u", roomID)
				if isCut {
					b.isolate()
				}
				must(a.engine.RemoveFromCall(f.t.Context(), roomID, "@owner:a", "@u:b", ""))
				time.Sleep(time.Second)
				f.setJoinRule(roomID, pb.JoinRule_JOIN_RULE_INVITE)
				if isCut {
					f.healAll()
				}
				b.join("u", roomID).expectDenial(pb.DenialCause_DENIAL_CAUSE_NOT_INVITED)
			})
		})
	}
}

func TestLockAfterARestartKeepsRecentAttendeesOnly(t *testing.T) {
	runHall(t, abc[:2], func(f *testFederation, roomID string) {
		a, b := f.servers["a"], f.servers["b"]
		b.visitCall("earlier", roomID)
		b.attend("present", roomID)
		time.Sleep(2 * time.Minute)
		a.visitCall("reloading", roomID)
		b.visitCall("reloading", roomID)
		a.crash()
		a.start()
		time.Sleep(5 * time.Second)
		f.setJoinRule(roomID, pb.JoinRule_JOIN_RULE_INVITE)
		a.attend("reloading", roomID)
		b.attend("reloading", roomID)
		b.join("earlier", roomID).expectDenial(pb.DenialCause_DENIAL_CAUSE_NOT_INVITED)
		f.expectRoster(roomID, abc[:2], "@present:b", "@reloading:a", "@reloading:b")
	})
}

func TestLockAfterADowntimeKeepsTheAttendeesWhoJoinedDuringIt(t *testing.T) {
	runHall(t, abc[:2], func(f *testFederation, roomID string) {
		a, b := f.servers["a"], f.servers["b"]
		b.attend("present", roomID)
		a.crash()
		time.Sleep(30 * time.Second)
		b.attend("later", roomID)
		a.start()
		for deadline := time.Now().Add(10 * time.Second); time.Now().Before(deadline); time.Sleep(time.Millisecond) {
			if _, err := a.engine.SetJoinRule(f.t.Context(), roomID, "@owner:a", pb.JoinRule_JOIN_RULE_INVITE); err == nil {
				break
			}
		}
		time.Sleep(5 * time.Second)
		b.join("nonmember", roomID).expectDenial(pb.DenialCause_DENIAL_CAUSE_NOT_INVITED)
		f.expectRoster(roomID, abc[:2], "@later:b", "@present:b")
	})
}

func TestLockOmitsAnEarlierAttendeeWhoseStayHasJustBeenFetched(t *testing.T) {
	runHall(t, abc, func(f *testFederation, roomID string) {
		a, b, c := f.servers["a"], f.servers["b"], f.servers["c"]
		b.visitCall("earlier", roomID)
		b.attend("present", roomID)
		must(a.engine.SetPowerLevel(f.t.Context(), roomID, "@owner:a", "@chair:c", 50))
		time.Sleep(time.Hour)
		must(0, c.joinRoom("chair", roomID))
		time.Sleep(20 * time.Second)
		must(c.engine.SetJoinRule(f.t.Context(), roomID, "@chair:c", pb.JoinRule_JOIN_RULE_INVITE))
		time.Sleep(time.Second)
		b.join("earlier", roomID).expectDenial(pb.DenialCause_DENIAL_CAUSE_NOT_INVITED)
	})
}

// The server user stays joined after a lock and a ban of each attendee of its server.
func TestEntryOfAServerUserIsNotShown(t *testing.T) {
	runHall(t, abm, func(f *testFederation, roomID string) {
		a, m := f.servers["a"], f.servers["m"]
		m.attend("u", roomID)
		f.servers["b"].attend("u", roomID)
		a.applyMemberAction("owner", roomID, "@u:m", requests.ActionBan)
		f.setJoinRule(roomID, pb.JoinRule_JOIN_RULE_INVITE)
		m.attend("=server", roomID)
		f.expectRoster(roomID, abm[:2], "@u:b")
	})
}
