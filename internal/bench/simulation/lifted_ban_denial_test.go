package simulation

import (
	"errors"
	"testing"
	"time"

	"github.com/rollcall/rollcall/client"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func TestDeviceLearnsOfABanThatWasLiftedWhileItWasOffline(t *testing.T) {
	simulateRoom(t, 2, func(f *fixture) {
		rooms, userID := f.newRoomClient(serverA, creatorName), f.formatUserID(serverB, "target")
		target := f.join(serverB, "target")
		time.Sleep(time.Second)
		target.disconnect()
		_, banErr := rooms.BanUser(f.Context(), &pb.BanUserRequest{RoomId: f.roomID, UserId: userID, Reason: "spam"})
		_, unbanErr := rooms.UnbanUser(f.Context(), &pb.UnbanUserRequest{RoomId: f.roomID, UserId: userID})
		_, lockErr := rooms.SetJoinRule(f.Context(), &pb.SetJoinRuleRequest{RoomId: f.roomID, JoinRule: pb.JoinRule_JOIN_RULE_INVITE})
		f.requireNoError(errors.Join(banErr, unbanErr, lockErr))
		time.Sleep(time.Second)
		f.Network.HealAll()
		ban := client.Denial{Cause: pb.DenialCause_DENIAL_CAUSE_BANNED, ModeratorID: f.formatUserID(serverA, creatorName), Reason: "spam"}
		f.waitUntil(15*time.Second, target.verifyRemoved(pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_ROOM, ban))

		_, err := f.newClient(serverB, "target").Join(f.Context(), f.roomID, client.JoinOptions{})
		if refusal, _ := errors.AsType[*client.ServerError](err); refusal == nil || refusal.Denial.Cause != pb.DenialCause_DENIAL_CAUSE_NOT_INVITED {
			f.Errorf("Join returned %#v, expected DENIAL_CAUSE_NOT_INVITED", refusal)
		}
	})
}
