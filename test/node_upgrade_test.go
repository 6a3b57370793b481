package test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/config"
	"github.com/rollcall/rollcall/internal/node"
	"github.com/rollcall/rollcall/internal/store"
)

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
