package test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/config"
	"github.com/rollcall/rollcall/internal/node"
	"github.com/rollcall/rollcall/internal/store"
)

// The commits of the releases whose stores must open. A rolling upgrade must work from the last.
const release01, release02, release03 = "e65c586", "f104dce", "5db3917"

// buildMutex guards the releases in buildDirectory.
var buildMutex sync.Mutex

func buildPreviousRelease(t *testing.T) string {
	t.Helper()
	return buildRelease(t, release03)
}

// buildRelease returns the executable of commit, and builds it once for all tests.
func buildRelease(t *testing.T, commit string) string {
	t.Helper()
	if os.Getenv("ROLLCALL_TEST_EXTERNAL_MODULE") == "" {
		t.Skip("needs git and the Go module proxy; set ROLLCALL_TEST_EXTERNAL_MODULE=1")
	}
	buildMutex.Lock()
	defer buildMutex.Unlock()
	built := filepath.Join(buildDirectory, "rollcall-"+commit)
	if _, err := os.Stat(built); err != nil {
		source := t.TempDir()
		runTool(t, "..", nil, "git", "archive", "--output", filepath.Join(source, "source.tar"), commit)
		runTool(t, source, nil, "tar", "--extract", "--file", "source.tar")
		runTool(t, source, nil, "go", "build", "-buildvcs=false", "-o", built, "./cmd/rollcall")
	}
	return built
}

func TestPeerOfRelease02IsRefusedByName(t *testing.T) {
	t.Parallel()
	const refusal = `server "south.test" runs a release before 0.3`
	f := startOldFederation(t, buildRelease(t, release02))
	north, south := f.north, f.south
	north.process.Kill()
	north.executable, north.process.Command[0] = executable, executable

	t.Log("The first start converts nothing beside that peer.")
	north.expectFailure(refusal, "serve")
	north.requireFormat(3)

	t.Log("A peer that was down then is refused when it returns.")
	south.process.Kill()
	f.startWithoutMirror()
	requireSuccess(t, south.process.Start())
	north.waitForOutput(refusal, "status")
	output, err := north.tryCommand("doctor", "south.test")
	if err == nil || checkContains(output+err.Error(), refusal) != nil {
		t.Errorf("doctor printed %q and returned %v, expected a failure with the refusal", output, err)
	}
	requireSuccess(t, checkContains(readFile(t, north.process.LogPath), "refusing the links of a server"))

	t.Log("Its upgrade to release 0.3 ends that.")
	south.process.Kill()
	south.process.Command[0] = buildPreviousRelease(t)
	requireSuccess(t, south.process.Start())
	north.waitForOutput("south.test true 0", "status")
	north.waitForSuccess("doctor", "south.test")
}

// Release 0.3 drops an unknown field of a request, and would report success for the rest.
func TestPreviousReleaseIsNamedInsteadOfDroppingAField(t *testing.T) {
	t.Parallel()
	north, _ := startTwoOperators(t, buildPreviousRelease(t))
	roomID := north.runCommand("room", "create", "Stored", "--as", "alice")
	current := shell{t: t, directory: north.directory}

	current.expectFailure("room_version needs a later server than release 0.3", "room", "create", "Hall", "--room-version", "4", "--as", "alice")
	current.expectFailure("closes_call needs a later server than release 0.3", "room", "end", roomID, "--close", "--as", "alice")
	current.expectFailure("SetRoomSetting, as release 0.3 does", "room", "set", roomID, "send_level", "50", "--as", "alice")
	current.expectFailure("DiagnoseCall, as release 0.3 does", "call", "inspect", roomID)
	if rooms := north.runCommand("rooms"); strings.Contains(rooms, "Hall") {
		t.Errorf("a refused request has created a room:\n%s", rooms)
	}

	current.runCommand("room", "create", "Meeting", "--room-version", "3", "--as", "alice")
	current.runCommand("room", "end", roomID, "--as", "alice")
}

// nodeUpgrade is three nodes of the previous release with a call and a ban. The first of nodes leads.
type nodeUpgrade struct {
	t      *testing.T
	nodes  []*operator
	roomID string
	call   *monitoredCall
}

// startNodeUpgrade puts the first member on the node at memberIndex, and the second on another server.
func startNodeUpgrade(t *testing.T, memberIndex int) *nodeUpgrade {
	first, south := startTwoOperators(t, buildPreviousRelease(t))
	leader, followers := startThreeNodes(t, first)
	u := &nodeUpgrade{t: t, nodes: append([]*operator{leader}, followers...), roomID: first.runCommand("room", "create", "--public", "--as", "alice")}
	first.runCommand("room", "ban", u.roomID, "@mallory:north.test", "--as", "alice")
	u.call = startMonitoredCall(t, u.roomID)
	u.nodes[memberIndex].addMember(u.call, "alice")
	south.addMember(u.call, "bob")
	return u
}

