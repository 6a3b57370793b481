package test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/bench/cluster"
	"github.com/rollcall/rollcall/internal/config"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// answerProbes passes only RPCs to handleRPC. A command also sends HEAD /healthz beside a request that has waited for 0.5 s.
func answerProbes(handleRPC http.HandlerFunc) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		if request.Method != http.MethodHead {
			handleRPC(writer, request)
		}
	}
}

func TestAbandonedUnbanDoesNotUndoTheBanOfALaterCommand(t *testing.T) {
	t.Parallel()
	federation := launchFederation(t, 1)
	server, home := federation.Servers[0], t.TempDir()
	owner := newServerShell(t, server)
	owner.environment = []string{"HOME=" + home, "XDG_CACHE_HOME=" + home}
	roomID, targetID := owner.runCommand("room", "create", "Budget", "--as", "owner"), server.FormatUserID("target")
	token, err := server.IssueToken("owner")
	requireSuccess(t, err)

	delayed := make(chan *http.Request, 1)
	proxy := httptest.NewServer(answerProbes(func(writer http.ResponseWriter, request *http.Request) {
		body, err := io.ReadAll(request.Body)
		if err != nil {
			t.Error(err)
		}
		forwarded, err := http.NewRequestWithContext(t.Context(), request.Method, server.URL+request.RequestURI, bytes.NewReader(body))
		if err != nil {
			panic(err)
		}
		forwarded.Header = request.Header.Clone()
		delayed <- forwarded
		writer.WriteHeader(http.StatusGatewayTimeout)
	}))
	defer proxy.Close()
	owner.expectFailure("unavailable", "room", "unban", roomID, targetID, "--server", proxy.URL, "--token", token)
	owner.runCommand("room", "ban", roomID, targetID, "--as", "owner")

	response, err := (&http.Transport{TLSClientConfig: federation.NewTLSConfig(), DisableKeepAlives: true}).RoundTrip(<-delayed)
	requireSuccess(t, err)
	defer response.Body.Close()
	if response.StatusCode != http.StatusServiceUnavailable {
		t.Errorf("the delayed unban got status %d, expected 503", response.StatusCode)
	}
	owner.waitForOutput(targetID+" ban", "room", "show", roomID, "--as", "owner")
}

func TestCommandSupersedesAPendingWriteOnlyAfterItsProcessIsKilled(t *testing.T) {
	t.Parallel()
	queries, home := make(chan string, 1), t.TempDir()
	server := httptest.NewServer(answerProbes(func(writer http.ResponseWriter, request *http.Request) {
		_, _ = io.Copy(io.Discard, request.Body)
		queries <- request.URL.RawQuery
		if request.Header.Get("Authorization") == "Bearer pending" {
			<-request.Context().Done()
		}
		writer.Header().Set("Content-Type", request.Header.Get("Content-Type"))
	}))
	t.Cleanup(server.Close)
	newCommand := func(token string) *exec.Cmd {
		command := exec.CommandContext(t.Context(), executable, "room", "create", "Budget", "--server", server.URL, "--token", token)
		command.Env = append(os.Environ(), "HOME="+home, "XDG_CACHE_HOME="+home)
		return command
	}
	runWrite := func() string {
		requireSuccess(t, newCommand("answered").Run())
		return <-queries
	}
	first, pending := runWrite(), newCommand("pending")
	requireSuccess(t, pending.Start())
	for _, actual := range []string{<-queries, runWrite(), runWrite()} {
		if actual != first {
			t.Errorf("a write has the query %q, expected %q, since none was abandoned", actual, first)
		}
	}
	requireSuccess(t, pending.Process.Kill())
	_ = pending.Wait()
	if actual, expected := runWrite(), strings.Replace(first, "epoch=16", "epoch=17", 1); actual == first || actual != expected {
		t.Errorf("the write after the kill has the query %q, expected the epoch after that of %q", actual, first)
	}
}

