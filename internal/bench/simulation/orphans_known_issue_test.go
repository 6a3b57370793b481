//go:build knownissues

package simulation

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/bench/cluster"
	"github.com/rollcall/rollcall/internal/node"
	"github.com/rollcall/rollcall/internal/store"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
	"github.com/rollcall/rollcall/proto/rollcall/v1/rollcallv1connect"
)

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
