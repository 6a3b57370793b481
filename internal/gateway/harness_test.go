package gateway

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"github.com/coder/websocket"
	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/auth"
	"github.com/rollcall/rollcall/internal/budget"
	"github.com/rollcall/rollcall/internal/config"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
	"github.com/rollcall/rollcall/internal/writeepoch"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
	"github.com/rollcall/rollcall/proto/rollcall/v1/rollcallv1connect"
)

// pipeListener is an in-memory listener without buffers: a write blocks until the peer reads it.
type pipeListener struct {
	accepted chan net.Conn
	closed   chan struct{}
	once     sync.Once
}

func (l *pipeListener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.accepted:
		return conn, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *pipeListener) Close() error {
	l.once.Do(func() { close(l.closed) })
	return nil
}

func (l *pipeListener) Addr() net.Addr { return &net.TCPAddr{} }

func (l *pipeListener) dial(context.Context, string, string) (net.Conn, error) {
	client, server := net.Pipe()
	select {
	case l.accepted <- server:
		return client, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

var emptyDelta = encodeMessage(&pb.ServerMessage{Body: &pb.ServerMessage_Delta{Delta: &pb.RosterDelta{}}})

// fakeBackend answers keep-alives, refuses Leave and the device "revoked", and records the rest.
type fakeBackend struct {
	mutex    sync.Mutex
	sessions map[string]*fakeSession
}

type fakeSession struct {
	Connection
	writableCount atomic.Int32
	mutex         sync.Mutex
	messageCount  int
	writtenAt     clock.Time
	isClosed      bool
}

func (b *fakeBackend) OpenSession(device *pb.SessionOpen, connection Connection) (Session, error) {
	deviceID := device.DeviceId
	if deviceID == "revoked" {
		return nil, apierror.New(pb.ErrorCode_ERROR_CODE_FORBIDDEN, "the device is revoked")
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.sessions[deviceID] = &fakeSession{Connection: connection}
	return sessionHandle{b.sessions[deviceID]}, nil
}

func (b *fakeBackend) getSession(deviceID string) *fakeSession {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.sessions[deviceID]
}

// sessionHandle separates Session.Close from Connection.Close.
type sessionHandle struct{ *fakeSession }

// overloadedRoomID names the room whose joins are shed.
const overloadedRoomID = "!overloaded"

func (sessionHandle) AdmitJoin(_ context.Context, join *pb.Join) error {
	if join.GetRoomId() == overloadedRoomID {
		return apierror.NewRetryable(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, time.Second, "overloaded")
	}
	return nil
}

// endedPublicKey names a membership that no rejoin continues.
const endedPublicKey = "ended"

func (sessionHandle) CanMove() bool { return true }

func (sessionHandle) ContinuesMembership(join *pb.Join) bool {
	return join.GetIsRejoin() && string(join.GetPreviousPublicKey()) != endedPublicKey
}

func (sessionHandle) FinishFrame() {}

func (s sessionHandle) HandleWritable() { s.writableCount.Add(1) }

func (s sessionHandle) Send(message *pb.ServerMessage, _ time.Duration) {
	s.Write(Frame{Messages: encodeMessage(message)})
}

func (s sessionHandle) HandleMessage(message *pb.ClientMessage, writtenAt clock.Time) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.messageCount++
	s.writtenAt = writtenAt
	if message.GetLeave() != nil {
		return apierror.New(pb.ErrorCode_ERROR_CODE_NOT_IN_CALL, "not in a call")
	}
	if message.GetKeepAlive() != nil {
		s.Write(Frame{Messages: emptyDelta})
	}
	return nil
}

func (s sessionHandle) Close() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isClosed = true
}

func (s *fakeSession) getState() (messageCount int, writtenAt clock.Time, isClosed bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.messageCount, s.writtenAt, s.isClosed
}

type fakeServices struct {
	rollcallv1connect.UnimplementedRoomServiceHandler
	rollcallv1connect.UnimplementedAdminServiceHandler
}

func (fakeServices) GetRoom(ctx context.Context, _ *pb.GetRoomRequest) (*pb.GetRoomResponse, error) {
	return &pb.GetRoomResponse{Creator: auth.GetIdentity(ctx).UserID}, nil
}

// SetPowerLevel fails with the error code that the request has as its level.
func (fakeServices) SetPowerLevel(_ context.Context, request *pb.SetPowerLevelRequest) (*pb.SetPowerLevelResponse, error) {
	return nil, apierror.NewRetryable(pb.ErrorCode(request.GetLevel()), time.Second, "refused")
}

func (fakeServices) PublishDirectory(context.Context, *pb.PublishDirectoryRequest) (*pb.PublishDirectoryResponse, error) {
	return &pb.PublishDirectoryResponse{}, nil
}

func (fakeServices) WatchRosters(ctx context.Context, _ *pb.WatchRostersRequest, stream *connect.ServerStream[pb.WatchRostersResponse]) error {
	for {
		if err := errors.Join(stream.Send(&pb.WatchRostersResponse{}), clock.System{}.Sleep(ctx, time.Minute)); err != nil {
			return err
		}
	}
}

func newTestOptions(secrets *config.Secrets, clock clock.Clock) Options {
	settings := config.NewDefault()
	settings.ServerName = "a.example"
	registry := prometheus.NewRegistry()
	return Options{
		Config:        settings,
		Backend:       &fakeBackend{sessions: map[string]*fakeSession{}},
		Budget:        holdClass(budget.Join, nil),
		Rooms:         fakeServices{},
		Admin:         fakeServices{},
		Authenticator: auth.New(auth.Options{ServerName: settings.ServerName, Secrets: secrets, Clock: clock}),
		MarkSecret:    secrets.StorageSecret,
		Clock:         clock,
		Gatherer:      registry,
		Registerer:    registry,
		Logger:        slog.New(slog.DiscardHandler),
		Pages:         http.NotFoundHandler(),

		CheckReady:            func() error { return nil },
		LacksMembership:       func(context.Context, string, string) (bool, error) { return true, nil },
		RefuseSupersededWrite: func(context.Context) error { return writeepoch.ErrSuperseded },
		IsDeviceListed:        func(string, string) bool { return false },
		ReportResumeProbe:     func(uint32) {},
	}
}

// harness is a Gateway on an in-memory network, for use inside a synctest bubble.
type harness struct {
	*testing.T
	*fakeBackend
	gateway  *Gateway
	secrets  *config.Secrets
	listener *pipeListener
	client   *http.Client
	// stop shuts the gateway down and waits for Serve.
	stop func()
}

func startHarness(t *testing.T, changes ...func(*Options)) *harness {
	h := &harness{T: t, secrets: config.GenerateSecrets(), listener: &pipeListener{accepted: make(chan net.Conn), closed: make(chan struct{})}}
	options := newTestOptions(h.secrets, clock.NewRuntime())
	for _, change := range changes {
		change(&options)
	}
	var err error
	h.gateway, err = New(options)
	checkNoError(t, err)
	h.fakeBackend = options.Backend.(*fakeBackend)
	h.client = &http.Client{Transport: &http.Transport{DialContext: h.listener.dial}}

	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan error)
	go func() { result <- h.gateway.Serve(ctx, h.listener) }()
	h.stop = sync.OnceFunc(func() {
		cancel()
		if err := <-result; err != nil {
			t.Errorf("Serve: %v", err)
		}
	})
	t.Cleanup(h.stop)
	return h
}

func checkNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func (h *harness) issueToken(user string, lifetime time.Duration) string {
	token, err := auth.IssueToken(h.secrets, "@"+user+":a.example", time.Now().Add(lifetime))
	checkNoError(h, err)
	return token
}

// device is a client on a WebSocket library that the gateway does not use.
type device struct {
	*testing.T
	conn *websocket.Conn
	// unread holds the messages of the last frame that receiveMessage has not returned.
	unread []*pb.ServerMessage
}

func (h *harness) dial(subprotocol string) *device { return h.dialWithMark(subprotocol, "") }

func (h *harness) dialWithMark(subprotocol, mark string) *device {
	conn, _, err := websocket.Dial(h.Context(), "ws://a.example/v1/device?"+mark, &websocket.DialOptions{ //nolint:bodyclose // Dial closes it.
		HTTPClient:   h.client,
		HTTPHeader:   http.Header{"Origin": {"https://app.example"}},
		Subprotocols: []string{"rollcall.v9.proto", subprotocol},
	})
	checkNoError(h, err)
	conn.SetReadLimit(limits.MaxServerFrameSize)
	h.Cleanup(func() { _ = conn.CloseNow() })
	return &device{T: h.T, conn: conn}
}

// connect returns an authenticated device of the user alice.
func (h *harness) connect(subprotocol, deviceID string) *device {
	d := h.dial(subprotocol)
	d.send(newHello(h.issueToken("alice", time.Hour), deviceID))
	if welcome := d.receiveMessage().GetWelcome(); welcome.GetUserId() != "@alice:a.example" || welcome.GetServerName() != "a.example" {
		h.Fatalf("Welcome = %v", welcome)
	}
	synctest.Wait()
	return d
}

