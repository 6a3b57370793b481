package simulation

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/coder/websocket"
	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/bench/memnet"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

const (
	deviceLatency = 5 * time.Millisecond
	subprotocol   = "rollcall.v1.proto"

	joinRequestID, leaveRequestID = 1, 2
)

// deviceOptions describes a scripted device. user and hostName default to id.
type deviceOptions struct {
	server, nodeIndex  int
	id, user, hostName string
	isListener         bool
	profile            event.Profile
	prefersSummary     bool
	// latency replaces deviceLatency, unless it is zero.
	latency    time.Duration
	wallOffset time.Duration
	// filterFrame, if set, may change each frame from the server. False ends the connection instead.
	filterFrame func(*pb.ServerFrame) bool
	// wrapConnection, if set, replaces each connection of the device.
	wrapConnection func(net.Conn) net.Conn
	// onJoinSent, if set, runs before each Join is written.
	onJoinSent func()
	// useLobby, if set, runs between Client.OpenLobby and the join.
	useLobby  func(*client.Lobby)
	onMessage func(client.Message)
	onChange  func(client.RosterChange)
}

// device is an SDK instance that a test scripts.
type device struct {
	deviceOptions
	*client.Call
	client  *client.Client
	fixture *fixture
	host    *memnet.Host

	mutex    sync.Mutex // guards observed
	observed observations
}

// observations is what a device's Observer has been told.
type observations struct {
	keys       []client.Key
	changes    []client.RosterChange
	endReasons []pb.LeaveReason
}

// newDevice returns a device without a Call.
func (f *fixture) newDevice(options deviceOptions) *device {
	options.user, options.hostName = cmp.Or(options.user, options.id), cmp.Or(options.hostName, options.id)
	d := &device{deviceOptions: options, fixture: f, host: f.Network.GetHost(options.hostName)}
	home := f.Servers[d.server].Nodes[d.nodeIndex]
	for _, node := range home.Nodes {
		f.Network.SetConditions(d.hostName, node.Name, memnet.Conditions{Latency: cmp.Or(options.latency, deviceLatency)})
	}
	var proxyAddress string
	if d.filterFrame != nil {
		proxyAddress = d.startProxy()
	}
	token, err := f.Servers[d.server].identity.IssueNamedToken(d.user, d.profile)
	if guestToken, isGuest := f.guestTokens.Load(d.user); isGuest {
		token, err = guestToken.(string), nil
	}
	f.requireNoError(err)
	sdk, err := client.New(client.Options{
		ServerURL: home.URL, Token: client.NewStaticToken(token), DeviceID: d.id, Clock: f.newClock(d.host, d.wallOffset),
		Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
			connection, err := d.host.Dial(ctx, network, cmp.Or(proxyAddress, home.findNode(address).identity.DeviceAddress))
			if err == nil && d.wrapConnection != nil {
				connection = d.wrapConnection(connection)
			}
			return connection, err
		},
	})
	f.requireNoError(err)
	d.client = sdk
	return d
}

// startDevice begins a join of the fixture's room.
func (f *fixture) startDevice(options deviceOptions) *device {
	d := f.newDevice(options)
	if d.useLobby != nil {
		lobby, err := d.client.OpenLobby(f.roomID, client.LobbyOptions{IsSender: !d.isListener})
		f.requireNoError(err)
		f.Cleanup(lobby.Close)
		d.useLobby(lobby)
	}
	var err error
	d.Call, err = d.client.StartJoin(f.roomID, client.JoinOptions{IsSender: !d.isListener, PrefersSummary: d.prefersSummary, OnMessage: d.onMessage, Observer: &client.Observer{
		KeyReceived: func(key client.Key) { appendLocked(&d.mutex, &d.observed.keys, key) },
		RosterChanged: func(change client.RosterChange) {
			appendLocked(&d.mutex, &d.observed.changes, change)
			if d.onChange != nil {
				d.onChange(change)
			}
		},
		JoinSent: func(client.MembershipID, bool) {
			if d.onJoinSent != nil {
				d.onJoinSent()
			}
		},
		MembershipEnded: func(_ client.MembershipID, reason pb.LeaveReason) {
			appendLocked(&d.mutex, &d.observed.endReasons, reason)
		},
	}})
	f.requireNoError(err)
	f.Cleanup(func() {
		d.host.Resume()
		d.Close()
	})
	return d
}

func appendLocked[Value any](mutex *sync.Mutex, values *[]Value, value Value) {
	mutex.Lock()
	defer mutex.Unlock()
	*values = append(*values, value)
}

