package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/rollcall/rollcall/client"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// P1: the target's server is down during the ban, so only serverA and serverB have it, and no leave is recorded.
func TestBanOfAMemberOfAStoppedServerSurvivesWhileOneCopyDoes(t *testing.T) {
	for _, wiped := range []int{serverA, serverB} {
		t.Run(fmt.Sprint("wipe of server ", wiped), func(t *testing.T) {
			simulateRoom(t, 3, func(f *fixture) {
				a, b, target := f.join(serverA, "a"), f.join(serverB, "b"), f.join(serverC, "target")
				f.waitUntil(10*time.Second, f.verifyCall(a, b, target))
				f.Servers[serverC].CutPower()
				_, err := f.newRoomClient(serverA, creatorName).BanUser(f.Context(), &pb.BanUserRequest{RoomId: f.roomID, UserId: f.formatUserID(serverC, "target")})
				f.requireNoError(err)
				time.Sleep(2 * time.Second)
				f.restartServer(wiped, (*Server).WipeData)
				f.requireNoError(f.Servers[serverC].Start())
				denial := client.Denial{Cause: pb.DenialCause_DENIAL_CAUSE_BANNED, ModeratorID: f.formatUserID(serverA, creatorName)}
				f.waitUntil(10*time.Second, target.verifyRemoved(pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_ROOM, denial))
				f.waitUntil(10*time.Second, f.verifyCall(a, b))
				if count := a.countChanges(client.MemberAdded, "target") + b.countChanges(client.MemberAdded, "target"); count != 2 {
					f.Errorf("a and b added the target %d times, expected once each", count)
				}
			})
		})
	}
}
