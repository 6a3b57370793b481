package edge

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/internal/budget"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/gateway"
	"github.com/rollcall/rollcall/internal/keyrecord"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
	"github.com/rollcall/rollcall/internal/platform/tcp"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

var testRoomID = "!" + fmt.Sprintf("%043d", 0) + ":a"

// testCall is one room on the edges of the servers "a" and "b". It plays their cores, with no delay.
type testCall struct {
	testing.TB
	clock   clock.Clock
	servers map[string]*testServer
	devices []*testDevice
	// acceptsBuckets is that of the devices that are created from now on.
	acceptsBuckets bool
	// writeAttemptCount includes the writes that had nothing to send.
	writeAttemptCount atomic.Int64
}

type testServer struct {
	call *testCall
	name string
	edge *Edge
	link *Link

	mutex  sync.Mutex // guards inputs
	inputs []*pb.SessionInput
}

func keepTime(at clock.Time) clock.Time { return at }

// runCall runs test on virtual time, with a budget of maxRate packets a second, or a large one for zero.
func runCall(t *testing.T, maxRate int, test func(*testCall)) {
	synctest.Test(t, func(t *testing.T) { test(newTestCall(t, clock.NewRuntime(), maxRate)) })
}

func newTestCall(t testing.TB, timeSource clock.Clock, maxRate int) *testCall {
	c := &testCall{TB: t, clock: timeSource, servers: map[string]*testServer{}}
	for _, name := range []string{"a", "b"} {
		packets := budget.New(budget.Options{Clock: c.clock, MaxRate: maxRate})
		packets.SetDeviceCount(1<<20, 0)
		s := &testServer{call: c, name: name}
		s.edge = New(Options{ServerName: name, KeyRouter: s, Budget: packets, Clock: c.clock, Logger: slog.New(slog.DiscardHandler)})
		c.servers[name] = s
		s.connectCore()
		s.applyBatch(&pb.CoreBatch{IsComplete: true})
		go s.edge.Run(t.Context())
	}
	return c
}

func (s *testServer) connectCore() {
	s.link = s.edge.Connect(Core{
		SendBatch: func(batch *pb.EdgeBatch) {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			s.inputs = append(s.inputs, batch.Inputs...)
		},
	})
}

// SendPayload implements KeyRouter.
func (s *testServer) SendPayload(serverName string, payload []byte, _ bool) bool {
	if err := s.call.servers[serverName].edge.HandleKeys(s.name, payload, s.call.clock.Now()); err != nil {
		s.call.Errorf("HandleKeys: %v", err)
	}
	clear(payload)
	return true
}

func (s *testServer) SendSealed(string, []byte) {}

func (s *testServer) SetClaim(string, uint64, pb.ClaimState, clock.Time) {}

func (s *testServer) applyBatch(batch *pb.CoreBatch) { s.link.ApplyBatch(batch, keepTime) }

func (s *testServer) applyUpdate(update *pb.RoomUpdate) {
	update.RoomId = testRoomID
	s.applyBatch(&pb.CoreBatch{Rooms: []*pb.RoomUpdate{update}})
}

// publish applies update on every server, with a renewal of each that covers it.
func (c *testCall) publish(update *pb.RoomUpdate) {
	update.RoomId = testRoomID
	batch := &pb.CoreBatch{Rooms: []*pb.RoomUpdate{update}}
	for name := range c.servers {
		update.Origins = append(update.Origins, &pb.RoomOrigin{ServerName: name, IsFollowing: true})
		batch.Renewals = append(batch.Renewals, &pb.ServerRenewal{ServerName: name, ConfirmedAtUs: int64(c.clock.Now())})
	}
	for _, s := range c.servers {
		s.applyBatch(batch)
	}
}

