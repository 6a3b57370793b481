package simulation

import (
	"errors"
	"fmt"
	"testing"
	"time"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
	"github.com/rollcall/rollcall/test/slow"
)

// P3: a crash of the processes keeps their markers, however soon after a start it comes.
func TestCrashLoopOfNodesBehindACutWaitsForNoMirror(t *testing.T) {
	slow.SkipIfShort(t)
	for _, uptime := range []time.Duration{200 * time.Millisecond, 300 * time.Millisecond, time.Second, 2 * time.Second, 3 * time.Second, 5 * time.Second, 8 * time.Second} {
		for _, nodeCount := range []int{2, 3} {
			t.Run(fmt.Sprintf("%d nodes for %v", nodeCount, uptime), func(t *testing.T) {
				simulateNodes(t, func(f *nodeFixture) {
					f.stopServers(serverB, serverC)
					for range 3 {
						time.Sleep(uptime)
						for _, node := range f.nodes {
							node.Crash()
						}
						for _, node := range f.nodes[:nodeCount] {
							f.requireNoError(node.Start())
						}
					}
					f.requireNoError(f.nodes[0].WaitUntilReady(10 * time.Second))
				})
			})
		}
	}
}

// P3: node 1 gets the entry that it lacks before its leader has committed an entry of the new term.
func TestCrashLoopWithALaggingNodeWaitsForNoMirror(t *testing.T) {
	simulateNodes(t, func(f *nodeFixture) {
		f.stopServers(serverB, serverC)
		f.nodes[1].Crash()
		_, err := f.newRoomClient(serverA, creatorName).BanUser(f.Context(), &pb.BanUserRequest{RoomId: f.roomID, UserId: f.formatUserID(serverA, "banned")})
		f.requireNoError(err)
		f.nodes[0].Crash()
		f.nodes[2].Crash()
		f.requireNoError(errors.Join(f.nodes[0].Start(), f.nodes[1].Start()))
		time.Sleep(4 * time.Second)
		f.nodes[0].Crash()
		f.nodes[1].Crash()
		f.requireNoError(errors.Join(f.nodes[0].Start(), f.nodes[1].Start()))
		f.requireNoError(f.nodes[0].WaitUntilReady(10 * time.Second))
	})
}
