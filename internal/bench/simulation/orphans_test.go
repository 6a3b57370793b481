package simulation

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// verifyBan requires that server shows userID as banned.
func (f *fixture) verifyBan(server int, reader, userID string) func() error {
	return func() error {
		room, err := f.newRoomClient(server, reader).GetRoom(f.Context(), &pb.GetRoomRequest{RoomId: f.roomID})
		if err == nil && !slices.ContainsFunc(room.Members, func(member *pb.RoomMember) bool {
			return member.UserId == userID && member.Membership == pb.RoomMembership_ROOM_MEMBERSHIP_BAN
		}) {
			return fmt.Errorf("server %d does not show %s as banned", server, userID)
		}
		return err
	}
}

// P1, P3: nodes 0 and 1 commit a ban that no mirror gets. One is rolled back and elects a leader with node 2. The
// other returns later with the only copy: applied if it was the leader, and at the end of its log otherwise.
func TestBanOnANodeThatReturnsLateIsReplayed(t *testing.T) {
	for name, holderIndex := range map[string]int{"leader": 0, "follower": 1} {
		t.Run(name, func(t *testing.T) {
			simulateNodes(t, func(f *nodeFixture) {
				holder, rolledBack, userID := f.nodes[holderIndex], f.nodes[1-holderIndex], f.formatUserID(serverA, "banned")
				for _, node := range f.nodes {
					f.Network.Cut(node.Name, f.Servers[serverB].Name)
					f.Network.Cut(node.Name, f.Servers[serverC].Name)
				}
				f.nodes[2].CutPower()
				time.Sleep(10 * time.Second)
				f.requireNoError(rolledBack.CopyData(0))
				_, err := f.newRoomClient(serverA, creatorName).BanUser(f.Context(), &pb.BanUserRequest{RoomId: f.roomID, UserId: userID})
				f.requireNoError(err)
				if holderIndex == 0 {
					time.Sleep(time.Second)
					f.join(serverA, "later") // Its fsync covers the applied position.
				}
				holder.CutPower()
				rolledBack.CutPower()
				f.requireNoError(errors.Join(rolledBack.RestoreData(0), rolledBack.Start(), f.nodes[2].Start()))
				f.requireNoError(rolledBack.WaitUntilReady(30 * time.Second))

				f.requireNoError(holder.Start())
				f.waitUntil(10*time.Second, f.verifyBan(serverA, creatorName, userID))
				f.Network.HealAll()
				f.waitUntil(10*time.Second, f.verifyBan(serverB, "b", userID))
			})
		})
	}
}