// testDevice is a membership, and the state that its device derives from the frames that it reads.
type testDevice struct {
	server  *testServer
	entry   *pb.RoomEntry
	id      event.MembershipID
	session *session
	// omitsVersion omits Join.roster_version.
	omitsVersion   bool
	prefersSummary bool

	mutex sync.Mutex // guards the fields below
	// connectionNumber tells the present connection from earlier ones.
	connectionNumber int
	// isBlocked is a full socket. isLosing drops frames that the socket took. isMute withholds acknowledgements.
	isBlocked, isLosing, isMute bool
	// isCountingOnly keeps the decoding of frames out of a benchmark.
	isCountingOnly bool
	deviceView
}

// deviceView is what a device has been told.
type deviceView struct {
	members map[uint32]*pb.Member
	version *pb.RosterVersion
	// keys has the user ID of the sender and the key index of each record, in order.
	keys                       []string
	keyCount                   uint64
	shortRecords               []byte
	frames                     []*pb.ServerFrame
	snapshotCount, resumeCount int
	// summaryCount is zero while the roster is whole.
	summaryCount        int
	reports             []*pb.DeliveryReport
	requests            []*pb.KeyRequest
	closeCause          error
	phase               gateway.Phase
	confirmedAtByOrigin map[uint32]int64
}

// newDevice returns a device that no roster has yet.
func (c *testCall) newDevice(serverName string, isSender bool) *testDevice {
	userID := fmt.Sprintf("@u%d:%s", len(c.devices), serverName)
	publicKey := sha256.Sum256([]byte(userID))
	d := &testDevice{server: c.servers[serverName], id: event.ComputeMembershipID(testRoomID, userID, "phone", publicKey[:])}
	d.entry = &pb.RoomEntry{MembershipId: d.id[:], UserId: userID, ServerName: serverName, Content: &pb.CallEntry{DeviceId: "phone", PublicKey: publicKey[:], IsSender: isSender}}
	d.entry.Content.AcceptsBuckets = c.acceptsBuckets
	c.devices = append(c.devices, d)
	return d
}

// addDevices joins count devices, and waits until their joins are no longer recent.
func (c *testCall) addDevices(serverName string, count int, isSender bool) (added []*testDevice) {
	update := &pb.RoomUpdate{}
	for range count {
		added = append(added, c.newDevice(serverName, isSender))
		update.Entries = append(update.Entries, added[len(added)-1].entry)
	}
	c.publish(update)
	for _, d := range added {
		d.connect(false)
	}
	time.Sleep(joinDuration + idleDelay)
	for _, d := range c.devices {
		d.sendKeepAlive()
	}
	synctest.Wait()
	return added
}

func (c *testCall) addDevice(serverName string) *testDevice {
	return c.addDevices(serverName, 1, true)[0]
}

func (c *testCall) removeDevice(d *testDevice, reason pb.LeaveReason) {
	d.server.applyBatch(&pb.CoreBatch{Outputs: []*pb.SessionOutput{{Session: d.session.number, Body: &pb.SessionOutput_Detachment{Detachment: &pb.Detachment{}}}}})
	d.disconnect()
	c.publish(&pb.RoomUpdate{Removals: []*pb.RoomRemoval{{MembershipId: d.id[:], Removal: &pb.Removal{Reason: reason}}}})
}

// testConnection implements gateway.Connection.
type testConnection struct {
	device *testDevice
	number int
}

func (d *testDevice) openSession() {
	d.mutex.Lock()
	d.connectionNumber++
	d.isBlocked, d.isLosing, d.keyCount = false, false, 0
	d.mutex.Unlock()
	opened, _ := d.server.edge.OpenSession(&pb.SessionOpen{UserId: d.entry.UserId, DeviceId: "phone"}, testConnection{d, d.connectionNumber})
	d.configure(func() { d.session = opened.(*session) })
}

