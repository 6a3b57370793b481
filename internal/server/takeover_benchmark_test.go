package server

import (
	"context"
	"crypto/rand"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"math"
	"net"
	"os"
	"runtime/pprof"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/internal/bench/cluster"
	"github.com/rollcall/rollcall/internal/bench/memnet"
	"github.com/rollcall/rollcall/internal/directory"
	"github.com/rollcall/rollcall/internal/gateway"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
	"github.com/rollcall/rollcall/internal/platform/governor"
	"github.com/rollcall/rollcall/internal/platform/marker"
	"github.com/rollcall/rollcall/internal/platform/tcp"
	"github.com/rollcall/rollcall/internal/store"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

var (
	takeoverDeviceCount     = flag.Int("device-count", 50_000, "devices on the server that loses its leader")
	takeoverLargeRoomCount  = flag.Int("large-room-count", 0, "active rooms with 15,000 past members")
	takeoverRoomSize        = flag.Int("room-size", 7, "devices of that server in each room")
	takeoverPeerCount       = flag.Int("peer-count", 1, "other servers")
	takeoverSharedRoomRate  = flag.Float64("peers-per-room", 0.5, "mean number of other servers in a room, each with two devices")
	takeoverJoinRate        = flag.Int("join-rate", 800, "joins a second before and after the fault")
	takeoverNodeRoundTrip   = flag.Duration("node-round-trip", 10*time.Millisecond, "between the nodes")
	takeoverDeviceNodeCount = flag.Int("device-node-count", 0, "further nodes of that server, which only serve devices")
	takeoverWatcherCount    = flag.Int("watcher-count", 24, "WatchRosters streams, among which the rooms are divided")
	takeoverProfilePath     = flag.String("takeover-profile", "", "file for a CPU profile of the time after the fault")
)

const (
	pastMemberCount   = 15_000
	fillConcurrency   = 256
	takeoverWarmUp    = 12 * time.Second
	takeoverDuration  = 8 * time.Second
	sampledRoomStride = 50
	adoptionMessage   = "all rooms have been adopted"
)

// BenchmarkTakeover cuts the power of the leader of three voters. The devices
// have no sockets and exchange no keys. Those of the leader resume on the followers 1 to 2 s after the fault.
// Each metric but those of the joins counts from the fault. The profile has the label host.
func BenchmarkTakeover(b *testing.B) {
	governor.UseHugePages()
	for b.Loop() {
		f := startTakeoverFixture(b)
		f.fillRooms()
		f.measureTakeover()
		f.stop()
	}
}

// takeoverNode is a process. It is the slog.Handler of its server.
type takeoverNode struct {
	*server
	slog.Handler
	host   *memnet.Host
	cancel context.CancelFunc
	// loggedAt maps a message to the time.Time of its last record.
	loggedAt sync.Map
}

func (n *takeoverNode) Enabled(_ context.Context, level slog.Level) bool {
	return level >= slog.LevelInfo
}

func (n *takeoverNode) Handle(ctx context.Context, record slog.Record) error {
	n.loggedAt.Store(record.Message, record.Time)
	return n.Handler.Handle(ctx, record)
}

type takeoverFixture struct {
	*testing.B
	leader           *takeoverNode
	followers, peers []*takeoverNode
	roomIDs          []string
	userCount        atomic.Int64
	stop             func()

	mutex   sync.Mutex // guards devices
	devices []*fakeDevice
}

func (f *takeoverFixture) requireSuccess(err error) {
	if err != nil {
		f.Fatal(err)
	}
}

func startTakeoverFixture(b *testing.B) *takeoverFixture {
	f, network := &takeoverFixture{B: b}, memnet.New(memnet.Conditions{Latency: 20 * time.Millisecond})
	describeServer := func(name string, otherHosts ...string) cluster.ServerOptions {
		described := cluster.ServerOptions{Name: name, Host: name, ListenHost: "localhost", DevicePort: 1, FederationPort: 2, NodePort: 3}
		for index, host := range otherHosts {
			described.OtherNodes = append(described.OtherNodes, cluster.NodeOptions{Host: host, ListenHost: "localhost", DevicePort: 1, FederationPort: 2, NodePort: 3, ServesOnlyDevices: index >= 2})
			for _, other := range append([]string{name}, otherHosts[:index]...) {
				network.SetConditions(host, other, memnet.Conditions{Latency: *takeoverNodeRoundTrip / 2})
			}
		}
		return described
	}
	hosts := []string{"large.test", "b.large.test", "c.large.test"}
	for index := range *takeoverDeviceNodeCount {
		hosts = append(hosts, fmt.Sprintf("edge%d.large.test", index))
	}
	nodeCount := len(hosts)
	servers := []cluster.ServerOptions{describeServer(hosts[0], hosts[1:]...)}
	for index := range *takeoverPeerCount {
		host := fmt.Sprintf("peer%d.test", index)
		hosts, servers = append(hosts, host), append(servers, describeServer(host))
	}
	federation, err := cluster.New(cluster.Options{RootDirectory: b.TempDir(), UsePlainHTTP: true, Servers: servers})
	f.requireSuccess(err)
	ctx, cancel := context.WithCancel(b.Context())
	var processes sync.WaitGroup
	f.stop = func() { cancel(); processes.Wait() }
	b.Cleanup(f.stop)
	var nodes []*takeoverNode
	for index, identity := range append(slices.Clone(federation.Servers[0].Nodes), federation.Servers[1:]...) {
		n := &takeoverNode{host: network.GetHost(hosts[index]), Handler: slog.DiscardHandler}
		if testing.Verbose() {
			n.Handler = slog.NewTextHandler(os.Stderr, nil).WithAttrs([]slog.Attr{slog.String("host", hosts[index])})
		}
		identity.Config.KeyFile, identity.Config.Limits.MaxDeviceCount = "", 1<<20
		if identity.NodeIndex == 0 {
			f.requireSuccess(store.Create(store.Options{Directory: identity.Config.DataDirectory}))
		}
		n.server = newServer(Options{
			Config: identity.Config, Secrets: identity.Secrets, Logger: slog.New(n), Marker: &marker.Marker{}, Dial: n.host.Dial, Clock: clock.System{},
			Listen:    func(address string) (net.Listener, error) { return n.host.Listen("tcp", address) },
			Directory: directory.NewHolder(federation.Directory, func([]byte) error { return nil }),
		})
		nodeContext, stopNode := context.WithCancel(ctx)
		n.cancel, nodes = stopNode, append(nodes, n)
		processes.Go(func() {
			pprof.Do(nodeContext, pprof.Labels("host", hosts[index]), func(ctx context.Context) { _ = n.serve(ctx) }) // A node that has failed does not become ready.
		})
	}
	for _, n := range nodes {
		<-n.loaded
		f.waitUntil("the nodes are ready", func() bool { return n.checkReady() == nil })
	}
	f.leader, f.followers, f.peers = nodes[0], nodes[1:nodeCount], nodes[nodeCount:]
	processes.Go(func() { f.sendKeepAlives(ctx) })
	return f
}

func (f *takeoverFixture) waitUntil(subject string, condition func() bool) {
	for deadline := time.Now().Add(time.Minute); !condition(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			f.Fatalf("timed out waiting until %s", subject)
		}
	}
}

