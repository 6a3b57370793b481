package test

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/node"
)

// The commits whose stores must open. A rolling upgrade must work from the last.
const release01, release02, release03, format6Commit, release04 = "e65c586", "f104dce", "5db3917", "157a156a", "e8296d42"

// buildMutex guards the releases in buildDirectory.
var buildMutex sync.Mutex

func buildPreviousRelease(t *testing.T) string {
	t.Helper()
	return buildRelease(t, release04)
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

func TestPeerOfAnEarlierReleaseIsRefusedByName(t *testing.T) {
	t.Parallel()
	for release, formatVersion := range map[string]int{release02: 3, release03: 5} {
		t.Run(release, func(t *testing.T) {
			t.Parallel()
			checkPeerRefusal(t, startOldFederation(t, buildRelease(t, release)), formatVersion)
		})
	}
}

func checkPeerRefusal(t *testing.T, f *oldFederation, formatVersion int) {
	const refusal = `server "south.test" runs release 0.3 or earlier`
	north, south := f.north, f.south
	north.process.Kill()
	north.executable, north.process.Command[0] = executable, executable

	t.Log("The first start converts nothing beside that peer.")
	north.expectFailure(refusal, "serve")
	north.requireFormat(formatVersion)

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

	t.Log("Its upgrade to release 0.4 ends that.")
	south.process.Kill()
	south.process.Command[0] = buildPreviousRelease(t)
	requireSuccess(t, south.process.Start())
	north.waitForOutput("south.test true 0", "status")
	north.waitForSuccess("doctor", "south.test")
}

// Release 0.3 drops an unknown field of a request, and would report success for the rest.
func TestSDKRefusesAServerOfRelease03ByName(t *testing.T) {
	t.Parallel()
	north, _ := startTwoOperators(t, buildRelease(t, release03))
	roomID := north.runCommand("room", "create", "Stored", "--as", "alice")
	current := shell{t: t, directory: north.directory}

	current.expectFailure("room_version needs a later server than release 0.3", "room", "create", "Hall", "--room-version", "4", "--as", "alice")
	current.expectFailure("closes_call needs a later server than release 0.3", "room", "end", roomID, "--close", "--as", "alice")
	current.expectFailure("SetRoomSetting; upgrade it", "room", "set", roomID, "send_level", "50", "--as", "alice")
	current.expectFailure("DiagnoseCall; upgrade it", "call", "inspect", roomID)
	if rooms := north.runCommand("rooms"); strings.Contains(rooms, "Hall") {
		t.Errorf("a refused request has created a room:\n%s", rooms)
	}
	north.expectRefusedCall(roomID, "alice", `server "north.test" runs release 0.3 or earlier`)
}

// The command `join` of each release is a program with that release's Go SDK.
func TestSDKOfRelease04JoinsAndEarlierOnesAreRefusedByName(t *testing.T) {
	t.Parallel()
	previous := buildPreviousRelease(t)
	north, _ := startTwoOperators(t, executable)
	roomID, mediaAddress := north.runCommand("room", "create", "--public", "--as", "alice"), "127.0.0.1:"+reservePort(t)
	north.executable = executable
	north.startCommand("media", "--listen", mediaAddress)
	listArguments := func(user string) []string {
		return []string{"join", roomID, "--server", north.url, "--ca-file", north.resolvePath("certificate.pem"), "--token", north.runCommand("token", user), "--media", "ws://" + mediaAddress}
	}
	startJoin := func(installed, user string) (input io.Writer, outputPath string) {
		_, input, outputPath = startTerminal(t, installed+" '"+strings.Join(listArguments(user), "' '")+"'")
		return input, outputPath
	}
	refused := []string{buildRelease(t, release02), buildRelease(t, release03)}
	currentInput, currentOutput := startJoin(executable, "alice")
	previousInput, previousOutput := startJoin(previous, "bob")
	waitUntil(t, stepTimeout, func() error {
		fmt.Fprintln(currentInput, "sent by this release")
		fmt.Fprintln(previousInput, "sent by release 0.4")
		return errors.Join(checkContains(readFile(t, previousOutput), "sent by this release"), checkContains(readFile(t, currentOutput), "sent by release 0.4"))
	})
	for _, installed := range refused {
		shell{t: t, directory: t.TempDir(), executable: installed}.expectFailure("SDK of release 0.3 or earlier", append(listArguments("carol"), "--listen")...)
	}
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

// requireService requires that a member joins through serving, and that the ban holds there.
func (u *nodeUpgrade) requireService(serving *operator) {
	u.t.Helper()
	serving.addMember(u.call, fmt.Sprint("visitor", len(u.call.settled)))
	serving.expectFailure("banned", "room", "join", u.roomID, "--as", "mallory")
}

func TestThreeNodesAreUpgradedAndRolledBackDuringACall(t *testing.T) {
	t.Parallel()
	// The node at index 0 leads at first.
	for name, order := range map[string][]int{"leader first": {0, 1, 2}, "leader second": {1, 0, 2}, "leader last": {1, 2, 0}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			u := startNodeUpgrade(t, 0)
			for _, installed := range []string{executable, buildPreviousRelease(t)} {
				for _, index := range order {
					u.nodes[index].installRelease(installed)
					u.requireService(u.nodes[index])
				}
				u.nodes[0].waitForOutput("3 nodes vote", "status")
			}
			u.call.monitorFor(time.Second)
		})
	}
}

