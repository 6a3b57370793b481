package core

import (
	"strings"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/core/requests"
	"github.com/rollcall/rollcall/internal/core/rooms"
	"github.com/rollcall/rollcall/internal/event"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// The refusal is the same for every target, so it reveals no member.
func TestOnlyAModeratorInvites(t *testing.T) {
	runModeratedRoom(t, func(r moderatedRoom) {
		r.enterRoom("@member:a")
		r.enterRoom("@stayed:a")
		for _, targetID := range []string{"@stranger:a", "@stayed:a"} {
			_, err := r.changeMember("@member:a", targetID, requests.ActionInvite)
			if expectErrorCode(t, err, pb.ErrorCode_ERROR_CODE_FORBIDDEN, "power level of a moderator"); strings.Contains(err.Error(), targetID) {
				t.Errorf("the refusal %q depends on the target", err)
			}
		}
		must(r.setLevel("@owner:a", "@member:a", 50))
		must(r.changeMember("@member:a", "@stranger:a", requests.ActionInvite))
	})
}

// A server of release 0.3 signs such an invite, and the auth rules accept it.
func TestServersAgreeOnAMembersInviteFromThePreviousRelease(t *testing.T) {
	runFederation(t, abc, func(f *testFederation) {
		roomID := f.shareRoom(abc...)
		must(f.servers["a"].engine.SetJoinRule(f.t.Context(), roomID, "@owner:a", pb.JoinRule_JOIN_RULE_INVITE))
		time.Sleep(time.Second)
		f.servers["b"].commitBody(roomID, event.NewMemberBody("@u:b", "@invitee:c", pb.RoomMembership_ROOM_MEMBERSHIP_INVITE, ""))
		time.Sleep(time.Second)
		must(0, f.servers["c"].joinRoom("invitee", roomID))
		time.Sleep(time.Second)
		for _, s := range f.servers {
			s.expectMembership(roomID, "@invitee:c", pb.RoomMembership_ROOM_MEMBERSHIP_JOIN)
		}
	})
}

// commitBody commits an event that the API of this release does not write.
func (s *testServer) commitBody(roomID string, body *pb.Event) {
	must(0, inspectRoom(s, roomID, func(r *rooms.Room) error {
		_, err := r.CommitEvent(body)
		return err
	}))
}
