package test

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/base64"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"math/big"
	"net/http"
	"net/http/httptest"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/go-jose/go-jose/v4"
	"github.com/go-jose/go-jose/v4/jwt"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/bench/cluster"
	"github.com/rollcall/rollcall/internal/config"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
	"github.com/rollcall/rollcall/proto/rollcall/v1/rollcallv1connect"
)

// receiveChange returns the first change of the next response that has one.
func receiveChange(t *testing.T, stream *connect.ServerStreamForClient[pb.WatchRostersResponse]) *pb.RosterChange {
	t.Helper()
	for stream.Receive() {
		if changes := stream.Msg().Changes; len(changes) > 0 {
			return changes[0]
		}
	}
	t.Fatalf("the stream ended: %v", stream.Err())
	return nil
}

func TestScopedTokensAllowNothingElseAndAdminActionsAreLogged(t *testing.T) {
	t.Parallel()
	server := launchFederation(t, 1).Servers[0]
	operator, userID := newServerShell(t, server), server.FormatUserID("resident")
	metricsToken, rosterToken := operator.runCommand("token", "--metrics"), operator.runCommand("token", "--roster")
	for token, expected := range map[string]int{metricsToken: http.StatusOK, rosterToken: http.StatusUnauthorized} {
		if actual, _ := fetchMetrics(t, server, token); actual != expected {
			t.Errorf("/metrics has the status %d, expected %d", actual, expected)
		}
		for _, command := range [][]string{{"status"}, {"backup", "backup.tar"}, {"user", "suspend", userID}} {
			operator.expectFailure("admin token", append(command, "--admin-token", token)...)
		}
		operator.expectFailure("unauthenticated", "room", "create", "--token", token)
	}

	startFederatedCall(t, server)
	watch := func(token string) *connect.ServerStreamForClient[pb.WatchRostersResponse] {
		admin := rollcallv1connect.NewAdminServiceClient(cluster.BearerClient{Client: server.HTTPClient, Token: token}, server.URL)
		stream, err := admin.WatchRosters(newStepContext(t), &pb.WatchRostersRequest{})
		requireSuccess(t, err)
		t.Cleanup(func() { stream.Close() })
		return stream
	}
	if watch(metricsToken).Receive() {
		t.Error("the metrics token read a roster")
	}
	stream := watch(rosterToken)
	if change := receiveChange(t, stream); change.UserId != userID || change.DeviceId != server.Name {
		t.Errorf("the roster has %v, expected the device %s of %s", change, server.Name, userID)
	}

	operator.runCommand("user", "suspend", server.FormatUserID("mallory"))
	operator.runCommand("user", "suspend", server.FormatUserID("oscar"))
	operator.runCommand("user", "reinstate", server.FormatUserID("oscar"))
	operator.runCommand("device", "revoke", userID, "tablet")
	operator.runCommand("backup", "backup.tar")
	listed := operator.runCommand("user", "suspensions")
	if checkContains(listed, "@mallory:", "tablet") != nil || strings.Contains(listed, "oscar") {
		t.Errorf("the suspensions are:\n%s", listed)
	}
	requireSuccess(t, checkContains(readFile(t, server.LogPath),
		"method=SetAccess token=admin", "request.user_id="+server.FormatUserID("oscar")+` request.device_id="" request.is_denied=false`,
		"method=CreateBackup token=admin", "method=WatchRosters token=roster"))

	t.Log("A new admin token ends the roster token's stream.")
	replaced := strings.Replace(readFile(t, server.Config.KeyFile), server.Secrets.AdminToken, strings.Repeat("n", 32), 1)
	requireSuccess(t, os.WriteFile(server.Config.KeyFile, []byte(replaced), 0o600))
	for stream.Receive() {
		if len(stream.Msg().Changes) > 0 {
			t.Errorf("the stream has %v, expected only keep-alives", stream.Msg())
		}
	}
	if connect.CodeOf(stream.Err()) != connect.CodeUnavailable || watch(rosterToken).Receive() {
		t.Errorf("the old roster token still works; the stream's error is %v", stream.Err())
	}
}

