package simulation

import (
	"fmt"
	"testing"
	"time"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func TestSlowDiskThatAlsoMirrorsAPeerLosesNoFrame(t *testing.T) {
	simulateRoom(t, 3, func(f *fixture) {
		members := []*device{f.join(serverA, "a"), f.join(serverB, "b")}
		f.waitUntil(10*time.Second, f.verifyCall(members...))
		f.Servers[serverA].SetSyncDelay(3 * time.Second)
		// The first fsync is for the peer's record, so the first join must wait for a second one.
		_, err := f.newRoomClient(serverB, "b").CreateRoom(f.Context(), &pb.CreateRoomRequest{})
		f.requireNoError(err)
		for index := range 80 {
			joiner := f.connectRawDevice(serverA, fmt.Sprint("joiner", index))
			go joiner.request(f.newJoin(0))
			f.requireThroughout(500*time.Millisecond, func() error { return verifyMedia(members, members) })
		}
		f.Servers[serverA].SetSyncDelay(0)
		f.waitUntil(30*time.Second, f.verifyCall(members...))
	})
}
