package test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/bench/cluster"
	"github.com/rollcall/rollcall/internal/config"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// copyOperator follows step 1 of docs/operator-guide.md. The copy has its own ports, because it shares the machine.
func copyOperator(o *operator) *operator {
	copied := *o
	copied.shell = shell{t: o.t, directory: o.t.TempDir(), executable: o.executable}
	for _, name := range []string{"rollcall.toml", "rollcall.key", "directory.toml", "certificate.pem", "certificate.key"} {
		requireSuccess(o.t, os.WriteFile(copied.resolvePath(name), []byte(readFile(o.t, o.resolvePath(name))), 0o600))
	}
	deviceAddress := "127.0.0.1:" + reservePort(o.t)
	copied.url = "https://" + deviceAddress
	copied.editConfig(func(c *config.Config) {
		c.Devices.ListenAddress, c.Federation.ListenAddress = deviceAddress, "127.0.0.1:"+reservePort(o.t)
	})
	copied.process = &cluster.Process{
		Name: copied.url, Command: []string{o.process.Command[0], "serve", "--config", copied.resolvePath("rollcall.toml")},
		LogPath: copied.resolvePath("server.log"), ReadyURL: copied.url + "/readyz", HTTPClient: o.process.HTTPClient,
	}
	superviseProcess(o.t, copied.process)
	return &copied
}

func (o *operator) editConfig(edit func(*config.Config)) {
	loaded, err := config.Load(o.resolvePath("rollcall.toml"))
	requireSuccess(o.t, err)
	edit(&loaded)
	requireSuccess(o.t, config.Write(o.resolvePath("rollcall.toml"), loaded))
}

func TestServerGrowsToThreeNodesAndBackDuringACall(t *testing.T) {
	t.Parallel()
	runNodeRecipes(t, executable)
}

func TestStoreOfPreviousReleaseBecomesFirstOfThreeNodes(t *testing.T) {
	t.Parallel()
	runNodeRecipes(t, buildPreviousRelease(t))
}

func growToThreeNodes(t *testing.T, first *operator) ([]*operator, []string) {
	nodes := []*operator{first, copyOperator(first), copyOperator(first)}
	addresses := []string{"127.0.0.1:" + reservePort(t), "127.0.0.1:" + reservePort(t), "127.0.0.1:" + reservePort(t)}
	for index, node := range nodes {
		node.editConfig(func(c *config.Config) {
			c.Nodes = config.Nodes{Address: addresses[index], Addresses: addresses, DeviceURL: node.url}
		})
	}
	requireSuccess(t, nodes[1].process.Start())
	requireSuccess(t, nodes[2].process.Start())
	first.restartServer()
	return nodes, addresses
}

func TestTwoNodesRestartAfterTheThirdIsRemoved(t *testing.T) {
	t.Parallel()
	first, _ := startTwoOperators(t, executable)
	roomID := first.runCommand("room", "create", "Before the removal", "--as", "alice")
	nodes, addresses := growToThreeNodes(t, first)
	first.waitForOutput("3 nodes vote", "status")
	nodes[2].process.Kill()
	first.waitForOutput(addresses[2]+" follower false", "node", "list")
	first.runCommand("node", "remove", addresses[2])
	for _, node := range nodes[:2] {
		node.editConfig(func(c *config.Config) { c.Nodes.Addresses = addresses[:2] })
		node.restartServer()
		node.waitForOutput("Before the removal", "room", "show", roomID, "--as", "alice")
	}
	first.waitForOutput("cannot afford to lose another node", "status")

	t.Log("One of the two disks is lost.")
	first.process.Kill()
	nodes[1].process.Kill()
	first.runCommand("node", "detach")
	requireSuccess(t, os.RemoveAll(nodes[1].resolvePath("data")))
	requireSuccess(t, nodes[1].process.Start())
	first.restartServer()

	t.Log("A third node is added.")
	requireSuccess(t, os.RemoveAll(nodes[2].resolvePath("data")))
	nodes[2].restartServer()
	first.waitForOutput("3 nodes vote", "status")
	nodes[2].waitForOutput("Before the removal", "room", "show", roomID, "--as", "alice")
}

