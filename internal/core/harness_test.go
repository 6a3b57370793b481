package core

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/budget"
	"github.com/rollcall/rollcall/internal/directory"
	"github.com/rollcall/rollcall/internal/edge"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/federation"
	"github.com/rollcall/rollcall/internal/federation/mirror"
	"github.com/rollcall/rollcall/internal/gateway"
	"github.com/rollcall/rollcall/internal/graph"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
	"github.com/rollcall/rollcall/internal/platform/elapsed"
	"github.com/rollcall/rollcall/internal/platform/tcp"
	"github.com/rollcall/rollcall/internal/retention"
	"github.com/rollcall/rollcall/internal/store"
	"github.com/rollcall/rollcall/internal/wire"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// linkDelay is the one-way delay of every test link.
const linkDelay = 20 * time.Millisecond

var testLimits = Limits{MaxCallSize: 1000, MaxDeviceCount: 1000, MaxDevicesPerUser: 8, MaxRoomsPerUser: 8}

// testFederation runs engines on virtual time. Tests connect and cut links by hand. There is no
// relay and there are no mirrors, so replication alone has to produce each result.
type testFederation struct {
	t         *testing.T
	clock     clock.Runtime
	holder    *directory.Holder
	authority ed25519.PrivateKey
	servers   map[string]*testServer
	links     map[[2]string]*testLink
	// keepsVersion2 is the option of that name.
	keepsVersion2 bool
}

type testServer struct {
	// observeLogRecord, if it is set, gets each record that the server appends to its log.
	observeLogRecord func(payload []byte)

	federation *testFederation
	name       string
	key        ed25519.PrivateKey
	disk       *vfs.MemFS
	limits     Limits
	// bootID identifies the boot of the server's machine, whose uptime is the server's clock.
	bootID uint64
	// retentionPeriod is nil unless the server runs a retention.Worker.
	retentionPeriod *time.Duration
	// hasPeerClock makes a peer state the federation's time to that worker.
	hasPeerClock bool
	// replayDuration, unless it is zero, is the time from a start until the mirrors have been replayed.
	replayDuration time.Duration
	// inheritedLeases is the option of that name.
	inheritedLeases *pb.LeaseUpdate
	// hasOtherNodes is the option of that name. signingDelay is the time.Duration that each reading of the signing key takes.
	hasOtherNodes bool
	signingDelay  atomic.Int64
	// clock replaces the federation's clock for the engine, if it is set.
	clock clock.Clock
	// expectedError is the result of Engine.Run.
	expectedError error
	// tuning is that of the running engine. Tests change it in an iteration.
	tuning *graph.Tuning
	jobs   jobThrottle
	engine *Engine
	edge   *edge.Edge
	stop   func()
}

// runFederation runs test with the named servers, all started and connected.
func runFederation(t *testing.T, names []string, test func(*testFederation)) {
	synctest.Test(t, func(t *testing.T) {
		f := &testFederation{t: t, clock: clock.NewRuntime(), servers: make(map[string]*testServer), links: make(map[[2]string]*testLink)}
		var listed []directory.Server
		for _, name := range names {
			seed := sha256.Sum256([]byte(name))
			key := ed25519.NewKeyFromSeed(seed[:])
			f.servers[name] = &testServer{federation: f, name: name, key: key, disk: vfs.NewCrashableMem(), limits: testLimits}
			listed = append(listed, directory.Server{Name: name, Address: name + ":1", CurrentKey: key.Public().(ed25519.PublicKey)})
		}
		_, f.authority, _ = ed25519.GenerateKey(nil)
		f.holder = directory.NewHolder(must(directory.CreateForRoomVersion(f.authority, selectTestRoomVersion(t), listed...)), nil)
		defer func() {
			for _, server := range f.servers {
				server.crash()
			}
			time.Sleep(time.Second)
		}()
		for _, name := range names {
			f.servers[name].start()
		}
		time.Sleep(time.Second)
		test(f)
	})
}

func must[Value any](value Value, err error) Value {
	if err != nil {
		panic(err)
	}
	return value
}