// fakeDevice implements gateway.Connection.
type fakeDevice struct {
	node           *takeoverNode
	userID, roomID string
	publicKey      []byte
	decidedAt      time.Time
	session        gateway.Session
	// replies has the Reply to each Join, or nil for a close.
	replies   chan *pb.Reply
	hasJoined atomic.Bool
	isClosed  atomic.Bool
}

func (d *fakeDevice) IsWritable() bool           { return true }
func (d *fakeDevice) SetPhase(gateway.Phase)     {}
func (d *fakeDevice) ReadCounters() tcp.Counters { return tcp.Counters{} }
func (d *fakeDevice) Close(error)                { d.isClosed.Store(true); d.passReply(nil) }

func (d *fakeDevice) Write(frame gateway.Frame) {
	if decoded := (&pb.ServerFrame{}); !d.hasJoined.Load() && proto.Unmarshal(frame.Messages, decoded) == nil {
		for _, message := range decoded.Messages {
			if message.GetReply() != nil {
				d.passReply(message.GetReply())
			}
		}
	}
}

func (d *fakeDevice) passReply(reply *pb.Reply) {
	select {
	case d.replies <- reply:
	default:
	}
}

func (f *takeoverFixture) newUserID(n *takeoverNode) string {
	return fmt.Sprintf("@user%d:%s", f.userCount.Add(1), n.Config.ServerName)
}

