package test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/bench/cluster"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/store"
)

// P6 after a move, and P4 if the original may have removed the device after the copy.
func TestOnlyAMoveOfAStoppedServerKeepsItsMemberships(t *testing.T) {
	t.Parallel()
	for name, move := range map[string]struct{ isKilled, restartsOriginal, keepsMembership bool }{
		"stopped": {keepsMembership: true}, "killed": {isKilled: true}, "restarted after the copy": {restartsOriginal: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			server := launchFederation(t, 3).Servers[0]
			skipWithoutBirthTimes(t, server)
			roomID := newServerShell(t, server).runCommand("room", "create", "--public", "--as", "owner")
			call, err := newDevice(t, server, "alice", "laptop").Join(newStepContext(t), roomID, client.JoinOptions{})
			requireSuccess(t, err)
			defer call.Close()
			membershipID := call.GetMembershipID()

			if move.isKilled {
				server.Kill()
			} else {
				requireSuccess(t, server.Stop())
			}
			requireSuccess(t, copyData(server.Config.DataDirectory))
			if move.restartsOriginal {
				runUntilMirrored(t, server)
			}
			requireSuccess(t, replaceWithCopy(server.Config.DataDirectory))
			time.Sleep(limits.LeaseDelay)
			requireSuccess(t, server.Restart(newStepContext(t)))
			waitUntilJoined(t, call)
			if isKept := call.GetMembershipID() == membershipID; isKept != move.keepsMembership {
				t.Errorf("isKept is %t for the device's membership, expected %t", isKept, move.keepsMembership)
			}
		})
	}
}

// P6: each server is the only mirror of the other.
func TestServersThatAreMovedTogetherKeepTheirMemberships(t *testing.T) {
	t.Parallel()
	servers := launchFederation(t, 2).Servers
	skipWithoutBirthTimes(t, servers[0])
	roomID := newServerShell(t, servers[0]).runCommand("room", "create", "--public", "--as", "owner")
	membershipIDs := map[*client.Call]client.MembershipID{}
	for _, server := range servers {
		call, err := newDevice(t, server, "alice", "laptop").Join(newStepContext(t), roomID, client.JoinOptions{})
		requireSuccess(t, err)
		defer call.Close()
		membershipIDs[call] = call.GetMembershipID()
	}
	waitForMirror(t, servers[0], servers[1])
	waitForMirror(t, servers[1], servers[0])
	for _, server := range servers {
		requireSuccess(t, errors.Join(server.Stop(), copyData(server.Config.DataDirectory), replaceWithCopy(server.Config.DataDirectory)))
	}
	time.Sleep(limits.LeaseDelay)
	requireSuccess(t, errors.Join(servers[0].Start(), servers[1].Start()))
	for call, expected := range membershipIDs {
		waitUntilJoined(t, call)
		if actual := call.GetMembershipID(); actual != expected {
			t.Errorf("the membership ID is %v after the move, expected %v", actual, expected)
		}
	}
}

// P1, P4: the copies are older than a mirrored suspension.
func TestCopiesOfAllNodesWaitForTheirMirrors(t *testing.T) {
	t.Parallel()
	checkCopiedNodesWaitForMirror(t, false)
}

// P1, P4: the original has the longest log, but was down during the suspension.
func TestStaleOriginalThatCopiesElectWaitsForItsMirrors(t *testing.T) {
	t.Parallel()
	checkCopiedNodesWaitForMirror(t, true)
}

func checkCopiedNodesWaitForMirror(t *testing.T, hasStaleOriginal bool) {
	options := make([]cluster.ServerOptions, 2)
	options[0].OtherNodes = make([]cluster.NodeOptions, 2)
	servers := launchWithOptions(t, cluster.Options{Servers: options}).Servers
	nodes, mirror, operator := servers[0].Nodes, servers[1], newServerShell(t, servers[0])
	skipWithoutBirthTimes(t, nodes[0])
	restartNodes := func(change func(data string) error) {
		for _, node := range nodes {
			node.Kill()
		}
		for _, node := range nodes {
			requireSuccess(t, errors.Join(change(node.Config.DataDirectory), node.Start()))
		}
	}
	waitForMirror(t, nodes[0], mirror)
	restartNodes(copyData)
	if hasStaleOriginal {
		requireSuccess(t, nodes[2].WaitUntilReady(newStepContext(t))) // It has an entry of the new term.
		nodes[2].Kill()
	}
	operator.waitForSuccess("user", "suspend", servers[0].FormatUserID("suspended"))
	waitForMirror(t, nodes[0], mirror)
	mirror.Kill()
	restartNodes(func(data string) error {
		if hasStaleOriginal && data == nodes[2].Config.DataDirectory {
			return nil
		}
		return replaceWithCopy(data)
	})
	waitUntil(t, stepTimeout, func() error {
		_, err := operator.tryCommand("status")
		return checkContains(fmt.Sprint(err), "accept-loss "+mirror.Name)
	})
	requireSuccess(t, mirror.Start())
	for _, node := range nodes {
		requireSuccess(t, node.WaitUntilReady(newStepContext(t)))
	}
	operator.expectFailure("suspended", "room", "create", "--as", "suspended")

	t.Log("A plain restart no longer waits for the mirror.")
	time.Sleep(2 * time.Second) // Each node clears its mark, and a commit syncs that.
	operator.waitForSuccess("room", "create", "--as", "owner")
	waitForMirror(t, nodes[0], mirror)
	mirror.Kill()
	restartNodes(func(string) error { return nil })
	requireSuccess(t, nodes[0].WaitUntilReady(newStepContext(t)))
}

func runUntilMirrored(t *testing.T, server *cluster.Server) {
	requireSuccess(t, server.Restart(newStepContext(t)))
	newServerShell(t, server).runCommand("user", "suspend", "@suspended:"+server.Config.ServerName)
	requireSuccess(t, server.Stop())
}

func skipWithoutBirthTimes(t *testing.T, server *cluster.Server) {
	if data := server.Config.DataDirectory; readFile(t, filepath.Join(data, store.IdentityFileName)) == "" {
		t.Skipf("the file system of %s records no birth times", data)
	}
}

func copyData(data string) error { return os.CopyFS(data+".copy", os.DirFS(data)) }

func replaceWithCopy(data string) error {
	return errors.Join(os.RemoveAll(data), os.Rename(data+".copy", data))
}

// waitForMirror waits until mirror has the whole log of owner.
func waitForMirror(t *testing.T, owner, mirror *cluster.Server) {
	waitUntil(t, stepTimeout, func() error {
		output, err := newServerShell(t, owner).tryCommand("status")
		return errors.Join(err, checkContains(strings.Join(strings.Fields(output), " "), mirror.Name+" true 0"))
	})
}

func waitUntilJoined(t *testing.T, call *client.Call) {
	waitUntil(t, stepTimeout, func() error {
		if call.GetState().Phase != client.Joined {
			return errors.New("the device has neither resumed nor rejoined")
		}
		return nil
	})
}