func runNodeRecipes(t *testing.T, firstExecutable string) {
	first, south := startTwoOperators(t, firstExecutable)
	roomID := first.runCommand("room", "create", "Council", "--public", "--as", "alice")
	first.runCommand("room", "ban", roomID, "@mallory:north.test", "--as", "alice")
	// No other server has this room, and a mirror is not asked for it.
	privateRoomID := first.runCommand("room", "create", "Before the nodes", "--as", "alice")
	call := startMonitoredCall(t, roomID)
	first.addMember(call, "alice")
	south.addMember(call, "bob")

	t.Log("The server grows to three nodes.")
	first.executable, first.process.Command[0] = executable, executable
	nodes, addresses := growToThreeNodes(t, first)
	for index, node := range nodes {
		node.waitUntilReady()
		node.addMember(call, fmt.Sprint("visitor", index))
	}
	nodes[2].waitForOutput(addresses[0]+" leader true", "status")

	t.Log("The first node's disk is lost. The others have its data, and the commands fail over.")
	first.process.Kill()
	requireSuccess(t, os.RemoveAll(first.resolvePath("data")))
	urls := strings.Join([]string{first.url, nodes[1].url, nodes[2].url}, ",")
	first.waitForOutput("Before the nodes", "room", "show", privateRoomID, "--as", "alice", "--server", urls, "--ca-file", "certificate.pem")
	nodes[1].expectFailure("banned", "room", "join", roomID, "--as", "mallory")
	nodes[1].expectFailure("stop it first", "node", "remove", addresses[2])
	nodes[1].waitForOutput(addresses[0]+" follower false", "node", "list")
	nodes[1].runCommand("node", "remove", addresses[0])
	requireSuccess(t, first.process.Start())
	first.waitUntilReady()

	t.Log("A rolling restart.")
	for _, node := range nodes {
		node.restartServer()
		call.monitorFor(500 * time.Millisecond)
	}
	south.addMember(call, "carol")

	t.Log("The server goes back to one node.")
	first.waitForOutput("3 nodes vote", "status")
	requireSuccess(t, nodes[2].process.Stop())
	first.waitForOutput("Removed", "node", "remove", addresses[2])
	leaderIndex := findLeaderIndex(t, first, addresses[:2])
	leader := nodes[leaderIndex]
	requireSuccess(t, nodes[1-leaderIndex].process.Stop())
	requireSuccess(t, leader.process.Stop())
	leader.editConfig(func(c *config.Config) { c.Nodes = config.Nodes{} })
	leader.expectFailure("rollcall node detach", "serve")
	nodes[2].expectFailure("writes that no mirror has", "node", "detach")
	leader.runCommand("node", "detach")
	leader.restartServer()
	leader.waitForOutput("Before the nodes", "room", "show", privateRoomID, "--as", "alice")
	leader.addMember(call, "dave")
}

// findLeaderIndex returns the index in addresses of the node that asked lists as the leader.
func findLeaderIndex(t *testing.T, asked *operator, addresses []string) int {
	listed := strings.Join(strings.Fields(asked.runCommand("node", "list")), " ")
	index := slices.IndexFunc(addresses, func(address string) bool { return strings.Contains(listed, address+" leader") })
	if index < 0 {
		t.Fatalf("node list shows no leader: %s", listed)
	}
	return index
}

// startThreeNodes grows first's server, and returns its nodes by role.
func startThreeNodes(t *testing.T, first *operator) (leader *operator, followers []*operator) {
	nodes, addresses := growToThreeNodes(t, first)
	first.waitForOutput("3 nodes vote", "status")
	for _, node := range nodes {
		node.waitUntilReady()
	}
	index := findLeaderIndex(t, first, addresses)
	return nodes[index], slices.Concat(nodes[:index], nodes[index+1:])
}

func startThreeNodesWithoutPeers(t *testing.T) (leader *operator, followers []*operator) {
	authority := shell{t: t, directory: t.TempDir(), executable: executable}
	first := newOperator(t, "north.test", authority, authority.runCommand("directory", "create"))
	first.startNewServer()
	first.waitUntilReady()
	return startThreeNodes(t, first)
}

func TestServerWithoutPeersRefusesToDetachAFormerLeader(t *testing.T) {
	t.Parallel()
	leader, _ := startThreeNodesWithoutPeers(t)
	requireSuccess(t, leader.process.Stop())
	leader.expectFailure("writes that no mirror has", "node", "detach")
	leader.runCommand("node", "detach", "--accept-loss")
}

