// Package test runs the gateway between real Rollcall servers and a real LiveKit server, on loopback. It is skipped with -short.
package test

import (
	"bytes"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/auth"
	"github.com/rollcall/rollcall/internal/bench/cluster"
	// The gateway's code is linked in so that a change to it invalidates the cached test result.
	_ "github.com/rollcall/rollcall/livekit/internal/gateway"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
	"github.com/rollcall/rollcall/proto/rollcall/v1/rollcallv1connect"
)

const (
	apiKey, apiSecret = "test", "a-secret-of-32-bytes-for-loopback-only"
	// stepTimeout ends a step that hangs. Latencies are the subject of the benchmarks.
	stepTimeout = time.Minute
)

var rollcallExecutable, liveKitExecutable string

func TestMain(m *testing.M) {
	if flag.Parse(); testing.Short() {
		return
	}
	directory, err := os.MkdirTemp("", "rollcall-livekit-test-")
	if err != nil {
		panic(err)
	}
	defer os.RemoveAll(directory)
	runTool("go", "-C", "../..", "build", "-buildvcs=false", "-o", directory, "./cmd/rollcall")
	runTool("go", "build", "-buildvcs=false", "-o", directory, "../cmd/rollcall-livekit")
	rollcallExecutable = filepath.Join(directory, "rollcall")
	liveKitExecutable = runTool("make", "-s", "--no-print-directory", "-C", "../..", "livekit-server")
	m.Run()
}

func runTool(arguments ...string) string {
	command := exec.Command(arguments[0], arguments[1:]...)
	command.Stderr = os.Stderr
	output, err := command.Output()
	if err != nil {
		panic(fmt.Sprintf("%s: %v", strings.Join(arguments, " "), err))
	}
	return strings.TrimSpace(string(output))
}

// site is a federation, whose first server has a gateway, with an invite-only room of that server's user "chair".
type site struct {
	testing.TB
	*cluster.Federation
	liveKit, gateway                   *cluster.Process
	liveKitURL, gatewayURL, metricsURL string
	chair                              rollcallv1connect.RoomServiceClient
	chairServices                      *client.Services
	roomID                             string
}

func (s *site) requireNoError(err error) {
	s.Helper()
	if err != nil {
		s.Fatal(err)
	}
}

func (s *site) newStepContext() context.Context {
	ctx, cancel := context.WithTimeout(s.Context(), stepTimeout)
	s.Cleanup(cancel)
	return ctx
}

// waitUntil repeats check until it returns nil.
func (s *site) waitUntil(check func() error) {
	s.Helper()
	for deadline := time.Now().Add(stepTimeout); check() != nil; time.Sleep(25 * time.Millisecond) {
		if time.Now().After(deadline) {
			s.requireNoError(check())
		}
	}
}

func (s *site) reserveAddress() string {
	reservation, err := cluster.ReservePort("127.0.0.1")
	s.requireNoError(err)
	s.Cleanup(func() { reservation.Close() })
	return "127.0.0.1:" + strconv.Itoa(reservation.Port)
}

// superviseProcess kills process at the end of the test, and prints the end of its log if the test failed.
func (s *site) superviseProcess(process *cluster.Process) {
	s.Cleanup(func() {
		process.Kill()
		if log, err := os.ReadFile(process.LogPath); err == nil && s.Failed() {
			s.Logf("log of %s:\n%s", process.Name, log[max(0, len(log)-4000):])
		}
	})
}

func (s *site) startProcess(process *cluster.Process) *cluster.Process {
	process.LogPath, process.HTTPClient = filepath.Join(s.TempDir(), "log"), http.DefaultClient
	s.superviseProcess(process)
	s.requireNoError(process.Restart(s.newStepContext()))
	return process
}

func startSite(t testing.TB, servers ...cluster.ServerOptions) *site {
	s := &site{TB: t}
	var err error
	s.Federation, err = cluster.Launch(s.newStepContext(), cluster.Options{RootDirectory: t.TempDir(), Executable: rollcallExecutable, Servers: servers})
	s.requireNoError(err)
	t.Cleanup(func() { s.Close() })
	for _, node := range s.ListLocalNodes() {
		s.superviseProcess(&node.Process)
	}
	s.startLiveKit()
	home, address, metricsAddress := s.Servers[0], s.reserveAddress(), s.reserveAddress()
	s.gatewayURL, s.metricsURL = "http://"+address, "http://"+metricsAddress+"/metrics"
	s.gateway = s.startProcess(&cluster.Process{
		Name: "the gateway", ReadyURL: s.gatewayURL + "/readyz",
		Command: []string{
			rollcallExecutable, "livekit", "--server", strings.Join(listNodeURLs(home), ","), "--ca-file", s.CAFile,
			"--livekit-url", s.liveKitURL, "--listen", address, "--metrics-listen", metricsAddress,
		},
		Environment: []string{"ROLLCALL_ROSTER_TOKEN=" + auth.DeriveToken(home.Secrets, auth.ScopeRoster), "LIVEKIT_API_KEY=" + apiKey, "LIVEKIT_API_SECRET=" + apiSecret},
	})
	s.chairServices = s.newServices(home, "chair")
	s.chair = s.chairServices.Rooms
	s.roomID = s.createRoom(s.chair, pb.JoinRule_JOIN_RULE_INVITE)
	return s
}

