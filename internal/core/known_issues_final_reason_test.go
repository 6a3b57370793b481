//go:build knownissues

package core

import (
	"bytes"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/internal/core/requests"
	"github.com/rollcall/rollcall/internal/event"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// An SFU evicts only on a final reason. Server m writes no leave for its banned member.
func TestBanGivesAFinalReasonForAJoinWithAWithheldParent(t *testing.T) {
	runFederation(t, abm, func(f *testFederation) {
		const userID = "@member:m"
		a, m := f.servers["a"], f.servers["m"]
		roomID, _ := f.startCall(abm)
		must(0, m.joinRoom("member", roomID))
		time.Sleep(time.Second)
		if !*omitsTrigger {
			for _, peer := range []string{"a", "b"} {
				f.dropSelected("m", peer, func(message *pb.ReplicationMessage) bool {
					return bytes.Contains(must(proto.Marshal(message)), []byte("@withheld:m"))
				})
			}
		}
		must(0, m.joinRoom("withheld", roomID))
		time.Sleep(time.Second)
		id := event.ComputeMembershipID(roomID, userID, "phone", m.join("member", roomID).publicKey)
		time.Sleep(time.Second)
		readState := func() *pb.MembershipState {
			return must(requests.SFURequests{Service: a.engine.Service}.GetMembershipStates(f.t.Context(), &pb.GetMembershipStatesRequest{RoomId: roomID, MembershipIds: [][]byte{id[:]}})).States[0]
		}
		if state := readState(); !state.IsListed {
			f.t.Fatalf("the state before the ban is {%v}, expected a listed member", state)
		}
		f.muteServer("m")
		a.applyMemberAction("owner", roomID, userID, requests.ActionBan)
		time.Sleep(15 * time.Second)
		if state := readState(); state.LeaveReason != pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_ROOM {
			f.t.Errorf("the state 15 s after the ban is {%v}, expected a final reason", state)
		}
	})
}
