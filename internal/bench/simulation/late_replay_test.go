package simulation

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
	"github.com/rollcall/rollcall/test/slow"
)

// P6: only node 0 has a ban and its reversal, and more than one run of records lies between them.
func TestNodeThatReturnsLateEnforcesNoSupersededBan(t *testing.T) {
	slow.SkipIfShort(t)
	simulateNodes(t, func(f *nodeFixture) {
		holder, rolledBack, userID := f.nodes[0], f.nodes[1], f.formatUserID(serverA, "unbanned")
		rooms := f.newRoomClient(serverA, creatorName)
		joinRoom := func() {
			_, err := f.newRoomClient(serverA, "unbanned").JoinRoom(f.Context(), &pb.JoinRoomRequest{RoomId: f.roomID})
			f.requireNoError(err)
		}
		ban := func(targetID string) {
			_, err := rooms.BanUser(f.Context(), &pb.BanUserRequest{RoomId: f.roomID, UserId: targetID, Reason: strings.Repeat("x", limits.MaxReasonSize)})
			f.requireNoError(err)
		}
		joinRoom()
		for _, node := range f.nodes {
			f.Network.Cut(node.Name, f.Servers[serverB].Name)
			f.Network.Cut(node.Name, f.Servers[serverC].Name)
		}
		f.nodes[2].CutPower()
		time.Sleep(10 * time.Second)
		f.requireNoError(rolledBack.CopyData(0))
		ban(userID)
		for index := range 400 {
			ban(f.formatUserID(serverA, fmt.Sprint("banned", index)))
			time.Sleep(50 * time.Millisecond)
		}
		_, err := rooms.UnbanUser(f.Context(), &pb.UnbanUserRequest{RoomId: f.roomID, UserId: userID})
		f.requireNoError(err)
		joinRoom()
		holder.CutPower()
		rolledBack.CutPower()
		f.requireNoError(errors.Join(rolledBack.RestoreData(0), rolledBack.Start(), f.nodes[2].Start()))
		f.overrideWait(rolledBack)
		f.requireNoError(rolledBack.WaitUntilReady(30 * time.Second))
		member := f.joinNode(1, "unbanned")

		f.requireNoError(holder.Start())
		f.waitUntil(20*time.Second, f.verifyBan(serverA, creatorName, f.formatUserID(serverA, "banned399")))
		time.Sleep(5 * time.Second)
		f.requireSameMembership(member)
		f.requireNoError(verifyDevices(member)())
	})
}