func TestIdentityProviderThatIsDownOrUntrustedFailsTheHealthCheck(t *testing.T) {
	t.Parallel()
	var isUp atomic.Bool
	provider := httptest.NewTLSServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if !isUp.Load() {
			writer.WriteHeader(http.StatusBadGateway)
		}
		fmt.Fprintf(writer, `{"issuer": "https://%s", "jwks_uri": "https://%[1]s/keys", "keys": [{"kty": "OKP", "crv": "Ed25519", "x": "%s"}]}`,
			request.Host, "11qYAYKxCrfVS_7TyWQHOg7hcvPapiMlrwIaaPcHURo")
	}))
	defer provider.Close()
	server := launchFederation(t, 1).Servers[0]
	operator := newServerShell(t, server)
	restartWithConfig(t, server, func(c *config.Config) { c.OIDC.Issuer, c.OIDC.Audience = provider.URL, "rollcall" })
	waitForHealthLevel(t, server, "identity_provider", 2)
	operator.expectFailure("certificate signed by unknown authority", "status")

	requireSuccess(t, os.WriteFile(operator.resolvePath("provider.pem"), pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: provider.Certificate().Raw}), 0o644))
	server.Environment = []string{"SSL_CERT_FILE=" + operator.resolvePath("provider.pem")}
	requireSuccess(t, server.Restart(newStepContext(t)))
	waitUntil(t, convergenceLimit, func() error {
		_, err := operator.tryCommand("doctor")
		return checkContains(fmt.Sprint(err), "exit status 1", "status 502")
	})
	isUp.Store(true)
	operator.waitForOutput("identity_provider ok", "doctor")
}

// identityProvider is an OIDC provider with one key. token is that of its user "7".
type identityProvider struct {
	issuer, token string
	// chain is the "x5c" member of the published key.
	chain *atomic.Pointer[[][]byte]
	// signToken returns a token of user "7" with further headers and claims.
	signToken func(headers map[jose.HeaderKey]any, claims map[string]any) string
	stop      func()
}

func startIdentityProvider(t *testing.T) identityProvider {
	publicKey, privateKey, err := ed25519.GenerateKey(nil)
	requireSuccess(t, err)
	chain := new(atomic.Pointer[[][]byte])
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		url := "http://" + request.Host
		key := map[string]any{"kty": "OKP", "crv": "Ed25519", "x": base64.RawURLEncoding.EncodeToString(publicKey), "x5c": chain.Load()}
		_ = json.NewEncoder(writer).Encode(map[string]any{"issuer": url, "jwks_uri": url, "keys": []any{key}})
	}))
	t.Cleanup(server.Close)
	signToken := func(headers map[jose.HeaderKey]any, claims map[string]any) string {
		signer, err := jose.NewSigner(jose.SigningKey{Algorithm: jose.EdDSA, Key: privateKey}, &jose.SignerOptions{ExtraHeaders: headers})
		requireSuccess(t, err)
		token, err := jwt.Signed(signer).Claims(map[string]any{"iss": server.URL, "aud": "rollcall", "sub": "7", "exp": time.Now().Add(time.Hour).Unix()}).Claims(claims).Serialize()
		requireSuccess(t, err)
		return token
	}
	return identityProvider{server.URL, signToken(nil, map[string]any{}), chain, signToken, server.Close}
}

// createNegativeSerialChain returns an "x5c" value whose certificate has a negative serial number, which crypto/x509 does not write.
func createNegativeSerialChain(t *testing.T, key ed25519.PrivateKey) [][]byte {
	encoded, err := x509.CreateCertificate(nil, &x509.Certificate{SerialNumber: big.NewInt(0x123456)}, &x509.Certificate{}, key.Public(), key)
	requireSuccess(t, err)
	return [][]byte{bytes.Replace(encoded, []byte{0x12, 0x34, 0x56}, []byte{0x92, 0x34, 0x56}, 1)}
}

func TestUnusedCertificateRefusesNoToken(t *testing.T) {
	t.Parallel()
	north, _ := startTwoOperators(t, executable)
	provider := startIdentityProvider(t)
	provider.chain.Store(new(createNegativeSerialChain(t, ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)))))
	north.startWithProvider(provider, "")
	north.runCommand("room", "create", "--token", provider.token)
	north.runCommand("room", "create", "--token", provider.signToken(map[jose.HeaderKey]any{"x5c": *provider.chain.Load()}, map[string]any{}))
}

func TestLogoutTokenIsNoCredential(t *testing.T) {
	t.Parallel()
	north, _ := startTwoOperators(t, executable)
	provider := startIdentityProvider(t)
	north.startWithProvider(provider, "")
	events := map[string]any{"http://schemas.openid.net/event/backchannel-logout": struct{}{}}
	north.expectFailure("logout", "room", "create", "--token", provider.signToken(nil, map[string]any{"events": events}))
}

