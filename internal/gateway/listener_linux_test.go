package gateway

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"

	"github.com/rollcall/rollcall/internal/budget"
	"github.com/rollcall/rollcall/internal/config"
	"github.com/rollcall/rollcall/internal/platform/clock"
	"github.com/rollcall/rollcall/internal/platform/tcp"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
	"github.com/rollcall/rollcall/proto/rollcall/v1/rollcallv1connect"
	"github.com/rollcall/rollcall/test/slow"
)

// tcpHarness is a Gateway on a loopback socket, in real time.
type tcpHarness struct {
	*harness
	address string
}

func startTCPHarness(t *testing.T, connectionLimit int, packets Budget, changes ...func(*Options)) tcpHarness {
	listener, err := tcp.Listen("127.0.0.1:0")
	checkNoError(t, err)
	listener.(*tcp.Listener).SetLimit(connectionLimit)
	h := tcpHarness{&harness{T: t, secrets: config.GenerateSecrets()}, listener.Addr().String()}
	options := newTestOptions(h.secrets, clock.System{})
	if packets != nil {
		options.Budget = packets
	}
	for _, change := range changes {
		change(&options)
	}
	h.gateway, err = New(options)
	checkNoError(t, err)
	h.client = &http.Client{Transport: &http.Transport{
		DialContext: func(ctx context.Context, network, _ string) (net.Conn, error) {
			return tcp.Dial(ctx, network, h.address)
		},
	}}
	ctx, cancel := context.WithCancel(t.Context())
	result := make(chan error, 1)
	go func() { result <- h.gateway.Serve(ctx, listener) }()
	h.stop = sync.OnceFunc(func() { cancel(); checkNoError(t, <-result) })
	t.Cleanup(h.stop)
	return h
}

// sendInput returns a new connection that has sent input. Its reads time out before the server's helloTimeout does.
func (h tcpHarness) sendInput(input string) net.Conn {
	dialled, err := tcp.Dial(h.Context(), "tcp", h.address)
	checkNoError(h, err)
	h.Cleanup(func() { _ = dialled.Close() })
	_, err = io.WriteString(dialled, input)
	checkNoError(h, errors.Join(err, dialled.SetReadDeadline(time.Now().Add(helloTimeout-time.Second))))
	return dialled
}

func (h tcpHarness) issueMark() string {
	return h.gateway.marks.issueMark(h.gateway.marks.computeDeviceDigest("@alice:a.example", "laptop"), time.Now())
}

func formatHealthRequest(query string) string {
	return "HEAD /healthz?" + query + " HTTP/1.1\r\nHost: a.example\r\n\r\n"
}

func formatCall(procedure, token string) string {
	return "POST " + procedure + " HTTP/1.1\r\nHost: a.example\r\nContent-Type: application/proto\r\nAuthorization: Bearer " + token + "\r\n\r\n"
}

func checkResponse(t *testing.T, dialled net.Conn) {
	t.Helper()
	response, err := http.ReadResponse(bufio.NewReader(dialled), &http.Request{Method: http.MethodHead})
	checkNoError(t, err)
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		t.Fatalf("the status is %d, expected 200", response.StatusCode)
	}
}

func createTLSHello(t *testing.T, settings *tls.Config) string {
	client, server := net.Pipe()
	defer server.Close()
	go func() { _ = tls.Client(client, settings).HandshakeContext(t.Context()) }()
	hello := make([]byte, 4096)
	size, err := server.Read(hello)
	checkNoError(t, err)
	return string(hello[:size])
}

func TestMarkedConnectionPassesUnauthenticatedOnesThatHoldEveryDescriptor(t *testing.T) {
	slow.SkipIfShort(t)
	const connectionLimit = 3
	for name, test := range map[string]struct {
		input   string
		packets Budget
	}{
		"silent":             {},
		"partial TLS hello":  {input: createTLSHello(t, &tls.Config{ServerName: "a.example"})[:100]},
		"waiting for budget": {input: formatHealthRequest(""), packets: holdClass(budget.Request, nil)},
		"partial request":    {input: "GET /"},
		"idle after request": {input: formatHealthRequest("")},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			h := startTCPHarness(t, connectionLimit, test.packets)
			for range connectionLimit {
				h.sendInput(test.input)
			}
			checkResponse(t, h.sendInput(formatHealthRequest(h.issueMark())))
		})
	}
}