// join returns a sender whose join is acknowledged.
func (f *fixture) join(server int, id string) *device {
	f.Helper()
	return f.startDevice(deviceOptions{server: server, id: id}).waitJoined()
}

func (d *device) waitJoined() *device {
	d.fixture.Helper()
	ctx, cancel := context.WithTimeout(d.fixture.Context(), 10*time.Second)
	defer cancel()
	_, err := d.WaitJoined(ctx)
	d.fixture.requireNoError(err)
	return d
}

func (d *device) hangUp() client.Receipt {
	d.fixture.Helper()
	ctx, cancel := context.WithTimeout(d.fixture.Context(), 10*time.Second)
	defer cancel()
	receipt, err := d.Leave(ctx)
	d.fixture.requireNoError(err)
	return receipt
}

// disconnect closes the device's connection, and cuts it off from its home server.
func (d *device) disconnect() {
	d.host.Crash()
	d.fixture.Network.Cut(d.hostName, d.fixture.Servers[d.server].Name)
}

func (d *device) verifyResumed() error {
	if phase := d.GetState().Phase; phase != client.Joined {
		return fmt.Errorf("device %s is in phase %v, expected %v", d.id, phase, client.Joined)
	}
	return nil
}

func (d *device) getObservations() observations {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.observed
}

// countChanges returns how many roster changes of kind the device has seen for the device subjectID.
func (d *device) countChanges(kind client.ChangeKind, subjectID string) (changeCount int) {
	for _, change := range d.getObservations().changes {
		if change.Kind == kind && change.Member.DeviceID == subjectID {
			changeCount++
		}
	}
	return changeCount
}

func (d *device) listRoster() (deviceIDs []string) {
	for _, member := range d.GetRoster() {
		deviceIDs = append(deviceIDs, member.DeviceID)
	}
	slices.Sort(deviceIDs)
	return deviceIDs
}

func (d *device) getKeyIndex() client.KeyIndex {
	d.fixture.Helper()
	frame, err := d.Encrypt(nil)
	d.fixture.requireNoError(err)
	index, err := client.ParseKeyIndex(frame.Data)
	d.fixture.requireNoError(err)
	return index
}

// verifyMedia checks that each of receivers decrypts a new frame of each other device of senders.
// It tries every pair, since a failed attempt is what makes a receiver ask for a key.
func verifyMedia(senders, receivers []*device) (failure error) {
	for _, sender := range senders {
		frame, err := sender.Encrypt([]byte(sender.id))
		if err != nil {
			failure = fmt.Errorf("device %s cannot encrypt: %w", sender.id, err)
			continue
		}
		for _, receiver := range receivers {
			if receiver == sender {
				continue
			}
			if plaintext, err := receiver.Decrypt(frame); err != nil {
				failure = fmt.Errorf("device %s cannot decrypt device %s: %w", receiver.id, sender.id, err)
			} else if string(plaintext) != sender.id {
				sender.fixture.Fatalf("device %s decrypted %q, expected %q", receiver.id, plaintext, sender.id)
			}
		}
	}
	return failure
}

// verifyLockout checks that no key that the device ever received decrypts a new frame of senders.
func (d *device) verifyLockout(senders ...*device) error {
	for _, sender := range senders {
		frame, err := sender.Encrypt(nil)
		if err != nil {
			continue
		}
		for _, key := range d.getObservations().keys {
			if _, err := key.Decrypt(frame.Data); err == nil {
				return fmt.Errorf("departed device %s decrypts device %s with key %#x", d.id, sender.id, key.Index)
			}
		}
	}
	return nil
}

// startProxy serves a WebSocket proxy to the home server that applies filterFrame, and returns its address.
func (d *device) startProxy() string {
	f := d.fixture
	f.Network.SetConditions(d.hostName, d.hostName, memnet.Conditions{})
	listener, err := d.host.Listen("tcp", ":0")
	f.requireNoError(err)
	proxy := &http.Server{Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		upstream, err := f.dialWebSocket(d.host, d.server)
		if err != nil {
			return
		}
		defer closeSocket(upstream)
		downstream, err := websocket.Accept(writer, request, &websocket.AcceptOptions{Subprotocols: []string{subprotocol}})
		if err != nil {
			return
		}
		defer closeSocket(downstream)
		go func() {
			for frame := new(pb.ClientFrame); readFrame(downstream, frame) == nil && writeFrame(upstream, frame) == nil; {
			}
			closeSocket(upstream)
		}()
		for frame := new(pb.ServerFrame); readFrame(upstream, frame) == nil && d.filterFrame(frame) && writeFrame(downstream, frame) == nil; {
		}
	})}
	go proxy.Serve(listener) //nolint:errcheck // It ends with Close.
	f.Cleanup(func() { proxy.Close() })
	return listener.Addr().String()
}

