package simulation

import (
	"fmt"
	"testing"
	"time"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// P1: the request waits at the invitee's server while the room's only server starts from an old disk.
func TestServerRefusesNoBootstrapBeforeItsReplay(t *testing.T) {
	t.Parallel()
	for _, hasRoom := range []bool{true, false} {
		t.Run(fmt.Sprint("disk_has_room=", hasRoom), func(t *testing.T) {
			simulate(t, Options{ServerCount: 3, RoundTrip: defaultRoundTrip}, func(f *fixture) {
				home, chair := f.Servers[serverA], f.newRoomClient(serverA, creatorName)
				time.Sleep(2 * time.Second)
				if !hasRoom {
					f.requireNoError(home.CopyData(0))
				}
				created, err := chair.CreateRoom(f.Context(), &pb.CreateRoomRequest{JoinRule: pb.JoinRule_JOIN_RULE_INVITE})
				f.requireNoError(err)
				if hasRoom {
					f.requireNoError(home.CopyData(0))
				}
				_, err = chair.InviteUser(f.Context(), &pb.InviteUserRequest{RoomId: created.RoomId, UserId: f.formatUserID(serverB, "bob")})
				f.requireNoError(err)
				results := make(chan error)
				f.restartServer(serverA, func(stopped *Server) error {
					go func() {
						_, err := f.newRoomClient(serverB, "bob").JoinRoom(f.Context(), &pb.JoinRoomRequest{RoomId: created.RoomId})
						results <- err
					}()
					time.Sleep(1500 * time.Millisecond)
					return restoreFirstCopy(stopped)
				})
				if err := <-results; err != nil && (hasRoom || getRefusal(err).GetCode() != pb.ErrorCode_ERROR_CODE_UNAVAILABLE) {
					f.Errorf("JoinRoom failed with %v, expected no final refusal", err)
				}
			})
		})
	}
}