// P6: the other connections have no membership, like those of lobbies and of joiners that wait for a retry.
func TestMarkedConnectionPassesWaitingJoinersThatHoldEveryDescriptor(t *testing.T) {
	slow.SkipIfShort(t)
	const connectionLimit = 3
	for name, phases := range map[string][]Phase{"only Hello": nil, "refused": {InCall, Refused}, "left": {InCall, Idle}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			h := startTCPHarness(t, connectionLimit, nil)
			var joiners []*device
			for index := range connectionLimit {
				joiner := h.dial(binarySubprotocol)
				joiners = append(joiners, joiner)
				joiner.send(newHello(h.issueToken(fmt.Sprint("joiner", index), time.Hour), "laptop"))
				joiner.receiveMessage()
				for _, phase := range phases {
					h.gateway.options.Backend.(*fakeBackend).getSession("laptop").SetPhase(phase)
				}
			}
			checkResponse(t, h.sendInput(formatHealthRequest(h.issueMark())))
			if message := joiners[0].receiveMessage(); message.GetError().GetRetryAfterMs() == 0 {
				t.Errorf("the last message of the oldest joiner = %v, expected an Error with a retry hint", message)
			}
		})
	}
}

// P6: the backend sets no phase, like a session whose resume waits for the core's capacity.
func TestEvictionSparesAResumeThatTheSessionHasYetToHandle(t *testing.T) {
	slow.SkipIfShort(t)
	t.Parallel()
	h := startTCPHarness(t, 2, nil)
	member := h.dial(binarySubprotocol)
	member.send(newHello(h.issueToken("alice", time.Hour), "laptop"), &pb.ClientMessage{Body: &pb.ClientMessage_Join{Join: &pb.Join{IsResume: true}}})
	member.receiveMessage()
	joiner := h.dial(binarySubprotocol)
	joiner.send(newHello(h.issueToken("bob", time.Hour), "phone"))
	joiner.receiveMessage()
	checkResponse(t, h.sendInput(formatHealthRequest(h.issueMark())))

	member.send(newKeepAlive())
	for message := member.receiveMessage(); message.GetDelta() == nil; message = member.receiveMessage() {
		if message.GetError() != nil {
			t.Fatalf("the resuming device got %v, expected the answer to its keep-alive", message)
		}
	}
}

// P6: the member waits for Welcome. With its mark, it sends the resume only after another connection has been evicted.
func TestEvictionSparesAResumeThatFollowsTheWelcome(t *testing.T) {
	slow.SkipIfShort(t)
	t.Parallel()
	for _, hasMark := range []bool{false, true} {
		h, mark := startTCPHarness(t, 2, nil), ""
		if hasMark {
			mark = h.gateway.marks.issueMark(h.gateway.marks.computeDeviceDigest("@alice:a.example", "laptop"), time.Now())
		}
		member := h.dialWithMark(binarySubprotocol, mark)
		member.send(newHello(h.issueToken("alice", time.Hour), "laptop"))
		member.receiveMessage()
		if !hasMark {
			member.send(&pb.ClientMessage{Body: &pb.ClientMessage_Join{Join: &pb.Join{IsResume: true}}})
		}
		joiner := h.dialWithMark(binarySubprotocol, mark) // Another device's mark spares nothing.
		joiner.send(newHello(h.issueToken("bob", time.Hour), "phone"))
		joiner.receiveMessage()
		checkResponse(t, h.sendInput(formatHealthRequest(h.issueMark())))

		member.send(newKeepAlive())
		for message := member.receiveMessage(); message.GetDelta() == nil; message = member.receiveMessage() {
			if message.GetError() != nil {
				t.Fatalf("hasMark %t: the resuming device got %v, expected the answer to its keep-alive", hasMark, message)
			}
		}
	}
}