func TestFailingCommandsStarveNoBan(t *testing.T) {
	const maxAttemptCount = 10
	federation := launchFederation(t, 1)
	server, home := federation.Servers[0], t.TempDir()
	owner := newServerShell(t, server)
	owner.environment = []string{"HOME=" + home, "XDG_CACHE_HOME=" + home}
	roomID := owner.runCommand("room", "create", "Budget", "--as", "owner")
	token, err := server.IssueToken("owner")
	requireSuccess(t, err)
	serverURL, err := url.Parse(server.URL)
	requireSuccess(t, err)

	failing := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(http.StatusGatewayTimeout) }))
	defer failing.Close()
	forwarder := httputil.NewSingleHostReverseProxy(serverURL)
	forwarder.Transport = &http.Transport{TLSClientConfig: federation.NewTLSConfig(), DisableKeepAlives: true}
	var attemptCount atomic.Int32
	proxy := httptest.NewServer(answerProbes(func(writer http.ResponseWriter, request *http.Request) {
		if attemptCount.Add(1) <= maxAttemptCount {
			_, _ = owner.tryCommand("room", "create", "Other", "--server", failing.URL, "--token", token)
			if _, err := owner.tryCommand("room", "create", "Other", "--as", "clerk"); err != nil {
				t.Error(err)
			}
		}
		forwarder.ServeHTTP(writer, request)
	}))
	defer proxy.Close()
	owner.runCommand("room", "ban", roomID, server.FormatUserID("target"), "--server", proxy.URL, "--token", token)
	if attemptCount.Load() > maxAttemptCount {
		t.Errorf("the ban was superseded in each of %d attempts", maxAttemptCount)
	}
}

func TestChairCommandsAcceptWhatTheyPrint(t *testing.T) {
	t.Parallel()
	server := launchFederation(t, 1).Servers[0]
	chair := newServerShell(t, server)
	roomID := chair.runCommand("room", "create", "Hall", "--room-version", "4", "--as", "chair")

	t.Run("the owner's level has a name", func(t *testing.T) {
		requireSuccess(t, checkContains(newServerShell(t, server).runCommand("room", "list", "--as", "chair"), "owner"))
	})
	t.Run("a link is revoked by its URL", func(t *testing.T) {
		chair := newServerShell(t, server)
		url := chair.runCommand("guest", "link", roomID, "--as", "chair")
		chair.runCommand("guest", "revoke", roomID, url, "--as", "chair")
		if links := chair.runCommand("guest", "links", roomID, "--as", "chair"); strings.Contains(links, url) && !strings.Contains(links, "revoked") {
			t.Errorf("the link is still valid:\n%s", links)
		}
	})
	t.Run("a link that no guest could use is refused", func(t *testing.T) {
		chair := newServerShell(t, server)
		chair.expectFailure("--public-url: ", "guest", "link", roomID, "--public-url", "city.example", "--as", "chair")
		chair.expectFailure("loopback host only", "guest", "link", roomID, "--public-url", "http://city.example", "--as", "chair")
		requireSuccess(t, checkContains(chair.runCommand("guest", "link", roomID, "--public-url", "https://city.example/", "--as", "chair"), "https://city.example/#room="))
	})
}

func TestJoinHangsUpWhenItsOutputIsClosed(t *testing.T) {
	t.Parallel()
	instructions := waitForText(t, startCommand(t, "cluster", "--servers", "2").LogPath, "Ctrl-C")
	joinCommands := regexp.MustCompile(`(?m)^ +(.* join .*--media .*)$`).FindAllStringSubmatch(instructions, -1)
	_, aliceInput, aliceOutput := startTerminal(t, joinCommands[0][1])
	bob := exec.CommandContext(newStepContext(t), "sh", "-c", "exec "+joinCommands[1][1]+" --listen")
	bobOutput, err := bob.StdoutPipe()
	requireSuccess(t, err)
	requireSuccess(t, bob.Start())
	waitForText(t, aliceOutput, "+ @bob:server1.test")
	requireSuccess(t, bobOutput.Close())
	fmt.Fprintln(aliceInput, "hello")
	if err := bob.Wait(); bob.ProcessState.ExitCode() != 1 {
		t.Fatalf("the command ended with %v, expected exit code 1", err)
	}
	waitForText(t, aliceOutput, ": hang_up")
}

// diagnosisTimeout exceeds the 14 s after which a device names an unconfirmed server.
const diagnosisTimeout = 30 * time.Second

// cuttableProxy forwards TCP connections. While it is cut, it drops every byte and every close.
type cuttableProxy struct {
	address string
	isCut   atomic.Bool
}

