package simulation

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/config"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/node/devicenode"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
	"github.com/rollcall/rollcall/test/slow"
)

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
