//go:build knownissues

package core

import (
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/core/requests"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// P6: the join preceded the lock, but the update must name the exit of c, which follows the lock.
func TestRestartEndsNoUnrecordedJoinThatWasUpdatedAfterAServersExit(t *testing.T) {
	runFederation(t, abc, func(f *testFederation) {
		device := f.upgradeAfterUnrecordedJoin()
		device.server.lockRoom(device.roomID)
		f.servers["c"].applyMemberAction("u", device.roomID, "@u:c", requests.ActionLeave)
		time.Sleep(10 * time.Second)
		device.send(&pb.ClientMessage{RequestId: 2, Body: &pb.ClientMessage_Update{Update: &pb.Update{ApplicationData: []byte("muted")}}})
		time.Sleep(time.Second)
		device.server.restart()
		time.Sleep(100 * time.Millisecond)
		device.connect(true)
		time.Sleep(15 * time.Second)
		f.expectRoster(device.roomID, abc[1:2], device.userID)
	})
}
