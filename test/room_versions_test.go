package test

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/rollcall/rollcall/client"
)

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