// absentMirror is a Mirror without any reachable peer.
type absentMirror struct {
	// server may be nil.
	server *testServer
}

func (m absentMirror) Append(_ *store.Batch, payload []byte) uint64 {
	if m.server != nil && m.server.observeLogRecord != nil {
		m.server.observeLogRecord(payload)
	}
	return 1
}

func (absentMirror) GetLogStatus() mirror.LogStatus { return mirror.LogUnverified }
func (absentMirror) RecordLostEvent(time.Time)      {}
func (absentMirror) RecordLoss(*store.Batch)        {}
func (absentMirror) ClearLoss(*store.Batch)         {}
func (absentMirror) MarkDurable(uint64)             {}
func (absentMirror) IsBehind() bool                 { return false }

func (absentMirror) NotifyMirrored(_ uint64, _ bool, notify func(bool, []string)) { notify(false, nil) }

// start runs the server on its disk and connects it to every running server.
func (s *testServer) start() { s.startIncarnation(NewIncarnation()) }

func (s *testServer) startIncarnation(incarnation event.Incarnation) {
	f := s.federation
	opened := must(store.Open(store.Options{Directory: "/data", FS: s.disk}))
	s.tuning = newTestTuning()
	s.tuning.Throttle = s.throttleJob
	engineClock := cmp.Or[clock.Clock](s.clock, f.clock)
	s.engine = must(New(Options{
		ElapsedClock: elapsed.NewSource(elapsed.Boot{ID: s.bootID}).StartClock(must(opened.ReadElapsedCheckpoint()), engineClock.Now()),
		GraphTuning:  s.tuning,
		ServerName:   s.name, Incarnation: incarnation, StartedAt: f.clock.Now(), Directory: f.holder, Store: opened,
		GetSigningKey: func() ed25519.PrivateKey { time.Sleep(time.Duration(s.signingDelay.Load())); return s.key },
		HasOtherNodes: s.hasOtherNodes,
		Mirror:        absentMirror{s}, InheritedLeases: s.inheritedLeases,
		KeepsVersion2: f.keepsVersion2,
		RequireLink:   func(string) func() { return func() {} },
		Limits:        s.limits, Clock: engineClock, Logger: slog.New(slog.DiscardHandler), Metrics: NewMetrics(nil),
	}))
	packets := budget.New(budget.Options{Clock: f.clock})
	s.edge = connectEdge(s.engine, packets, f.clock)
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { packets.Run(ctx) })
	started := s.engine
	running.Go(func() {
		if err := started.Run(ctx); !errors.Is(err, s.expectedError) {
			f.t.Errorf("server %s: Run: %v", s.name, err)
		}
	})
	if s.retentionPeriod != nil {
		worker := &retention.Worker{
			ServerName: s.name, Period: *s.retentionPeriod, Store: opened, Engine: started, ElapsedClock: started.loop.ElapsedClock, Clock: f.clock, Logger: slog.New(slog.DiscardHandler),
			CompactLog: func(context.Context, [][]byte, func([]byte) ([]byte, error)) error { return nil },
		}
		if s.hasPeerClock {
			worker.ConfirmedClock.ListPeerTimes = func(context.Context) []time.Time { return []time.Time{f.clock.WallTime()} }
		}
		running.Go(func() { _ = worker.Run(ctx) })
		running.Go(func() { _ = opened.RunPurges(ctx, f.clock, nil) })
	}
	s.stop = func() {
		cancel()
		running.Wait()
		opened.Close()
	}
	for _, other := range f.servers {
		if other != s && other.stop != nil {
			f.connect(s.name, other.name)
		}
	}
	// Asking the mirrors takes a round trip.
	time.AfterFunc(cmp.Or(s.replayDuration, 2*linkDelay), started.MarkRecovered)
}

