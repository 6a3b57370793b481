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
	"github.com/rollcall/rollcall/internal/node"
	"github.com/rollcall/rollcall/internal/store"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
	"github.com/rollcall/rollcall/proto/rollcall/v1/rollcallv1connect"
)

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

	rooms = rollcallv1connect.NewRoomServiceClient(cluster.BearerClient{Client: f.nodes[1].httpClient, Token: f.issueToken(serverA, creatorName)}, f.nodes[1].URL)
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