func TestServerWithoutPeersDetachesItsLastLeaderButNoKilledFollower(t *testing.T) {
	t.Parallel()
	leader, followers := startThreeNodesWithoutPeers(t)
	leader.runCommand("user", "suspend", "@oscar:north.test")
	followers[0].process.Kill()
	leader.runCommand("user", "suspend", "@mallory:north.test")
	leader.waitForOutput("Removed", "node", "remove", followers[0].readNodeAddress())
	requireSuccess(t, followers[1].process.Stop())
	requireSuccess(t, leader.process.Stop())
	followers[0].expectFailure("writes that no mirror has", "node", "detach")
	leader.runCommand("node", "detach")
	leader.editConfig(func(c *config.Config) { c.Nodes = config.Nodes{} })
	leader.restartServer()
	leader.waitForOutput("@mallory:north.test", "user", "suspensions")
}

func (o *operator) readNodeAddress() string {
	loaded, err := config.Load(o.resolvePath("rollcall.toml"))
	requireSuccess(o.t, err)
	return loaded.Nodes.Address
}

func TestDetachRefusesANodeThatMissedAMirrorOutage(t *testing.T) {
	t.Parallel()
	first, south := startTwoOperators(t, executable)
	leader, followers := startThreeNodes(t, first)
	survivor := followers[0]
	leader.runCommand("user", "suspend", "@oscar:north.test")
	requireSuccess(t, survivor.process.Stop())
	requireSuccess(t, south.process.Stop())
	leader.runCommand("user", "suspend", "@mallory:north.test")
	leader.process.Kill()
	followers[1].process.Kill()
	requireSuccess(t, south.process.Start())
	survivor.expectFailure("--accept-loss", "node", "detach")
}

// P4: only the mirror has the ban once the other two disks are lost.
func TestDetachedSurvivorWaitsForItsMirrorAndEnforcesAMissedBan(t *testing.T) {
	t.Parallel()
	first, south := startTwoOperators(t, executable)
	leader, followers := startThreeNodes(t, first)
	survivor, lostNodes := followers[0], []*operator{leader, followers[1]}
	// No other server has this room, so it is restored only from the mirror's log.
	roomID := leader.runCommand("room", "create", "--public", "--as", "alice")
	leader.runCommand("room", "join", roomID, "--as", "mallory")
	requireSuccess(t, survivor.process.Stop())
	services, err := client.NewServices(client.Options{
		ServerURL: leader.url, Token: client.NewStaticToken(leader.runCommand("token", "alice")), TLSConfig: leader.tlsConfig,
	})
	requireSuccess(t, err)
	defer services.Close()
	leader.waitForOutput("south.test true 0", "status")
	ban, err := services.Rooms.BanUser(newStepContext(t), &pb.BanUserRequest{RoomId: roomID, UserId: "@mallory:north.test"})
	requireSuccess(t, err)
	if !ban.Receipt.IsMirrored {
		t.Fatal("the receipt of the ban has is_mirrored false, expected true")
	}
	for _, node := range lostNodes {
		node.process.Kill()
		requireSuccess(t, os.RemoveAll(node.resolvePath("data")))
	}
	south.process.Kill()
	survivor.expectFailure("--accept-loss", "node", "detach")
	survivor.runCommand("node", "detach", "--accept-loss")
	for _, node := range append(lostNodes, survivor) {
		requireSuccess(t, node.process.Start())
	}
	ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
	defer cancel()
	if survivor.process.WaitUntilReady(ctx) == nil {
		t.Fatal("the survivor is ready while its mirror is down")
	}

	south.restartServer()
	survivor.waitUntilReady()
	survivor.addMember(startMonitoredCall(t, roomID), "alice")
	mallory, err := client.New(client.Options{
		ServerURL: survivor.url, Token: client.NewStaticToken(survivor.runCommand("token", "mallory")), DeviceID: "laptop", TLSConfig: survivor.tlsConfig,
	})
	requireSuccess(t, err)
	call, err := mallory.Join(newStepContext(t), roomID, client.JoinOptions{})
	if err == nil {
		call.Close()
		t.Fatal("the banned user has joined the call")
	}
	requireSuccess(t, checkContains(err.Error(), "banned"))
}

