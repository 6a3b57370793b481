package test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/bench/cluster"
)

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
