//go:build knownissues

package simulation

import (
	"testing"
	"time"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/bench/memnet"
)

func TestCallEndOvertakesAJoinInTransit(t *testing.T) {
	simulateRoom(t, 1, func(f *fixture) {
		sdk := f.newClient(serverA, "a")
		f.Network.SetConditions("a", f.Servers[serverA].Name, memnet.Conditions{Latency: 400 * time.Millisecond})
		lobby := sdk.Connect()
		defer lobby.Close()
		_, err := lobby.WaitConnected(f.Context())
		f.requireNoError(err)
		call, err := sdk.StartJoin(f.roomID, client.JoinOptions{})
		f.requireNoError(err)
		defer call.Close()
		time.Sleep(100 * time.Millisecond)
		f.endCall()
		time.Sleep(5 * time.Second)
		if phase := call.GetState().Phase; phase != client.Ended {
			f.Fatalf("the join in transit has the phase %v, expected it to end", phase)
		}
	})
}