// addDeviceNode follows docs/operator-guide.md, with the present release.
func addDeviceNode(t *testing.T, voter *operator) *operator {
	added := copyOperator(voter)
	added.executable, added.process.Command[0] = executable, executable
	added.editConfig(func(c *config.Config) {
		c.DataDirectory, c.Federation.DirectoryFile = added.resolvePath("data"), added.resolvePath("directory.toml")
		c.Nodes.Address, c.Nodes.DeviceURL, c.Nodes.ServesOnlyDevices = "127.0.0.1:"+reservePort(t), added.url, true
	})
	added.runCommand("config", "check")
	requireSuccess(t, added.process.Start())
	return added
}

func TestDeviceNodeIsAddedAndRemovedDuringACall(t *testing.T) {
	t.Parallel()
	first, south := startTwoOperators(t, executable)
	leader, followers := startThreeNodes(t, first)
	call := startMonitoredCall(t, leader.runCommand("room", "create", "--public", "--as", "alice"))
	south.addMember(call, "bob")

	added := addDeviceNode(t, leader)
	added.waitUntilReady()
	added.addMember(call, "alice")
	followers[0].waitForOutput(added.readNodeAddress()+" devices true", "node", "list")
	added.waitForOutput("3 nodes vote, and 1 only serve devices", "doctor")

	leader.process.Kill()
	added.addMember(call, "carol")
	requireSuccess(t, added.process.Stop())
	call.monitorFor(time.Second)
	leader.restartServer()
	leader.waitForOutput("3 nodes vote ", "status")
	if _, err := os.Stat(added.resolvePath("data/LOCK")); !os.IsNotExist(err) {
		t.Errorf("the node has a store: %v", err)
	}
}

func TestDeviceNodeNamesALeaderOfRelease03(t *testing.T) {
	t.Parallel()
	first, _ := startTwoOperators(t, buildRelease(t, release03))
	leader, _ := startThreeNodes(t, first)
	added := addDeviceNode(t, leader)
	waitUntil(t, convergenceLimit, func() error {
		_, err := added.tryCommand("status")
		if err == nil {
			t.Fatal("the node is ready")
		}
		return checkContains(err.Error(), "node "+leader.readNodeAddress()+" runs release 0.3")
	})
}

func TestDeviceNodeServesUnderALeaderOfThePreviousRelease(t *testing.T) {
	t.Parallel()
	u := startNodeUpgrade(t, 1)
	added := addDeviceNode(t, u.nodes[0])
	added.waitUntilReady()
	u.requireService(added)
	for _, upgraded := range u.nodes {
		upgraded.installRelease(executable)
	}
	added.waitUntilReady()
	u.requireService(added)
}

// P1, P4: the followers commit a suspension in a later term, and return as copies from the term of the paused leader.
func TestPausedLeaderOfCopiesWaitsForItsMirrors(t *testing.T) {
	t.Parallel()
	options := make([]cluster.ServerOptions, 2)
	options[0].OtherNodes = make([]cluster.NodeOptions, 2)
	servers := launchWithOptions(t, cluster.Options{Servers: options}).Servers
	skipWithoutBirthTimes(t, servers[0])
	mirror := servers[1]
	waitForMirror(t, servers[0], mirror)
	paused, err := servers[0].FindLeader(newStepContext(t))
	requireSuccess(t, err)
	followers := slices.DeleteFunc(slices.Clone(servers[0].Nodes), func(node *cluster.Server) bool { return node == paused })
	requireSuccess(t, paused.Pause())
	restartFollowers := func(change func(data string) error) {
		for _, node := range followers {
			node.Kill()
		}
		for _, node := range followers {
			requireSuccess(t, errors.Join(change(node.Config.DataDirectory), node.Start()))
		}
	}
	restartFollowers(copyData)
	requireSuccess(t, followers[0].WaitUntilReady(newStepContext(t)))
	newServerShell(t, followers[0]).waitForSuccess("user", "suspend", paused.FormatUserID("suspended"))
	waitForMirror(t, followers[0], mirror)
	mirror.Kill()
	restartFollowers(replaceWithCopy)
	time.Sleep(2 * time.Second) // The copies listen, and are still waiting for the third node.
	requireSuccess(t, paused.Resume())

	operator := newServerShell(t, paused)
	waitUntil(t, stepTimeout, func() error {
		if _, err := operator.tryCommand("room", "create", "--as", "suspended"); err == nil {
			t.Fatal("the suspended user has created a room")
		}
		_, err := operator.tryCommand("status")
		return checkContains(fmt.Sprint(err), "accept-loss "+mirror.Name)
	})
	requireSuccess(t, mirror.Start())
	requireSuccess(t, paused.WaitUntilReady(newStepContext(t)))
	operator.expectFailure("suspended", "room", "create", "--as", "suspended")
}