func (f *fixture) dialWebSocket(host *memnet.Host, server int) (*websocket.Conn, error) {
	home := f.Servers[server]
	transport := &http.Transport{DialContext: func(ctx context.Context, network, _ string) (net.Conn, error) {
		return host.Dial(ctx, network, home.identity.DeviceAddress)
	}}
	options := &websocket.DialOptions{HTTPClient: &http.Client{Transport: transport}, Subprotocols: []string{subprotocol}}
	socket, _, err := websocket.Dial(f.Context(), home.URL+"/v1/device", options) //nolint:bodyclose // Dial owns the body.
	if err == nil {
		socket.SetReadLimit(limits.MaxServerFrameSize)
	}
	return socket, err
}

// closeSocket ignores the error, which says only that socket was closed already.
func closeSocket(socket *websocket.Conn) { _ = socket.CloseNow() }

func readFrame(socket *websocket.Conn, frame proto.Message) error {
	_, encoded, err := socket.Read(context.Background())
	if err != nil {
		return err
	}
	return proto.Unmarshal(encoded, frame)
}

func writeFrame(socket *websocket.Conn, frame proto.Message) error {
	encoded, err := proto.Marshal(frame)
	if err != nil {
		return err
	}
	return socket.Write(context.Background(), websocket.MessageBinary, encoded)
}

// rawDevice speaks the device protocol without the SDK, on the host that all benchmark devices share.
type rawDevice struct {
	fixture *fixture
	socket  *websocket.Conn
	clock   clock.Clock
	unread  []*pb.ServerMessage
}

func (f *fixture) connectRawDevice(server int, id string) *rawDevice {
	socket, err := f.dialWebSocket(f.Network.GetHost(deviceHostName), server)
	f.requireNoError(err)
	f.Cleanup(func() { closeSocket(socket) })
	d := &rawDevice{fixture: f, socket: socket, clock: f.GetDeviceClock()}
	f.requireNoError(d.send(&pb.ClientMessage{Body: &pb.ClientMessage_Hello{Hello: &pb.Hello{Token: f.issueToken(server, id), DeviceId: id, EnforcesStage: true}}}))
	return d
}

func (d *rawDevice) send(messages ...*pb.ClientMessage) error {
	return writeFrame(d.socket, &pb.ClientFrame{Stamp: &pb.Stamp{SentAtUs: int64(d.clock.Now())}, Messages: messages})
}

// readReply skips to the next Reply. It returns an Error outside a Reply as a Reply too.
func (d *rawDevice) readReply() *pb.Reply {
	for {
		for len(d.unread) == 0 {
			frame := new(pb.ServerFrame)
			d.fixture.requireNoError(readFrame(d.socket, frame))
			d.unread = frame.GetMessages()
		}
		message := d.unread[0]
		if d.unread = d.unread[1:]; message.GetReply() != nil {
			return message.GetReply()
		} else if message.GetError() != nil {
			return &pb.Reply{Result: &pb.Reply_Error{Error: message.GetError()}}
		}
	}
}

// request returns the refusal of message, or nil for a receipt.
func (d *rawDevice) request(message *pb.ClientMessage) *pb.Error {
	d.fixture.requireNoError(d.send(message))
	return d.readReply().GetError()
}

func newPublicKey(number int) []byte { return fmt.Appendf(nil, "%032d", number) }

// newJoin returns a listener's Join. Servers check only the sizes of its keys.
func (f *fixture) newJoin(keyNumber int) *pb.ClientMessage {
	key := newPublicKey(keyNumber)
	return &pb.ClientMessage{RequestId: joinRequestID, Body: &pb.ClientMessage_Join{Join: &pb.Join{
		RoomId: f.roomID, PublicKey: key, IdentityKey: key, IdentitySignature: bytes.Repeat(key, 2), RosterVersion: &pb.RosterVersion{},
	}}}
}

func (f *fixture) newLeave(keyNumber int) *pb.ClientMessage {
	return &pb.ClientMessage{RequestId: leaveRequestID, Body: &pb.ClientMessage_Leave{Leave: &pb.Leave{RoomId: f.roomID, PublicKey: newPublicKey(keyNumber)}}}
}
