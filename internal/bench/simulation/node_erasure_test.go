package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func TestErasureIsConfirmedOnlyAfterEveryNodesPurge(t *testing.T) {
	t.Parallel()
	for name, beginFault := range map[string]func(f *nodeFixture, node *Server) (endFault func()){
		"cut": func(f *nodeFixture, node *Server) func() {
			f.cutFromNodes(node)
			return f.Network.HealAll
		},
		"crash, then a failover": func(f *nodeFixture, node *Server) func() {
			node.Crash()
			return func() {
				f.nodes[0].Crash()
				f.requireNoError(node.Start())
				f.requireNoError(f.nodes[0].Start())
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			simulateNodes(t, func(f *nodeFixture) {
				admin, userID := f.newNodeServices(1, f.nodes[1].identity.Secrets.AdminToken).Admin, f.formatUserID(serverA, "erased")
				f.joinNode(0, "erased").hangUp()
				endFault := beginFault(f, f.nodes[2])
				_, err := admin.EraseUser(f.Context(), &pb.EraseUserRequest{UserId: userID})
				f.requireNoError(err)
				verifyConfirmed := func() error {
					state, err := admin.GetErasure(f.Context(), &pb.GetErasureRequest{UserId: userID})
					if err == nil && !slices.Contains(state.ConfirmedServers, f.nodes[1].identity.Name) {
						return fmt.Errorf("the user's server has not confirmed the erasure: %v", state)
					}
					return err
				}
				time.Sleep(15 * time.Second)
				if verifyConfirmed() == nil {
					f.Error("the erasure is confirmed, although a follower cannot have purged its files")
				}
				endFault()
				f.waitUntil(20*time.Second, verifyConfirmed)
			})
		})
	}
}
