//go:build knownissues

package simulation

import (
	"testing"
	"time"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// P3, P6: the kick precedes the join, but the restored entry was signed without the kick.
func TestEarlierKickThatReturnsLateHidesNoRestoredJoin(t *testing.T) {
	simulateRoom(t, 3, func(f *fixture) {
		members := []*device{f.join(serverA, "a"), f.join(serverB, "b"), f.join(serverC, "c")}
		var joiner *device
		f.leaveOnlyCopyOnServerB(func() {
			f.join(serverA, "joiner")
			_, err := f.newRoomClient(serverA, creatorName).KickUser(f.Context(), &pb.KickUserRequest{RoomId: f.roomID, UserId: f.formatUserID(serverA, "joiner")})
			f.requireNoError(err)
			joiner = f.startDevice(deviceOptions{id: "joiner", hostName: "second-tab"}).waitJoined()
		})
		time.Sleep(limits.LostJoinTimeout + 3*time.Second)
		f.requireNoError(f.Servers[serverB].Start())
		time.Sleep(2 * limits.ConvergenceTimeout)
		f.requireThroughout(5*time.Second, f.verifyCall(append(members, joiner)...))
		f.requireSameMembership(joiner)
		for _, change := range members[2].getObservations().changes {
			if change.Kind == client.MemberRemoved && change.Member.ID == joiner.GetMembershipID() {
				f.Errorf("a device of the third server removed the restored member with the reason %v", change.Reason)
			}
		}
	})
}