func (d *testDevice) newJoin(isResume bool) *pb.Join {
	join := &pb.Join{RoomId: testRoomID, PublicKey: d.entry.Content.PublicKey, IsSender: d.entry.Content.IsSender, IsResume: isResume, DecidedAtUs: 1}
	join.AcceptsBuckets = d.entry.Content.AcceptsBuckets
	view := d.getView()
	join.PrefersSummary = d.prefersSummary && (view.snapshotCount == 0 || view.summaryCount != 0)
	if !d.omitsVersion {
		join.RosterVersion = &pb.RosterVersion{}
		proto.Merge(join.RosterVersion, d.getView().version)
	}
	return join
}

// connect opens a connection, sends Join, and has the core attach it.
func (d *testDevice) connect(isResume bool) {
	d.openSession()
	d.send(&pb.ClientMessage{RequestId: 1, Body: &pb.ClientMessage_Join{Join: d.newJoin(isResume)}})
	d.server.applyBatch(&pb.CoreBatch{Outputs: []*pb.SessionOutput{d.newAttachment(1)}})
}

func (d *testDevice) disconnect() { d.session.Close() }

func (d *testDevice) resume() {
	d.disconnect()
	d.connect(true)
}

func (d *testDevice) configure(change func()) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	change()
}

func (d *testDevice) setBlocked(isBlocked bool) {
	d.configure(func() { d.isBlocked = isBlocked })
	if !isBlocked {
		d.session.HandleWritable()
	}
}

func (d *testDevice) trySend(message *pb.ClientMessage) error {
	defer d.session.FinishFrame()
	return d.session.HandleMessage(message, d.server.call.clock.Now())
}

func (d *testDevice) send(message *pb.ClientMessage) {
	d.server.call.Helper()
	if err := d.trySend(message); err != nil {
		d.server.call.Fatalf("%s: HandleMessage: %v", d.entry.UserId, err)
	}
}

func (d *testDevice) sendKeepAlive() {
	if d.session != nil {
		d.send(&pb.ClientMessage{Body: &pb.ClientMessage_KeepAlive{KeepAlive: &pb.KeepAlive{}}})
	}
}

func newAcknowledgement(keyCount uint64) *pb.ClientMessage {
	return &pb.ClientMessage{Body: &pb.ClientMessage_KeyAcknowledgement{KeyAcknowledgement: &pb.KeyAcknowledgement{KeyCount: keyCount}}}
}

// listHandles omits the devices that d does not know.
func (d *testDevice) listHandles(devices ...*testDevice) (handles []uint32) {
	byUserID := map[string]uint32{}
	for handle, listed := range d.getView().members {
		byUserID[listed.UserId] = handle
	}
	for _, other := range devices {
		if handle, isKnown := byUserID[other.entry.UserId]; isKnown {
			handles = append(handles, handle)
		}
	}
	return handles
}

func (d *testDevice) newBundle(keyIndex uint64, reportID uint32, recipients ...*testDevice) *pb.ClientMessage {
	handles := d.listHandles(recipients...)
	ciphertexts := bytes.Repeat([]byte{byte(keyIndex)}, len(handles)*limits.KeyCiphertextSize)
	return &pb.ClientMessage{Body: &pb.ClientMessage_KeyBundle{KeyBundle: &pb.KeyBundle{KeyIndex: keyIndex, Recipients: handles, Ciphertexts: ciphertexts, ReportId: reportID}}}
}

func (d *testDevice) sendBundle(keyIndex uint64, reportID uint32, recipients ...*testDevice) {
	d.send(d.newBundle(keyIndex, reportID, recipients...))
}

func formatKey(sender *testDevice, keyIndex uint64) string {
	return fmt.Sprint(sender.entry.UserId, " ", keyIndex)
}

func (d *testDevice) getView() deviceView {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	view := d.deviceView
	view.members, view.version = maps.Clone(d.members), proto.CloneOf(d.version)
	return view
}

// waitForView returns the view after duration.
func (d *testDevice) waitForView(duration time.Duration) deviceView {
	time.Sleep(duration)
	synctest.Wait()
	return d.getView()
}

