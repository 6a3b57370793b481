package simulation

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/config"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/node/devicenode"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
	"github.com/rollcall/rollcall/test/slow"
)

func (f *fixture) getNodesCheck(node *Server) *pb.HealthCheck { return f.getHealthCheck(node, "nodes") }

func (f *fixture) getHealthCheck(node *Server, name string) *pb.HealthCheck {
	status, err := newNodeAdmin(node).GetStatus(f.Context(), &pb.GetStatusRequest{})
	f.requireNoError(err)
	return status.Checks[slices.IndexFunc(status.Checks, func(check *pb.HealthCheck) bool { return check.Name == name })]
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

// Another site has the new key, so these nodes are the old copy of the server.
func TestNodesThatAllLackTheCurrentKeyServeNothing(t *testing.T) {
	simulateNodes(t, func(f *nodeFixture) {
		f.publishKey(config.GenerateSecrets().SigningKeys[0].Public().(ed25519.PublicKey))
		time.Sleep(time.Second)
		f.requireThroughout(30*time.Second, func() error {
			for index := range f.nodes {
				services := f.newNodeServices(index, f.issueToken(serverA, "alice"))
				if _, err := services.Rooms.CreateRoom(f.Context(), &pb.CreateRoomRequest{}); err == nil {
					return fmt.Errorf("node %d has created a room", index)
				}
			}
			return nil
		})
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

// A peer's link that passes through a follower is silent after that node's loss, until it times out and is dialled again.
func TestReceiptWaitsForAMirrorWhoseLinkPassedThroughALostFollower(t *testing.T) {
	simulateNodes(t, func(f *nodeFixture) {
		for _, peer := range f.Servers[serverB:] {
			f.Network.Cut(f.nodes[0].Name, peer.Name)
			f.Network.Cut(f.nodes[2].Name, peer.Name)
		}
		time.Sleep(3 * limits.LinkTimeout)
		if !f.devices[2].hangUp().IsMirrored {
			f.Fatal("no mirror has a link through the follower")
		}
		f.Network.HealAll()
		f.nodes[1].CutPower()
		if !f.devices[0].hangUp().IsMirrored {
			f.Error("the leave was acknowledged as unmirrored, although the server is connected to its mirrors")
		}
	})
}

// P5, P8: Raft's connections outlive a failover, and each edge needs a new one.
func TestFailoverNeedsNoDialBetweenNodes(t *testing.T) {
	simulateNodes(t, func(f *nodeFixture) {
		for _, node := range f.nodes[1:] {
			node.isOutOfPorts.Store(true)
		}
		f.nodes[0].Crash()
		time.Sleep(2 * time.Second)
		for _, node := range f.nodes[1:] {
			f.requireNoError(node.WaitUntilReady(100 * time.Millisecond))
		}
		f.requireMediaDuringRotations(limits.LeaseDelay, f.devices...)
	})
}

// spareRefusingConnection fails the TLS hello of a spare connection.
type spareRefusingConnection struct{ net.Conn }

func (c spareRefusingConnection) Write(data []byte) (int, error) {
	if bytes.Contains(data, []byte("rollcall-node-spare/")) {
		return 0, net.ErrClosed
	}
	return c.Conn.Write(data)
}

// P6: an edge without a link would answer keep-alives that extend no lease.
func TestEdgeThatCannotLinkToTheLeaderSendsItsDevicesAway(t *testing.T) {
	simulateNodes(t, func(f *nodeFixture) {
		survivors := f.nodes[1:]
		for _, node := range survivors {
			node.Terminate()
			node.wrapConnection = func(dialed net.Conn) net.Conn { return spareRefusingConnection{dialed} }
			f.requireNoError(errors.Join(node.Start(), node.WaitUntilReady(5*time.Second)))
		}
		for _, node := range survivors {
			node.isOutOfPorts.Store(true)
		}
		f.nodes[0].Crash()
		time.Sleep(10 * time.Second)
		f.requireMediaDuringRotations(limits.LeaseDelay, f.devices...)
		f.requireSameMembership(f.devices...)
		for _, node := range survivors {
			isReady, isLeader := node.WaitUntilReady(time.Second) == nil, node.isLeader(f.Context())
			if isReady != isLeader {
				f.Errorf("node %s has isReady %v and isLeader %v, expected only the leader to be ready", node.Name, isReady, isLeader)
			}
		}
	})
}

// P8: a crash ends the edges' links at once, a second before the other nodes stop counting that leader as ready.
func TestFailoverClosesNoConnectionOfAnotherNode(t *testing.T) {
	t.Parallel()
	for offset := time.Duration(0); offset < 100*time.Millisecond; offset += 20 * time.Millisecond {
		t.Run(offset.String(), func(t *testing.T) {
			simulateNodes(t, func(f *nodeFixture) {
				var connectionCount atomic.Int64
				countConnection := func(opened net.Conn) net.Conn {
					connectionCount.Add(1)
					return opened
				}
				for _, nodeIndex := range []int{1, 2} {
					f.startDevice(deviceOptions{nodeIndex: nodeIndex, id: fmt.Sprint("observer", nodeIndex), wrapConnection: countConnection}).waitJoined()
				}
				time.Sleep(offset)
				connectionCount.Store(0)
				f.nodes[0].Crash()
				time.Sleep(2 * maxFailoverDuration)
				if count := connectionCount.Load(); count > 0 {
					f.Errorf("the devices of the followers opened %d connections, expected 0", count)
				}
			})
		})
	}
}

// simulateDeviceNodes is simulateNodes with the nodes 3 and 4, which only serve devices.
func simulateDeviceNodes(t *testing.T, test func(*nodeFixture)) {
	simulateNodesWith(t, Options{EdgeCounts: []int{2}}, test)
}

// readPage returns the body of a page of node that needs at most the admin token.
func (f *fixture) readPage(node *Server, path string) string {
	request, err := http.NewRequestWithContext(f.Context(), http.MethodGet, node.URL+path, nil)
	f.requireNoError(err)
	request.Header.Set("Authorization", "Bearer "+node.identity.Secrets.AdminToken)
	response, err := node.httpClient.Do(request)
	f.requireNoError(err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	f.requireNoError(err)
	return string(body)
}

// requireListedNodes waits until asked lists the nodes as expected, in which v is a voter, d a node that only serves devices, and
// D such a node that is unreachable.
func (f *nodeFixture) requireListedNodes(asked *Server, expected string) {
	f.Helper()
	f.waitUntil(3*time.Second, func() error {
		listed, err := newNodeAdmin(asked).ListNodes(f.Context(), &pb.ListNodesRequest{})
		var actual string
		for _, node := range listed.GetNodes() {
			actual += map[[2]bool]string{{false, true}: "v", {false, false}: "v", {true, true}: "d", {true, false}: "D"}[[2]bool{node.ServesOnlyDevices, node.IsReachable}]
		}
		if actual != expected {
			return errors.Join(err, fmt.Errorf("%s lists %q, expected %q", asked.Name, actual, expected))
		}
		return nil
	})
}

func TestDeviceNodeIsListedAndStoresNothing(t *testing.T) {
	simulateDeviceNodes(t, func(f *nodeFixture) {
		for _, node := range f.nodes {
			f.requireListedNodes(node, "vvvdd")
		}
		status, err := newNodeAdmin(f.nodes[3]).GetStatus(f.Context(), &pb.GetStatusRequest{})
		f.requireNoError(err)
		if check := f.getNodesCheck(f.nodes[4]); len(status.NodeUrls) != 5 || status.DeviceCount != 5 || check.Detail != "3 nodes vote, and 2 only serve devices" {
			f.Errorf("the status has the URLs %v, %d devices and the check %v", status.NodeUrls, status.DeviceCount, check)
		}
		if metrics := f.readPage(f.nodes[3], "/metrics"); !strings.Contains(metrics, fmt.Sprintf("rollcall_node_serves_only_devices{node=%q} 1", f.nodes[4].identity.NodeAddress)) {
			f.Error("the metrics do not name the other node that only serves devices")
		}
		f.requireNoError(f.renameRoom(3, f.roomID, time.Second))
		f.requireMediaDuringRotations(2*time.Second, f.devices...)
		if count := f.nodes[3].CountWrites(); count != 0 {
			f.Errorf("the node has written to its store %d times", count)
		}
	})
}

func TestDeviceNodeComesAndGoesWithoutTheVoters(t *testing.T) {
	slow.SkipIfShort(t)
	simulateDeviceNodes(t, func(f *nodeFixture) {
		f.nodes[3].Terminate()
		f.requireListedNodes(f.nodes[1], "vvvd")
		f.nodes[4].CutPower()
		f.requireListedNodes(f.nodes[0], "vvvD")
		_, err := newNodeAdmin(f.nodes[0]).RemoveNode(f.Context(), &pb.RemoveNodeRequest{Address: f.nodes[4].identity.NodeAddress})
		if check := f.getNodesCheck(f.nodes[0]); err == nil || !strings.Contains(err.Error(), "needs no removal") || check.Level != pb.HealthLevel_HEALTH_LEVEL_WARNING {
			f.Errorf("the removal gave %v, and the check is %v", err, check)
		}
		// One voter's address is enough.
		f.nodes[3].identity.Config.Nodes.Addresses = []string{f.nodes[2].identity.NodeAddress}
		f.requireNoError(errors.Join(f.nodes[3].Start(), f.nodes[3].WaitUntilReady(time.Second)))
		f.waitUntil(5*time.Second, verifyDevices(f.devices...))
		f.requireMediaDuringRotations(2*time.Second, append(f.devices, f.joinNode(3, "returned"))...)
		f.requireSameMembership(f.devices...)
		time.Sleep(devicenode.ListingTimeout + time.Minute)
		f.requireListedNodes(f.nodes[0], "vvvd")
	})
}

// P8: the devices of a node that only serves devices notice nothing of a failover.
func TestDeviceNodeFollowsTheLeader(t *testing.T) {
	slow.SkipIfShort(t)
	simulateDeviceNodes(t, func(f *nodeFixture) {
		members := f.devices[3:]
		for range 3 {
			leader := f.nodes[f.findLeaderIndex()]
			f.requireNoError(leader.Pause())
			joiner := f.startDevice(deviceOptions{nodeIndex: 4, id: fmt.Sprint("joiner", time.Now().Unix())})
			f.requireThroughout(time.Second, verifyDevices(members...))
			f.waitUntil(time.Second, joiner.verifyResumed)
			f.requireMediaDuringRotations(4*time.Second, members...)
			f.requireNoError(errors.Join(leader.Resume(), leader.WaitUntilReady(5*time.Second)))
			time.Sleep(5 * time.Second)
		}
		f.requireSameMembership(members...)
	})
}

func TestDeviceNodeWithoutALeaderIsNotReadyAndLosesItsDevices(t *testing.T) {
	slow.SkipIfShort(t)
	simulateDeviceNodes(t, func(f *nodeFixture) {
		f.cutFromNodes(f.nodes[3])
		time.Sleep(4 * time.Second)
		if page := f.readPage(f.nodes[3], "/readyz"); !strings.Contains(page, "hears no leader") {
			f.Errorf("/readyz says %q", page)
		}
		f.waitUntil(4*time.Second, verifyDevices(f.devices...))
		f.requireMediaDuringRotations(limits.LeaseDelay, f.devices...)
		f.requireSameMembership(f.devices...)
		f.Network.HealAll()
		f.requireNoError(f.nodes[3].WaitUntilReady(3 * time.Second))
	})
}

func TestDeviceNodeFollowsTheDirectory(t *testing.T) {
	simulateDeviceNodes(t, func(f *nodeFixture) {
		key := config.GenerateSecrets().GetPublicKey()
		rotated, err := f.cluster.Directory.RotateKey(f.cluster.DirectoryAuthority, f.Servers[serverC].Name, key)
		f.requireNoError(err)
		_, err = newNodeAdmin(f.nodes[3]).PublishDirectory(f.Context(), &pb.PublishDirectoryRequest{Directory: rotated.Encode()})
		f.requireNoError(err)
		time.Sleep(time.Second)
		if metrics := f.readPage(f.nodes[4], "/metrics"); !strings.Contains(metrics, "rollcall_directory_version 2\n") {
			f.Error("the node lacks version 2 of the directory")
		}
	})
}

func TestDeviceNodeAtTheAddressOfAVoterIsRefused(t *testing.T) {
	simulateDeviceNodes(t, func(f *nodeFixture) {
		converted := f.nodes[2]
		converted.Terminate()
		settings := &converted.identity.Config.Nodes
		settings.ServesOnlyDevices, settings.Addresses = true, slices.Clone(settings.Addresses[:2])
		f.requireNoError(converted.Start())
		time.Sleep(time.Second)
		if page := f.readPage(converted, "/readyz"); !strings.Contains(page, "is the address of a voting node") {
			f.Errorf("/readyz says %q", page)
		}
		_, err := newNodeAdmin(f.nodes[0]).RemoveNode(f.Context(), &pb.RemoveNodeRequest{Address: settings.Address})
		f.requireNoError(errors.Join(err, converted.WaitUntilReady(2*time.Second)))
	})
}

func TestOneVoterTakesDeviceNodes(t *testing.T) {
	simulateScenarioFile(t, `{"seed": 1, "duration_s": 30, "servers": {"count": 2, "edge_counts": [2]}, "network": {"round_trip_ms": 40},
		"call_groups": [{"count": 1, "devices": 12, "servers": [0, 1], "phases": [{"at_s": 0, "action": "join", "over_s": 3}, {"at_s": 10, "action": "leave", "fraction": 0.3}]}],
		"faults": [{"at_s": 10, "kind": "pause", "servers": [0], "node": 2, "for_s": 8}]}`)
}

// A stream that went through the leader, during a cut or while its target was starting, must not stay there.
func TestDeviceNodeReturnsToDirectPaths(t *testing.T) {
	simulateDeviceNodes(t, func(f *nodeFixture) {
		for _, voter := range f.nodes[1:3] {
			f.Network.Cut(f.nodes[3].Name, voter.Name)
		}
		time.Sleep(10 * time.Second)
		f.requireMediaDuringRotations(2*time.Second, f.devices...)
		f.Network.HealAll()
		time.Sleep(4 * time.Second)
		f.requireNoError(f.nodes[0].Pause())
		joiner := f.startDevice(deviceOptions{nodeIndex: 3, id: "joiner"})
		f.waitUntil(1200*time.Millisecond, joiner.verifyResumed)
	})
}
