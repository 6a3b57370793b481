//go:build knownissues

package simulation

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/bench/cluster"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
	"github.com/rollcall/rollcall/proto/rollcall/v1/rollcallv1connect"
)

// P1, P3: a failed ban is only in the log of the leader, which returns after another node's rollback.
func TestUncommittedBanOnANodeWithProofOfARollbackHasNoEffect(t *testing.T) {
	simulateNodes(t, func(f *nodeFixture) {
		formerLeader, rolledBack := f.nodes[0], f.nodes[1]
		f.commitOnTwoNodes(1)
		rooms := f.newRoomClient(serverA, creatorName)
		ban := &pb.BanUserRequest{RoomId: f.roomID, UserId: f.formatUserID(serverA, "banned")}
		_, err := rooms.GetRoom(f.Context(), &pb.GetRoomRequest{RoomId: f.roomID}) // It opens the connection.
		f.requireNoError(err)
		time.Sleep(130 * time.Millisecond) // Without this delay the ban seldom reaches the log of formerLeader.
		rolledBack.CutPower()
		ctx, cancel := context.WithTimeout(f.Context(), 400*time.Millisecond)
		defer cancel()
		if _, err := rooms.BanUser(ctx, ban); err == nil {
			f.Fatal("the ban is acknowledged without a majority")
		}
		formerLeader.CutPower()
		f.requireNoError(errors.Join(rolledBack.RestoreData(0), rolledBack.Start(), f.nodes[2].Start()))
		f.requireNoError(rolledBack.WaitUntilReady(30 * time.Second))

		rooms = rollcallv1connect.NewRoomServiceClient(cluster.BearerClient{Client: rolledBack.httpClient, Token: f.issueToken(serverA, creatorName)}, rolledBack.URL)
		_, err = rooms.BanUser(f.Context(), ban)
		f.requireNoError(err)
		_, err = rooms.UnbanUser(f.Context(), &pb.UnbanUserRequest{RoomId: f.roomID, UserId: ban.UserId})
		f.requireNoError(err)
		f.joinNode(1, "banned")
		f.requireNoError(formerLeader.Start())
		time.Sleep(15 * time.Second)
		f.requireNoError(f.verifyBan(serverA, creatorName, f.formatUserID(serverA, "other"))())
		if f.verifyBan(serverA, creatorName, ban.UserId)() == nil {
			f.Error("the failed ban has undone the acknowledged unban")
		}
	})
}
