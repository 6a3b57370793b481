package test

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/coder/websocket"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/internal/bench/cluster"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
	"github.com/rollcall/rollcall/proto/rollcall/v1/rollcallv1connect"
)

// setupConcurrency is the number of requests in flight while a benchmark's input is built.
const setupConcurrency = 16

// benchmarkFixture is a federation of real processes, and one public room on its first server.
type benchmarkFixture struct {
	b          *testing.B
	federation *cluster.Federation
	servers    []*cluster.Server
	home       *cluster.Server
	// owner created the room roomID.
	owner  rollcallv1connect.RoomServiceClient
	roomID string
}

// newBenchmarkFixture gives otherNodes to the first server.
func newBenchmarkFixture(b *testing.B, serverCount int, otherNodes ...cluster.NodeOptions) *benchmarkFixture {
	servers := make([]cluster.ServerOptions, serverCount)
	servers[0].OtherNodes = otherNodes
	federation, err := cluster.New(cluster.Options{RootDirectory: b.TempDir(), Executable: executable, Servers: servers})
	requireSuccess(b, err)
	b.Cleanup(func() { federation.Close() })
	for _, server := range slices.Concat(federation.Servers[0].Nodes, federation.Servers[1:]) {
		// One account sends requests without a pause.
		server.Config.Limits.RequestsPerSecond, server.Config.Limits.RequestBurst = 1_000_000, 1_000_000
		superviseProcess(b, &server.Process)
	}
	requireSuccess(b, federation.Prepare())
	requireSuccess(b, federation.Start(newStepContext(b)))
	f := &benchmarkFixture{b: b, federation: federation, servers: federation.Servers, home: federation.Servers[0]}
	f.owner = f.newUser(f.home, "owner")
	f.roomID, err = createRoom(b.Context(), f.owner)
	requireSuccess(b, err)
	return f
}

func (f *benchmarkFixture) issueToken(server *cluster.Server, localpart string) string {
	token, err := server.IssueToken(localpart)
	if err != nil {
		f.b.Error(err)
	}
	return token
}

func (f *benchmarkFixture) newUser(server *cluster.Server, localpart string) rollcallv1connect.RoomServiceClient {
	return server.NewRoomClient(f.issueToken(server, localpart))
}

func formatLocalpart(index int) string { return fmt.Sprint("user", index) }

func createRoom(ctx context.Context, creator rollcallv1connect.RoomServiceClient) (roomID string, err error) {
	response, err := creator.CreateRoom(ctx, &pb.CreateRoomRequest{Name: "Benchmark", JoinRule: pb.JoinRule_JOIN_RULE_PUBLIC})
	return response.GetRoomId(), err
}

// runConcurrently calls action with each index below count.
func (f *benchmarkFixture) runConcurrently(count int, action func(ctx context.Context, index int) error) {
	f.runWithConcurrency(setupConcurrency, count, action)
}

func (f *benchmarkFixture) runWithConcurrency(concurrency, count int, action func(ctx context.Context, index int) error) {
	var group errgroup.Group
	group.SetLimit(concurrency)
	for index := range count {
		group.Go(func() error { return action(f.b.Context(), index) })
	}
	requireSuccess(f.b, group.Wait())
}

// addRooms creates each room as another user.
func (f *benchmarkFixture) addRooms(roomCount int) {
	f.runConcurrently(roomCount, func(ctx context.Context, index int) error {
		_, err := createRoom(ctx, f.newUser(f.home, formatLocalpart(index)))
		return err
	})
}

// addRoomMembers adds one control event for each user.
func (f *benchmarkFixture) addRoomMembers(userCount int) {
	f.runConcurrently(userCount, func(ctx context.Context, index int) error {
		_, err := f.newUser(f.home, formatLocalpart(index)).JoinRoom(ctx, &pb.JoinRoomRequest{RoomId: f.roomID})
		return err
	})
}

// addCallMembers joins listeners, which stay until the end of the benchmark.
func (f *benchmarkFixture) addCallMembers(memberCount int) {
	f.runConcurrently(memberCount, func(_ context.Context, index int) error {
		_, err := f.joinCall(formatLocalpart(index))
		return err
	})
}

// addCallHistory adds eventCount call events, half of them joins and half leaves.
func (f *benchmarkFixture) addCallHistory(eventCount int) {
	const deviceCount = 10
	f.runConcurrently(deviceCount, func(_ context.Context, index int) error {
		device, err := f.joinCall(formatLocalpart(index))
		// Each further join first ends the device's previous membership.
		for joinCount := 1; err == nil && joinCount < eventCount/2/deviceCount; joinCount++ {
			err = device.joinCall(f.roomID)
		}
		if err != nil {
			return err
		}
		return device.leaveCall(f.roomID)
	})
}