// connectEdge returns an edge of core that routes no keys, and whose budget delays nothing.
func connectEdge(core *Engine, packets *budget.Budget, timeSource clock.Clock) *edge.Edge {
	packets.SetDeviceCount(1<<20, 0)
	created := edge.New(edge.Options{ServerName: core.options.ServerName, Budget: packets, Clock: timeSource, Logger: slog.New(slog.DiscardHandler)})
	keepTime := func(at clock.Time) clock.Time { return at }
	var link *edge.Link
	coreLink := core.AttachEdge(nil, func(batch *pb.CoreBatch) { link.ApplyBatch(batch, keepTime) })
	link = created.Connect(edge.Core{
		SendBatch: func(batch *pb.EdgeBatch) { _ = coreLink.ApplyBatch(batch, keepTime) },
	})
	return created
}

// crash stops the server and drops its unsynced writes.
func (s *testServer) crash() {
	if s.stop == nil {
		return
	}
	s.isolate()
	survivor := s.copyDisk()
	s.stop()
	s.disk, s.stop = survivor, nil
	s.jobs.blocked.Clear()
}

// reboot is crash, after which the elapsed clock does not count the downtime.
func (s *testServer) reboot() {
	s.crash()
	s.bootID++
}

func (s *testServer) copyDisk() *vfs.MemFS { return s.disk.CrashClone(vfs.CrashCloneCfg{}) }

func (s *testServer) isolate() {
	for name := range s.federation.servers {
		s.federation.cut(s.name, name)
	}
}

func (s *testServer) getUserID(user string) string { return "@" + user + ":" + s.name }

// createRoom creates a public room as the user "owner".
func (s *testServer) createRoom() string {
	roomID, _, err := s.engine.CreateRoom(context.Background(), s.getUserID("owner"), "", pb.JoinRule_JOIN_RULE_PUBLIC, 0)
	return must(roomID, err)
}

// listUsers returns the sorted user IDs of the server's roster.
func (s *testServer) listUsers(roomID string) (userIDs []string) {
	synctest.Wait()
	_ = s.engine.stage(func() error {
		for entry := range must(s.engine.rooms.EnsureRoom(roomID)).Roster.ListEntries() {
			if entry.IsShown() {
				userIDs = append(userIDs, entry.UserID)
			}
		}
		return nil
	})
	slices.Sort(userIDs)
	return userIDs
}

func (f *testFederation) expectRoster(roomID string, serverNames []string, expected ...string) {
	f.t.Helper()
	slices.Sort(expected)
	for _, name := range serverNames {
		if actual := f.servers[name].listUsers(roomID); !slices.Equal(actual, expected) {
			f.t.Fatalf("roster on %s is %v, expected %v", name, actual, expected)
		}
	}
}

// expectSameView compares the roster and the heads that members on different servers are shown.
func (f *testFederation) expectSameView(devices ...*testDevice) {
	f.t.Helper()
	var first *pb.GetRosterResponse
	for _, device := range devices {
		view := must(device.server.engine.GetRoster(context.Background(), device.roomID, device.userID))
		for _, entry := range view.Entries {
			entry.ExpiresAt = nil
		}
		if first == nil {
			first = view
		} else if !proto.Equal(first, view) {
			f.t.Fatalf("%s has %d entries and heads %.4x; %s has %d entries and heads %.4x",
				devices[0].server.name, len(first.Entries), first.Heads, device.server.name, len(view.Entries), view.Heads)
		}
	}
}

// testLink is one direction of a link.
type testLink struct {
	federation *testFederation
	peerName   string
	queue      chan testMessage
	closed     chan struct{}
	stopped    sync.WaitGroup
	// lacksAllowance makes the sender defer its call events, beyond remainingAllowance bytes in each batch.
	lacksAllowance     atomic.Bool
	remainingAllowance atomic.Int64
	// laneSemaphores has a channel for each lane on which a frame has arrived. Waiting for a mutex would stop virtual time.
	laneSemaphores sync.Map

	mu sync.Mutex
	// isDropping discards what is sent, as a link does just before it is noticed to be dead.
	isDropping bool
	// isDropped, if it is set, selects single messages to discard.
	isDropped func(*pb.ReplicationMessage) bool
	// extraDelay holds messages back, as a buffer would.
	extraDelay time.Duration
	sentSize   int
	// recording, if it is set, gets a copy of what is sent, dropped or not.
	recording *bytes.Buffer
}