func startCuttableProxy(t *testing.T, target string) *cuttableProxy {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireSuccess(t, err)
	proxy := &cuttableProxy{address: listener.Addr().String()}
	var goroutines sync.WaitGroup
	t.Cleanup(func() { listener.Close(); goroutines.Wait() })
	forward := func(source, destination net.Conn) {
		context.AfterFunc(t.Context(), func() { source.Close() })
		for buffer := make([]byte, 32<<10); ; {
			count, err := source.Read(buffer)
			if !proxy.isCut.Load() {
				if _, writeError := destination.Write(buffer[:count]); err != nil || writeError != nil {
					destination.Close()
				}
			}
			if err != nil {
				return
			}
		}
	}
	goroutines.Go(func() {
		for {
			accepted, err := listener.Accept()
			if err != nil {
				return
			}
			if dialed, err := net.Dial("tcp", target); err != nil {
				accepted.Close()
			} else {
				goroutines.Go(func() { forward(accepted, dialed) })
				goroutines.Go(func() { forward(dialed, accepted) })
			}
		}
	})
	return proxy
}

func joinAsSender(t *testing.T, device *client.Client, roomID string) *client.Call {
	t.Helper()
	call, err := device.Join(newStepContext(t), roomID, client.JoinOptions{IsSender: true})
	requireSuccess(t, err)
	t.Cleanup(call.Close)
	return call
}

// waitForCause waits until call gives cause for the sender userID.
func waitForCause(t *testing.T, call *client.Call, userID string, cause client.Cause) {
	t.Helper()
	waitUntil(t, diagnosisTimeout, func() error {
		diagnostics := call.GetDiagnostics()
		if !slices.ContainsFunc(diagnostics.Senders, func(sender client.MemberDiagnosis) bool {
			return sender.Member.UserID == userID && sender.Cause == cause
		}) {
			return fmt.Errorf("the diagnostics are %+v, expected the cause %q for %s", diagnostics, cause, userID)
		}
		return nil
	})
}

// waitForFinding waits until `call inspect` prints every one of expectedParts.
func waitForFinding(t *testing.T, server *cluster.Server, arguments []string, expectedParts ...string) {
	t.Helper()
	waitUntil(t, diagnosisTimeout, func() error {
		output, err := newServerShell(t, server).tryCommand(append([]string{"call", "inspect"}, arguments...)...)
		if err = errors.Join(err, checkContains(output, expectedParts...)); err == nil {
			t.Log(output)
		}
		return err
	})
}

func TestStalePinIsNamedAndTheOperatorRemovesItsMembers(t *testing.T) {
	t.Parallel()
	servers := launchFederation(t, 2).Servers
	north, south := newServerShell(t, servers[0]), newServerShell(t, servers[1])
	roomID := north.runCommand("room", "create", "--public", "--as", "alice")
	aliceID, bobID := servers[0].FormatUserID("alice"), servers[1].FormatUserID("bob")
	aliceDevice, bobDevice := newDevice(t, servers[0], "alice", "phone"), newDevice(t, servers[1], "bob", "phone")
	requireSuccess(t, aliceDevice.PinIdentity(bobID, "phone", newDevice(t, servers[1], "bob", "phone").GetIdentityKey()))
	alice, bob := joinAsSender(t, aliceDevice, roomID), joinAsSender(t, bobDevice, roomID)

	waitForCause(t, alice, bobID, client.CausePinMismatch)
	if withheld := alice.GetDiagnostics().Withheld; len(withheld) != 1 || withheld[0].Member.UserID != bobID || withheld[0].Cause != client.CausePinMismatch {
		t.Errorf("alice withholds her key from %+v, expected bob for his pin", withheld)
	}
	waitForFinding(t, servers[0], []string{roomID}, "Stale pin: the identity key of "+bobID+" contradicts the pin of "+aliceID)
	waitForCause(t, bob, aliceID, client.CauseMissingKey)

	t.Log("The right pin ends both causes.")
	requireSuccess(t, aliceDevice.PinIdentity(bobID, "phone", bobDevice.GetIdentityKey()))
	waitForCause(t, alice, bobID, "")
	waitForCause(t, bob, aliceID, "")
	waitForFinding(t, servers[0], []string{roomID, bobID}, "No findings")

	t.Log("Each operator removes only its own users.")
	requireSuccess(t, checkContains(south.runCommand("call", "roster", roomID), aliceID, bobID))
	south.expectFailure("is not a user of server", "call", "remove", roomID, aliceID)
	south.expectFailure("differs only in case", "call", "remove", roomID, servers[1].FormatUserID("Bob"))
	requireSuccess(t, checkContains(south.runCommand("call", "end", roomID), "users: 1."))
	waitForFinding(t, servers[0], []string{roomID, bobID}, bobID+" is not in the call")
	waitUntilJoined(t, alice)
	requireSuccess(t, checkContains(north.runCommand("call", "remove", roomID, aliceID), aliceID+": 1."))
	for _, call := range []*client.Call{alice, bob} {
		waitUntil(t, convergenceLimit, func() error {
			if removal, _ := errors.AsType[*client.RemovedError](call.GetState().Err); removal == nil || removal.Denial.Cause != pb.DenialCause_DENIAL_CAUSE_REMOVED_BY_OPERATOR {
				return fmt.Errorf("the state is %+v, expected a removal by the operator", call.GetState())
			}
			return nil
		})
	}
	waitUntil(t, convergenceLimit, func() error { return checkContains(readFile(t, servers[0].LogPath), "RemoveLocalMember", aliceID) })
	joinAsSender(t, bobDevice, roomID)
}

