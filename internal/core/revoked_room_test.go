package core

import (
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/core/requests"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// createRoomOfOnlyB returns a room of a whose only joined user is on b.
func (f *testFederation) createRoomOfOnlyB() string {
	roomID := f.shareRoom("a", "b")
	f.servers["a"].applyMemberAction("owner", roomID, "@troll:c", requests.ActionBan)
	f.servers["a"].leaveRoom("owner", roomID)
	time.Sleep(5 * time.Second)
	return roomID
}

func TestRoomWhoseLastMembersAreOnARevokedServerCanBeEntered(t *testing.T) {
	for _, order := range [][]string{{"a", "c"}, {"c", "a"}} {
		for _, interval := range []time.Duration{0, 5 * time.Second} {
			runFederation(t, abc, func(f *testFederation) {
				roomID := f.createRoomOfOnlyB()
				f.servers["b"].crash()
				f.revokeServer("b")
				expectErrorCode(f.t, f.servers["c"].joinRoom("troll", roomID), pb.ErrorCode_ERROR_CODE_FORBIDDEN, "")
				for _, name := range order {
					f.servers[name].join("u", roomID)
					time.Sleep(interval)
				}
				time.Sleep(10 * time.Second)
				f.expectRoster(roomID, order, "@u:a", "@u:c")
			})
		}
	}
}

// Only b knew that c had entered, so the copy of a shows nobody but b's user.
func TestRoomOfARevokedServerAdmitsNobodyUntilEveryServerHasAnswered(t *testing.T) {
	runFederation(t, abc, func(f *testFederation) {
		a, c := f.servers["a"], f.servers["c"]
		roomID := f.createRoomOfOnlyB()
		a.crash()
		c.join("u", roomID)
		time.Sleep(10 * time.Second)
		f.servers["b"].crash()
		f.revokeServer("b")
		a.start()
		f.cut("a", "c")
		time.Sleep(5 * time.Second)
		expectErrorCode(f.t, a.joinRoom("u", roomID), pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "c, which may have a newer copy")
		f.connect("a", "c")
		a.join("u", roomID)
		time.Sleep(10 * time.Second)
		f.expectRoster(roomID, []string{"a", "c"}, "@u:a", "@u:c")
	})
}