// joinCall returns when a new device on n has its receipt.
func (f *takeoverFixture) joinCall(n *takeoverNode, roomID string) error {
	publicKey := make([]byte, 32)
	rand.Read(publicKey)
	return f.connectDevice(&fakeDevice{node: n, userID: f.newUserID(n), roomID: roomID, publicKey: publicKey, decidedAt: time.Now()}, false)
}

// resumeLostDevices returns when the leader's devices have their receipts.
func (f *takeoverFixture) resumeLostDevices(failedAt time.Time) error {
	var group errgroup.Group
	lost := slices.DeleteFunc(slices.Clone(f.listDevices()), func(d *fakeDevice) bool { return d.node != f.leader })
	for index := range lost {
		d := lost[index*7919%len(lost)]
		time.Sleep(time.Until(failedAt.Add(time.Second + time.Duration(index)*time.Second/time.Duration(len(lost)))))
		group.Go(func() error {
			return f.connectDevice(&fakeDevice{node: f.followers[index%len(f.followers)], userID: d.userID, roomID: d.roomID, publicKey: d.publicKey, decidedAt: d.decidedAt}, true)
		})
	}
	return group.Wait()
}

// connectDevice repeats a refused Join, as an SDK does.
func (f *takeoverFixture) connectDevice(d *fakeDevice, isResume bool) (err error) {
	n, startedAt := d.node, time.Now()
	d.replies = make(chan *pb.Reply, 1)
	if d.session, err = n.edge.OpenSession(&pb.SessionOpen{UserId: d.userID, DeviceId: "device"}, d); err != nil {
		return err
	}
	for requestID := uint32(1); time.Since(startedAt) < time.Minute; requestID++ {
		join := &pb.Join{
			RoomId: d.roomID, PublicKey: d.publicKey, IdentityKey: d.publicKey, IdentitySignature: make([]byte, 64), IsSender: true, IsResume: isResume,
			AgeMs: uint32(time.Since(d.decidedAt).Milliseconds() + 1), RosterVersion: &pb.RosterVersion{},
		}
		if err := d.session.HandleMessage(&pb.ClientMessage{RequestId: requestID, Body: &pb.ClientMessage_Join{Join: join}}, n.Clock.Now()); err != nil {
			return err
		}
		reply := <-d.replies
		if reply.GetReceipt() != nil {
			d.hasJoined.Store(true)
			f.mutex.Lock()
			f.devices = append(f.devices, d)
			f.mutex.Unlock()
			return nil
		}
		if err = fmt.Errorf("the join got the reply %v", reply); reply.GetError().GetCode() != pb.ErrorCode_ERROR_CODE_UNAVAILABLE {
			break
		}
		time.Sleep(time.Duration(reply.GetError().RetryAfterMs) * time.Millisecond)
	}
	return err
}

func (f *takeoverFixture) listDevices() []*fakeDevice {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.devices
}

func (f *takeoverFixture) sendKeepAlives(ctx context.Context) {
	const stepCount = 200
	keepAlive := &pb.ClientMessage{Body: &pb.ClientMessage_KeepAlive{KeepAlive: &pb.KeepAlive{}}}
	ticks := time.Tick(limits.KeepAliveInterval / stepCount)
	for step := 0; ctx.Err() == nil; step = (step + 1) % stepCount {
		<-ticks
		for index, devices := step, f.listDevices(); index < len(devices); index += stepCount {
			if devices[index].isClosed.Load() {
				continue
			}
			_ = devices[index].session.HandleMessage(keepAlive, clock.System{}.Now()) // A keep-alive cannot fail.
			devices[index].session.FinishFrame()
		}
	}
}

