package test

import (
	"errors"
	"os"
	"testing"

	"github.com/rollcall/rollcall/internal/config"
)

func TestDeviceNodeRefusesTheDatabaseOfAFormerVoter(t *testing.T) {
	t.Parallel()
	leader, followers := startThreeNodesWithoutPeers(t)
	former := followers[0]
	requireSuccess(t, former.process.Stop())
	leader.waitForOutput("Removed", "node", "remove", former.readNodeAddress())
	voterAddresses := []string{leader.readNodeAddress(), followers[1].readNodeAddress()}
	former.editConfig(func(c *config.Config) { c.Nodes.Addresses, c.Nodes.ServesOnlyDevices = voterAddresses, true })
	former.expectFailure("has a database", "config", "check")
	former.expectFailure("has a database", "serve")

	requireSuccess(t, os.RemoveAll(former.resolvePath("data")))
	requireSuccess(t, former.process.Start())
	former.waitUntilReady()
	former.runCommand("config", "check")
}

func TestNodesAcceptTheCorrectionOfAMistakenRotation(t *testing.T) {
	t.Parallel()
	first, south := startTwoOperators(t, executable)
	leader, followers := startThreeNodes(t, first)
	south.runCommand("key", "rotate")
	first.authority.runCommand("directory", "rotate-key", "north.test", south.runCommand("key", "show"))
	south.publishDirectory()
	waitUntil(t, stepTimeout, func() error {
		_, err := leader.tryCommand("user", "suspensions")
		if err == nil {
			return errors.New("the server still serves")
		}
		return checkContains(err.Error(), "until its key file has the current signing key")
	})

	leader.forwardToAuthority(leader.runCommand("key", "rotate"))
	for _, follower := range followers {
		requireSuccess(t, os.WriteFile(follower.resolvePath("rollcall.key"), []byte(readFile(t, leader.resolvePath("rollcall.key"))), 0o600))
	}
	leader.waitForSuccess("directory", "publish", "--file", first.authority.resolvePath("directory.toml"))
	for _, node := range append(followers, leader) {
		node.waitUntilReady()
	}
}
