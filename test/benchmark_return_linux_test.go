package test

import (
	"context"
	"flag"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/bench/cluster"
	"github.com/rollcall/rollcall/internal/platform/tcp"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

var (
	returnDeviceCount  = flag.Int("return-device-count", 4000, "devices on the server that returns, each of which needs four open files in an outage")
	returnRoomSize     = flag.Int("return-room-size", 4, "devices of that server in each room")
	returnNodeCount    = flag.Int("return-node-count", 5, "nodes of that server")
	returnPeerCount    = flag.Int("return-peer-count", 3, "other servers, of which one has a device in each shared room")
	returnSharedStride = flag.Int("return-shared-stride", 4, "one room in this many is shared")
	returnLogDirectory = flag.String("return-log-directory", "", "directory for the nodes' logs and CPU profiles")
)

const (
	restartOutage = 3 * time.Second
	uplinkOutage  = 40 * time.Second
	// firstProfilePort is in the benchmark's own network namespace.
	firstProfilePort = 6060
)

// returningDevice has the Unix nanoseconds of its last connection and its last roster.
type returningDevice struct{ connectedAt, synchronizedAt atomic.Int64 }

// returnFixture is a server of several nodes whose devices run the Go SDK, with one sender in each room.
type returnFixture struct {
	*benchmarkFixture
	devices     []returningDevice
	memberCount int
	// endedCount is the memberships that the server has ended.
	endedCount atomic.Int64
	// socketCount is the TCP connections that the devices have established, and connectionCount their WebSockets.
	socketCount, connectionCount atomic.Int64
}

// BenchmarkReturnFromRestart kills all nodes, and starts them 3 s later. Each time counts from that start.
func BenchmarkReturnFromRestart(b *testing.B) {
	f := newReturnFixture(b)
	for b.Loop() {
		time.Sleep(5 * time.Second)
		for _, node := range f.home.Nodes {
			node.Kill()
		}
		time.Sleep(restartOutage)
		startedAt := time.Now()
		for _, node := range f.home.Nodes {
			requireSuccess(b, node.Start())
		}
		f.measureReturn(startedAt, 0)
		requireSuccess(b, checkCount("ended memberships", int(f.endedCount.Load()), 0))
	}
}

// BenchmarkReturnFromOutage drops the packets of all devices of the server for 40 s. Each time counts from the end of that.
func BenchmarkReturnFromOutage(b *testing.B) {
	f := newReturnFixture(b)
	var ports []string
	for _, node := range f.home.Nodes {
		_, port, _ := net.SplitHostPort(node.DeviceAddress)
		ports = append(ports, port)
	}
	runFirewall := func(rules string) { requireSuccess(b, exec.Command("nft", rules).Run()) }
	for b.Loop() {
		time.Sleep(5 * time.Second)
		runFirewall(fmt.Sprintf("table inet outage { chain input { type filter hook input priority 0; tcp sport {%s} drop; tcp dport {%[1]s} drop; }; }", strings.Join(ports, ",")))
		time.Sleep(uplinkOutage)
		usedTime := f.readServerCPUTime()
		runFirewall("delete table inet outage")
		f.measureReturn(time.Now(), usedTime)
	}
}

func newReturnFixture(b *testing.B) *returnFixture {
	if interfaces, err := net.Interfaces(); err != nil || slices.ContainsFunc(interfaces, func(i net.Interface) bool { return i.Flags&(net.FlagUp|net.FlagLoopback) == net.FlagUp }) {
		b.Skip("needs its own network namespace: unshare -n sh -c 'ip link set lo up && go test ...'")
	}
	previousPercent := debug.SetGCPercent(400)
	b.Cleanup(func() { debug.SetGCPercent(previousPercent) })
	f := &returnFixture{benchmarkFixture: newBenchmarkFixture(b, 1+*returnPeerCount, make([]cluster.NodeOptions, *returnNodeCount-1)...), devices: make([]returningDevice, *returnDeviceCount)}
	if *returnLogDirectory != "" {
		f.enableProfiles()
	}
	roomIDs := make([]string, *returnDeviceCount / *returnRoomSize)
	f.runWithConcurrency(64, len(roomIDs), func(ctx context.Context, index int) (err error) {
		roomIDs[index], err = createRoom(ctx, f.newUser(f.home, fmt.Sprint("owner", index)))
		return err
	})
	f.runWithConcurrency(128, len(f.devices), func(ctx context.Context, index int) error {
		d := &f.devices[index]
		return f.joinWithSDK(ctx, f.home.Nodes[index%len(f.home.Nodes)], index, roomIDs[index%len(roomIDs)], client.JoinOptions{IsSender: index < len(roomIDs), Observer: &client.Observer{
			ConnectionUp:    func() { d.connectedAt.Store(time.Now().UnixNano()); f.connectionCount.Add(1) },
			SnapshotApplied: func(client.MembershipID, int) { d.synchronizedAt.Store(time.Now().UnixNano()) },
			MembershipEnded: func(client.MembershipID, pb.LeaveReason) { f.endedCount.Add(1) },
		}})
	})
	remoteCount := min(*returnPeerCount, 1) * len(roomIDs) / *returnSharedStride
	f.runWithConcurrency(64, remoteCount, func(ctx context.Context, index int) error {
		return f.joinWithSDK(ctx, f.servers[1+index%*returnPeerCount], index, roomIDs[index**returnSharedStride], client.JoinOptions{})
	})
	f.memberCount = len(f.devices) + remoteCount
	return f
}

func (f *returnFixture) joinWithSDK(ctx context.Context, node *cluster.Server, index int, roomID string, options client.JoinOptions) error {
	dial := func(ctx context.Context, network, address string) (net.Conn, error) {
		socket, err := tcp.Dial(ctx, network, address)
		if err == nil {
			f.socketCount.Add(1)
		}
		return socket, err
	}
	token := client.NewStaticToken(f.issueToken(node, formatLocalpart(index)))
	device, err := client.New(client.Options{ServerURL: node.URL, Token: token, DeviceID: "device", TLSConfig: f.federation.NewTLSConfig(), Dial: dial})
	if err != nil {
		return err
	}
	call, err := device.Join(ctx, roomID, options)
	if err == nil {
		f.b.Cleanup(call.Close)
	}
	return err
}

// enableProfiles restarts the nodes, and keeps their logs.
func (f *returnFixture) enableProfiles() {
	for index, node := range f.home.Nodes {
		node.Kill()
		node.Config.Debug.PprofAddress, node.LogPath = fmt.Sprint("127.0.0.1:", firstProfilePort+index), filepath.Join(*returnLogDirectory, fmt.Sprintf("node%d.log", index))
		requireSuccess(f.b, node.WriteConfig())
		requireSuccess(f.b, node.Start())
	}
	for _, node := range f.home.Nodes {
		requireSuccess(f.b, node.WaitUntilReady(newStepContext(f.b)))
	}
}

// readServerCPUTime returns the sum over the nodes, since their start.
func (f *returnFixture) readServerCPUTime() (total time.Duration) {
	const firstTimeField, tickDuration = 13, 10 * time.Millisecond
	for _, node := range f.home.Nodes {
		status, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", node.GetPID()))
		requireSuccess(f.b, err)
		for _, field := range strings.Fields(string(status))[firstTimeField : firstTimeField+2] {
			tickCount, _ := strconv.Atoi(field)
			total += time.Duration(tickCount) * tickDuration
		}
	}
	return total
}

// watchUntilComplete returns the times of the first response of a stream of all rosters, and of the one that lists the last member.
func (f *returnFixture) watchUntilComplete(ctx context.Context) (firstAt, completeAt time.Time) {
	for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
		stream, err := f.home.NewAdminClient().WatchRosters(ctx, &pb.WatchRostersRequest{})
		for listed := map[string]bool{}; err == nil && stream.Receive(); {
			if firstAt.IsZero() {
				firstAt = time.Now()
			}
			for _, change := range stream.Msg().Changes {
				if listed[string(change.MembershipId)] = true; change.LeaveReason != pb.LeaveReason_LEAVE_REASON_UNSPECIFIED {
					delete(listed, string(change.MembershipId))
				}
			}
			if len(listed) == f.memberCount {
				return firstAt, time.Now()
			}
		}
	}
	f.b.Errorf("no stream has listed %d members", f.memberCount)
	return firstAt, completeAt
}

