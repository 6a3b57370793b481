package simulation

import (
	"crypto/ed25519"
	"errors"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/config"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
	"github.com/rollcall/rollcall/test/slow"
)

func (f *fixture) getNodesCheck(node *Server) *pb.HealthCheck {
	status, err := newNodeAdmin(node).GetStatus(f.Context(), &pb.GetStatusRequest{})
	f.requireNoError(err)
	return status.Checks[slices.IndexFunc(status.Checks, func(check *pb.HealthCheck) bool { return check.Name == "nodes" })]
}

// Most of the addresses that the node has read at its start are gone.
func TestNodeReopensItsStoreAfterOthersWereRemoved(t *testing.T) {
	simulate(t, Options{ServerCount: 1, NodeCounts: []int{7}}, func(f *fixture) {
		nodes := f.Servers[serverA].Nodes
		for _, removed := range nodes[3:] {
			removed.Terminate()
			time.Sleep(2 * time.Second)
			_, err := newNodeAdmin(nodes[0]).RemoveNode(f.Context(), &pb.RemoveNodeRequest{Address: removed.identity.Config.Nodes.Address})
			f.requireNoError(err)
		}
		time.Sleep(time.Second)
		nodes[1].SetWriteError(syscall.ENOSPC)
		f.createRoom()
		time.Sleep(3 * time.Second)
		nodes[1].SetWriteError(nil)
		f.requireNoError(nodes[1].WaitUntilReady(3 * time.Second))

		// After a restart with the outdated nodes.addresses, the node cannot vote, and the status must say so.
		nodes[1].Crash()
		f.requireNoError(nodes[1].Start())
		time.Sleep(5 * time.Second)
		if check := f.getNodesCheck(nodes[0]); check.Level != pb.HealthLevel_HEALTH_LEVEL_WARNING || !strings.Contains(check.Detail, "does not vote") {
			f.Errorf("the check is %v, expected a warning of the node that does not vote", check)
		}
	})
}

func TestNodeWithoutTheCurrentKeyDoesNotLead(t *testing.T) {
	simulateNodes(t, func(f *nodeFixture) {
		f.publishKey(f.installNewKey())
		time.Sleep(10 * time.Second)
		f.requireMissingKeyReported()
		f.nodes[f.findLeaderIndex()].CutPower()
		time.Sleep(10 * time.Second)
		f.requireMediaDuringRotations(20*time.Second, f.devices...)
		f.requireSameMembership(f.devices...)
	})
}

func TestNodeThatMissedAKeyRotationNeverServesAsLeader(t *testing.T) {
	slow.SkipIfShort(t)
	simulateNodes(t, func(f *nodeFixture) {
		key := f.installNewKey()
		f.nodes[1].Crash()
		time.Sleep(5 * time.Second)
		f.publishKey(key)
		time.Sleep(8 * time.Second)
		f.requireNoError(f.nodes[1].Start())
		time.Sleep(3 * time.Second)
		f.requireMissingKeyReported()
		for failoverIndex := range 20 {
			leaderIndex := f.findLeaderIndex()
			if leaderIndex != 0 && leaderIndex != 2 {
				f.Fatalf("the leader's index is %d after %d failovers, expected a node with the key", leaderIndex, failoverIndex)
			}
			f.nodes[leaderIndex].Crash()
			f.waitUntil(10*time.Second, func() error {
				if !f.nodes[2-leaderIndex].isLeader(f.Context()) {
					return errors.New("the other node with the key does not lead")
				}
				return verifyDevices(f.devices...)()
			})
			f.requireNoError(errors.Join(f.nodes[leaderIndex].Start(), f.nodes[leaderIndex].WaitUntilReady(5*time.Second)))
			f.requireMediaDuringRotations(time.Second, f.devices...)
		}
		f.requireThroughout(45*time.Second, verifyDevices(f.devices...))
		f.requireMissingKeyReported()
		f.requireSameMembership(f.devices...)
	})
}

// installNewKey adds a signing key to the nodes 0 and 2.
func (f *nodeFixture) installNewKey() ed25519.PublicKey {
	key := config.GenerateSecrets().SigningKeys[0]
	for _, node := range []*Server{f.nodes[0], f.nodes[2]} {
		node.Terminate()
		secrets := *node.identity.Secrets
		secrets.SigningKeys = append(slices.Clone(secrets.SigningKeys), key)
		node.identity.Secrets = &secrets
		f.requireNoError(errors.Join(node.Start(), node.WaitUntilReady(5*time.Second)))
	}
	return key.Public().(ed25519.PublicKey)
}

func (f *nodeFixture) publishKey(key ed25519.PublicKey) {
	rotated, err := f.cluster.Directory.RotateKey(f.cluster.DirectoryAuthority, f.nodes[0].Name, key)
	f.requireNoError(err)
	_, _ = newNodeAdmin(f.nodes[0]).PublishDirectory(f.Context(), &pb.PublishDirectoryRequest{Directory: rotated.Encode()}) // Its leader may resign first.
}

// requireMissingKeyReported checks node 1.
func (f *nodeFixture) requireMissingKeyReported() {
	f.Helper()
	if check := f.getNodesCheck(f.nodes[1]); f.nodes[1].WaitUntilReady(time.Second) == nil || !strings.Contains(check.Detail, "key file is out of date") {
		f.Errorf("the node without the key is ready, or the check %v does not name it", check)
	}
}
