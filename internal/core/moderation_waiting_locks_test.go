package core

import (
	"slices"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/core/requests"
	"github.com/rollcall/rollcall/internal/event"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// withholdParent has m give an event to every server but b, which cannot fetch it. blockFetches stands for the minutes for which m
// can delay that fetch.
func (f *testFederation) withholdParent(roomID string) (parent *event.Event) {
	f.muteServer("m")
	parent = f.servers["m"].newForger(roomID).signJoins(1, f.servers["a"].listHeads(roomID)...)[0]
	for name := range f.servers {
		if name != "b" && name != "m" {
			f.blockFetches(name, "b")
			f.blockFetches("b", name)
			must(0, f.injectEvents("m", name, roomID, parent))
		}
	}
	return parent
}

func TestLockAppliesWhileItsParentIsWithheld(t *testing.T) {
	serverNames := []string{"a", "b", "c", "m"}
	for name, lockerID := range map[string]string{"the owner": "@owner:a", "a moderator whose promotion waits too": "@u:c"} {
		t.Run(name, func(t *testing.T) {
			runHall(t, serverNames, func(f *testFederation, roomID string) {
				a, b := f.servers["a"], f.servers["b"]
				must(0, f.servers["c"].joinRoom("u", roomID))
				f.servers["m"].attend("u", roomID)
				b.attend("u", roomID)
				kept := b.attend("kept", roomID)
				a.applyMemberAction("owner", roomID, "@invited:b", requests.ActionInvite)
				time.Sleep(time.Second)
				parent := f.withholdParent(roomID)
				if lockerID != "@owner:a" {
					f.setLevel(roomID, "@owner:a", lockerID, 50)
					time.Sleep(time.Second)
				}
				must(f.servers[event.GetServerName(lockerID)].engine.SetJoinRule(f.t.Context(), roomID, lockerID, pb.JoinRule_JOIN_RULE_INVITE))
				time.Sleep(15 * time.Second)
				kept.leave()
				for user, expected := range map[string]bool{"outsider": false, "kept": true, "invited": true} {
					if b.attend(user, roomID); slices.Contains(b.listUsers(roomID), "@"+user+":b") != expected {
						f.t.Errorf("the roster is %v, expected the presence of %s to be %t", b.listUsers(roomID), user, expected)
					}
				}
				expectErrorCode(f.t, b.joinRoom("outsider", roomID), pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "has locked room")
				must(0, f.injectEvents("m", "b", roomID, parent))
				f.healAll()
				expectErrorCode(f.t, b.joinRoom("outsider", roomID), pb.ErrorCode_ERROR_CODE_FORBIDDEN, "invite-only")
			})
		})
	}
}

func TestUnattachableLockCountsOnlyWhileItsServerHasAModerator(t *testing.T) {
	for name, endAuthority := range map[string]func(f *testFederation, roomID string){
		"demotion": func(f *testFederation, roomID string) { f.setLevel(roomID, "@owner:a", "@u:m", 0) },
		"ban": func(f *testFederation, roomID string) {
			f.servers["a"].applyMemberAction("owner", roomID, "@u:m", requests.ActionBan)
		},
		"revocation": func(f *testFederation, _ string) { f.revokeServer("m") },
	} {
		t.Run(name, func(t *testing.T) {
			runFederation(t, abm, func(f *testFederation) {
				b := f.servers["b"]
				roomID, _ := f.startCall(abm)
				f.muteServer("m")
				lock := &pb.Event{Sender: "@u:m", Content: &pb.Event_JoinRules{JoinRules: &pb.JoinRules{JoinRule: pb.JoinRule_JOIN_RULE_INVITE}}}
				must(0, f.injectEvents("m", "b", roomID, f.signUnattachable(roomID, lock), f.signUnattachable(roomID, newPromotion("@u:m", "@other:m"))))
				must(0, b.joinRoom("first", roomID))
				f.setLevel(roomID, "@owner:a", "@u:m", 50)
				for range 2 {
					time.Sleep(10 * time.Second)
					expectErrorCode(f.t, b.joinRoom("second", roomID), pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "server m has locked room")
					b.restart()
					f.muteServer("m")
				}
				endAuthority(f, roomID)
				time.Sleep(10 * time.Second)
				must(0, b.joinRoom("second", roomID))
			})
		})
	}
}
