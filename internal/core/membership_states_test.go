package core

import (
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/core/requests"
	"github.com/rollcall/rollcall/internal/event"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// Server c gets the entry from b, and not the unban from a.
func TestEntryThatOvertakesItsUnbanHasNotLeft(t *testing.T) {
	runFederation(t, abc, func(f *testFederation) {
		a, b, c := f.servers["a"], f.servers["b"], f.servers["c"]
		roomID, _ := f.startCall(abc)
		a.applyMemberAction("owner", roomID, "@returner:b", requests.ActionBan)
		time.Sleep(time.Second)
		f.dropMessages("a", "c")
		f.dropSelected("c", "b", func(*pb.ReplicationMessage) bool { return true })
		a.applyMemberAction("owner", roomID, "@returner:b", requests.ActionUnban)
		time.Sleep(100 * time.Millisecond)
		returner := b.join("returner", roomID)
		time.Sleep(100 * time.Millisecond)
		id := event.ComputeMembershipID(roomID, returner.userID, "phone", returner.publicKey)
		response := must(requests.SFURequests{Service: c.engine.Service}.GetMembershipStates(f.t.Context(), &pb.GetMembershipStatesRequest{RoomId: roomID, MembershipIds: [][]byte{id[:]}}))
		if state := response.States[0]; state.UserId != returner.userID || state.IsListed || state.LeaveReason != pb.LeaveReason_LEAVE_REASON_UNSPECIFIED {
			f.t.Errorf("the state is {%v}, expected a hidden entry that has not left", state)
		}
	})
}
