package simulation

import (
	"testing"
	"time"

	"connectrpc.com/connect"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func TestAbandonedAndResentWritesAreRefusedAfterAFailover(t *testing.T) {
	simulateNodes(t, func(f *nodeFixture) {
		sendWrite := func(nodeIndex int, query string) error {
			ctx, call := connect.NewClientContext(f.Context())
			call.RequestHeader().Set("Rollcall-Write-Epoch", "client=page&"+query)
			rooms := f.newNodeServices(nodeIndex, f.issueToken(serverA, creatorName)).Rooms
			_, err := rooms.SetRoomName(ctx, &pb.SetRoomNameRequest{RoomId: f.roomID, Name: query})
			return err
		}
		f.requireNoError(sendWrite(0, "epoch=1&request=2"))
		f.nodes[0].CutPower()
		time.Sleep(maxFailoverDuration)
		f.expectUnavailable("the abandoned write", sendWrite(1, "epoch=0&request=1"))
		f.expectUnavailable("the resent write", sendWrite(2, "epoch=1&request=2"))
		f.requireNoError(sendWrite(1, "epoch=1&request=3"))
	})
}