// startLiveKit names LiveKit's own port as the STUN server, since an empty list selects public ones.
func (s *site) startLiveKit() {
	address := s.reserveAddress()
	_, port, _ := net.SplitHostPort(address)
	configuration := fmt.Sprintf(`{port: %[1]s, bind_addresses: [127.0.0.1], keys: {%[2]s: %[3]s}, logging: {level: warn}, rtc: {
		node_ip: 127.0.0.1, use_external_ip: false, use_ice_lite: true, tcp_port: 0, port_range_start: 20000, port_range_end: 60000, enable_loopback_candidate: true,
		ips: {includes: [127.0.0.1/32]}, stun_servers: ["127.0.0.1:%[1]s"]}}`, port, apiKey, apiSecret)
	s.liveKitURL = "http://" + address
	s.liveKit = s.startProcess(&cluster.Process{Name: "LiveKit", Command: []string{liveKitExecutable, "--config-body", configuration}, ReadyURL: s.liveKitURL})
}

func listNodeURLs(server *cluster.Server) (urls []string) {
	for _, node := range server.Nodes {
		urls = append(urls, node.URL)
	}
	return urls
}

func (s *site) newOptions(server *cluster.Server, localpart string) client.Options {
	token, err := server.IssueToken(localpart)
	s.requireNoError(err)
	return client.Options{
		ServerURL: server.URL, FallbackURLs: listNodeURLs(server)[1:], Token: client.NewStaticToken(token), DeviceID: "laptop", TLSConfig: s.NewTLSConfig(),
	}
}

func (s *site) newServices(server *cluster.Server, localpart string) *client.Services {
	services, err := client.NewServices(s.newOptions(server, localpart))
	s.requireNoError(err)
	s.Cleanup(services.Close)
	return services
}

func (s *site) createRoom(creator rollcallv1connect.RoomServiceClient, joinRule pb.JoinRule) string {
	created, err := creator.CreateRoom(s.newStepContext(), &pb.CreateRoomRequest{JoinRule: joinRule})
	s.requireNoError(err)
	_, err = creator.SetRoomSetting(s.newStepContext(), &pb.SetRoomSettingRequest{RoomId: created.RoomId, Name: "sfu_url", Value: s.gatewayURL + "/"})
	s.requireNoError(err)
	return created.RoomId
}

func (s *site) tryJoin(ctx context.Context, server *cluster.Server, localpart, roomID string) (*client.Call, error) {
	device, err := client.New(s.newOptions(server, localpart))
	if err != nil {
		return nil, err
	}
	call, err := device.Join(ctx, roomID, client.JoinOptions{PrefersSummary: true})
	if err == nil {
		s.Cleanup(call.Close)
	}
	return call, err
}

// inviteAndJoin returns the call of a new member of the chair's room.
func (s *site) inviteAndJoin(serverIndex int, localpart string) (call *client.Call) {
	server := s.Servers[serverIndex]
	_, err := s.chair.InviteUser(s.newStepContext(), &pb.InviteUserRequest{RoomId: s.roomID, UserId: server.FormatUserID(localpart)})
	s.requireNoError(err)
	s.waitUntil(func() error { // The invite may still be on its way.
		call, err = s.tryJoin(s.newStepContext(), server, localpart, s.roomID)
		return err
	})
	return call
}

func (s *site) getTicket(call *client.Call, sfuURL string) string {
	s.Helper()
	ticket, err := call.GetSFUTicket(s.newStepContext(), sfuURL)
	s.requireNoError(err)
	return ticket.Ticket
}

// grant is the gateway's answer to a ticket.
type grant struct {
	URL, Token, Code, Message string
	MaySend                   bool
}

// exchangeTicket fails with the status, the code and the message of a refusal.
func (s *site) exchangeTicket(ticket string) (granted grant, _ error) {
	body, _ := json.Marshal(map[string]string{"ticket": ticket})
	response, err := http.Post(s.gatewayURL+"/token", "application/json", bytes.NewReader(body))
	if err != nil {
		return granted, err
	}
	defer response.Body.Close()
	if err = json.NewDecoder(response.Body).Decode(&granted); err == nil && response.StatusCode != http.StatusOK {
		err = fmt.Errorf("%d %s: %s", response.StatusCode, granted.Code, granted.Message)
	}
	return granted, err
}

// tryConnect does what an application does.
func (s *site) tryConnect(ctx context.Context, call *client.Call) (*participant, error) {
	ticket, err := call.GetSFUTicket(ctx, "")
	if err != nil {
		return nil, err
	}
	granted, err := s.exchangeTicket(ticket.Ticket)
	if err != nil {
		return nil, err
	}
	return s.dialParticipant(ctx, granted.URL+"/rtc?", granted.Token)
}

func (s *site) connect(call *client.Call) *participant {
	s.Helper()
	connected, err := s.tryConnect(s.newStepContext(), call)
	s.requireNoError(err)
	return connected
}

func (s *site) expectRefusal(err error, expectedParts ...string) {
	s.Helper()
	for _, expected := range expectedParts {
		if err == nil || !strings.Contains(err.Error(), expected) {
			s.Errorf("the error is %v, expected one with %q", err, expected)
		}
	}
}

// checkPage fails unless the body at url contains expected.
func checkPage(url, expected string) error {
	response, err := http.Get(url)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if !bytes.Contains(body, []byte(expected)) {
		_, own, _ := strings.Cut(string(body), "# HELP rollcall")
		return fmt.Errorf("expected %q at %s, found:\n%.200s\n%s", expected, url, body, own)
	}
	return err
}

func (s *site) waitForMetric(name string, expected int) {
	s.Helper()
	s.waitUntil(func() error {
		return checkPage(s.metricsURL, fmt.Sprintf("\nrollcall_livekit_%s %d\n", name, expected))
	})
}
