//go:build knownissues

package core

import (
	"testing"

	"github.com/rollcall/rollcall/internal/core/requests"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func TestBanSurvivesTheResignationOfItsServersLastModerator(t *testing.T) {
	runFederation(t, []string{"a", "b", "c", "d"}, func(f *testFederation) {
		a, roomID := f.servers["a"], f.createResignationRoom()
		a.leaveRoom("owner", roomID)
		f.healResignation(roomID, requests.ActionBan)
		a.expectMembership(roomID, "@guest:b", pb.RoomMembership_ROOM_MEMBERSHIP_BAN)
	})
}
