//go:build knownissues

package simulation

import (
	"testing"
	"time"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/bench/memnet"
)

// The case with a latency of 900 ms passes.
func TestJoinFromASlowLobbyFollowsAnotherTabsHangUp(t *testing.T) {
	for _, latency := range []time.Duration{900 * time.Millisecond, 1500 * time.Millisecond} {
		t.Run(latency.String(), func(t *testing.T) {
			simulateRoom(t, 2, func(f *fixture) {
				f.join(serverB, "b")
				sdk := f.newClient(serverB, "a")
				f.Network.SetConditions("a", f.Servers[serverB].Name, memnet.Conditions{Latency: latency})
				lobby := sdk.Connect()
				defer lobby.Close()
				_, err := lobby.WaitConnected(f.Context())
				f.requireNoError(err)
				f.startSecondTab().hangUp()
				call, err := sdk.Join(f.Context(), f.roomID, client.JoinOptions{})
				if err != nil {
					f.Fatalf("at a latency of %v, the later join failed: %v", latency, err)
				}
				call.Close()
			})
		})
	}
}
