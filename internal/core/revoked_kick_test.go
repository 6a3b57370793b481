package core

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/core/requests"
	"github.com/rollcall/rollcall/internal/core/rooms"
	"github.com/rollcall/rollcall/internal/core/roomsync"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// During a catch-up, a kick hides a membership of an earlier run but commits no leave. User u is the last one of server b.
func TestKickThatIsRevokedDuringACatchUpLeavesNoHiddenMembership(t *testing.T) {
	for _, isUnattached := range []bool{false, true} {
		for _, user := range []string{"u", "visitor"} {
			t.Run(fmt.Sprintf("user=%s,isUnattached=%t", user, isUnattached), func(t *testing.T) {
				runFederation(t, abc, func(f *testFederation) { f.revokeKickDuringCatchUp(user, isUnattached) })
			})
		}
	}
}

func (f *testFederation) revokeKickDuringCatchUp(user string, isUnattached bool) {
	a, b, c, roomID := f.servers["a"], f.servers["b"], f.servers["c"], f.shareRoom(abc...)
	must(a.engine.SetPowerLevel(context.Background(), roomID, "@owner:a", "@u:c", 50))
	device, _ := b.join(user, roomID), a.join("owner", roomID)
	time.Sleep(time.Second)
	b.restart()
	device.connect(true)
	time.Sleep(20 * time.Second)
	release := func() {}
	if isUnattached {
		release = b.suspendGraph(roomID)
	}
	a.isolate()
	must(a.engine.SetPowerLevel(context.Background(), roomID, "@owner:a", "@u:c", 0))
	inspectRoom(b, roomID, func(r *rooms.Room) bool { r.StartSync(roomsync.PeerEvents); return true })
	kickedAt := time.Now()
	c.applyMemberAction("u", roomID, device.userID, requests.ActionLeave)
	time.Sleep(500*time.Millisecond - time.Since(kickedAt))
	if !inspectRoom(b, roomID, func(r *rooms.Room) bool { return r.Own.Entries.CountEntries() == 1 && r.Own.Entries.CountShown() == 0 }) {
		f.t.Error("after the kick, the local entry is not both live and hidden")
	}
	f.connect("a", "b")
	f.connect("a", "c")
	time.Sleep(200 * time.Millisecond)
	release()
	time.Sleep(time.Minute)
	if isUnattached { // The catch-up has ended before the demotion was attached, so the kick is final.
		f.expectRoster(roomID, abc, "@owner:a")
		f.expectRoomRemoval(device)
		return
	}
	expected := slices.Sorted(slices.Values([]string{"@owner:a", device.userID}))
	f.expectRoster(roomID, abc, expected...)
	if view := device.getView(); view.endReason != pb.LeaveReason_LEAVE_REASON_UNSPECIFIED || !slices.Equal(view.userIDs, expected) {
		f.t.Errorf("the device has the end reason %v and the members %v, expected none and %v", view.endReason, view.userIDs, expected)
	}
	device.expectValidKey("after the revocation")
}
