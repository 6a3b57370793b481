package simulation

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/rollcall/rollcall/internal/bench/memnet"
	"github.com/rollcall/rollcall/internal/config"
	"github.com/rollcall/rollcall/internal/node"
	"github.com/rollcall/rollcall/internal/store"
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

// loseBan has nodes 0 and 1 commit a ban that no mirror gets, and lose power after delay. One is rolled back and elects a
// leader with node 2. The other, holderIndex, stays down with the only copy.
func (f *nodeFixture) loseBan(holderIndex int, delay time.Duration) (userID string) {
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
	time.Sleep(delay)
	holder.CutPower()
	rolledBack.CutPower()
	f.requireNoError(errors.Join(rolledBack.RestoreData(0), rolledBack.Start(), f.nodes[2].Start()))
	f.overrideWait(rolledBack)
	f.requireNoError(rolledBack.WaitUntilReady(30 * time.Second))
	return userID
}

func (f *nodeFixture) requireReplayOfALateBan(holderIndex int, delay time.Duration) {
	userID := f.loseBan(holderIndex, delay)
	f.requireNoError(f.nodes[holderIndex].Start())
	f.waitUntil(10*time.Second, f.verifyBan(serverA, creatorName, userID))
	f.Network.HealAll()
	f.waitUntil(10*time.Second, f.verifyBan(serverB, "b", userID))
}

// P1, P3.
func TestBanOnANodeThatReturnsLateIsReplayed(t *testing.T) {
	for name, holderIndex := range map[string]int{"leader": 0, "follower": 1} {
		t.Run(name, func(t *testing.T) {
			simulateNodes(t, func(f *nodeFixture) { f.requireReplayOfALateBan(holderIndex, 250*time.Millisecond) })
		})
		t.Run(name+" fails at the acknowledgement", func(t *testing.T) {
			simulateNodes(t, func(f *nodeFixture) { f.requireReplayOfALateBan(holderIndex, 0) })
		})
	}
}

// P1, P3: the holder has copied the store of the others, and leads before it has sent them the ban.
func TestLeaderAdmitsNoJoinBeforeItHasSubmittedItsOwnRecords(t *testing.T) {
	simulateNodes(t, func(f *nodeFixture) {
		f.loseBan(0, 250*time.Millisecond)
		holder, countCopies := f.nodes[0], func() int { return strings.Count(f.log.format(), "copied the store of the leader") }
		copyCount := countCopies()
		for f.requireNoError(holder.Start()); countCopies() == copyCount; {
			time.Sleep(time.Millisecond)
		}
		for _, lost := range f.nodes {
			lost.Crash()
		}
		opened, err := store.Open(store.Options{Directory: holder.identity.Config.DataDirectory, FS: holder.files})
		f.requireNoError(err)
		f.requireNoError(errors.Join(node.Detach(opened, true), opened.Close()))
		f.Network.HealAll()
		holder.identity.Config.Nodes = config.Nodes{}
		// It is then ready long before its first look for such records, after 250 ms.
		holder.SetSyncDelay(0)
		for _, peer := range f.Servers[serverB:] {
			peer.SetSyncDelay(0)
			f.Network.SetConditions(holder.Name, peer.Name, memnet.Conditions{Latency: time.Millisecond})
		}
		f.requireNoError(holder.Start())
		f.waitUntil(20*time.Second, func() error {
			_, err := f.newRoomClient(serverA, "banned").JoinRoom(f.Context(), &pb.JoinRoomRequest{RoomId: f.roomID})
			if err == nil {
				f.Fatal("the banned user was admitted")
			} else if connect.CodeOf(err) == connect.CodePermissionDenied {
				return nil
			}
			return err
		})
	})
}

// P3: the ban is only in the log of the leader, which returns after a power failure of all nodes.
func TestUncommittedBanOnANodeThatReturnsLateHasNoEffect(t *testing.T) {
	simulateNodes(t, func(f *nodeFixture) {
		userID, rooms := f.formatUserID(serverA, "banned"), f.newRoomClient(serverA, creatorName)
		_, err := rooms.GetRoom(f.Context(), &pb.GetRoomRequest{RoomId: f.roomID}) // It opens the connection.
		f.requireNoError(err)
		f.nodes[1].CutPower()
		f.nodes[2].CutPower()
		ctx, cancel := context.WithTimeout(f.Context(), 400*time.Millisecond)
		defer cancel()
		if _, err := rooms.BanUser(ctx, &pb.BanUserRequest{RoomId: f.roomID, UserId: userID}); err == nil {
			f.Fatal("the ban is acknowledged without a majority")
		}
		f.nodes[0].CutPower()
		f.requireNoError(errors.Join(f.nodes[1].Start(), f.nodes[2].Start()))
		f.requireNoError(f.nodes[1].WaitUntilReady(30 * time.Second))
		member := f.joinNode(1, "banned")
		f.requireNoError(f.nodes[0].Start())
		time.Sleep(15 * time.Second)
		f.requireSameMembership(member)
		if f.verifyBan(serverB, "b", userID)() == nil {
			f.Error("the ban has taken effect")
		}
	})
}

// commitOnTwoNodes stops node 2, takes snapshot 0 of node snapshotIndex, and commits a change on nodes 0 and 1. If that
// snapshot is restored, the other of the two has proof of the rollback.
func (f *nodeFixture) commitOnTwoNodes(snapshotIndex int) {
	f.nodes[2].CutPower()
	time.Sleep(10 * time.Second)
	f.requireNoError(f.nodes[snapshotIndex].CopyData(0))
	_, err := f.newRoomClient(serverA, creatorName).BanUser(f.Context(), &pb.BanUserRequest{RoomId: f.roomID, UserId: f.formatUserID(serverA, "other")})
	f.requireNoError(err)
	time.Sleep(time.Second)
}

// P1: a compaction splits the late node's records over two segments, whose IDs are random.
func TestStayAfterACompactionOnALateNodeIsReplayed(t *testing.T) {
	simulateNodes(t, func(f *nodeFixture) {
		holder, rolledBack := f.nodes[0], f.nodes[1]
		f.joinNode(0, "erased").hangUp()
		for _, node := range f.nodes {
			f.Network.Cut(node.Name, f.Servers[serverB].Name)
			f.Network.Cut(node.Name, f.Servers[serverC].Name)
		}
		f.commitOnTwoNodes(1)
		f.joinNode(0, "before").hangUp()
		_, err := f.newOperatorClient(serverA).EraseUser(f.Context(), &pb.EraseUserRequest{UserId: f.formatUserID(serverA, "erased")})
		f.requireNoError(err)
		time.Sleep(10 * time.Second)
		f.joinNode(0, "after").hangUp()
		time.Sleep(time.Second)
		holder.CutPower()
		rolledBack.CutPower()
		f.requireNoError(errors.Join(rolledBack.RestoreData(0), rolledBack.Start(), f.nodes[2].Start()))
		f.overrideWait(rolledBack)
		f.requireNoError(rolledBack.WaitUntilReady(30 * time.Second))
		f.requireNoError(holder.Start())
		time.Sleep(15 * time.Second)
		f.Network.HealAll()
		f.waitUntil(time.Minute, func() error { _, err := f.readHistory(serverA); return err })
		if entryCounts, _ := f.countCallEvents(); entryCounts["before"] != 1 || entryCounts["after"] != 1 {
			f.Errorf("the entry counts are %v, expected 1 for each of before and after", entryCounts)
		}
	})
}
