package simulation

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/rollcall/rollcall/client"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// The user's server is down, so it gets the removal together with the event that replaces it.
func TestDelayedFirstJoinUndoesNoRemovalThatWasReplaced(t *testing.T) {
	for _, isBan := range []bool{false, true} {
		t.Run(fmt.Sprint("isBan=", isBan), func(t *testing.T) {
			simulateRoom(t, 2, func(f *fixture) {
				f.startDevice(deviceOptions{server: serverB, id: "phone", user: "a"}).waitJoined().hangUp()
				f.Network.Cut("a", f.Servers[serverB].Name)
				delayed := f.startDevice(deviceOptions{server: serverB, id: "a"})
				time.Sleep(2 * time.Second)
				f.restartServer(serverB, func(*Server) error {
					rooms, userID := f.newRoomClient(serverA, creatorName), f.formatUserID(serverB, "a")
					if isBan {
						_, banErr := rooms.BanUser(f.Context(), &pb.BanUserRequest{RoomId: f.roomID, UserId: userID})
						_, unbanErr := rooms.UnbanUser(f.Context(), &pb.UnbanUserRequest{RoomId: f.roomID, UserId: userID})
						return errors.Join(banErr, unbanErr)
					}
					_, kickErr := rooms.KickUser(f.Context(), &pb.KickUserRequest{RoomId: f.roomID, UserId: userID})
					_, inviteErr := rooms.InviteUser(f.Context(), &pb.InviteUserRequest{RoomId: f.roomID, UserId: userID})
					return errors.Join(kickErr, inviteErr)
				})
				time.Sleep(6 * time.Second)
				f.Network.HealAll()
				f.waitUntil(15*time.Second, func() error {
					state := delayed.GetState()
					if removed, _ := errors.AsType[*client.RemovedError](state.Err); removed == nil || removed.Reason != pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_ROOM {
						return fmt.Errorf("the delayed device has the state %+v, expected REMOVED_FROM_ROOM", state)
					}
					return nil
				})
				f.requireThroughout(5*time.Second, f.verifyCall(f.join(serverB, "a")))
			})
		})
	}
}
