//go:build knownissues

package core

import (
	"context"
	"testing"

	"github.com/rollcall/rollcall/internal/core/requests"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func TestInviteByANonModeratorDoesNotRevealAJoinedUser(t *testing.T) {
	runModeratedRoom(t, func(r moderatedRoom) {
		r.enterRoom("@member:a")
		r.enterRoom("@stayed:a")
		must(r.changeMember("@member:a", "@stranger:a", requests.ActionInvite))
		if _, err := r.changeMember("@member:a", "@stayed:a", requests.ActionInvite); err != nil {
			t.Errorf("the invite of a joined user returned %v, and that of a stranger a receipt", err)
		}
		listed := map[string]pb.RoomMembership{}
		for _, member := range must(r.engine.GetRoomView(context.Background(), r.roomID, "@member:a", pb.RoomView_ROOM_VIEW_UNSPECIFIED)).Members {
			listed[member.UserId] = member.Membership
		}
		if listed["@stayed:a"] != listed["@stranger:a"] {
			t.Errorf("GetRoom lists the joined user as %v, and the stranger as %v", listed["@stayed:a"], listed["@stranger:a"])
		}
	})
}
