//go:build knownissues

package core

import (
	"testing"
	"time"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func TestSupersededBanEndsNoCallWhileTheUnbansServerIsCutOff(t *testing.T) {
	runFederation(t, abc, func(f *testFederation) {
		roomID, device := f.startCallAfterUnban()
		time.Sleep(time.Second)
		f.connectAllExcept("a")
		time.Sleep(15 * time.Second)
		f.expectGuestAfterHeal(roomID, pb.RoomMembership_ROOM_MEMBERSHIP_JOIN)
		f.expectRejoin(device)
		f.expectRoster(roomID, abc, "@guest:b")
	})
}
