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

	"github.com/rollcall/rollcall/internal/bench/cluster"
	"github.com/rollcall/rollcall/internal/bench/memnet"
	"github.com/rollcall/rollcall/internal/config"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/node"
	"github.com/rollcall/rollcall/internal/store"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
	"github.com/rollcall/rollcall/proto/rollcall/v1/rollcallv1connect"
	"github.com/rollcall/rollcall/test/slow"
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

// requireQuarantine requires that a quarantined write concerns the room, and that the server says so and refuses joins there.
func (f *nodeFixture) requireQuarantine() {
	f.Helper()
	operator := f.newOperatorClient(serverA)
	f.waitUntil(10*time.Second, func() error {
		quarantine, err := operator.GetQuarantine(f.Context(), &pb.GetQuarantineRequest{})
		if err == nil && !slices.Equal(quarantine.RoomIds, []string{f.roomID}) {
			return fmt.Errorf("the quarantine is %v, expected a write in %s", quarantine, f.roomID)
		}
		return err
	})
	if check := f.getQuarantineCheck(); check.GetLevel() != pb.HealthLevel_HEALTH_LEVEL_FAILED || !strings.Contains(check.Detail, f.roomID) {
		f.Errorf("the check is %v, expected a failure that names %s", check, f.roomID)
	}
	_, err := f.newRoomClient(serverA, "banned").JoinRoom(f.Context(), &pb.JoinRoomRequest{RoomId: f.roomID})
	if connect.CodeOf(err) != connect.CodeUnavailable || !strings.Contains(err.Error(), "quarantine") {
		f.Errorf("JoinRoom returned %v, expected UNAVAILABLE because of the quarantine", err)
	}
}

func (f *nodeFixture) getQuarantineCheck() *pb.HealthCheck {
	status, _ := f.newOperatorClient(serverA).GetStatus(f.Context(), &pb.GetStatusRequest{}) // The caller reports a missing check.
	if index := slices.IndexFunc(status.GetChecks(), func(check *pb.HealthCheck) bool { return check.Name == "quarantine" }); index >= 0 && status.IsReady {
		return status.Checks[index]
	}
	return nil
}

func (f *nodeFixture) verifyEmptyQuarantine() error {
	if check := f.getQuarantineCheck(); check.GetLevel() != pb.HealthLevel_HEALTH_LEVEL_OK {
		return fmt.Errorf("the check of the quarantine is %v", check)
	}
	return nil
}

func (f *nodeFixture) resolveQuarantine(action pb.QuarantineAction) {
	f.Helper()
	time.Sleep(time.Second)
	_, err := f.newOperatorClient(serverA).ResolveQuarantine(f.Context(), &pb.ResolveQuarantineRequest{Action: action})
	f.requireNoError(err)
	f.waitUntil(10*time.Second, f.verifyEmptyQuarantine)
}

// requireUnbanOutlastsAFailedBan cuts the power of node 1, lets a ban fail on node 0, which leads, and cuts its power too.
// Node 2 must be down. After startOthers, nodes 1 and 2 acknowledge a ban, an unban and a join, which must outlast startFormerLeader.
func (f *nodeFixture) requireUnbanOutlastsAFailedBan(startOthers, startFormerLeader func()) {
	rooms := f.newRoomClient(serverA, creatorName)
	ban := &pb.BanUserRequest{RoomId: f.roomID, UserId: f.formatUserID(serverA, "banned")}
	_, err := rooms.GetRoom(f.Context(), &pb.GetRoomRequest{RoomId: f.roomID}) // It opens the connection.
	f.requireNoError(err)
	time.Sleep(130 * time.Millisecond) // Without this delay the ban seldom reaches the log of node 0.
	f.nodes[1].CutPower()
	ctx, cancel := context.WithTimeout(f.Context(), 400*time.Millisecond)
	defer cancel()
	if _, err := rooms.BanUser(ctx, ban); err == nil {
		f.Fatal("the ban is acknowledged without a majority")
	}
	f.nodes[0].CutPower()
	startOthers()
	f.requireNoError(f.nodes[1].WaitUntilReady(30 * time.Second))

	rooms = inForceRooms{rollcallv1connect.NewRoomServiceClient(cluster.BearerClient{Client: f.nodes[1].httpClient, Token: f.issueToken(serverA, creatorName)}, f.nodes[1].URL), f.fixture}
	_, err = rooms.BanUser(f.Context(), ban)
	f.requireNoError(err)
	_, err = rooms.UnbanUser(f.Context(), &pb.UnbanUserRequest{RoomId: f.roomID, UserId: ban.UserId})
	f.requireNoError(err)
	f.joinNode(1, "banned")
	time.Sleep(time.Second)
	startFormerLeader()
	f.requireNoError(f.nodes[0].WaitUntilReady(30 * time.Second))
	time.Sleep(15 * time.Second)
	f.requireNoError(f.verifyBan(serverA, creatorName, f.formatUserID(serverA, "other"))())
	if f.verifyBan(serverA, creatorName, ban.UserId)() == nil {
		f.Error("the failed ban has undone the acknowledged unban")
	}
	f.requireQuarantine()
	f.resolveQuarantine(pb.QuarantineAction_QUARANTINE_ACTION_DISCARD)
	f.joinNode(0, "banned")
}

