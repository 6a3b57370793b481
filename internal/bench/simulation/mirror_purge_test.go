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

// Each purge rotates a write-ahead log whose fsync is delayed, while the core writes. That must not stop virtual time.
func TestPurgesCompleteDuringDelayedSyncs(t *testing.T) {
	simulateRoom(t, 2, func(f *fixture) {
		admin, userID := f.newOperatorClient(serverA), f.formatUserID(serverA, "erased")
		f.join(serverA, "erased").hangUp()
		for _, server := range f.Servers {
			server.SetSyncDelay(maxSyncDelay)
		}
		_, err := admin.EraseUser(f.Context(), &pb.EraseUserRequest{UserId: userID})
		f.requireNoError(err)
		for deadline := time.Now().Add(5 * time.Second); time.Now().Before(deadline); {
			f.join(serverA, "a").hangUp()
		}
		time.Sleep(30 * time.Second)
		state, err := admin.GetErasure(f.Context(), &pb.GetErasureRequest{UserId: userID})
		f.requireNoError(err)
		if len(state.StaleMirrors)+len(state.UnconfirmedServers) > 0 {
			f.Errorf("stale_mirrors is %v and unconfirmed_servers is %v, expected none", state.StaleMirrors, state.UnconfirmedServers)
		}
	})
}