// countEvents reads the whole history of the room.
func (f *benchmarkFixture) countEvents(reader rollcallv1connect.RoomServiceClient) (eventCount int) {
	for request := (&pb.ListEventsRequest{RoomId: f.roomID}); ; {
		page, err := reader.ListEvents(f.b.Context(), request)
		requireSuccess(f.b, err)
		eventCount += len(page.Events)
		if request.PageToken = page.NextPageToken; len(request.PageToken) == 0 {
			return eventCount
		}
	}
}

// waitForMirrors returns once both mirrors have the whole log of the home server.
func (f *benchmarkFixture) waitForMirrors() {
	waitUntil(f.b, stepTimeout, func() error {
		status, err := f.home.NewAdminClient().GetStatus(f.b.Context(), &pb.GetStatusRequest{})
		if slices.ContainsFunc(status.GetMirrors(), func(mirror *pb.MirrorStatus) bool { return !mirror.IsConnected || mirror.LagRecordCount > 0 }) {
			return fmt.Errorf("a mirror is behind: %v", status.Mirrors)
		}
		return err
	})
}

// measureLatency times operation, each time after the optional prepare. It reports the median too,
// which other load on the machine changes less than the mean.
func (f *benchmarkFixture) measureLatency(prepare func(), operation func(ctx context.Context) error) {
	var durations []time.Duration
	for f.b.Loop() {
		if prepare != nil {
			f.b.StopTimer()
			prepare()
			f.b.StartTimer()
		}
		startedAt := time.Now()
		requireSuccess(f.b, operation(f.b.Context()))
		durations = append(durations, time.Since(startedAt))
	}
	slices.Sort(durations)
	f.b.ReportMetric(durations[len(durations)/2].Seconds()*1000, "median-ms")
}

// minimalDevice is a listener that keeps no roster and no keys, so that thousands are cheap.
type minimalDevice struct {
	ctx    context.Context
	socket *websocket.Conn
	// join is the last Join, and rejoinContext what the server has sent for it.
	join          *pb.Join
	rejoinContext []byte
	shedCount     int
	// answers has each Reply, and each MembershipEnded that the device has not caused. It is closed when the connection ends.
	answers chan *pb.ServerMessage

	mutex sync.Mutex // guards echo
	echo  clock.Echo
}

// joinCall returns a device of the user localpart once its join is acknowledged.
func (f *benchmarkFixture) joinCall(localpart string) (*minimalDevice, error) {
	d, err := f.connectDevice(localpart)
	if err != nil {
		return nil, err
	}
	return d, d.joinCall(f.roomID)
}

func (f *benchmarkFixture) connectDevice(localpart string) (*minimalDevice, error) {
	return f.connectDeviceTo(f.home, localpart)
}

func (f *benchmarkFixture) connectDeviceTo(server *cluster.Server, localpart string) (*minimalDevice, error) {
	d := &minimalDevice{ctx: f.b.Context(), answers: make(chan *pb.ServerMessage, 1), echo: clock.NewEcho(clock.System{}.Now())}
	var err error
	//nolint:bodyclose // The socket owns the body.
	d.socket, _, err = websocket.Dial(d.ctx, server.URL+"/v1/device", &websocket.DialOptions{HTTPClient: server.HTTPClient, Subprotocols: []string{"rollcall.v1.proto"}})
	if err != nil {
		return nil, err
	}
	d.socket.SetReadLimit(-1)
	if err := d.sendMessage(&pb.ClientMessage{Body: &pb.ClientMessage_Hello{Hello: &pb.Hello{Token: f.issueToken(server, localpart), DeviceId: "device", EnforcesStage: true}}}); err != nil {
		return nil, err
	}
	go d.readFrames()
	go d.sendKeepAlives()
	return d, nil
}

// drawBytes returns a key or a signature, of which a server checks only the size.
func drawBytes(size int) []byte {
	drawn := make([]byte, size)
	rand.Read(drawn)
	return drawn
}

func (d *minimalDevice) joinCall(roomID string) error {
	d.join = &pb.Join{
		RoomId: roomID, PublicKey: drawBytes(event.PublicKeySize), IdentityKey: drawBytes(ed25519.PublicKeySize), IdentitySignature: drawBytes(ed25519.SignatureSize),
		AgeMs: 1, DecidedAtUs: time.Now().UnixMicro(),
	}
	return d.sendRequest(&pb.ClientMessage{Body: &pb.ClientMessage_Join{Join: d.join}}, pb.LeaveReason_LEAVE_REASON_UNSPECIFIED)
}

