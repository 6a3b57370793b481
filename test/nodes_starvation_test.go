package test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/bench/cluster"
)

// starveProcess lets process run for about 2% of the time, until end is called. Each pause is too short for an election.
func starveProcess(t *testing.T, process *cluster.Process) (end func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var signals sync.WaitGroup
	signals.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
			err := process.Pause()
			time.Sleep(250 * time.Millisecond)
			if err = errors.Join(err, process.Resume()); err != nil {
				t.Error(err)
				return
			}
		}
	})
	end = func() { cancel(); signals.Wait() }
	t.Cleanup(end)
	return end
}

// P8. The test asserts no duration: each step waits for a state, and the starvation lasts until then.
func TestStarvedLeaderLeavesItsWorkToTheOtherNodes(t *testing.T) {
	t.Parallel()
	first, south := startTwoOperators(t, executable)
	roomID := first.runCommand("room", "create", "Council", "--public", "--as", "alice")
	nodes, addresses := growToThreeNodes(t, first)
	waitForLine := func(node *operator, expected string, arguments ...string) {
		t.Helper()
		waitUntil(t, stepTimeout, func() error {
			output, err := node.tryCommand(arguments...)
			return errors.Join(err, checkContains(strings.Join(strings.Fields(output), " "), expected))
		})
	}
	waitForLine(first, "3 nodes vote", "status")
	call := startMonitoredCall(t, roomID)
	for index, node := range append(nodes, south) {
		node.addMember(call, fmt.Sprint("member", index))
	}
	leaderIndex := -1
	waitUntil(t, stepTimeout, func() error {
		output, err := first.tryCommand("node", "list")
		leaderIndex = slices.IndexFunc(addresses, func(address string) bool {
			return strings.Contains(strings.Join(strings.Fields(output), " "), address+" leader")
		})
		if leaderIndex < 0 {
			return errors.Join(err, fmt.Errorf("no node leads: %s", output))
		}
		return nil
	})
	starved, other := nodes[leaderIndex], nodes[(leaderIndex+1)%len(nodes)]
	// This joiner knows no other node.
	joiner, err := client.New(client.Options{ServerURL: starved.url, Token: client.NewStaticToken(other.runCommand("token", "joiner")), DeviceID: "laptop", TLSConfig: starved.tlsConfig})
	requireSuccess(t, err)

	endStarvation := starveProcess(t, starved.process)
	waitForLine(other, addresses[leaderIndex]+": its machine gives it too little CPU time", "status")
	waitForLine(other, addresses[leaderIndex]+" follower", "node", "list")
	call.addMember(joiner, "joiner")

	endStarvation()
	waitForLine(starved, "3 nodes vote", "status")
	call.monitorFor(time.Second)
}
