package test

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/bench/cluster"
)

// startHAProxy runs deploy/haproxy.cfg in front of the nodes of server, and returns its URL and its federation address.
func startHAProxy(t *testing.T, federation *cluster.Federation, server *cluster.Server) (url, federationAddress string) {
	t.Helper()
	haproxy, err := exec.LookPath("haproxy")
	if err != nil {
		t.Skip("needs haproxy")
	}
	files, address, federationAddress := shell{t: t, directory: t.TempDir()}, "127.0.0.1:"+reservePort(t), "127.0.0.1:"+reservePort(t)
	replacements := []string{"bind :8443", "bind " + address, "bind :8448", "bind " + federationAddress}
	for index, node := range server.Nodes {
		host := fmt.Sprint("10.0.0.", index+1)
		replacements = append(replacements, host+":8443", node.DeviceAddress, host+":8448", node.Config.Federation.ListenAddress)
	}
	recipe := strings.NewReplacer(replacements...).Replace(readFile(t, "../deploy/haproxy.cfg"))
	requireSuccess(t, os.WriteFile(files.resolvePath("haproxy.cfg"), []byte(recipe), 0o600))
	process := &cluster.Process{
		Name: "haproxy", Command: []string{haproxy, "-db", "-n", "200", "-f", files.resolvePath("haproxy.cfg")},
		LogPath: files.resolvePath("haproxy.log"), ReadyURL: "https://" + address + "/readyz", HTTPClient: federation.HTTPClient,
	}
	superviseProcess(t, process)
	requireSuccess(t, process.Start())
	requireSuccess(t, process.WaitUntilReady(newStepContext(t)))
	return "https://" + address, federationAddress
}

func countConnections(t *testing.T, node *cluster.Server) (count int) {
	t.Helper()
	_, exposition := fetchMetrics(t, node, node.Secrets.AdminToken)
	_, value, _ := strings.Cut(exposition, "\nrollcall_gateway_connections ")
	_, err := fmt.Sscan(value, &count)
	requireSuccess(t, err)
	return count
}

// P8. The devices and the peer know only the load balancer, and each node has one of three members and of three joiners.
func TestHAProxyRecipeLeavesAHungNode(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"leader", "follower", "busiest node"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			federation := launchWithOptions(t, cluster.Options{Servers: []cluster.ServerOptions{{OtherNodes: make([]cluster.NodeOptions, 2)}, {}}})
			server, peer := federation.Servers[0], federation.Servers[1]
			url, federationAddress := startHAProxy(t, federation, server)
			peer.Config.Federation.AddressOverrides = map[string]string{server.Name: federationAddress}
			for _, restarted := range append(slices.Clone(server.Nodes), peer) {
				restarted.Config.Nodes.DeviceURL = ""
				requireSuccess(t, restarted.WriteConfig())
				restarted.Kill()
				requireSuccess(t, restarted.Start())
				requireSuccess(t, restarted.WaitUntilReady(newStepContext(t)))
			}
			time.Sleep(5 * time.Second) // Each node passes its checks, also at the default interval.
			newBalancedDevice := func(user string) *client.Client {
				token, err := server.IssueToken(user)
				requireSuccess(t, err)
				device, err := client.New(client.Options{ServerURL: url, Token: client.NewStaticToken(token), DeviceID: "laptop", TLSConfig: federation.NewTLSConfig()})
				requireSuccess(t, err)
				return device
			}
			call := startMonitoredCall(t, newServerShell(t, server).runCommand("room", "create", "--public", "--as", "alice"))
			call.addDevice(peer, "bob", "laptop")
			for index := range server.Nodes {
				call.addMember(newBalancedDevice(fmt.Sprint("member", index)), fmt.Sprint("member", index))
			}
			leader, err := server.FindLeader(newStepContext(t))
			requireSuccess(t, err)
			hung := server.Nodes[slices.IndexFunc(server.Nodes, func(node *cluster.Server) bool { return (node == leader) == (name == "leader") })]
			if name == "busiest node" { // With affinity, that one gets every dial.
				hung = slices.MaxFunc(server.Nodes, func(a, b *cluster.Server) int { return countConnections(t, a) - countConnections(t, b) })
			}

			requireSuccess(t, hung.Pause())
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
			defer cancel()
			var joiners []*client.Call
			for index := range server.Nodes {
				joiner, err := newBalancedDevice(fmt.Sprint("joiner", index)).StartJoin(call.roomID, client.JoinOptions{})
				requireSuccess(t, err)
				t.Cleanup(joiner.Close)
				joiners = append(joiners, joiner)
			}
			for _, joiner := range joiners {
				_, err := joiner.WaitJoined(ctx)
				requireSuccess(t, err)
			}
			call.monitorFor(15 * time.Second)
		})
	}
}
