package core

import (
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/core/requests"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// b hears of c only through a's introduction, and lacks the invite by which a admits c to the locked room.
func TestIntroducedServerGetsEntriesOnlyIfTheReceiverAdmitsItsUser(t *testing.T) {
	for _, rule := range []pb.JoinRule{pb.JoinRule_JOIN_RULE_PUBLIC, pb.JoinRule_JOIN_RULE_INVITE} {
		t.Run(rule.String(), func(t *testing.T) {
			runFederation(t, abc, func(f *testFederation) {
				roomID := f.shareRoom("a", "b")
				f.servers["b"].join("bert", roomID)
				f.setJoinRule(roomID, rule)
				time.Sleep(time.Second)
				link := f.getLink("a", "b")
				link.configure(func() {
					link.isDropped = func(message *pb.ReplicationMessage) bool { return message.GetIntroduction() == nil }
				})
				f.dropMessages("c", "b")
				hasSent := f.recordMessages("b", "c")
				f.servers["a"].applyMemberAction("owner", roomID, "@carol:c", requests.ActionInvite)
				f.servers["c"].join("carol", roomID)
				time.Sleep(time.Second)
				if actual, expected := hasSent("@bert:b"), rule == pb.JoinRule_JOIN_RULE_PUBLIC; actual != expected {
					f.t.Errorf("b has sent its entry to c: %t, expected %t", actual, expected)
				}
			})
		})
	}
}
