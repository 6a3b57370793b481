//go:build knownissues

package simulation

import (
	"errors"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/bench/cluster"
	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
	"github.com/rollcall/rollcall/proto/rollcall/v1/rollcallv1connect"
)

// No leader serves for the 2 s for which it awaits serverB. Each one gets an EndCall.
func TestSeriesOfFailoversWithAnUnreachablePeerStarvesNoCallEnd(t *testing.T) {
	simulateNodes(t, func(f *nodeFixture) {
		f.Servers[serverB].CutPower()
		time.Sleep(limits.LinkTimeout + time.Second)
		const seriesDuration = 15 * time.Second
		token := f.issueToken(serverA, creatorName)
		for startedAt := time.Now(); time.Since(startedAt) < seriesDuration; {
			previous := f.nodes[f.findLeaderIndex()]
			previous.Terminate()
			f.requireNoError(errors.Join(previous.Start(), previous.WaitUntilReady(5*time.Second)))
			leader := f.nodes[f.findLeaderIndex()]
			rooms := rollcallv1connect.NewRoomServiceClient(cluster.BearerClient{Client: leader.httpClient, Token: token}, leader.URL)
			go func() { _, _ = rooms.EndCall(f.Context(), &pb.EndCallRequest{RoomId: f.roomID}) }() // The next failover can fail it.
			time.Sleep(500 * time.Millisecond)
		}
		if f.devices[0].verifyResumed() == nil {
			f.Errorf("device a0 is still in the call after %v of EndCall requests", seriesDuration)
		}
	})
}