func newHello(token, deviceID string) *pb.ClientMessage {
	return &pb.ClientMessage{Body: &pb.ClientMessage_Hello{Hello: &pb.Hello{Token: token, DeviceId: deviceID, EnforcesStage: true}}}
}

func newKeepAlive() *pb.ClientMessage {
	return &pb.ClientMessage{Body: &pb.ClientMessage_KeepAlive{KeepAlive: &pb.KeepAlive{}}}
}

func (d *device) send(messages ...*pb.ClientMessage) {
	d.sendFrame(&pb.ClientFrame{Messages: messages})
}

func (d *device) sendFrame(frame *pb.ClientFrame) {
	marshal, messageType := proto.Marshal, websocket.MessageBinary
	if d.conn.Subprotocol() == jsonSubprotocol {
		marshal, messageType = protojson.Marshal, websocket.MessageText
	}
	encoded, err := marshal(frame)
	checkNoError(d, err)
	checkNoError(d, d.conn.Write(d.Context(), messageType, encoded))
}

func (d *device) receiveFrame() *pb.ServerFrame {
	d.Helper()
	messageType, encoded, err := d.conn.Read(d.Context())
	checkNoError(d, err)
	unmarshal, expectedType := proto.Unmarshal, websocket.MessageBinary
	if d.conn.Subprotocol() == jsonSubprotocol {
		unmarshal, expectedType = protojson.Unmarshal, websocket.MessageText
	}
	if messageType != expectedType {
		d.Fatalf("message type = %v, expected %v", messageType, expectedType)
	}
	frame := new(pb.ServerFrame)
	checkNoError(d, unmarshal(encoded, frame))
	return frame
}

func (d *device) receiveMessage() *pb.ServerMessage {
	d.Helper()
	for len(d.unread) == 0 {
		d.unread = d.receiveFrame().GetMessages()
	}
	message := d.unread[0]
	d.unread = d.unread[1:]
	return message
}

func (d *device) checkKeepAlive() {
	d.Helper()
	d.send(newKeepAlive())
	if message := d.receiveMessage(); message.GetDelta() == nil {
		d.Fatalf("answer to a keep-alive = %v", message)
	}
}

func (d *device) checkMark() {
	d.Helper()
	if message := d.receiveMessage(); message.GetResumeMark().GetText() == "" {
		d.Fatalf("message = %v, expected a resume mark", message)
	}
}

// checkClosed expects an Error with code, and then a close frame.
func (d *device) checkClosed(code pb.ErrorCode) {
	d.Helper()
	if message := d.receiveMessage(); message.GetError().GetCode() != code {
		d.Fatalf("last message = %.200v, expected an Error with %v", message, code)
	}
	if _, _, err := d.conn.Read(d.Context()); websocket.CloseStatus(err) == -1 {
		d.Fatalf("read after the Error: %v, expected a close frame", err)
	}
}