// P1, P3: a failed ban is only in the log of the leader, which returns after another node's rollback.
func TestUncommittedBanOnANodeWithProofOfARollbackHasNoEffect(t *testing.T) {
	simulateNodes(t, func(f *nodeFixture) {
		f.commitOnTwoNodes(1)
		f.requireUnbanOutlastsAFailedBan(
			func() {
				f.requireNoError(errors.Join(f.nodes[1].RestoreData(0), f.nodes[1].Start(), f.nodes[2].Start()))
			},
			func() { f.requireNoError(f.nodes[0].Start()) })
	})
}

// P1, P3: a failed ban is only in the log of the leader, which is detached after the loss of the other disks.
func TestUncommittedBanOnADetachedNodeHasNoEffect(t *testing.T) {
	simulateNodes(t, func(f *nodeFixture) {
		f.commitOnTwoNodes(1)
		f.requireUnbanOutlastsAFailedBan(func() { f.requireNoError(errors.Join(f.nodes[1].Start(), f.nodes[2].Start())) }, func() {
			for _, lost := range f.nodes[1:] {
				lost.CutPower()
				f.requireNoError(lost.WipeData())
			}
			opened, err := store.Open(store.Options{Directory: f.nodes[0].identity.Config.DataDirectory, FS: f.nodes[0].files})
			f.requireNoError(err)
			f.requireNoError(errors.Join(node.Detach(opened, true), opened.Close()))
			f.requireNoError(errors.Join(f.nodes[0].Start(), f.nodes[1].Start(), f.nodes[2].Start()))
		})
	})
}

// P1: the only reachable copy of a mirrored ban is beyond the commit index of a follower that has proof of a rollback.
func TestAcknowledgedBanBeyondTheCommitIndexAdmitsNobody(t *testing.T) {
	for name, resolve := range map[string]func(*nodeFixture){
		"operator applies it": func(f *nodeFixture) { f.resolveQuarantine(pb.QuarantineAction_QUARANTINE_ACTION_APPLY) },
		"mirrors return it": func(f *nodeFixture) {
			f.requireNoError(errors.Join(f.Servers[serverB].Start(), f.Servers[serverC].Start()))
			f.waitUntil(20*time.Second, f.verifyEmptyQuarantine)
		},
	} {
		t.Run(name, func(t *testing.T) {
			simulateNodes(t, func(f *nodeFixture) {
				rolledBack, holder, userID := f.nodes[0], f.nodes[1], f.formatUserID(serverA, "banned")
				// The receipt then precedes the holder's sync of its commit index, which follows the commit by at least 50 ms.
				for _, server := range slices.Concat(f.nodes, f.Servers) {
					server.SetSyncDelay(0)
				}
				for _, owner := range f.nodes {
					for _, mirror := range f.Servers[serverB:] {
						f.Network.SetConditions(owner.Name, mirror.Name, memnet.Conditions{Latency: time.Millisecond})
					}
				}
				f.commitOnTwoNodes(0)
				response, err := f.newRoomClient(serverA, creatorName).BanUser(f.Context(), &pb.BanUserRequest{RoomId: f.roomID, UserId: userID})
				f.requireNoError(err)
				if !response.GetReceipt().GetIsMirrored() {
					f.Fatal("the ban is not mirrored")
				}
				holder.CutPower()
				rolledBack.CutPower()
				f.Servers[serverB].CutPower()
				f.Servers[serverC].CutPower()
				f.requireNoError(errors.Join(rolledBack.RestoreData(0), rolledBack.Start(), f.nodes[2].Start()))
				f.overrideWait(rolledBack)
				f.requireNoError(rolledBack.WaitUntilReady(30 * time.Second))
				f.requireNoError(holder.Start())
				f.requireQuarantine()
				resolve(f)
				f.waitUntil(10*time.Second, f.verifyBan(serverA, creatorName, userID))
			})
		})
	}
}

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
