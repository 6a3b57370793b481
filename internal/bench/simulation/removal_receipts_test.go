package simulation

import (
	"testing"
	"time"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/bench/memnet"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// A Join on an open connection is dated early by the delay of the device's downlink, so only the receipt's delay keeps it.
func TestJoinOnASlowConnectionStaysAfterARemovalsReceipt(t *testing.T) {
	for name, remove := range map[string]func(f *fixture, userID string) error{
		"EndCall": func(f *fixture, _ string) error { f.endCall(); return nil },
		"KickUser": func(f *fixture, userID string) error {
			_, err := f.newRoomClient(serverA, creatorName).KickUser(f.Context(), &pb.KickUserRequest{RoomId: f.roomID, UserId: userID})
			return err
		},
		"RemoveFromCall": func(f *fixture, userID string) error {
			_, err := f.newRoomClient(serverA, creatorName).RemoveFromCall(f.Context(), &pb.RemoveFromCallRequest{RoomId: f.roomID, UserId: userID})
			return err
		},
		"LeaveRoom": func(f *fixture, _ string) error {
			_, err := f.newRoomClient(serverA, "target").LeaveRoom(f.Context(), &pb.LeaveRoomRequest{RoomId: f.roomID})
			return err
		},
		"UnbanUser": func(f *fixture, userID string) error {
			moderator := f.newRoomClient(serverA, creatorName)
			_, err := moderator.BanUser(f.Context(), &pb.BanUserRequest{RoomId: f.roomID, UserId: userID})
			f.requireNoError(err)
			_, err = moderator.UnbanUser(f.Context(), &pb.UnbanUserRequest{RoomId: f.roomID, UserId: userID})
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			simulateRoom(t, 1, func(f *fixture) {
				_, err := f.newRoomClient(serverA, "target").JoinRoom(f.Context(), &pb.JoinRoomRequest{RoomId: f.roomID})
				f.requireNoError(err)
				sdk := f.newClient(serverA, "target")
				f.Network.SetConditions("target", f.Servers[serverA].Name, memnet.Conditions{Latency: 480 * time.Millisecond})
				lobby := sdk.Connect()
				defer lobby.Close()
				_, err = lobby.WaitConnected(f.Context())
				f.requireNoError(err)

				f.requireNoError(remove(f, f.formatUserID(serverA, "target")))
				call, err := sdk.StartJoin(f.roomID, client.JoinOptions{})
				f.requireNoError(err)
				defer call.Close()
				time.Sleep(10 * time.Second)
				if state := call.GetState(); state.Phase != client.Joined {
					f.Errorf("the join after the receipt has the state %+v, expected it to stay", state)
				}
			})
		})
	}
}