func (v deviceView) listUsers() (userIDs []string) {
	for _, listed := range v.members {
		userIDs = append(userIDs, listed.UserId)
	}
	slices.Sort(userIDs)
	return userIDs
}

func (c testConnection) IsWritable() bool {
	c.device.server.call.writeAttemptCount.Add(1)
	c.device.mutex.Lock()
	defer c.device.mutex.Unlock()
	return !c.device.isBlocked
}

func (testConnection) ReadCounters() tcp.Counters { return tcp.Counters{} }

func (c testConnection) SetPhase(phase gateway.Phase) {
	c.device.configure(func() { c.device.phase = phase })
}

func (c testConnection) Close(cause error) {
	c.device.configure(func() { c.device.closeCause = cause })
}

func (c testConnection) Write(written gateway.Frame) {
	d := c.device
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.isLosing || c.number != d.connectionNumber {
		return
	}
	if written.HasShortRecords {
		count, _ := keyrecord.CountRecords(written.Keys)
		d.keyCount, d.shortRecords, written.Keys = d.keyCount+uint64(count), append(d.shortRecords, written.Keys...), nil
	}
	d.keyCount += uint64(len(written.Keys) / limits.KeyRecordSize)
	if written.NeedsAcknowledgement && !d.isMute {
		go func(reader *session, keyCount uint64) { _ = reader.HandleMessage(newAcknowledgement(keyCount), 0) }(d.session, d.keyCount)
	}
	if d.isCountingOnly {
		return
	}
	frame := &pb.ServerFrame{}
	if err := proto.Unmarshal(written.Messages, frame); err != nil {
		d.server.call.Errorf("decode frame: %v", err)
	}
	d.frames = append(d.frames, frame)
	for _, message := range frame.Messages {
		d.applyMessage(message)
	}
	for record := range slices.Chunk(written.Keys, limits.KeyRecordSize) {
		keyIndex := binary.BigEndian.Uint64(record[4:])
		if !bytes.Equal(record[12:], bytes.Repeat([]byte{byte(keyIndex)}, limits.KeyCiphertextSize)) {
			d.server.call.Errorf("%s got a changed ciphertext: %x", d.entry.UserId, record)
		}
		if sender := d.members[binary.BigEndian.Uint32(record)]; sender != nil {
			d.keys = append(d.keys, fmt.Sprint(sender.UserId, " ", keyIndex))
		}
	}
}

func (d *testDevice) applyMessage(message *pb.ServerMessage) {
	snapshot, delta := message.GetSnapshot(), message.GetDelta()
	if snapshot != nil {
		d.members, d.version, d.confirmedAtByOrigin = map[uint32]*pb.Member{}, snapshot.Version, map[uint32]int64{}
		d.snapshotCount++
		d.summaryCount = int(snapshot.MemberCount)
	}
	d.summaryCount = cmp.Or(int(delta.GetMemberCount()), d.summaryCount)
	for _, removal := range delta.GetRemovals() {
		if d.members[removal.Handle] == nil {
			d.server.call.Errorf("%s got the removal of unknown handle %d", d.entry.UserId, removal.Handle)
		}
		delete(d.members, removal.Handle)
	}
	for _, listed := range slices.Concat(snapshot.GetMembers(), delta.GetMembers()) {
		d.members[listed.Handle] = listed
	}
	for _, confirmation := range slices.Concat(snapshot.GetConfirmations(), delta.GetConfirmations()) {
		d.confirmedAtByOrigin[confirmation.Origin] = confirmation.ConfirmedAtUs
	}
	if delta.GetCounter() != 0 {
		d.version.Counter = delta.Counter
	}
	if delta.GetIsResume() {
		d.resumeCount++
	}
	if report := message.GetDeliveryReport(); report != nil {
		d.reports = append(d.reports, report)
	}
	if request := message.GetKeyRequest(); request != nil {
		d.requests = append(d.requests, request)
	}
}
