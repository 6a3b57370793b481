package core

import (
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/core/requests"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// leaveEmptyCopy returns an empty public room of a and b. Server c has fetched it for a join that failed, and d has
// then entered it. Nobody tells c, because it is no former server.
func (f *testFederation) leaveEmptyCopy(beforeFetch func(roomID string)) string {
	roomID := f.shareRoom("a", "b")
	beforeFetch(roomID)
	f.servers["a"].leaveRoom("owner", roomID)
	f.servers["b"].leaveRoom("u", roomID)
	time.Sleep(5 * time.Second)
	f.cut("b", "c")
	expectErrorCode(f.t, f.servers["c"].joinRoom("u", roomID), pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "b, which may have a newer copy")
	f.connect("b", "c")
	time.Sleep(40 * time.Second)
	must(0, f.servers["d"].joinRoom("u", roomID))
	time.Sleep(5 * time.Second)
	return roomID
}

func TestEmptyCopyOfAServerThatNeverJoinedAdmitsNoBannedUser(t *testing.T) {
	runFederation(t, []string{"a", "b", "c", "d"}, func(f *testFederation) {
		roomID := f.leaveEmptyCopy(func(roomID string) {
			must(f.servers["a"].engine.SetPowerLevel(f.t.Context(), roomID, "@owner:a", "@u:d", 50))
		})
		f.servers["d"].applyMemberAction("u", roomID, "@mallory:c", requests.ActionBan)
		expectErrorCode(t, f.servers["c"].joinRoom("mallory", roomID), pb.ErrorCode_ERROR_CODE_FORBIDDEN, "banned")
		must(0, f.servers["c"].joinRoom("u", roomID))
		time.Sleep(time.Second)
		f.servers["d"].expectMembership(roomID, "@u:c", pb.RoomMembership_ROOM_MEMBERSHIP_JOIN)
	})
}

func TestEmptyCopyOfAServerThatNeverJoinedRefusesNoUnbannedUser(t *testing.T) {
	runFederation(t, []string{"a", "b", "c", "d", "e"}, func(f *testFederation) {
		roomID := f.leaveEmptyCopy(func(roomID string) {
			must(f.servers["a"].engine.SetPowerLevel(f.t.Context(), roomID, "@owner:a", "@u:d", 50))
			f.servers["a"].applyMemberAction("owner", roomID, "@u:e", requests.ActionBan)
		})
		f.servers["d"].applyMemberAction("u", roomID, "@u:e", requests.ActionUnban)
		f.cut("d", "e") // So that server c answers first.
		time.AfterFunc(time.Second, func() { f.connect("d", "e") })
		must(0, f.servers["e"].joinRoom("u", roomID))
	})
}