type testMessage struct {
	lane    federation.Lane
	payload []byte
	sentAt  clock.Time
	delay   time.Duration
}

func (l *testLink) GetPeerName() string { return l.peerName }
func (l *testLink) Close(error)         {}

func (l *testLink) Send(lane federation.Lane, payload []byte) bool {
	if lane == federation.LaneRestrictions {
		return true // All lanes share one queue here, in which a copy could pass nothing.
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.recording != nil {
		l.recording.Write(payload)
	}
	if l.isDropped != nil {
		frame := &pb.ReplicationFrame{}
		must(0, proto.Unmarshal(payload, frame))
		frame.Messages = slices.DeleteFunc(frame.Messages, l.isDropped)
		payload = wire.Encode(frame)
	}
	if !l.isDropping {
		l.sentSize += len(payload)
		l.queue <- testMessage{lane: lane, payload: payload, sentAt: l.federation.clock.Now(), delay: linkDelay + l.extraDelay}
	}
	return true
}

func (l *testLink) configure(change func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	change()
}

func (l *testLink) deliver(receiver *Engine, reverse *testLink) {
	for {
		select {
		case <-l.closed:
			return
		case message := <-l.queue:
			select {
			case <-l.closed:
				return
			case <-time.After(message.sentAt.Add(message.delay).Sub(l.federation.clock.Now())):
			}
			if err := receiver.handleFrame(reverse, message.lane, message.payload, clock.Dating{WrittenAt: message.sentAt, PeerSentAt: message.sentAt}); err != nil {
				l.federation.t.Errorf("message from %s to %s: %v", reverse.peerName, l.peerName, err)
			}
		}
	}
}

func (f *testFederation) connect(a, b string) {
	for _, pair := range [][2]string{{a, b}, {b, a}} {
		f.links[pair] = &testLink{federation: f, peerName: pair[1], queue: make(chan testMessage, 1<<14), closed: make(chan struct{})}
		f.servers[pair[0]].engine.HandleLinkUp(f.links[pair])
	}
	for _, pair := range [][2]string{{a, b}, {b, a}} {
		link, reverse, receiver := f.links[pair], f.links[[2]string{pair[1], pair[0]}], f.servers[pair[1]].engine
		link.stopped.Go(func() { link.deliver(receiver, reverse) })
	}
}

func (f *testFederation) cut(a, b string) {
	if f.getLink(a, b) == nil {
		return
	}
	pairs := [][2]string{{a, b}, {b, a}}
	for _, pair := range pairs {
		f.dropMessages(pair[0], pair[1])
		close(f.links[pair].closed)
		f.links[pair].stopped.Wait()
	}
	for _, pair := range pairs {
		f.servers[pair[0]].engine.HandleLinkDown(f.links[pair])
		delete(f.links, pair)
	}
}

func (f *testFederation) getLink(from, to string) *testLink { return f.links[[2]string{from, to}] }

func (f *testFederation) dropMessages(from, to string) {
	link := f.getLink(from, to)
	link.configure(func() { link.isDropping = true })
}

// testDevice speaks the device protocol without any keys. It implements gateway.Connection.
type testDevice struct {
	server         *testServer
	userID, roomID string
	publicKey      []byte
	unconfirmedMs  uint32
	// ageMs is Join.age_ms.
	ageMs          uint32
	session        gateway.Session
	stopKeepAlives context.CancelFunc
	// deviceID is "phone" if it is empty.
	deviceID string
	// previousPublicKey is set for an automatic rejoin.
	previousPublicKey []byte
	writeEpoch        *pb.WriteEpoch

	mu      sync.Mutex
	members map[uint32]string
	// additions counts how often each user was added to the device's roster.
	additions     map[string]int
	confirmations map[uint32]clock.Time
	replies       []*pb.Reply
	endReason     pb.LeaveReason
	// removalConfirmedAt is the confirmation in the last removal.
	removalConfirmedAt clock.Time
	// rejoinContext is the last one that the device was sent.
	rejoinContext []byte
}

// join starts the join of a new device, which sends keep-alives until the test ends.
func (s *testServer) join(user, roomID string) *testDevice {
	device := &testDevice{server: s, userID: s.getUserID(user), roomID: roomID, publicKey: make([]byte, 32), additions: make(map[string]int)}
	rand.Read(device.publicKey)
	device.connect(false)
	return device
}

func (d *testDevice) newJoin(isResume bool) *pb.ClientMessage {
	join := &pb.Join{RoomId: d.roomID, PublicKey: d.publicKey, IdentityKey: make([]byte, 32), IdentitySignature: make([]byte, 64), IsResume: isResume, UnconfirmedMs: d.unconfirmedMs, AgeMs: d.ageMs, RosterVersion: &pb.RosterVersion{}}
	join.IsRejoin, join.PreviousPublicKey = d.previousPublicKey != nil, d.previousPublicKey
	d.mu.Lock()
	defer d.mu.Unlock()
	join.WriteEpoch, join.RejoinContext = d.writeEpoch, d.rejoinContext
	return &pb.ClientMessage{RequestId: 1, Body: &pb.ClientMessage_Join{Join: join}}
}

func (d *testDevice) connect(isResume bool) {
	if d.stopKeepAlives != nil {
		d.stopKeepAlives()
	}
	f, engine := d.server.federation, d.server.engine
	// A distinct Connection value for each session, as the gateway has.
	session := must(d.server.edge.OpenSession(&pb.SessionOpen{UserId: d.userID, DeviceId: cmp.Or(d.deviceID, "phone")}, &struct{ *testDevice }{d}))
	d.session = session
	d.send(d.newJoin(isResume))
	ctx, cancel := context.WithCancel(context.Background())
	d.stopKeepAlives = cancel
	go func() {
		keepAlive := &pb.ClientMessage{Body: &pb.ClientMessage_KeepAlive{KeepAlive: &pb.KeepAlive{}}}
		for {
			select {
			case <-time.After(limits.KeepAliveInterval):
				_ = session.HandleMessage(keepAlive, f.clock.Now())
				session.FinishFrame()
			case <-ctx.Done():
				return
			case <-engine.stopped:
				return
			}
		}
	}()
}

func (d *testDevice) send(message *pb.ClientMessage) {
	d.server.federation.t.Helper()
	if err := d.session.HandleMessage(message, d.server.federation.clock.Now()); err != nil {
		d.server.federation.t.Fatalf("%s: HandleMessage: %v", d.userID, err)
	}
	d.session.FinishFrame()
}

// request returns the error with which message is refused, by the edge or by the core, or nil.
func (d *testDevice) request(message *pb.ClientMessage) error {
	if err := d.session.HandleMessage(message, d.server.federation.clock.Now()); err != nil {
		return err
	}
	if reply := d.getView().lastReply; reply.GetRequestId() == message.RequestId && reply.GetError() != nil {
		return apierror.Decode(reply.GetError())
	}
	return nil
}

func (d *testDevice) leave() {
	d.stopKeepAlives()
	d.send(&pb.ClientMessage{RequestId: 2, Body: &pb.ClientMessage_Leave{Leave: &pb.Leave{RoomId: d.roomID, PublicKey: d.publicKey}}})
}

func (d *testDevice) Close(error)                {}
func (d *testDevice) IsWritable() bool           { return true }
func (d *testDevice) SetPhase(gateway.Phase)     {}
func (d *testDevice) ReadCounters() tcp.Counters { return tcp.Counters{} }

func (d *testDevice) Write(written gateway.Frame) {
	frame := &pb.ServerFrame{}
	if err := proto.Unmarshal(written.Messages, frame); err != nil {
		panic(err)
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, message := range frame.Messages {
		if message.GetSnapshot() != nil {
			d.members, d.confirmations = make(map[uint32]string), make(map[uint32]clock.Time)
		}
		for _, removal := range message.GetDelta().GetRemovals() {
			delete(d.members, removal.Handle)
			d.removalConfirmedAt = clock.Time(removal.ConfirmedAtUs)
		}
		for _, member := range append(message.GetSnapshot().GetMembers(), message.GetDelta().GetMembers()...) {
			d.members[member.Handle] = member.UserId
			d.additions[member.UserId]++
		}
		for _, confirmation := range append(message.GetSnapshot().GetConfirmations(), message.GetDelta().GetConfirmations()...) {
			d.confirmations[confirmation.Origin] = clock.Time(confirmation.ConfirmedAtUs)
		}
		if rejoinContext := message.GetRejoinContext(); rejoinContext != nil {
			d.rejoinContext = rejoinContext
		}
		if reply := message.GetReply(); reply != nil {
			d.replies = append(d.replies, reply)
		}
		if ended := message.GetMembershipEnded(); ended != nil {
			d.endReason = ended.Reason
		}
	}
}

// deviceView is a copy of what a device has been told.
type deviceView struct {
	userIDs            []string
	additions          map[string]int
	oldestConfirmation clock.Time
	homeConfirmation   clock.Time
	removalConfirmedAt clock.Time
	lastReply          *pb.Reply
	endReason          pb.LeaveReason
}

// viewDelay covers the commit of the open batch and one round of the edge's writes. It is independent of both, so that a longer one fails the tests.
const viewDelay = 5 * time.Millisecond

// getView waits for the commit of the open batch.
func (d *testDevice) getView() deviceView {
	time.Sleep(viewDelay)
	synctest.Wait()
	d.mu.Lock()
	defer d.mu.Unlock()
	view := deviceView{userIDs: slices.Sorted(maps.Values(d.members)), additions: maps.Clone(d.additions), endReason: d.endReason, removalConfirmedAt: d.removalConfirmedAt}
	if len(d.confirmations) > 0 {
		view.oldestConfirmation = slices.Min(slices.Collect(maps.Values(d.confirmations)))
		view.homeConfirmation = d.confirmations[1]
	}
	if len(d.replies) > 0 {
		view.lastReply = d.replies[len(d.replies)-1]
	}
	return view
}

// handleFrame passes one frame of a lane at a time, as federation.Handler requires, although a test injects frames beside the link's own.
func (e *Engine) handleFrame(link *testLink, lane federation.Lane, payload []byte, dating clock.Dating) error {
	stored, _ := link.laneSemaphores.LoadOrStore(lane, make(chan struct{}, 1))
	semaphore := stored.(chan struct{})
	semaphore <- struct{}{}
	defer func() { <-semaphore }()
	return e.HandleMessages(link, lane, []federation.Message{{Payload: payload, Dating: dating}})
}

func (d *testDevice) expireLease() {
	d.stopKeepAlives()
	time.Sleep(limits.LeaseDelay + 2*limits.ResumeGrace)
	if reason := d.getView().endReason; reason != pb.LeaveReason_LEAVE_REASON_LEASE_EXPIRED {
		d.server.federation.t.Fatalf("the membership ended with %v, expected LEAVE_REASON_LEASE_EXPIRED", reason)
	}
}

func (f *testFederation) expectRoomRemoval(device *testDevice) {
	f.t.Helper()
	if actual := device.getView().endReason; actual != pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_ROOM {
		f.t.Errorf("the membership has the end reason %v, expected REMOVED_FROM_ROOM", actual)
	}
}

// connectAllExcept links each pair of running servers of abc, and isolates the server isolatedName unless that is "".
func (f *testFederation) connectAllExcept(isolatedName string) {
	if isolatedName != "" {
		f.servers[isolatedName].isolate()
	}
	isReachable := func(name string) bool { return name != isolatedName && f.servers[name].stop != nil }
	for index, first := range abc {
		for _, second := range abc[:index] {
			if isReachable(first) && isReachable(second) && f.getLink(first, second) == nil {
				f.connect(first, second)
			}
		}
	}
}
