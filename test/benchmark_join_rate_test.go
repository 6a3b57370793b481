package test

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"runtime/debug"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/bench/cluster"
	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

var profilerCommand = flag.String("profiler", "", "a shell command that runs during each phase of BenchmarkJoinRate, with the leader's $PID and the name $PHASE, until it gets SIGTERM")

// BenchmarkJoinRate times joins without keys on open TLS connections of one server. All devices send at once. With four servers,
// two are its mirrors. The metrics in µs are the CPU time of the leader's process for each device. Run it with -benchtime 3x.
func BenchmarkJoinRate(b *testing.B) {
	defer debug.SetGCPercent(debug.SetGCPercent(400))
	for _, size := range []struct {
		serverCount, nodeCount int
		hasEventIndex          bool
	}{{1, 1, false}, {1, 1, true}, {4, 1, false}, {4, 3, false}} {
		b.Run(fmt.Sprintf("servers=%d,nodes=%d,index=%t", size.serverCount, size.nodeCount, size.hasEventIndex), func(b *testing.B) {
			f := newBenchmarkFixture(b, size.serverCount, make([]cluster.NodeOptions, size.nodeCount-1)...)
			if size.hasEventIndex {
				f.startEventIndex()
			}
			measureFirstJoins(f)
		})
	}
	for _, nodeCount := range []int{1, 3} {
		b.Run(fmt.Sprint("rejoins,nodes=", nodeCount), func(b *testing.B) {
			measureRejoins(newBenchmarkFixture(b, 4, make([]cluster.NodeOptions, nodeCount-1)...))
		})
	}
}

// measureFirstJoins joins 14,000 users into new calls of 7.
func measureFirstJoins(f *benchmarkFixture) {
	const deviceCount, callSize = 14_000, 7
	devices, joins := f.connectDevices(deviceCount), &ratePhase{name: "join"}
	for f.b.Loop() {
		roomIDs := f.createRooms(deviceCount / callSize)
		joins.measureDevices(f, devices, func(index int) error { return devices[index].joinCall(roomIDs[index%len(roomIDs)]) })
		f.leaveCalls(devices)
	}
	joins.reportRate(f.b)
}

// measureRejoins imitates the loss of a server's uplink for 40 s: the leases of its 12,000 devices fire while the other servers are paused.
// All then return at once. Three quarters of the 2,600 rooms have members on one to three other servers. The store has earlier stays of ten
// times the size of its cache.
func measureRejoins(f *benchmarkFixture) {
	const deviceCount, roomCount, earlierStayCount = 12_000, 2600, 4
	const outageDuration = 40 * time.Second
	roomIDs := f.createRooms(roomCount)
	for serverIndex := 1; serverIndex < len(f.servers); serverIndex++ {
		f.runConcurrently(roomCount, func(_ context.Context, index int) error {
			if index%len(f.servers) < serverIndex {
				return nil
			}
			device, err := f.connectDeviceTo(f.servers[serverIndex], formatLocalpart(index))
			if err != nil {
				return err
			}
			return device.joinCall(roomIDs[index])
		})
	}
	devices := f.connectDevices(deviceCount)
	for range earlierStayCount + 1 { // Each join ends the previous stay.
		f.runWithConcurrency(setupJoinCount, deviceCount, func(_ context.Context, index int) error { return devices[index].joinCall(roomIDs[index%roomCount]) })
	}
	expiries, rejoins, exchanges := &ratePhase{name: "expiry"}, &ratePhase{name: "rejoin"}, &ratePhase{name: "exchange"}
	for f.b.Loop() {
		previous, outageEndsAt := devices, time.Now().Add(outageDuration)
		f.signalPeers(syscall.SIGSTOP)
		for _, device := range previous {
			_ = device.socket.CloseNow() // Its lease fires in any case.
		}
		time.Sleep(limits.LeaseDelay - limits.KeepAliveInterval - time.Second)
		expiries.measure(f, deviceCount, func() {
			waitUntil(f.b, stepTimeout, func() error { time.Sleep(200 * time.Millisecond); return f.checkDeviceCount(0) })
		})
		devices = f.connectDevices(deviceCount)
		time.Sleep(time.Until(outageEndsAt))
		resumePeers := sync.OnceFunc(func() { f.signalPeers(syscall.SIGCONT) })
		rejoins.measureDevices(f, devices, func(index int) error { resumePeers(); return devices[index].rejoinCall(previous[index]) })
		exchanges.measure(f, deviceCount, func() { f.checkRemoteRosters(roomIDs, deviceCount) })
		requireSuccess(f.b, f.checkDeviceCount(deviceCount))
	}
	expiries.reportCPUTime(f.b)
	exchanges.reportCPUTime(f.b)
	f.b.ReportMetric((rejoins.wallTime+exchanges.wallTime).Seconds()/float64(f.b.N), "s-until-listed")
	rejoins.reportRate(f.b)
}

func (f *benchmarkFixture) signalPeers(signal syscall.Signal) {
	for _, peer := range f.servers[1:] {
		if err := peer.Signal(signal); err != nil {
			f.b.Error(err)
		}
	}
}

// setupJoinCount is the number of unanswered joins or leaves outside the measured phases.
const setupJoinCount = 512