func TestEvictionSparesAuthenticatedAndMarkedConnections(t *testing.T) {
	slow.SkipIfShort(t)
	t.Parallel()
	released := make(chan struct{})
	h := startTCPHarness(t, 5, holdClass(budget.Resume, released))
	d, token := h.dial(binarySubprotocol), h.issueToken("alice", time.Hour)
	d.send(newHello(token, "laptop"))
	d.receiveMessage()
	h.gateway.options.Backend.(*fakeBackend).getSession("laptop").SetPhase(InCall)
	var callers []net.Conn
	for procedure, token := range map[string]string{
		rollcallv1connect.RoomServiceGetRoomProcedure: token, rollcallv1connect.AdminServicePublishDirectoryProcedure: h.secrets.AdminToken,
	} {
		caller := h.sendInput(formatCall(procedure, token))
		checkResponse(t, caller)
		callers = append(callers, caller)
	}
	marked := h.sendInput(formatHealthRequest(h.issueMark()))
	// This connection is the newest, and ends by eviction.
	_, err := io.ReadAll(h.sendInput(formatHealthRequest("")))
	checkNoError(t, err)

	close(released)
	checkResponse(t, marked)
	d.checkKeepAlive()
	for _, caller := range callers {
		if tcp.IsClosedByPeer(caller) {
			t.Error("the connection of an authenticated request was evicted")
		}
	}
}

// No limit counts an account's HTTP connections, and requests without a token can keep them open.
func TestOneRequestOfAUserDoesNotHoldADescriptorUntilTheIdleTimeout(t *testing.T) {
	slow.SkipIfShort(t)
	t.Parallel()
	h := startTCPHarness(t, 1, nil)
	checkResponse(t, h.sendInput(formatCall(rollcallv1connect.RoomServiceGetRoomProcedure, h.issueToken("alice", time.Hour))))
	marked := h.sendInput(formatHealthRequest(h.issueMark()))
	checkNoError(t, marked.SetReadDeadline(time.Now().Add(idleTimeout/2)))
	checkResponse(t, marked)
}

// startClassRecorder returns a harness whose budget sends the class of each connection.
func startClassRecorder(t *testing.T) (tcpHarness, <-chan budget.Class) {
	selected := make(chan budget.Class, 3)
	return startTCPHarness(t, 100, fakeBudget(func(_ context.Context, class budget.Class) error { selected <- class; return nil })), selected
}

func checkSelectedClass(t *testing.T, selected <-chan budget.Class, expected budget.Class) {
	t.Helper()
	select {
	case class := <-selected:
		if class != expected {
			t.Errorf("the connection waited in class %d, expected %d", class, expected)
		}
	case <-time.After(helloTimeout):
		t.Errorf("the connection waited in no class, expected %d", expected)
	}
}

func TestClassIsSelectedByMark(t *testing.T) {
	forgeMark := func(tcpHarness) string { return markPrefix + strings.Repeat("0", 32) }
	exhaustMark := func(h tcpHarness) string {
		mark, _ := h.gateway.marks.verifyMark([]byte(h.issueMark()), time.Now())
		h.gateway.marks.admitMarked(mark, "", clock.System{}.Now().Add(time.Hour))
		return h.issueMark()
	}
	carriers := map[string]func(mark string) string{
		"query": func(mark string) string { return "GET " + devicePath + "?" + mark + " HTTP/1.1\r\n" },
		"server name": func(mark string) string {
			return createTLSHello(t, &tls.Config{ServerName: mark + ".a.example", NextProtos: []string{"http/1.1"}})
		},
		"ALPN": func(mark string) string {
			return createTLSHello(t, &tls.Config{ServerName: "a.example", NextProtos: []string{"http/1.1", mark}})
		},
	}
	for name, test := range map[string]struct {
		createMark    func(tcpHarness) string
		expectedClass budget.Class
	}{
		"valid":       {tcpHarness.issueMark, budget.Resume},
		"forged":      {forgeMark, budget.Handshake},
		"over budget": {exhaustMark, budget.Handshake},
	} {
		for carrierName, formatInput := range carriers {
			t.Run(name+"/"+carrierName, func(t *testing.T) {
				h, selected := startClassRecorder(t)
				h.sendInput(formatInput(test.createMark(h)))
				checkSelectedClass(t, selected, test.expectedClass)
			})
		}
	}
}

func TestMarkedConnectionPassesTheBudgetOfAnEvacuatingNode(t *testing.T) {
	h := startTCPHarness(t, 10, holdClass(budget.Resume, nil), func(options *Options) { options.IsEvacuating = func() bool { return true } })
	checkResponse(t, h.sendInput(formatHealthRequest(h.issueMark())))
}

