package simulation

import (
	"context"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func TestWatchEndsWhileAHungDiskHoldsALeaveBack(t *testing.T) {
	simulateRoom(t, 2, func(f *fixture) {
		f.join(serverA, "local")
		leaver := f.join(serverB, "leaver")
		time.Sleep(2 * time.Second)
		ctx, cancel := context.WithTimeout(f.Context(), limits.LinkTimeout+2*limits.WatchKeepAliveInterval)
		defer cancel()
		stream, err := f.newOperatorClient(serverA).WatchRosters(ctx, &pb.WatchRostersRequest{})
		f.requireNoError(err)
		defer stream.Close()
		if !stream.Receive() || len(stream.Msg().Changes) != 2 {
			f.Fatalf("the first response is %v with the error %v, expected 2 members", stream.Msg(), stream.Err())
		}
		const hangDuration = 30 * time.Second
		f.Servers[serverA].SetSyncDelay(hangDuration)
		go func() { _, _ = leaver.waitJoined().Leave(f.Context()) }() // Its receipt waits for the hung mirror.
		for stream.Receive() {
			if len(stream.Msg().Changes) > 0 {
				f.Errorf("the hung server sent %v", stream.Msg())
			}
		}
		if connect.CodeOf(stream.Err()) != connect.CodeUnavailable {
			f.Errorf("the stream ended with %v, expected UNAVAILABLE", stream.Err())
		}
		f.Servers[serverA].SetSyncDelay(0)
		time.Sleep(hangDuration)
	})
}
