package test

import (
	"crypto/rand"
	"fmt"
	"regexp"
	"strings"
	"testing"

	"github.com/rollcall/rollcall/client"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func (o *operator) newTokenDevice(token string) *client.Client {
	device, err := client.New(client.Options{ServerURL: o.url, Token: client.NewStaticToken(token), DeviceID: "phone", TLSConfig: o.tlsConfig})
	requireSuccess(o.t, err)
	return device
}

func (o *operator) joinWithToken(roomID, token string, options client.JoinOptions) *client.Call {
	o.t.Helper()
	call, err := o.newTokenDevice(token).Join(newStepContext(o.t), roomID, options)
	requireSuccess(o.t, err)
	o.t.Cleanup(call.Close)
	return call
}

// waitForMember returns the entry of listed in the roster of reader.
func waitForMember(t *testing.T, reader, listed *client.Call) (member client.Member) {
	t.Helper()
	waitUntil(t, stepTimeout, func() error {
		var isPresent bool
		if member, isPresent = reader.GetMember(listed.GetMembershipID()); !isPresent {
			return fmt.Errorf("the roster lacks membership %s", listed.GetMembershipID())
		}
		return nil
	})
	return member
}

func TestNamesComeFromTokensOfSeveralProviders(t *testing.T) {
	t.Parallel()
	north, south := startTwoOperators(t, executable)
	staff, residents := startIdentityProvider(t), startIdentityProvider(t)
	north.startWithProvider(staff, fmt.Sprintf("[oidc_namespaces.city]\nissuer = '%s'\naudience = 'rollcall'\nkind_claim = 'role'", residents.issuer))
	north.waitForOutput("identity_provider.city", "doctor")
	mayorToken := staff.signToken(nil, map[string]any{"name": "The Mayor"})
	roomID := north.runCommand("room", "create", "--public", "--token", mayorToken)
	mayor := north.joinWithToken(roomID, mayorToken, client.JoinOptions{PrefersSummary: true})
	resident := north.joinWithToken(roomID, residents.signToken(nil, map[string]any{"name": "=1+1; \u202e@Zoë\n", "role": "person"}), client.JoinOptions{})
	south.expectFailure("visible characters", "token", "archive", "--name", "a\u202eb")
	recorder := south.joinWithToken(roomID, south.runCommand("token", "archive", "--kind", "recorder", "--name", "Archive"), client.JoinOptions{})

	t.Log("An update changes neither, and a summary and a lobby show the recorder.")
	_, err := recorder.Update(newStepContext(t), false, []byte("The Mayor"))
	requireSuccess(t, err)
	if member := waitForMember(t, mayor, recorder); member.Name != "Archive" || member.Kind != pb.MemberKind_MEMBER_KIND_RECORDER {
		t.Errorf("the summary has %+v, expected the recorder Archive", member)
	}
	if page, err := mayor.QueryRoster(newStepContext(t), client.RosterQuery{Search: "ZOË"}); err != nil || len(page.Members) != 1 || page.Members[0].UserID != "@city=/7:north.test" {
		t.Errorf("the search returns %+v and %v, expected the resident", page, err)
	}
	for _, showsNames := range []bool{false, true} {
		north.runCommand("room", "set", roomID, "lobby_shows_names", fmt.Sprint(showsNames), "--token", mayorToken)
		lobby, err := north.newTokenDevice(north.runCommand("token", "visitor")).OpenLobby(roomID, client.LobbyOptions{})
		requireSuccess(t, err)
		preview, err := lobby.WaitPrepared(newStepContext(t))
		lobby.Close()
		if hasName := len(preview.Members) == 1 && preview.Members[0].Name == "Archive"; err != nil || !preview.HasRecorder || hasName != showsNames {
			t.Errorf("with lobby_shows_names %t, the preview is %+v and the error %v", showsNames, preview, err)
		}
	}

	t.Log("The history and the export have both, and a spreadsheet evaluates neither.")
	north.waitForOutput("recorder Archive", "roster", roomID, "--token", mayorToken)
	const cells = ",'=1+1;' @Zoë,person"
	requireSuccess(t, checkContains(north.runCommand("history", roomID, "--token", mayorToken), ",The Mayor,person", cells, ",Archive,recorder"))
	_, err = resident.Leave(newStepContext(t))
	requireSuccess(t, err)
	south.waitForOutput(cells, "user", "export", "@city=/7:north.test")
}

func TestErasedTrustedNameAndMessagesAreInNoFile(t *testing.T) {
	t.Parallel()
	servers := launchFederation(t, 2).Servers
	home, peer, name := newServerShell(t, servers[0]), newServerShell(t, servers[1]), rand.Text()
	roomID := peer.runCommand("room", "create", "--public", "--as", "chair")
	received := make(chan client.Message, 1)
	chair, err := newDevice(t, servers[1], "chair", "phone").Join(newStepContext(t), roomID, client.JoinOptions{OnMessage: func(message client.Message) { received <- message }})
	requireSuccess(t, err)
	defer chair.Close()
	token, text := home.runCommand("token", "zoe", "--name", name), rand.Text()
	home.runCommand("message", roomID, text, "--token", token)
	if message := <-received; message.Sender.Name != name || string(message.Data) != text {
		t.Errorf("the chair has received %+v, expected %s from %s", message, text, name)
	}
	for _, server := range servers {
		if len(listFilesWith(t, server, name)) == 0 || len(listFilesWith(t, server, text)) > 0 {
			t.Errorf("before the erasure, %s must have the name and lack the message", server.Name)
		}
	}
	home.runCommand("user", "erase", servers[0].FormatUserID("zoe"))
	for _, server := range servers {
		if paths := listFilesWith(t, server, name); len(paths) > 0 {
			t.Errorf("%v still have the name", paths)
		}
	}
}

func TestJoinPrintsMessages(t *testing.T) {
	t.Parallel()
	instructions := waitForText(t, startCommand(t, "cluster", "--servers", "2").LogPath, "Ctrl-C")
	joinCommands := regexp.MustCompile(`(?m)^ +(.* join .*--media .*)$`).FindAllStringSubmatch(instructions, -1)
	_, _, output := startTerminal(t, joinCommands[0][1])
	waitForText(t, output, "* joined")
	sendCommand := regexp.MustCompile(` --media \S+`).ReplaceAllString(strings.Replace(joinCommands[1][1], " join ", " message ", 1), "")
	for arguments, expected := range map[string]string{" 'a\033b'": `to the moderators: a\x1bb`, " hello --to @alice:server0.test": "to you: hello"} {
		_, _, senderOutput := startTerminal(t, sendCommand+arguments)
		waitForText(t, senderOutput, "delivered")
		waitForText(t, output, expected)
	}
	_, _, senderOutput := startTerminal(t, sendCommand+" hello --to alice")
	waitForText(t, senderOutput, "nothing was sent")
}

func TestNamesAndMessagesBesideThePreviousRelease(t *testing.T) {
	t.Parallel()
	north, south := startTwoOperators(t, buildPreviousRelease(t))
	north.installThisRelease()
	roomID, options := north.runCommand("room", "create", "--public", "--as", "alice"), client.JoinOptions{OnMessage: func(client.Message) {}}
	alice := north.joinWithToken(roomID, north.runCommand("token", "alice", "--name", "Alice"), options)
	bob := south.joinWithToken(roomID, south.runCommand("token", "bob"), options)
	for _, member := range []client.Member{waitForMember(t, alice, bob), waitForMember(t, bob, alice)} {
		if member.Name != "" || member.Kind != pb.MemberKind_MEMBER_KIND_UNSPECIFIED {
			t.Errorf("a roster has %+v, expected no name and no kind", member)
		}
	}
	if results, err := alice.SendMessage(newStepContext(t), nil, bob.GetMembershipID()); err != nil || results[0].Status != client.MessageUnsupported {
		t.Errorf("a message to the previous release returns %+v and %v, expected the status unsupported", results, err)
	}
	if _, err := bob.SendToModerators(newStepContext(t), nil); err == nil || !strings.Contains(err.Error(), "release 0.3") {
		t.Errorf("a message through the previous release returns %v, expected an error that names it", err)
	}
	north.expectFailure("needs room version 4", "room", "transfer", roomID, "@bob:south.test", "--as", "alice")
	south.installThisRelease()
	south.waitForOutput("person Alice", "roster", roomID, "--as", "bob")
}

func TestTransferReplacesTheCreator(t *testing.T) {
	t.Parallel()
	servers := launchFederation(t, 3).Servers
	call := startFederatedCall(t, servers...)
	first, second := newServerShell(t, servers[0]), newServerShell(t, servers[1])
	creatorID, successorID := servers[0].FormatUserID("owner"), servers[1].FormatUserID("successor")
	creator := call.addDevice(servers[0], "owner", "phone")
	first.expectFailure("must join the room first", "room", "transfer", call.roomID, successorID, "--as", "owner")
	second.runCommand("room", "join", call.roomID, "--as", "successor")
	second.expectFailure("only the owner", "room", "transfer", call.roomID, successorID, "--as", "successor")
	first.waitForOutput(successorID, "room", "show", call.roomID, "--as", "owner")
	first.expectFailure("is outside", "room", "power", call.roomID, successorID, "9007199254740994", "--as", "owner")
	for range 2 {
		first.runCommand("room", "transfer", call.roomID, successorID, "--as", "owner")
	}
	first.expectFailure("later owner", "room", "ban", call.roomID, successorID, "--as", "owner")
	second.waitForOutput("former owner "+creatorID, "room", "show", call.roomID, "--as", "successor")

	t.Log("The new owner removes the creator, and that outlasts a restart.")
	second.runCommand("room", "power", call.roomID, creatorID, "0", "--as", "successor")
	call.expectRemoval(pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_ROOM, func() { second.runCommand("room", "ban", call.roomID, creatorID, "--as", "successor") }, creator)
	requireSuccess(t, servers[0].Restart(newStepContext(t)))
	call.expectRefusedJoin(servers[0], "owner", "phone")
	for _, server := range servers {
		newServerShell(t, server).waitForOutput("owner "+successorID, "room", "show", call.roomID, "--as", "resident")
	}
}