func (o *operator) installCurrentRelease() {
	o.executable, o.process.Command[0] = executable, executable
}

// requireService requires that a member joins through serving, and that the ban holds there.
func (u *nodeUpgrade) requireService(serving *operator) {
	u.t.Helper()
	serving.addMember(u.call, fmt.Sprint("visitor", len(u.call.settled)))
	serving.expectFailure("banned", "room", "join", u.roomID, "--as", "mallory")
}

// readStoreFormat needs a stopped node.
func (o *operator) readStoreFormat() int {
	loaded, err := config.Load(o.resolvePath("rollcall.toml"))
	requireSuccess(o.t, err)
	opened, err := store.Open(store.Options{Directory: loaded.DataDirectory})
	requireSuccess(o.t, err)
	defer opened.Close()
	version, err := opened.ReadFormatVersion()
	requireSuccess(o.t, err)
	return version
}

func TestThreeNodesAreUpgradedInAnyOrderDuringACall(t *testing.T) {
	t.Parallel()
	// Each element says whether the next node is the present leader.
	for name, picksLeader := range map[string][]bool{"leader first": {true, true}, "leader second": {false, true}, "leader last": {false, false}, "leader, then follower": {true, false}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			u := startNodeUpgrade(t, 0)
			for remaining := slices.Clone(u.nodes); len(remaining) > 0; {
				var addresses []string
				for _, old := range remaining {
					addresses = append(addresses, old.readNodeAddress())
				}
				index := findLeaderIndex(t, remaining[0], addresses) // A node of the previous release leads until the last one stops.
				if len(remaining) > 1 && !picksLeader[len(u.nodes)-len(remaining)] {
					index = (index + 1) % len(remaining)
				}
				upgraded := remaining[index]
				remaining = slices.Delete(remaining, index, index+1)
				requireSuccess(t, upgraded.process.Stop())
				if version := upgraded.readStoreFormat(); version >= store.FormatVersion {
					t.Fatalf("a node of the previous release has stored format %d", version)
				}
				upgraded.installCurrentRelease()
				upgraded.restartServer()
				u.requireService(upgraded)
			}
			u.nodes[0].waitForOutput("3 nodes vote", "status")
			requireSuccess(t, u.nodes[0].process.Stop())
			if version := u.nodes[0].readStoreFormat(); version != store.FormatVersion {
				t.Errorf("the format is %d after the upgrade, expected %d", version, store.FormatVersion)
			}
			u.call.monitorFor(time.Second)
		})
	}
}

func TestNodeThatMissedTheUpgradeIsRefusedByName(t *testing.T) {
	t.Parallel()
	u := startNodeUpgrade(t, 1)
	old, upgraded := u.nodes[0], u.nodes[1:]
	for _, follower := range upgraded {
		follower.installCurrentRelease()
		follower.restartServer()
	}
	requireSuccess(t, old.process.Stop())
	u.requireService(upgraded[0])

	t.Log("The node returns with the previous release. It stores nothing, and is not elected.")
	requireSuccess(t, old.process.Start())
	waitUntil(t, convergenceLimit, func() error {
		_, err := upgraded[0].tryCommand("status")
		return checkContains(fmt.Sprint(err), old.readNodeAddress()+": "+node.OutdatedProblem)
	})
	waitUntil(t, convergenceLimit, func() error {
		_, err := old.tryCommand("status")
		return checkContains(fmt.Sprint(err), node.OutdatedProblem)
	})
	u.requireService(upgraded[1])
	upgraded[findLeaderIndex(t, upgraded[0], []string{upgraded[0].readNodeAddress(), upgraded[1].readNodeAddress()})].restartServer()
	requireSuccess(t, old.process.Stop())
	if version := old.readStoreFormat(); version >= store.FormatVersion || strings.Contains(readFile(t, old.process.LogPath)[u.findLastStart(old):], "this node leads") {
		t.Errorf("the node of the previous release has stored format %d, or has led", version)
	}
	old.installCurrentRelease()
	old.restartServer()
	u.requireService(old)
}

func (*nodeUpgrade) findLastStart(o *operator) int {
	return strings.LastIndex(readFile(o.t, o.process.LogPath), "starting")
}

// P8: the only upgraded node has the longest log, so it is elected, and passes the log and the leadership on.
func TestLossOfTheLeaderDuringAnUpgradeKeepsTheServerUp(t *testing.T) {
	t.Parallel()
	u := startNodeUpgrade(t, 1)
	leader, upgraded, old := u.nodes[0], u.nodes[1], u.nodes[2]
	upgraded.installCurrentRelease()
	upgraded.restartServer()
	requireSuccess(t, old.process.Pause())
	// The leader closes its stream to the silent node after 1 s, so that node lacks the second entry.
	leader.runCommand("user", "suspend", "@oscar:north.test")
	time.Sleep(1500 * time.Millisecond)
	leader.runCommand("user", "suspend", "@trudy:north.test")
	leader.process.Kill()
	requireSuccess(t, old.process.Resume())
	old.waitForOutput(old.readNodeAddress()+" leader", "node", "list")
	old.waitForOutput("@trudy:north.test", "user", "suspensions")
	u.requireService(upgraded)
}