// measureReturn waits until each device has a roster from after startedAt. usedTime is readServerCPUTime at startedAt.
func (f *returnFixture) measureReturn(startedAt time.Time, usedTime time.Duration) {
	ctx, cancel := context.WithTimeout(f.b.Context(), stepTimeout)
	defer cancel()
	var observers sync.WaitGroup
	defer observers.Wait()
	f.socketCount.Store(0)
	f.connectionCount.Store(0)
	var firstRostersAt, allRostersAt time.Time
	for index := range f.home.Nodes {
		if path := filepath.Join(*returnLogDirectory, fmt.Sprintf("node%d.pprof", index)); *returnLogDirectory != "" {
			observers.Go(func() {
				url := fmt.Sprintf("http://127.0.0.1:%d/debug/pprof/profile?seconds=6", firstProfilePort+index)
				for exec.CommandContext(ctx, "curl", "-sfo", path, url).Run() != nil && ctx.Err() == nil {
					time.Sleep(20 * time.Millisecond)
				}
			})
		}
	}
	observers.Go(func() { firstRostersAt, allRostersAt = f.watchUntilComplete(ctx) })
	var connected, synchronized []time.Duration
	for index := range f.devices {
		d := &f.devices[index]
		for d.synchronizedAt.Load() < startedAt.UnixNano() {
			requireSuccess(f.b, ctx.Err())
			time.Sleep(10 * time.Millisecond)
		}
		connected, synchronized = append(connected, time.Unix(0, d.connectedAt.Load()).Sub(startedAt)), append(synchronized, time.Unix(0, d.synchronizedAt.Load()).Sub(startedAt))
	}
	usedTime = f.readServerCPUTime() - usedTime
	observers.Wait()
	describe := func(durations []time.Duration) string {
		slices.Sort(durations)
		return fmt.Sprintf("%.2f %.2f %.2f", durations[len(durations)/2].Seconds(), durations[len(durations)*9/10].Seconds(), durations[len(durations)-1].Seconds())
	}
	f.b.Logf("from %s, in s: connected (p50 p90 max) %s, roster %s, WatchRosters (first all) %.2f %.2f; for each device: server CPU time %v, %.2f sockets, %.2f WebSockets", startedAt.Format("15:04:05.000"),
		describe(connected), describe(synchronized), firstRostersAt.Sub(startedAt).Seconds(), allRostersAt.Sub(startedAt).Seconds(), usedTime/time.Duration(len(f.devices)),
		float64(f.socketCount.Load())/float64(len(f.devices)), float64(f.connectionCount.Load())/float64(len(f.devices)))
	f.b.ReportMetric(slices.Max(synchronized).Seconds(), "last-roster-s")
}
