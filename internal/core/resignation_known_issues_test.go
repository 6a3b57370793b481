//go:build knownissues

package core

import (
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/core/requests"
	"github.com/rollcall/rollcall/internal/federation"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// No server runs release 0.2. Server d is in the directory, and has never been reached.
func TestBanSurvivesItsSendersResignationInARoomOfVersion2(t *testing.T) {
	runFederation(t, []string{"a", "b", "c", "d"}, func(f *testFederation) {
		f.roomSupports.Store("d", federation.SupportUnreachable)
		f.servers["d"].crash()
		a, b, c, ctx, roomID := f.servers["a"], f.servers["b"], f.servers["c"], f.t.Context(), f.shareRoom(abc...)
		must(0, a.joinRoom("moderator", roomID))
		must(a.engine.SetPowerLevel(ctx, roomID, "@owner:a", "@moderator:a", 75))
		must(a.engine.SetPowerLevel(ctx, roomID, "@owner:a", "@u:c", 50))
		time.Sleep(time.Second)
		c.isolate()
		must(c.engine.SetRoomName(ctx, roomID, "@u:c", "concurrent"))
		must(0, b.joinRoom("guest", roomID))
		time.Sleep(time.Second)
		a.applyMemberAction("moderator", roomID, "@guest:b", requests.ActionBan)
		must(a.engine.SetPowerLevel(ctx, roomID, "@moderator:a", "@moderator:a", 0))
		f.connect("a", "c")
		f.connect("b", "c")
		time.Sleep(20 * time.Second)
		a.expectMembership(roomID, "@guest:b", pb.RoomMembership_ROOM_MEMBERSHIP_BAN)
	})
}
