package simulation

import (
	"errors"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/rollcall/rollcall/internal/writeepoch"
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

func TestAbandonedAndResentWritesAreRefusedAfterADiskLoss(t *testing.T) {
	for name, changeDisk := range map[string]func(*Server) error{"wipe": (*Server).WipeData, "rollback": restoreFirstCopy} {
		t.Run(name, func(t *testing.T) {
			simulateRoom(t, 3, func(f *fixture) {
				sendWrite := func(query string) error {
					ctx, call := connect.NewClientContext(f.Context())
					call.RequestHeader().Set("Rollcall-Write-Epoch", "client=page&"+query)
					_, err := f.newRoomClient(serverA, creatorName).SetRoomName(ctx, &pb.SetRoomNameRequest{RoomId: f.roomID, Name: query})
					return err
				}
				f.requireNoError(f.Servers[serverA].CopyData(0))
				f.requireNoError(sendWrite("epoch=1&request=2"))
				for range 2 {
					f.restartServer(serverA, changeDisk)
					time.Sleep(20 * time.Second)
				}
				for _, query := range []string{"epoch=0&request=1", "epoch=1&request=2"} {
					if err := sendWrite(query); connect.CodeOf(err) != connect.CodeUnavailable {
						f.Errorf("the write with %s returned %v, expected unavailable", query, err)
					}
				}
				f.requireNoError(sendWrite("epoch=1&request=3"))
			})
		})
	}
}

// An SDK repeats a write after writeepoch.StaleHeader, so only a write that was never executed may get it.
func TestExecutedWriteIsNotReportedAsStaleAfterARestart(t *testing.T) {
	simulateRoom(t, 1, func(f *fixture) {
		sendWrite := func(query string) error {
			ctx, call := connect.NewClientContext(f.Context())
			call.RequestHeader().Set("Rollcall-Write-Epoch", "client=page&"+query)
			_, err := f.newRoomClient(serverA, creatorName).SetRoomName(ctx, &pb.SetRoomNameRequest{RoomId: f.roomID, Name: query})
			return err
		}
		f.requireNoError(sendWrite("epoch=0&request=1"))
		f.restartServer(serverA, func(*Server) error { return nil })
		time.Sleep(10 * time.Second)
		f.requireNoError(sendWrite("epoch=1&request=3"))
		for query, isStale := range map[string]bool{"epoch=0&request=1": false, "epoch=0&request=2": true} {
			err := sendWrite(query)
			if refusal, isRefused := errors.AsType[*connect.Error](err); !isRefused || (refusal.Meta().Get(writeepoch.StaleHeader) != "") != isStale {
				f.Errorf("the write with %s returned %v, expected a refusal with %s set: %t", query, err, writeepoch.StaleHeader, isStale)
			}
		}
	})
}