func TestCutLinkIsNamed(t *testing.T) {
	t.Parallel()
	servers := launchFederation(t, 2).Servers
	var proxies []*cuttableProxy
	for index, server := range servers {
		peer := servers[1-index]
		proxy := startCuttableProxy(t, peer.FederationAddress)
		proxies = append(proxies, proxy)
		restartWithConfig(t, server, func(changed *config.Config) {
			changed.Federation.AddressOverrides = map[string]string{peer.Name: proxy.address}
		})
	}
	roomID := newServerShell(t, servers[0]).runCommand("room", "create", "--public", "--as", "alice")
	alice, bobID := joinAsSender(t, newDevice(t, servers[0], "alice", "phone"), roomID), servers[1].FormatUserID("bob")
	joinAsSender(t, newDevice(t, servers[1], "bob", "phone"), roomID)
	waitForCause(t, alice, bobID, "")

	for _, proxy := range proxies {
		proxy.isCut.Store(true)
	}
	waitForCause(t, alice, bobID, client.CauseServerUnconfirmed)
	waitForFinding(t, servers[0], []string{roomID}, "The link to "+servers[1].Name+" is down", "no key passes to or from "+bobID)
}

func TestSilentDeviceAndMissingKeyAreNamedOnSeveralNodes(t *testing.T) {
	t.Parallel()
	federation := launchWithOptions(t, cluster.Options{Servers: []cluster.ServerOptions{{OtherNodes: []cluster.NodeOptions{{}, {}, {ServesOnlyDevices: true}}}, {}}})
	north, south := federation.Servers[0], federation.Servers[1]
	roomID := newServerShell(t, north).runCommand("room", "create", "--public", "--as", "alice")
	deviceNode, aliceID, bobID := north.Nodes[3], north.FormatUserID("alice"), south.FormatUserID("bob")
	proxy := startCuttableProxy(t, deviceNode.DeviceAddress)
	token, err := north.IssueToken("alice")
	requireSuccess(t, err)
	device, err := client.New(client.Options{
		ServerURL: deviceNode.URL, Token: client.NewStaticToken(token), DeviceID: "phone", TLSConfig: federation.NewTLSConfig(),
		Dial: func(ctx context.Context, network, _ string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, network, proxy.address)
		},
	})
	requireSuccess(t, err)
	alice := joinAsSender(t, device, roomID)
	waitForCause(t, joinAsSender(t, newDevice(t, south, "carol", "phone"), roomID), aliceID, "")
	waitForFinding(t, north, []string{roomID, aliceID}, deviceNode.NodeAddress, "No findings")

	// The lease lasts at least 16 s from the cut, and each finding needs at most 7 s.
	proxy.isCut.Store(true)
	waitForCause(t, joinAsSender(t, newDevice(t, south, "bob", "phone"), roomID), aliceID, client.CauseMissingKey)
	waitForFinding(t, south, []string{roomID, bobID}, "Missing key: "+aliceID+" has not answered the key requests of "+bobID, "unanswered")
	waitForFinding(t, north, []string{roomID}, "Silent device: no keep-alive for", "from "+aliceID, deviceNode.NodeAddress)
	waitUntil(t, diagnosisTimeout, func() error {
		if diagnostics := alice.GetDiagnostics(); diagnostics.SendCause != client.CauseDisconnected {
			return fmt.Errorf("the diagnostics are %+v, expected the send cause %q", diagnostics, client.CauseDisconnected)
		}
		return nil
	})
}