func (f *benchmarkFixture) connectDevices(count int) []*minimalDevice {
	devices := make([]*minimalDevice, count)
	f.runConcurrently(count, func(_ context.Context, index int) (err error) {
		devices[index], err = f.connectDevice(formatLocalpart(index))
		return err
	})
	return devices
}

func (f *benchmarkFixture) createRooms(count int) []string {
	roomIDs := make([]string, count)
	f.runConcurrently(count, func(ctx context.Context, index int) (err error) {
		roomIDs[index], err = createRoom(ctx, f.newUser(f.home, fmt.Sprint("owner", index)))
		return err
	})
	return roomIDs
}

func (f *benchmarkFixture) leaveCalls(devices []*minimalDevice) {
	f.runWithConcurrency(setupJoinCount, len(devices), func(_ context.Context, index int) error { return devices[index].leaveCall(devices[index].join.RoomId) })
}

func (f *benchmarkFixture) checkDeviceCount(expected int) error {
	status, err := f.home.NewAdminClient().GetStatus(f.b.Context(), &pb.GetStatusRequest{})
	if err != nil {
		return err
	}
	return checkCount("devices", int(status.DeviceCount), expected)
}

// checkRemoteRosters requires the last server to list every device in a sample of the rooms that all servers share.
func (f *benchmarkFixture) checkRemoteRosters(roomIDs []string, deviceCount int) {
	const sampleSpacing = 5
	lastIndex := len(f.servers) - 1
	for index := lastIndex; index < len(roomIDs); index += sampleSpacing * len(f.servers) {
		reader := f.newUser(f.servers[lastIndex], formatLocalpart(index))
		waitUntil(f.b, stepTimeout, func() error {
			roster, err := reader.GetRoster(f.b.Context(), &pb.GetRosterRequest{RoomId: roomIDs[index]})
			if err != nil {
				return err
			}
			return checkCount("members", len(roster.Entries), lastIndex+(deviceCount-index+len(roomIDs)-1)/len(roomIDs))
		})
	}
}

// ratePhase sums the runs of one part of a benchmark.
type ratePhase struct {
	name                             string
	runCount, deviceCount, shedCount int
	wallTime, cpuTime                time.Duration
}

// measureDevices calls request for all devices at once.
func (p *ratePhase) measureDevices(f *benchmarkFixture, devices []*minimalDevice, request func(index int) error) {
	for _, device := range devices {
		device.shedCount = 0
	}
	p.measure(f, len(devices), func() {
		f.runWithConcurrency(len(devices), len(devices), func(_ context.Context, index int) error { return request(index) })
	})
	for _, device := range devices {
		p.shedCount += device.shedCount
	}
}

func (p *ratePhase) measure(f *benchmarkFixture, deviceCount int, run func()) {
	leader, err := f.home.FindLeader(f.b.Context())
	requireSuccess(f.b, err)
	if p.runCount++; *profilerCommand != "" {
		defer startProfiler(f.b, leader.GetPID(), fmt.Sprint(p.name, p.runCount))()
	}
	initialCPUTime, startedAt := readCPUTime(f.b, leader.GetPID()), time.Now()
	run()
	p.wallTime, p.deviceCount = p.wallTime+time.Since(startedAt), p.deviceCount+deviceCount
	p.cpuTime += readCPUTime(f.b, leader.GetPID()) - initialCPUTime
}

func (p *ratePhase) reportCPUTime(b *testing.B) {
	b.ReportMetric(float64(p.cpuTime.Microseconds())/float64(p.deviceCount), "µs/"+p.name)
}

func (p *ratePhase) reportRate(b *testing.B) {
	p.reportCPUTime(b)
	b.ReportMetric(float64(p.wallTime)/float64(p.runCount), "ns/op")
	b.ReportMetric(float64(p.deviceCount)/p.wallTime.Seconds(), "joins/s")
	b.ReportMetric(float64(p.shedCount), "shed")
}

func startProfiler(b *testing.B, processID int, phase string) (stop func()) {
	const attachDuration = 500 * time.Millisecond
	profiler := exec.CommandContext(b.Context(), "sh", "-c", "exec "+*profilerCommand)
	profiler.Env = append(os.Environ(), fmt.Sprint("PID=", processID), "PHASE="+phase)
	requireSuccess(b, profiler.Start())
	time.Sleep(attachDuration)
	return func() {
		requireSuccess(b, profiler.Process.Signal(syscall.SIGTERM))
		_ = profiler.Wait() // The signal is its exit status.
	}
}

// readCPUTime returns the user and system time of a process. It needs Linux.
func readCPUTime(b *testing.B, processID int) time.Duration {
	const tickDuration, userTimeIndex = 10 * time.Millisecond, 11
	_, afterName, _ := strings.Cut(readFile(b, fmt.Sprintf("/proc/%d/stat", processID)), ") ")
	var userTickCount, systemTickCount time.Duration
	_, err := fmt.Sscan(strings.Join(strings.Fields(afterName)[userTimeIndex:], " "), &userTickCount, &systemTickCount)
	requireSuccess(b, err)
	return (userTickCount + systemTickCount) * tickDuration
}