func (o *operator) installThisRelease() {
	o.t.Helper()
	o.executable, o.process.Command[0] = executable, executable
	o.restartServer()
}

func (o *operator) expectRefusedCall(roomID, user, expectedCause string) {
	o.t.Helper()
	device, err := client.New(client.Options{ServerURL: o.url, Token: client.NewStaticToken(o.runCommand("token", user)), DeviceID: "phone", TLSConfig: o.tlsConfig})
	requireSuccess(o.t, err)
	if _, err := device.Join(newStepContext(o.t), roomID, client.JoinOptions{}); err == nil || !strings.Contains(err.Error(), expectedCause) {
		o.t.Fatalf("the join of %s returned %v, expected an error with %q", user, err, expectedCause)
	}
}

func TestFederationMovesToRoomVersion4BesideThePreviousRelease(t *testing.T) {
	t.Parallel()
	north, south := startTwoOperators(t, buildPreviousRelease(t))
	north.installThisRelease()
	authority := shell{t: t, directory: north.authority.directory}

	t.Log("A room of version 3 is the default, and works on both releases.")
	sharedRoomID := north.runCommand("room", "create", "--public", "--as", "alice")
	north.waitForOutput("room version 3", "room", "show", sharedRoomID, "--as", "alice")
	call := startMonitoredCall(t, sharedRoomID)
	north.addMember(call, "alice")
	south.addMember(call, "bob")
	north.expectFailure("needs room version 4", "room", "set", sharedRoomID, "invite_level", "0", "--as", "alice")
	north.expectFailure("minimum room version is 3", "room", "upgrade", sharedRoomID, "--as", "alice")

	t.Log("A room of version 4 refuses the previous release by name, and its link stays up.")
	const refusal = "has version 4, which server south.test does not support"
	linkFailureCount := strings.Count(readFile(t, south.process.LogPath), "federation link is down")
	hallID := north.runCommand("room", "create", "--public", "--room-version", "4", "--as", "alice")
	north.runCommand("room", "set", hallID, "invite_level", "0", "--as", "alice")
	hall := startMonitoredCall(t, hallID)
	north.addMember(hall, "carol")
	north.runCommand("room", "invite", hallID, "@bob:south.test", "--as", "carol")
	south.expectRefusedCall(hallID, "bob", refusal)
	south.expectFailure(refusal, "room", "join", hallID, "--as", "dave")
	call.monitorFor(3 * time.Second)
	if count := strings.Count(readFile(t, south.process.LogPath), "federation link is down"); count != linkFailureCount {
		t.Errorf("the link of the previous release has failed %d times since the room was created", count-linkFailureCount)
	}
	if output := south.runCommand("rooms"); strings.Contains(output, hallID) {
		t.Errorf("the previous release stores the room of version 4:\n%s", output)
	}

	t.Log("The previous release, as the only mirror, returns that room unread.")
	north.process.Kill()
	north.replaceDatabase()
	north.waitForOutput("invite_level 0", "room", "show", hallID, "--as", "alice")
	// A starting server lists none of a peer's members that have yet to resume, so the next restart waits for them.
	north.addMember(call, "frank")

	t.Log("The minimum version is published only once every server has it.")
	authority.runCommand("directory", "set-minimum-room-version", "4")
	north.expectFailure(`server "south.test"`, "directory", "publish", "--file", authority.resolvePath("directory.toml"))
	south.installThisRelease()
	north.publishDirectory()
	south.waitForOutput("directory version 4", "status")

	t.Log("The shared room is upgraded during its call, and new rooms have version 4.")
	north.runCommand("room", "upgrade", sharedRoomID, "--as", "alice")
	north.runCommand("room", "set", sharedRoomID, "invite_level", "75", "--as", "alice")
	south.waitForOutput("invite_level 75", "room", "show", sharedRoomID, "--as", "bob")
	south.addMember(call, "erin")
	south.addMember(hall, "bob")
	south.waitForOutput("room version 4", "room", "show", south.runCommand("room", "create", "--as", "bob"), "--as", "bob")
	authority.expectFailure("can only be raised", "directory", "set-minimum-room-version", "3")
}

// replaceDatabase starts a stopped server on an empty database.
func (o *operator) replaceDatabase() {
	o.t.Helper()
	requireSuccess(o.t, os.RemoveAll(o.resolvePath("data")))
	requireSuccess(o.t, o.process.Start())
	o.waitUntilReady()
}