func TestRequestsDoNotWaitAmongJoiners(t *testing.T) {
	h, selected := startClassRecorder(t)
	for _, input := range []string{
		formatHealthRequest(""),
		createTLSHello(t, &tls.Config{ServerName: "a.example"}),
		createTLSHello(t, &tls.Config{ServerName: "a.example", NextProtos: []string{"h2", "http/1.1"}}),
	} {
		h.sendInput(input)
		checkSelectedClass(t, selected, budget.Request)
	}
}

func TestMarkIsFoundInALaterPacketOfATLSHello(t *testing.T) {
	h, selected := startClassRecorder(t)
	hello := createTLSHello(t, &tls.Config{ServerName: h.issueMark() + ".a.example"})
	for _, firstSize := range []int{1, strings.Index(hello, markPrefix) + len(markPrefix) + 1} {
		dialled := h.sendInput(hello[:firstSize])
		time.Sleep(50 * time.Millisecond)
		_, err := io.WriteString(dialled, hello[firstSize:])
		checkNoError(t, err)
		checkSelectedClass(t, selected, budget.Resume)
	}
}

func TestShutdownClosesSilentAndWaitingConnections(t *testing.T) {
	h := startTCPHarness(t, 100, holdClass(budget.Request, nil))
	sockets := map[string]net.Conn{"silent": h.sendInput(""), "waiting": h.sendInput("GET /")}
	// The marked connection is the last in the accept queue.
	checkResponse(t, h.sendInput(formatHealthRequest(h.issueMark())))
	h.stop()
	for name, dialled := range sockets {
		if _, err := dialled.Read(make([]byte, 1)); !errors.Is(err, io.EOF) && !errors.Is(err, syscall.ECONNRESET) {
			t.Errorf("a read of the %s connection returned %v, expected a close", name, err)
		}
	}
}

func TestPriorityByAddressIsNotCountedAsAMarkedConnection(t *testing.T) {
	t.Parallel()
	h := startTCPHarness(t, 10, nil)
	h.gateway.memberAddresses.addConnection("127.0.0.1", accountDigest{1})
	for _, mark := range []string{"", markPrefix + strings.Repeat("0", 32), h.issueMark()} {
		checkResponse(t, h.sendInput(formatHealthRequest(mark)))
	}
	if count := testutil.ToFloat64(h.gateway.metrics.markedConnections); count != 1 {
		t.Errorf("markedConnections is %v, expected 1", count)
	}
}

// P6: the account's whole budget equals that of one address.
func TestJoinersAtAMembersAddressDoNotSpendTheBudgetOfItsMark(t *testing.T) {
	t.Parallel()
	h := startTCPHarness(t, 100, nil, func(options *Options) { options.Config.Limits.MaxDevicesPerUser = 1 })
	h.gateway.memberAddresses.addConnection("127.0.0.1", h.gateway.marks.computeAccountDigest("@alice:a.example"))
	for range 20 {
		checkResponse(t, h.sendInput(formatHealthRequest("")))
	}
	const expected = int(markBurst / addressConnectionCost)
	for range expected {
		checkResponse(t, h.sendInput(formatHealthRequest(h.issueMark())))
	}
	if count := int(testutil.ToFloat64(h.gateway.metrics.markedConnections)); count != expected {
		t.Errorf("markedConnections is %d, expected %d", count, expected)
	}
}

func TestFewRequestsDoNotWaitForTheThreadsOfJoiners(t *testing.T) {
	h := startTCPHarness(t, 100, holdClass(budget.Redial, nil))
	for range cap(h.gateway.cpu.unmarkedHandshakes) {
		h.gateway.cpu.unmarkedHandshakes.acquire()
	}
	for range 10 {
		checkResponse(t, h.sendInput(formatHealthRequest("")))
	}
}

// P6: a change of network leaves a member's connection without a FIN, and its resume needs that descriptor.
func TestMarkedConnectionPassesTheDeadConnectionOfAMember(t *testing.T) {
	slow.SkipIfShort(t)
	t.Parallel()
	h := startTCPHarness(t, 1, nil)
	member := h.dial(binarySubprotocol)
	member.send(newHello(h.issueToken("alice", time.Hour), "laptop"), &pb.ClientMessage{Body: &pb.ClientMessage_Join{Join: &pb.Join{IsResume: true}}})
	member.receiveMessage()
	marked := h.sendInput(formatHealthRequest(h.issueMark()))
	checkNoError(t, marked.SetReadDeadline(time.Now().Add(idleTimeout/2)))
	checkResponse(t, marked)
}
