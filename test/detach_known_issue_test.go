//go:build knownissues

package test

import (
	"strings"
	"testing"

	"github.com/rollcall/rollcall/internal/config"
)

func TestDetachKeepsAWriteFromALaterMirrorOutage(t *testing.T) {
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
	if _, err := survivor.tryCommand("node", "detach"); err != nil && strings.Contains(err.Error(), "--accept-loss") {
		return
	}
	survivor.editConfig(func(c *config.Config) { c.Nodes = config.Nodes{} })
	survivor.restartServer()
	if !strings.Contains(survivor.runCommand("user", "suspensions"), "@mallory:north.test") {
		t.Error("node detach has dropped an acknowledged suspension without refusing")
	}
}
