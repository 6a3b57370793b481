// Package simulation runs real servers and SDK devices in one process, on the virtual time of
// testing/synctest, an in-memory network and file systems that lose unsynced writes.
//
// It supplies only the machines. The benchmark's planner, fault schedule, driver and checker play and
// judge a scenario here exactly as they do on real processes. Everything must be created, used and
// closed inside one bubble.
//
// A seed fixes the scenario, the latencies and the clock errors. It does not fix keys or the order
// of goroutines within an instant, so a failure carries its own timeline.
package simulation

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/bench/check"
	"github.com/rollcall/rollcall/internal/bench/cluster"
	"github.com/rollcall/rollcall/internal/bench/driver"
	"github.com/rollcall/rollcall/internal/bench/fault"
	"github.com/rollcall/rollcall/internal/bench/memnet"
	"github.com/rollcall/rollcall/internal/bench/runclock"
	"github.com/rollcall/rollcall/internal/bench/scenario"
)

const (
	devicePort     = 8008
	federationPort = 8448
	nodePort       = 8449
	// deviceHostName is the one host, and so the one address, of all devices.
	deviceHostName = "devices"
	// apiHostName has no latency, so that the checker sees a server's roster change when it happens.
	apiHostName = "api"

	maxDeviceLatency = 30 * time.Millisecond
	// maxRateError keeps any two clocks within the 0.1% that echo dating allows for.
	maxRateError   = 0.00049
	maxDeviceSkew  = 10 * time.Minute
	startupTimeout = 10 * time.Second
	pollInterval   = 10 * time.Millisecond
)

// Options describes a Federation.
type Options struct {
	Seed        int64
	ServerCount int
	// NodeCounts has the number of voting nodes of the first servers. The others have one.
	NodeCounts []int
	// EdgeCounts has the number of further nodes of the first servers, which only serve devices.
	EdgeCounts []int
	// LeaderDeviceCount is that of server.Options.
	LeaderDeviceCount int
	// RoundTrip is that of every link between servers, until a scenario's schedule replaces it.
	RoundTrip time.Duration
	// HasLowThresholds makes the small rooms of a scenario take the paths of large ones; see newGraphTuning.
	HasLowThresholds bool
	// MinimumRoomVersion is that of the directory, and so the default version of its rooms. Zero means the latest.
	MinimumRoomVersion uint32
	// LoadDuration, unless it is zero, makes the load of every room a job that takes this long, as that of a large room does.
	LoadDuration time.Duration
	// AdoptionDelay is how long a new leader leaves its rooms deferred unless something needs them, as that of a large server does.
	AdoptionDelay time.Duration
	// Scenario, unless it is nil, raises the servers' limits as the benchmark does for it.
	Scenario *scenario.Scenario
}

// Federation is a set of simulated servers. It implements driver.Environment.
type Federation struct {
	Servers []*Server
	Network *memnet.Network
	// Clock is the time of the run. Its start is set by whoever plays one.
	Clock runclock.Clock
	// OnStart is nil, or runs at time 0 of Play.
	OnStart func(*check.Timeline)

	// hasSlowLoad is set once a load has exceeded slowLoadDelay.
	hasSlowLoad atomic.Bool

	hasLowThresholds  bool
	loadDuration      time.Duration
	leaderDeviceCount int
	adoptionDelay     time.Duration
	cluster           *cluster.Federation
	log               runLog
	// processes counts every server.Run, those of killed servers included.
	processes sync.WaitGroup

	mutex  sync.Mutex // guards the fields below
	random *rand.Rand
	// failures holds the errors with which servers exited by themselves.
	failures []error
}