// setProvider stops the server, and configures provider with the further lines of [oidc].
func (o *operator) setProvider(provider identityProvider, lines string) {
	requireSuccess(o.t, o.process.Stop())
	const marker = "\n# The provider\n"
	path := o.resolvePath("rollcall.toml")
	original, _, _ := strings.Cut(readFile(o.t, path), marker)
	requireSuccess(o.t, os.WriteFile(path, fmt.Appendf(nil, "%s%s[oidc]\nissuer = '%s'\naudience = 'rollcall'\n%s\n", original, marker, provider.issuer, lines), 0o600))
}

func (o *operator) startWithProvider(provider identityProvider, lines string) {
	o.t.Helper()
	o.setProvider(provider, lines)
	requireSuccess(o.t, o.process.Start())
	o.waitUntilReady()
}

func formatStatement(previous identityProvider) string {
	return fmt.Sprintf("same_users_as = '%s'", previous.issuer)
}

func TestAccountsBelongToTheirIssuer(t *testing.T) {
	t.Parallel()
	north, _ := startTwoOperators(t, executable)
	first, moved, other := startIdentityProvider(t), startIdentityProvider(t), startIdentityProvider(t)
	north.startWithProvider(first, "")
	roomID := north.runCommand("room", "create", "Closed", "--token", first.token)
	north.runCommand("backup", "backup.tar")

	t.Log("The refusal holds for the same disk, a backup, and a lost disk.")
	north.setProvider(moved, "")
	north.expectFailure(formatStatement(first), "config", "check")
	north.expectFailure(formatStatement(first), "serve")
	requireSuccess(t, os.RemoveAll(north.resolvePath("data")))
	north.runCommand("restore", "backup.tar")
	north.expectFailure(formatStatement(first), "serve")
	requireSuccess(t, os.RemoveAll(north.resolvePath("data")))
	north.expectFailure(formatStatement(first), "serve")

	t.Log("A statement keeps the accounts, and permits no later change.")
	north.startWithProvider(moved, formatStatement(first))
	north.runCommand("room", "name", roomID, "Moved", "--token", moved.token)
	north.setProvider(other, formatStatement(first))
	north.expectFailure(formatStatement(moved), "serve")

	t.Log("A namespace gives new accounts.")
	north.startWithProvider(other, "namespace = 'city'")
	north.expectFailure("@city=/7:north.test", "room", "join", roomID, "--token", other.token)
	north.startWithProvider(moved, "")
	north.waitForOutput("Moved", "room", "show", roomID, "--token", moved.token)
}

func TestFollowerRefusesAnotherIssuer(t *testing.T) {
	t.Parallel()
	north, _ := startTwoOperators(t, executable)
	first, other := startIdentityProvider(t), startIdentityProvider(t)
	north.startWithProvider(first, "")
	roomID := north.runCommand("room", "create", "Closed", "--token", first.token)
	nodes, _ := growToThreeNodes(t, north)
	north.waitForOutput("3 nodes vote", "status")
	nodes[2].waitForOutput("Closed", "room", "show", roomID, "--token", first.token)
	requireSuccess(t, nodes[2].process.Stop())
	nodes[2].environment = []string{"ROLLCALL_OIDC_ISSUER=" + other.issuer}
	nodes[2].expectFailure(formatStatement(first), "serve")
	requireSuccess(t, os.RemoveAll(nodes[2].resolvePath("data")))
	nodes[2].expectFailure(formatStatement(first), "serve")
}

func TestStatusHasTheFailedCheckOfAFollower(t *testing.T) {
	t.Parallel()
	north, _ := startTwoOperators(t, executable)
	north.startWithProvider(startIdentityProvider(t), "")
	nodes, addresses := growToThreeNodes(t, north)
	north.waitForOutput("3 nodes vote", "status")
	requireSuccess(t, nodes[2].process.Stop())
	// Only this node has a further provider, which it cannot reach.
	unavailable := httptest.NewServer(http.NotFoundHandler())
	defer unavailable.Close()
	path := nodes[2].resolvePath("rollcall.toml")
	requireSuccess(t, os.WriteFile(path, fmt.Appendf(nil, "%s\n[oidc_namespaces.staff]\nissuer = '%s'\naudience = 'rollcall'\n", readFile(t, path), unavailable.URL), 0o600))
	requireSuccess(t, nodes[2].process.Start())
	for _, node := range nodes {
		waitUntil(t, convergenceLimit, func() error {
			_, err := node.tryCommand("status")
			return checkContains(fmt.Sprint(err), "exit status 1", "node "+addresses[2]+": the OIDC provider's keys cannot be fetched")
		})
	}
}