// rejoinCall does what an SDK does after an outage: it resumes the membership of previous, learns of its expiry, and rejoins.
func (d *minimalDevice) rejoinCall(previous *minimalDevice) error {
	d.join = proto.CloneOf(previous.join)
	d.join.IsResume, d.join.RejoinContext, d.join.AgeMs = true, previous.rejoinContext, uint32(time.Since(time.UnixMicro(d.join.DecidedAtUs)).Milliseconds())
	d.join.LeaseAgeMs = uint32(limits.LeaseDelay.Milliseconds())
	request := &pb.ClientMessage{Body: &pb.ClientMessage_Join{Join: d.join}}
	if err := d.sendRequest(request, pb.LeaveReason_LEAVE_REASON_LEASE_EXPIRED); err != nil {
		return err
	}
	d.join.IsResume, d.join.IsRejoin, d.join.PreviousPublicKey, d.join.PublicKey = false, true, d.join.PublicKey, drawBytes(event.PublicKeySize)
	return d.sendRequest(request, pb.LeaveReason_LEAVE_REASON_UNSPECIFIED)
}

func (d *minimalDevice) leaveCall(roomID string) error {
	return d.sendRequest(&pb.ClientMessage{Body: &pb.ClientMessage_Leave{Leave: &pb.Leave{RoomId: roomID, PublicKey: d.join.PublicKey}}}, pb.LeaveReason_LEAVE_REASON_UNSPECIFIED)
}

// sendRequest expects a MembershipEnded with expectedEnd, or a receipt if that is UNSPECIFIED. It repeats a request that was refused as
// UNAVAILABLE after its retry hint, and at least an SDK's minimum delay.
func (d *minimalDevice) sendRequest(request *pb.ClientMessage, expectedEnd pb.LeaveReason) error {
	const minRetryDelay = 200 * time.Millisecond
	for request.RequestId = 1; ; d.shedCount++ {
		if err := d.sendMessage(request); err != nil {
			return err
		}
		answer := <-d.answers
		if end := answer.GetMembershipEnded(); end.GetReason() == expectedEnd && (end != nil || answer.GetReply().GetReceipt() != nil) {
			return nil
		}
		refusal := answer.GetReply().GetError()
		if refusal.GetRetryAfterMs() == 0 && refusal.GetCode() != pb.ErrorCode_ERROR_CODE_UNAVAILABLE {
			return fmt.Errorf("the answer is %v, expected the end reason %v, or a receipt if that is unspecified", answer, expectedEnd)
		}
		time.Sleep(max(time.Duration(refusal.RetryAfterMs)*time.Millisecond, minRetryDelay))
	}
}

func (d *minimalDevice) sendMessage(message *pb.ClientMessage) error {
	d.mutex.Lock()
	stamp := d.echo.CreateStamp(clock.System{}.Now())
	d.mutex.Unlock()
	encoded, err := proto.Marshal(&pb.ClientFrame{Stamp: stamp, Messages: []*pb.ClientMessage{message}})
	if err != nil {
		return err
	}
	return d.socket.Write(d.ctx, websocket.MessageBinary, encoded)
}

func (d *minimalDevice) sendKeepAlives() {
	keepAlive := &pb.ClientMessage{Body: &pb.ClientMessage_KeepAlive{KeepAlive: &pb.KeepAlive{}}}
	for {
		if (clock.System{}).Sleep(d.ctx, limits.KeepAliveInterval) != nil || d.sendMessage(keepAlive) != nil {
			return
		}
	}
}

func (d *minimalDevice) readFrames() {
	defer close(d.answers)
	for {
		frame := &pb.ServerFrame{}
		_, encoded, err := d.socket.Read(d.ctx)
		if err != nil || proto.Unmarshal(encoded, frame) != nil {
			return
		}
		d.mutex.Lock()
		d.echo.ObserveStamp(frame.Stamp, clock.System{}.Now())
		d.mutex.Unlock()
		for _, message := range frame.Messages {
			if rejoinContext := message.GetRejoinContext(); rejoinContext != nil {
				d.rejoinContext = rejoinContext
			} else if message.GetReply() != nil || message.GetMembershipEnded() != nil && !isOwnEnd(message.GetMembershipEnded().Reason) {
				d.answers <- message
			}
		}
	}
}

// isOwnEnd reports whether reason follows a minimalDevice's own Leave or Join.
func isOwnEnd(reason pb.LeaveReason) bool {
	return reason == pb.LeaveReason_LEAVE_REASON_HANG_UP || reason == pb.LeaveReason_LEAVE_REASON_REPLACED
}