// listPeers returns the other servers of a room.
func (f *takeoverFixture) listPeers(roomIndex int) (peers []*takeoverNode) {
	countUpTo := func(roomCount int) int { return int(math.Ceil(float64(roomCount) * *takeoverSharedRoomRate)) }
	for index := countUpTo(roomIndex); index < countUpTo(roomIndex+1); index++ {
		peers = append(peers, f.peers[index%len(f.peers)])
	}
	return peers
}

// fillRooms puts the large rooms first.
func (f *takeoverFixture) fillRooms() {
	current, err := f.leader.getRun()
	f.requireSuccess(err)
	runAll := func(count int, task func(index int) error) {
		var group errgroup.Group
		group.SetLimit(fillConcurrency)
		for index := range count {
			group.Go(func() error { return task(index) })
		}
		f.requireSuccess(group.Wait())
	}
	f.roomIDs = make([]string, *takeoverDeviceCount / *takeoverRoomSize)
	runAll(len(f.roomIDs), func(index int) (err error) {
		f.roomIDs[index], _, err = current.engine.CreateRoom(f.Context(), f.newUserID(f.leader), "", pb.JoinRule_JOIN_RULE_PUBLIC, 0)
		return err
	})
	runAll(len(f.roomIDs), func(index int) (err error) {
		for count := 0; count < *takeoverRoomSize && err == nil; count++ {
			n := f.followers[(index+count)%len(f.followers)]
			if count%3 == 2 {
				n = f.leader
			}
			err = f.joinCall(n, f.roomIDs[index])
		}
		for _, peer := range f.listPeers(index) {
			err = errors.Join(err, f.joinCall(peer, f.roomIDs[index]), f.joinCall(peer, f.roomIDs[index]))
		}
		return err
	})
	runAll(*takeoverLargeRoomCount*pastMemberCount, func(index int) error {
		_, err := current.engine.JoinRoom(f.Context(), f.roomIDs[index%*takeoverLargeRoomCount], f.newUserID(f.leader))
		return err
	})
}

// offerJoins returns the sorted latencies of the joins that it starts for duration. Every tenth goes to a large room, if there is one.
func (f *takeoverFixture) offerJoins(duration time.Duration) []time.Duration {
	latencies, startedAt := make([]time.Duration, int(duration.Seconds())**takeoverJoinRate), time.Now()
	var group errgroup.Group
	for index := range latencies {
		dueAt, roomIndex := startedAt.Add(time.Duration(index)*time.Second/time.Duration(*takeoverJoinRate)), index*7919%len(f.roomIDs)
		if *takeoverLargeRoomCount > 0 && index%10 == 0 {
			roomIndex = index / 10 % *takeoverLargeRoomCount
		}
		time.Sleep(time.Until(dueAt))
		group.Go(func() error {
			defer func() { latencies[index] = time.Since(dueAt) }()
			return f.joinCall(f.followers[index%len(f.followers)], f.roomIDs[roomIndex])
		})
	}
	f.requireSuccess(group.Wait())
	slices.Sort(latencies)
	return latencies
}

// waitForConfirmations returns when a sample of the shared rooms has confirmations of the other servers from after since, on a follower or on a peer.
func (f *takeoverFixture) waitForConfirmations(isOnPeer bool, since clock.Time) {
	for index := 0; index < len(f.roomIDs); index += sampledRoomStride {
		for _, n := range f.listPeers(index) {
			if !isOnPeer {
				n = f.followers[0]
			}
			f.waitUntil("the servers confirm each other", func() bool {
				origins := n.edge.DescribeRoom(f.roomIDs[index]).GetOrigins()
				return len(origins) > 0 && !slices.ContainsFunc(origins, func(o *pb.RoomOrigin) bool { return clock.Time(o.ConfirmedAtUs) <= since })
			})
		}
	}
}

