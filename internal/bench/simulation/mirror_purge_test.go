package simulation

import (
	"slices"
	"testing"
	"time"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// D5: serverA is a mirror of serverB. The crash delays one node's purge, which otherwise follows within seconds.
func TestMirrorIsStaleUntilItHasPurgedTheOldLog(t *testing.T) {
	simulateNodes(t, func(f *nodeFixture) {
		for _, server := range slices.Concat(f.nodes, f.Servers) {
			server.SetSyncDelay(0) // See maxDelayedLogSize.
		}
		admin, userID := f.newOperatorClient(serverB), f.formatUserID(serverB, "erased")
		f.join(serverB, "erased").hangUp()
		time.Sleep(2 * time.Second)
		f.nodes[2].Crash()
		_, err := admin.EraseUser(f.Context(), &pb.EraseUserRequest{UserId: userID})
		f.requireNoError(err)
		time.Sleep(15 * time.Second)
		state, err := admin.GetErasure(f.Context(), &pb.GetErasureRequest{UserId: userID})
		f.requireNoError(err)
		if mirrorName := f.nodes[2].identity.Name; !slices.Contains(state.StaleMirrors, mirrorName) {
			f.Errorf("stale_mirrors is %v, expected %s", state.StaleMirrors, mirrorName)
		}
		f.requireNoError(f.nodes[2].Start())
		time.Sleep(30 * time.Second)
		state, err = admin.GetErasure(f.Context(), &pb.GetErasureRequest{UserId: userID})
		f.requireNoError(err)
		if len(state.StaleMirrors)+len(state.UnconfirmedServers) > 0 {
			f.Errorf("after the node's return, stale_mirrors is %v and unconfirmed_servers is %v, expected none", state.StaleMirrors, state.UnconfirmedServers)
		}
	})
}