func TestNodeOfRelease03IsRefusedByName(t *testing.T) {
	t.Parallel()
	previous := buildPreviousRelease(t)
	first, south := startTwoOperators(t, buildRelease(t, release03))
	old, upgraded := startThreeNodes(t, first)
	u := &nodeUpgrade{t: t, roomID: first.runCommand("room", "create", "--public", "--as", "alice")}
	first.runCommand("room", "ban", u.roomID, "@mallory:north.test", "--as", "alice")
	for _, o := range append([]*operator{south}, upgraded...) {
		o.installRelease(previous)
	}
	requireSuccess(t, old.process.Stop())
	for _, follower := range upgraded {
		follower.waitUntilReady()
	}
	u.call = startMonitoredCall(t, u.roomID)
	for _, follower := range upgraded {
		follower.installRelease(executable)
	}
	u.requireService(upgraded[0])

	t.Log("The node returns with release 0.3. It stores nothing, and is not elected.")
	logOffset := len(readFile(t, old.process.LogPath))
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
	old.requireFormat(5)
	if strings.Contains(readFile(t, old.process.LogPath)[logOffset:], "this node leads") {
		t.Error("the node of release 0.3 has led")
	}
	old.installRelease(executable)
	u.requireService(old)
}

// P8: the only upgraded node has the longest log, so it is elected by a node of the previous release.
func TestLossOfTheLeaderDuringAnUpgradeKeepsTheServerUp(t *testing.T) {
	t.Parallel()
	u := startNodeUpgrade(t, 1)
	leader, upgraded, old := u.nodes[0], u.nodes[1], u.nodes[2]
	upgraded.installRelease(executable)
	requireSuccess(t, old.process.Pause())
	// The leader closes its stream to the silent node after 1 s, so that node lacks the second entry.
	leader.runCommand("user", "suspend", "@oscar:north.test")
	time.Sleep(1500 * time.Millisecond)
	leader.runCommand("user", "suspend", "@trudy:north.test")
	leader.process.Kill()
	requireSuccess(t, old.process.Resume())
	old.waitForOutput(upgraded.readNodeAddress()+" leader", "node", "list")
	old.waitForOutput("@trudy:north.test", "user", "suspensions")
	u.requireService(upgraded)
}

// installRelease restarts the server with the executable installed.
func (o *operator) installRelease(installed string) {
	o.t.Helper()
	o.executable, o.process.Command[0] = installed, installed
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
	north, south := startTwoOperators(t, buildRelease(t, release03))
	north.installRelease(buildPreviousRelease(t))
	south.installRelease(buildPreviousRelease(t))
	north.installRelease(executable)
	authority := shell{t: t, directory: north.authority.directory}

	t.Log("A room of version 3 is the default, and works on both releases.")
	sharedRoomID := north.runCommand("room", "create", "--public", "--as", "alice")
	north.waitForOutput("room version 3", "room", "show", sharedRoomID, "--as", "alice")
	call := startMonitoredCall(t, sharedRoomID)
	north.addMember(call, "alice")
	south.addMember(call, "bob")
	north.expectFailure("needs room version 4", "room", "set", sharedRoomID, "invite_level", "0", "--as", "alice")
	north.expectFailure("needs room version 4", "room", "transfer", sharedRoomID, "@bob:south.test", "--as", "alice")
	north.expectFailure("minimum room version is 3", "room", "upgrade", sharedRoomID, "--as", "alice")

	t.Log("A room of version 4 can be created before the directory requires that version.")
	hallID := north.runCommand("room", "create", "--public", "--room-version", "4", "--as", "alice")
	hall := startMonitoredCall(t, hallID)
	north.addMember(hall, "carol")
	authority.runCommand("directory", "set-minimum-room-version", "4")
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