// waitForAllRosters returns when the next leader has begun streams that cover all rosters. They last until the fixture stops.
func (f *takeoverFixture) waitForAllRosters() {
	var current *run
	f.waitUntil("a follower leads", func() bool {
		return slices.ContainsFunc(f.followers, func(n *takeoverNode) bool {
			var err error
			current, err = n.getRun()
			return err == nil
		})
	})
	var firstResponses sync.WaitGroup
	for roomIDs := range slices.Chunk(f.roomIDs, len(f.roomIDs) / *takeoverWatcherCount + 1) {
		firstResponses.Add(1)
		go func() {
			hasResponse := false
			err := current.engine.WatchRosters(f.Context(), &pb.WatchRostersRequest{RoomIds: roomIDs}, func(response *pb.WatchRostersResponse) error {
				if !hasResponse {
					if expectedCount := len(roomIDs) * *takeoverRoomSize; len(response.Changes) < expectedCount {
						return fmt.Errorf("the first response has %d members, expected at least %d", len(response.Changes), expectedCount)
					}
					hasResponse = true
					firstResponses.Done()
				}
				return nil
			})
			if !hasResponse {
				f.Error(err)
				firstResponses.Done()
			}
		}()
	}
	firstResponses.Wait()
}

func (f *takeoverFixture) measureTakeover() {
	var latencies []time.Duration
	reportDuration := func(duration time.Duration, name string) {
		f.ReportMetric(float64(duration.Milliseconds()), name+"-ms")
	}
	if latencies = f.offerJoins(takeoverWarmUp); len(latencies) > 0 {
		reportDuration(latencies[len(latencies)/2], "steady-join-p50")
	}
	if *takeoverProfilePath != "" {
		file, err := os.Create(*takeoverProfilePath)
		f.requireSuccess(err)
		defer file.Close()
		f.requireSuccess(pprof.StartCPUProfile(file))
		defer pprof.StopCPUProfile()
	}
	failedAt, failedAtReading := time.Now(), f.leader.Clock.Now()
	f.leader.host.PowerOff()
	f.leader.cancel()
	var observers sync.WaitGroup
	observers.Go(func() {
		if err := f.resumeLostDevices(failedAt); err != nil {
			f.Error(err)
		}
		reportDuration(time.Since(failedAt), "resumed")
	})
	observers.Go(func() {
		f.waitForAllRosters()
		reportDuration(time.Since(failedAt), "all-rosters")
	})
	for name, isOnPeer := range map[string]bool{"peer-confirmed": false, "confirmed-on-peer": true} {
		observers.Go(func() {
			f.waitForConfirmations(isOnPeer, failedAtReading.Add(50*time.Millisecond))
			reportDuration(time.Since(failedAt), name)
		})
	}
	if latencies = f.offerJoins(takeoverDuration); len(latencies) > 0 {
		reportDuration(latencies[len(latencies)*99/100], "join-p99")
		reportDuration(latencies[len(latencies)-1], "join-max")
	}
	observers.Wait()
	f.waitUntil("every room is adopted", func() bool {
		return slices.ContainsFunc(f.followers, func(n *takeoverNode) bool { _, isLogged := n.loggedAt.Load(adoptionMessage); return isLogged })
	})
	for name, message := range map[string]string{"elected": "this node leads", "gap": "confirmations have resumed", "shared-adopted": "the shared and changed rooms have been adopted", "adopted": adoptionMessage} {
		var duration time.Duration
		for _, n := range f.followers {
			if loggedAt, isLogged := n.loggedAt.Load(message); isLogged {
				duration = max(duration, loggedAt.(time.Time).Sub(failedAt))
			}
		}
		reportDuration(duration, name)
	}
	f.ReportMetric(float64(len(slices.DeleteFunc(slices.Clone(f.listDevices()), func(d *fakeDevice) bool { return !d.isClosed.Load() || d.node == f.leader }))), "closed-connections")
}