func (o *operator) newClientOptions(user string) client.Options {
	return client.Options{ServerURL: o.url, Token: client.NewStaticToken(o.runCommand("token", user)), DeviceID: "laptop", TLSConfig: o.tlsConfig}
}

// killLeaderWithUncommittedBan returns the dead leader of three dead nodes, whose log alone has a ban of mallory in roomID.
// A leader commits one batch at a time, so a periodic one can keep the ban out of its log. The setup then starts again.
func killLeaderWithUncommittedBan(t *testing.T) (leader *operator, roomID, otherRoomID string) {
	const maxAttemptCount, reason = 8, "a text that only the ban contains"
	if runtime.GOOS != "linux" {
		t.Skip("needs /proc")
	}
	for range maxAttemptCount {
		leader, followers := startThreeNodesWithoutPeers(t)
		roomID, otherRoomID := leader.runCommand("room", "create", "--public", "--as", "alice"), leader.runCommand("room", "create", "--public", "--as", "alice")
		leader.runCommand("room", "join", roomID, "--as", "mallory")
		services, err := client.NewServices(leader.newClientOptions("alice"))
		requireSuccess(t, err)
		_, err = services.Rooms.SetRoomName(newStepContext(t), &pb.SetRoomNameRequest{RoomId: roomID, Name: "Council"}) // It opens the connection, and fetches the write epoch.
		requireSuccess(t, errors.Join(err, followers[0].process.Pause(), followers[1].process.Pause()))
		for _, follower := range followers { // The signal stops a process only once one of its threads has handled it.
			waitUntil(t, convergenceLimit, func() error {
				return checkContains(readFile(t, fmt.Sprintf("/proc/%d/status", follower.process.GetPID())), "T (stopped)")
			})
		}
		ctx, cancel := context.WithTimeout(t.Context(), 700*time.Millisecond)
		_, err = services.Rooms.BanUser(ctx, &pb.BanUserRequest{RoomId: roomID, UserId: "@mallory:north.test", Reason: reason})
		cancel()
		services.Close()
		if err == nil {
			t.Fatal("the ban is acknowledged without a majority")
		}
		for _, node := range append(followers, leader) {
			node.process.Kill()
		}
		isLogged := false
		walkFiles(t, leader.resolvePath("data"), func(_ string, content []byte) { isLogged = isLogged || bytes.Contains(content, []byte(reason)) })
		if isLogged {
			return leader, roomID, otherRoomID
		}
	}
	t.Fatalf("no file of the leader has the ban after %d attempts", maxAttemptCount)
	return nil, "", ""
}

func TestFailedBanOfADetachedLeaderWaitsForTheOperator(t *testing.T) {
	t.Parallel()
	for _, action := range []string{"apply", "discard"} {
		t.Run(action, func(t *testing.T) {
			t.Parallel()
			leader, roomID, otherRoomID := killLeaderWithUncommittedBan(t)
			leader.runCommand("node", "detach", "--accept-loss")
			leader.editConfig(func(c *config.Config) { c.Nodes = config.Nodes{} })
			leader.restartServer()

			leader.expectFailure("the check quarantine failed", "status")
			output, _ := leader.tryCommand("doctor")
			requireSuccess(t, checkContains(output, "rollcall quarantine apply"))
			requireSuccess(t, checkContains(leader.runCommand("quarantine", "list"), "@mallory:north.test"))
			leader.runCommand("room", "join", otherRoomID, "--as", "mallory")
			mallory, err := client.New(leader.newClientOptions("mallory"))
			requireSuccess(t, err)
			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
			defer cancel()
			if call, err := mallory.Join(ctx, roomID, client.JoinOptions{}); err == nil {
				call.Close()
				t.Fatal("the target of the quarantined ban has joined the call")
			}

			leader.runCommand("quarantine", action)
			leader.waitForOutput("quarantine ok", "status")
			if action == "apply" {
				leader.expectFailure("banned", "room", "join", roomID, "--as", "mallory")
			} else {
				leader.addMember(startMonitoredCall(t, roomID), "mallory")
			}
		})
	}
}