func TestAsSelectsTheAccountOfAnUnescapedName(t *testing.T) {
	t.Parallel()
	north, _ := startTwoOperators(t, executable)
	provider := startIdentityProvider(t)
	north.runCommand("room", "create", "Local", "--as", "josé")
	north.startWithProvider(provider, "")
	north.runCommand("room", "create", "Provided", "--token", provider.signToken(nil, map[string]any{"sub": "zoë"}))
	north.waitForOutput("Provided", "room", "list", "--as", "@zoë:north.test")
	north.waitForOutput("Provided", "room", "list", "--token", north.runCommand("token", "zoë"))
	north.waitForOutput("Local", "room", "list", "--as", "josé")
}

func TestNewNodesAcceptTheProviderOfANewServer(t *testing.T) {
	t.Parallel()
	north, _ := startTwoOperators(t, executable)
	provider := startIdentityProvider(t)
	north.setProvider(provider, "")
	nodes, _ := growToThreeNodes(t, north)
	north.waitForOutput("3 nodes vote", "status")
	for _, node := range slices.Backward(nodes) {
		node.waitForOutput(":north.test", "room", "create", "--token", provider.token)
	}
}

func TestNodesThatStartEmptyDuringAnOutageOfTheProviderAcceptItsTokens(t *testing.T) {
	t.Parallel()
	north, _ := startTwoOperators(t, executable)
	provider := startIdentityProvider(t)
	north.startWithProvider(provider, "")
	roomID := north.runCommand("room", "create", "--token", provider.token)
	provider.stop()
	nodes, _ := growToThreeNodes(t, north)
	for _, node := range nodes {
		node.waitUntilReady()
		node.joinWithToken(roomID, provider.token, client.JoinOptions{}).Close()
	}
}

func TestIssuerOfRelease03IsKept(t *testing.T) {
	t.Parallel()
	north, south := startTwoOperators(t, buildRelease(t, release03))
	south.installRelease(buildPreviousRelease(t))
	first, other := startIdentityProvider(t), startIdentityProvider(t)
	north.startWithProvider(first, "")
	roomID := north.runCommand("room", "create", "Closed", "--token", first.token)
	north.runCommand("backup", "backup.tar")
	north.executable, north.process.Command[0] = executable, executable
	north.setProvider(other, "")
	north.expectFailure(formatStatement(first), "serve")

	t.Log("Its mirrors do not state the issuer, at the start that restores from them or at the next.")
	requireSuccess(t, os.RemoveAll(north.resolvePath("data")))
	north.expectFailure("same_users_as = 'unknown'", "serve")
	north.expectFailure("same_users_as = 'unknown'", "serve")

	t.Log("Nor does its backup, even if only the service's environment names the provider.")
	requireSuccess(t, os.RemoveAll(north.resolvePath("data")))
	north.editConfig(func(c *config.Config) { c.OIDC = config.NewDefault().OIDC })
	north.runCommand("restore", "backup.tar")
	north.editConfig(func(c *config.Config) { c.OIDC.Issuer, c.OIDC.Audience = other.issuer, "rollcall" })
	north.expectFailure("same_users_as = 'unknown'", "serve")
	north.editConfig(func(c *config.Config) { c.OIDC.Issuer, c.OIDC.SameUsersAs = first.issuer, "unknown" })
	north.restartServer()
	north.waitForOutput("Closed", "room", "show", roomID, "--token", first.token)
}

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
	north.installRelease(executable)
	roomID, options := north.runCommand("room", "create", "--public", "--as", "alice"), client.JoinOptions{OnMessage: func(client.Message) {}}
	alice := north.joinWithToken(roomID, north.runCommand("token", "alice", "--name", "Alice"), options)
	bob := south.joinWithToken(roomID, south.runCommand("token", "bob"), options)
	if member := waitForMember(t, bob, alice); member.Name != "Alice" || member.Kind != pb.MemberKind_MEMBER_KIND_PERSON {
		t.Errorf("the roster has %+v, expected the person Alice", member)
	}
	waitForMember(t, alice, bob)
	for sender, recipient := range map[*client.Call]*client.Call{alice: bob, bob: alice} {
		if results, err := sender.SendMessage(newStepContext(t), nil, recipient.GetMembershipID()); err != nil || results[0].Status != client.MessageDelivered {
			t.Errorf("SendMessage returned %+v and %v, expected the status delivered", results, err)
		}
	}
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
