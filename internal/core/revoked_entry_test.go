package core

import (
	"context"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/core/requests"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// The first join of server b reaches server a only after a has revoked it, so b is never a participant there.
func TestServerWhoseFirstJoinArrivesRevokedLearnsOfItsRemoval(t *testing.T) {
	for name, revoke := range map[string]func(a *testServer, roomID string){
		"ban": func(a *testServer, roomID string) { a.applyMemberAction("owner", roomID, "@u:b", requests.ActionBan) },
		"lock": func(a *testServer, roomID string) {
			must(a.engine.SetJoinRule(context.Background(), roomID, "@owner:a", pb.JoinRule_JOIN_RULE_INVITE))
		},
	} {
		t.Run(name, func(t *testing.T) {
			runFederation(t, abc[:2], func(f *testFederation) {
				a, b := f.servers["a"], f.servers["b"]
				roomID, _ := f.startCall(abc[:1])
				entrant := b.join("u", roomID)
				time.Sleep(linkDelay + time.Millisecond)
				f.dropMessages("b", "a")
				time.Sleep(time.Second)
				b.expectMembership(roomID, "@u:b", pb.RoomMembership_ROOM_MEMBERSHIP_JOIN)
				f.cut("a", "b")
				revoke(a, roomID)
				time.Sleep(time.Second)
				f.connect("a", "b")
				time.Sleep(5 * time.Second)
				if reason := entrant.getView().endReason; reason != pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_ROOM {
					f.t.Fatalf("the entrant's end reason is %v, expected REMOVED_FROM_ROOM", reason)
				}
			})
		})
	}
}
