package simulation

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/bench/memnet"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// The missing device keeps the mark of the disk loss set. The join is committed after the restore, so no lost record concerns it.
func TestUnansweredJoinSurvivesACrashSoonAfterARestore(t *testing.T) {
	simulateRoom(t, 3, func(f *fixture) {
		home, sdk := f.Servers[serverA], f.newClient(serverA, "joiner")
		// A client that knows its user ID generates its key pair before it connects.
		earlier, err := sdk.Join(f.Context(), f.roomID, client.JoinOptions{})
		f.requireNoError(err)
		_, err = earlier.Leave(f.Context())
		f.requireNoError(err)
		f.join(serverA, "missing").disconnect()
		home.CutPower()
		f.requireNoError(home.WipeData())
		f.Network.GetHost("joiner").Crash() // The client's idle connection closes, so its first Join goes to the restored server.
		time.Sleep(time.Second)

		f.Network.SetConditions(home.Name, "joiner", memnet.Conditions{Latency: 200 * time.Millisecond}) // The power loss drops the answer in flight.
		var hasEnded atomic.Bool
		call, err := sdk.StartJoin(f.roomID, client.JoinOptions{Observer: &client.Observer{
			MembershipEnded: func(client.MembershipID, pb.LeaveReason) { hasEnded.Store(true) },
		}})
		f.requireNoError(err)
		f.Cleanup(call.Close)
		time.Sleep(20 * time.Second)
		f.requireNoError(home.Start())
		f.requireNoError(home.WaitUntilReady(10 * time.Second))
		f.waitUntil(5*time.Second, func() error {
			if entryCounts, _ := f.countCallEvents(); entryCounts["joiner"] != 2 {
				return fmt.Errorf("the entry counts are %v, expected 2 for the joiner", entryCounts)
			}
			return nil
		})
		home.CutPower()
		f.requireNoError(home.Start())
		_, err = call.WaitJoined(f.Context())
		f.requireNoError(err)
		if hasEnded.Load() {
			f.Error("device joiner lost its membership")
		}
	})
}
