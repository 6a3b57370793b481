package test

import (
	"os"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/config"
)

// addDeviceNode follows docs/operator-guide.md, with the present release.
func addDeviceNode(t *testing.T, voter *operator) *operator {
	added := copyOperator(voter)
	added.installCurrentRelease()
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

func TestDeviceNodeNamesALeaderOfThePreviousRelease(t *testing.T) {
	t.Parallel()
	u := startNodeUpgrade(t, 1)
	added := addDeviceNode(t, u.nodes[0])
	waitUntil(t, convergenceLimit, func() error {
		_, err := added.tryCommand("status")
		if err == nil {
			t.Fatal("the node is ready")
		}
		return checkContains(err.Error(), "node "+u.nodes[0].readNodeAddress()+" runs release 0.3")
	})
	for _, upgraded := range u.nodes {
		upgraded.installCurrentRelease()
		upgraded.restartServer()
	}
	added.waitUntilReady()
	u.requireService(added)
}