// Start returns a Federation whose servers are ready. The caller must call Close.
func Start(options Options) (*Federation, error) {
	f := &Federation{
		Network:           memnet.New(memnet.Conditions{Latency: options.RoundTrip / 2}),
		hasLowThresholds:  options.HasLowThresholds,
		loadDuration:      options.LoadDuration,
		leaderDeviceCount: options.LeaderDeviceCount,
		adoptionDelay:     options.AdoptionDelay,
		random:            rand.New(rand.NewPCG(uint64(options.Seed), 1)),
	}
	f.log.clock = &f.Clock
	f.Clock.SetStart(time.Now())
	servers := make([]cluster.ServerOptions, options.ServerCount)
	counts := scenario.Servers{NodeCounts: options.NodeCounts, EdgeCounts: options.EdgeCounts}
	for index := range servers {
		name := fmt.Sprintf("server%d.test", index)
		servers[index] = cluster.ServerOptions{Name: name, Host: name, ListenHost: "localhost", DevicePort: devicePort, FederationPort: federationPort, NodePort: nodePort}
		for nodeIndex := 1; nodeIndex < counts.GetNodeCount(index); nodeIndex++ {
			servers[index].OtherNodes = append(servers[index].OtherNodes, cluster.NodeOptions{
				Host: fmt.Sprintf("node%d.%s", nodeIndex, name), ListenHost: "localhost", DevicePort: devicePort, FederationPort: federationPort, NodePort: nodePort,
				ServesOnlyDevices: nodeIndex >= counts.GetVoterCount(index),
			})
		}
	}
	var err error
	f.cluster, err = cluster.New(cluster.Options{RootDirectory: "/", Secret: fmt.Sprint(options.Seed), UsePlainHTTP: true, Servers: servers, MinimumRoomVersion: options.MinimumRoomVersion})
	if err != nil {
		return nil, err
	}
	if options.Scenario != nil {
		for _, identity := range f.cluster.Servers {
			for _, node := range identity.Nodes {
				node.RaiseLimits(options.Scenario)
			}
		}
	}
	if err := f.startServers(); err != nil {
		return nil, errors.Join(err, f.Close())
	}
	return f, nil
}

func (f *Federation) startServers() error {
	for _, identity := range f.cluster.Servers {
		nodes, err := f.newNodes(identity)
		if err != nil {
			return err
		}
		f.Servers = append(f.Servers, nodes[0])
	}
	for _, s := range f.listNodes() {
		if err := s.Start(); err != nil {
			return err
		}
	}
	for _, s := range f.listNodes() {
		if err := s.WaitUntilReady(startupTimeout); err != nil {
			return err
		}
	}
	return nil
}

// Close kills every server and waits for its goroutines. It returns the errors with which servers
// exited by themselves.
func (f *Federation) Close() error {
	for _, s := range f.listNodes() {
		s.Crash()
	}
	f.processes.Wait()
	return errors.Join(append(f.failures, f.cluster.Close())...)
}

// FormatLog returns what the servers logged, with times of the run.
func (f *Federation) FormatLog() string { return f.log.format() }

// GetEndpoint implements driver.Environment. The SDK allows plain HTTP only for a loopback URL, so
// all servers have the same one and the dial function selects the server.
func (f *Federation) GetEndpoint(server int) driver.Endpoint {
	s := f.Servers[server]
	endpoint := driver.Endpoint{Name: s.Name, URL: s.URL, AdminToken: s.identity.Secrets.AdminToken, HTTPClient: s.httpClient}
	for _, node := range s.Nodes[1:] {
		endpoint.OtherURLs = append(endpoint.OtherURLs, node.URL)
	}
	return endpoint
}

// IssueToken implements driver.Environment.
func (f *Federation) IssueToken(server int, localpart string) (string, error) {
	return f.Servers[server].identity.IssueToken(localpart)
}

// DialDevice implements driver.Environment.
func (f *Federation) DialDevice(ctx context.Context, node fault.Node) (net.Conn, error) {
	return f.Network.GetHost(deviceHostName).Dial(ctx, "tcp", f.Servers[node.Server].identity.Nodes[node.Index].DeviceAddress)
}

// GetDeviceClock implements driver.Environment. Each device has its own rate and wall clock error.
func (f *Federation) GetDeviceClock() client.Clock {
	return f.newClock(f.Network.GetHost(deviceHostName), f.drawDuration(-maxDeviceSkew, maxDeviceSkew))
}

func (f *Federation) drawFraction() float64 {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.random.Float64()
}

func (f *Federation) drawDuration(least, greatest time.Duration) time.Duration {
	return least + time.Duration(f.drawFraction()*float64(greatest-least))
}

func (f *Federation) recordFailure(err error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.failures = append(f.failures, err)
}
