package test

import (
	"bufio"
	"os/exec"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/bench/cluster"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// streamLines starts a command, and returns a function that waits for its next line.
func (s shell) streamLines(arguments ...string) (readLine func() string) {
	command := exec.CommandContext(newStepContext(s.t), executable, arguments...)
	command.Dir = s.directory
	output, err := command.StdoutPipe()
	requireSuccess(s.t, err)
	requireSuccess(s.t, command.Start())
	s.t.Cleanup(func() { _ = command.Wait() }) // The end of the test's context kills it.
	lines := bufio.NewScanner(output)
	lines.Buffer(nil, 1<<20)
	return func() string {
		s.t.Helper()
		if !lines.Scan() {
			s.t.Fatalf("rollcall %s has ended", strings.Join(arguments, " "))
		}
		return lines.Text()
	}
}

func waitForLine(readLine func() string, expectedParts ...string) (line string) {
	for line = readLine(); checkContains(line, expectedParts...) != nil; {
		line = readLine()
	}
	return line
}

func TestInviteeAndBackendFollowARoomThroughAFailover(t *testing.T) {
	t.Parallel()
	federation := launchWithOptions(t, cluster.Options{Servers: []cluster.ServerOptions{{}, {OtherNodes: make([]cluster.NodeOptions, 2)}}})
	north, south := federation.Servers[0], federation.Servers[1]
	leader, err := south.FindLeader(newStepContext(t))
	requireSuccess(t, err)
	follower := south.Nodes[0]
	if follower == leader {
		follower = south.Nodes[1]
	}
	chair, invitee, bobID := newServerShell(t, north), newServerShell(t, follower), south.FormatUserID("bob")
	readList, readEvents := invitee.streamLines("room", "list", "--watch", "--as", "bob"), invitee.streamLines("events")
	waitForLine(readList, "ROOM")
	first := &pb.WatchEventsResponse{}
	requireSuccess(t, protojson.Unmarshal([]byte(readEvents()), first))

	roomID := chair.runCommand("room", "create", "Budget", "--as", "alice")
	chair.runCommand("room", "invite", roomID, bobID, "--ring", "2m", "--as", "alice")
	invitee.waitForOutput(roomID+" invited by "+north.FormatUserID("alice")+" 0 0 "+north.FormatUserID("alice")+" Budget", "room", "list", "--as", "bob")

	leader.Kill()
	invitee.waitForOutput("invited by "+north.FormatUserID("alice")+" 0 0 "+north.FormatUserID("alice"), "room", "list", "--as", "bob")
	device, err := follower.NewDevice("bob", "phone")
	requireSuccess(t, err)
	call, err := device.Join(newStepContext(t), roomID, client.JoinOptions{})
	requireSuccess(t, err)
	defer call.Close()
	invitee.waitForOutput("joined 0 1 - Budget", "room", "list", "--as", "bob")
	chair.runCommand("room", "name", roomID, "Plan", "--as", "alice")
	waitForLine(readList, "joined", "Plan")
	chair.runCommand("room", "ban", roomID, bobID, "--reason", "a reason", "--as", "alice")
	waitForLine(readEvents, "a reason")
	waitForLine(invitee.streamLines("events", "--cursor", first.Cursor), "callEntry", "a reason")
	invitee.expectFailure("restored", "events", "--cursor", "1-0000000000000002")

	roomID = chair.runCommand("room", "create", "Other", "--as", "alice")
	chair.runCommand("room", "invite", roomID, bobID, "--as", "alice")
	waitForLine(readList, "invited", "Other")
	invitee.runCommand("room", "decline", roomID, "--as", "bob")
	chair.waitForOutput(bobID+" leave", "room", "show", roomID, "--as", "alice")
}

func TestRoomListsHaveTheRoomsOfRelease03(t *testing.T) {
	t.Parallel()
	north, south := startTwoOperators(t, buildRelease(t, release03))
	storedID := north.runCommand("room", "create", "Stored", "--as", "alice")
	north.runCommand("room", "invite", storedID, "@bob:south.test", "--as", "alice")
	south.runCommand("room", "join", storedID, "--as", "bob")
	north.runCommand("room", "power", storedID, "@bob:south.test", "50", "--as", "alice")
	south.installRelease(buildPreviousRelease(t))
	north.installRelease(executable)

	t.Log("A room that release 0.3 has stored is listed, and so is an invite from release 0.4.")
	north.waitForOutput("- Stored", "room", "list", "--as", "alice")
	south.waitForOutput("@bob:south.test 50", "room", "show", storedID, "--as", "bob")
	south.runCommand("room", "invite", storedID, "@carol:north.test", "--as", "bob")
	north.waitForOutput("invited by @bob:south.test 0 0 - Stored", "room", "list", "--as", "carol")

	t.Log("An invite reaches a user of release 0.4.")
	roomID := north.runCommand("room", "create", "Later", "--as", "alice")
	north.runCommand("room", "invite", roomID, "@dave:south.test", "--as", "alice")
	south.waitForOutput("invited by @alice:north.test 0 0 - Later", "room", "list", "--as", "dave")
}

func TestErasureRemovesAnInvitationFromTheFilesOfItsServer(t *testing.T) {
	t.Parallel()
	// No part of it repeats, so compression leaves it whole.
	const roomName = "Zq7Xv2LmW9cKp4RtB8yHn3Fs"
	federation := launchFederation(t, 2)
	south := federation.Servers[1]
	chair, invitee, bobID := newServerShell(t, federation.Servers[0]), newServerShell(t, south), south.FormatUserID("bob")
	chair.runCommand("room", "invite", chair.runCommand("room", "create", roomName, "--as", "alice"), bobID, "--as", "alice")
	invitee.waitForOutput(roomName, "room", "list", "--as", "bob")
	requireSuccess(t, south.Restart(newStepContext(t))) // It moves the row from the write-ahead log to a table.
	if len(listFilesWith(t, south, roomName)) == 0 {
		t.Fatal("no file has the invitation")
	}
	invitee.runCommand("user", "erase", bobID)
	if paths := listFilesWith(t, south, roomName); len(paths) > 0 {
		t.Errorf("%v still have the invitation", paths)
	}
}
