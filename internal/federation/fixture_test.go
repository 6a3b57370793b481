package federation

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/rollcall/rollcall/internal/bench/memnet"
	"github.com/rollcall/rollcall/internal/directory"
	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

const (
	roundTrip = 40 * time.Millisecond
	direct    = pb.PeerPath_PEER_PATH_DIRECT
	relayed   = pb.PeerPath_PEER_PATH_RELAYED
	down      = pb.PeerPath_PEER_PATH_DOWN
	idle      = pb.PeerPath_PEER_PATH_IDLE
)

var authority = deriveKey("authority")

func deriveKey(label string) ed25519.PrivateKey {
	seed := sha256.Sum256([]byte(label))
	return ed25519.NewKeyFromSeed(seed[:])
}

func derivePublicKey(label string) ed25519.PublicKey {
	return deriveKey(label).Public().(ed25519.PublicKey)
}

func mustEdit(edited *directory.Directory, err error) *directory.Directory {
	if err != nil {
		panic(err)
	}
	return edited
}

// testReporter is what *testing.T and *rapid.T share.
type testReporter interface {
	Helper()
	Logf(format string, arguments ...any)
	Errorf(format string, arguments ...any)
	Fatalf(format string, arguments ...any)
	Fatal(arguments ...any)
}

// testFederation is a set of servers on an in-memory network, in virtual time.
type testFederation struct {
	*memnet.Network
	t         testReporter
	directory *directory.Directory
	servers   []*testServer
}

func runFederation(t *testing.T, serverCount int, test func(*testing.T, *testFederation)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := startFederation(t, serverCount)
		defer f.stopServers()
		test(t, f)
	})
}

func startFederation(t testReporter, serverCount int) *testFederation {
	f := &testFederation{Network: memnet.New(memnet.Conditions{Latency: roundTrip / 2}), t: t}
	var entries []directory.Server
	for index := range serverCount {
		name := fmt.Sprintf("s%02d", index)
		f.GetHost(name)
		entries = append(entries, directory.Server{Name: name, Address: name + ":1", CurrentKey: derivePublicKey(name)})
	}
	f.directory = mustEdit(directory.Create(authority, entries...))
	for _, entry := range entries {
		f.servers = append(f.servers, f.startServer(entry.Name, f.directory))
		time.Sleep(3 * time.Millisecond) // Real servers do not tick in phase.
	}
	time.Sleep(time.Second)
	return f
}

func (f *testFederation) stopServers() {
	for _, server := range f.servers {
		server.host.Resume()
		server.stop()
	}
}

// pausableClock stops timers while its host is paused, and differs from other servers' by offset.
type pausableClock struct {
	clock.Runtime
	host   *memnet.Host
	offset time.Duration
}

func (c pausableClock) Now() clock.Time { return c.Runtime.Now().Add(c.offset) }

func (c pausableClock) Sleep(ctx context.Context, duration time.Duration) error {
	if err := c.Runtime.Sleep(ctx, duration); err != nil {
		return err
	}
	return c.host.WaitResumed(ctx)
}

type delivery struct {
	lane             Lane
	payload          []byte
	age              time.Duration
	directoryVersion uint64
}

// testServer is a Network and a Handler that checks the order of its calls.
type testServer struct {
	*Network
	t         testReporter
	name      string
	host      *memnet.Host
	registry  *prometheus.Registry
	stop      func()
	dialCount atomic.Int64
	// isCopy allows Run to return ErrDuplicateInstance.
	isCopy                bool
	hasStoppedAsDuplicate atomic.Bool
	// beforeMessage, if set, runs at the start of HandleMessage.
	beforeMessage func(Lane) error

	mutex      sync.Mutex
	links      map[string]Link
	upCounts   map[string]int
	deliveries []delivery
}

// startServer starts a server that holds the keys name and name+"-next".
func (f *testFederation) startServer(name string, initial *directory.Directory) *testServer {
	return f.startInstance(name, name, initial, 0)
}

func (f *testFederation) startInstance(name, hostName string, initial *directory.Directory, instanceID uint64, edits ...func(*Options)) *testServer {
	s := &testServer{t: f.t, name: name, host: f.GetHost(hostName), registry: prometheus.NewPedanticRegistry(), links: map[string]Link{}, upCounts: map[string]int{}}
	options := Options{
		ServerName:     name,
		InstanceID:     instanceID,
		GetSigningKeys: func() []ed25519.PrivateKey { return []ed25519.PrivateKey{deriveKey(name), deriveKey(name + "-next")} },
		Directory:      directory.NewHolder(initial, nil),
		Handler:        s,
		Clock:          pausableClock{clock.NewRuntime(), s.host, time.Duration(len(f.servers)) * time.Hour},
		Registerer:     s.registry,
		Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
			s.dialCount.Add(1)
			return s.host.Dial(ctx, network, address)
		},
	}
	for _, edit := range edits {
		edit(&options)
	}
	s.Network = New(options)
	listener, err := s.host.Listen("tcp", ":1")
	if err != nil {
		f.t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan error)
	go func() {
		err := s.Run(ctx, listener)
		s.hasStoppedAsDuplicate.Store(errors.Is(err, ErrDuplicateInstance))
		result <- err
	}()
	s.stop = sync.OnceFunc(func() {
		cancel()
		// The listener is closed first if the host lost power.
		if err := <-result; err != nil && !errors.Is(err, net.ErrClosed) && (!s.isCopy || !s.hasStoppedAsDuplicate.Load()) || len(s.links) > 0 {
			f.t.Errorf("%s: Run returned %v with %d links up", name, err, len(s.links))
		}
	})
	return s
}

func (s *testServer) HandleLinkUp(link Link) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.links[link.GetPeerName()] != nil {
		s.t.Errorf("%s: second link with %s", s.name, link.GetPeerName())
	}
	s.links[link.GetPeerName()] = link
	s.upCounts[link.GetPeerName()]++
}

func (s *testServer) HandleLinkDown(link Link) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.links[link.GetPeerName()] != link {
		s.t.Errorf("%s: HandleLinkDown of a link that is not up", s.name)
	}
	delete(s.links, link.GetPeerName())
}

func (s *testServer) HandleMessages(link Link, lane Lane, messages []Message) error {
	for _, message := range messages {
		if err := s.handleMessage(link, lane, message.Payload, message.Dating); err != nil {
			return err
		}
	}
	return nil
}

func (s *testServer) handleMessage(link Link, lane Lane, payload []byte, dating clock.Dating) error {
	if s.beforeMessage != nil {
		if err := s.beforeMessage(lane); err != nil {
			return err
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.links[link.GetPeerName()] != link {
		s.t.Errorf("%s: message on a link that is not up", s.name)
	}
	s.deliveries = append(s.deliveries, delivery{lane, payload, s.options.Clock.Now().Sub(dating.WrittenAt), s.options.Directory.Get().GetVersion()})
	return nil
}

func (s *testServer) getLink(other *testServer) Link {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.links[other.name]
}

func (s *testServer) getUpCount(other *testServer) int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.upCounts[other.name]
}

func (s *testServer) listDeliveries(lane Lane) []delivery {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(s.deliveries), func(d delivery) bool { return d.lane != lane })
}

func (s *testServer) getPeerStatus(other *testServer) *pb.PeerStatus {
	s.Network.mutex.Lock()
	defer s.Network.mutex.Unlock()
	return s.ensurePeer(other.name).getStatus(s.options.Clock.Now())
}

func (s *testServer) installVersion(next *directory.Directory) {
	if err := s.options.Directory.Install(next.Encode()); err != nil {
		s.t.Fatal(err)
	}
}

// sumMetric adds up the series of a metric that have a label with labelValue, or all if that is empty.
func (s *testServer) sumMetric(name, labelValue string) (sum float64) {
	families, err := s.registry.Gather()
	if err != nil {
		s.t.Fatal(err)
	}
	for _, family := range families {
		for _, metric := range family.Metric {
			isMatch := labelValue == ""
			for _, label := range metric.Label {
				isMatch = isMatch || label.GetValue() == labelValue
			}
			if isMatch && family.GetName() == "rollcall_federation_"+name {
				sum += metric.GetCounter().GetValue() + metric.GetGauge().GetValue()
			}
		}
	}
	return sum
}

// waitUntil fails the test unless isDone holds within timeout of virtual time.
func waitUntil(t testReporter, description string, timeout time.Duration, isDone func() bool) time.Duration {
	t.Helper()
	start := time.Now()
	for synctest.Wait(); !isDone(); synctest.Wait() {
		if time.Since(start) >= timeout {
			t.Fatalf("%s: not within %v", description, timeout)
		}
		time.Sleep(5 * time.Millisecond)
	}
	t.Logf("%s: %v", description, time.Since(start))
	return time.Since(start)
}

func hasPath(a, b *testServer, path pb.PeerPath) bool {
	return a.getPeerStatus(b).Path == path && b.getPeerStatus(a).Path == path && a.getLink(b) != nil && b.getLink(a) != nil
}

func waitForPath(t testReporter, a, b *testServer, path pb.PeerPath, timeout time.Duration) {
	t.Helper()
	waitUntil(t, path.String(), timeout, func() bool { return hasPath(a, b, path) })
}

// connectPair makes the first two servers require each other, and waits until their link is settled.
func (f *testFederation) connectPair() (a, b *testServer) {
	f.t.Helper()
	a, b = f.servers[0], f.servers[1]
	a.Require(b.name)
	b.Require(a.name)
	waitForPath(f.t, a, b, direct, 4*roundTrip)
	time.Sleep(time.Second)
	return a, b
}

// restartSilence returns as both servers receive a message, so a cut takes longest to be noticed.
func restartSilence(a, b *testServer) {
	a.getLink(b).Send(LaneHistory, nil)
	b.getLink(a).Send(LaneHistory, nil)
	time.Sleep(roundTrip / 2)
}

func expectUpCount(t *testing.T, a, b *testServer, expected int) {
	t.Helper()
	if a.getUpCount(b) != expected || b.getUpCount(a) != expected || a.getLink(b) == nil {
		t.Fatalf("the link came up %d and %d times, expected %d; status is %v", a.getUpCount(b), b.getUpCount(a), expected, a.getPeerStatus(b))
	}
}

// startSequences sends numbered messages both ways on two lanes. The result stops them, and checks that
// each arrived once and in order.
func startSequences(t *testing.T, a, b *testServer) (verify func()) {
	ctx, cancel := context.WithCancel(t.Context())
	links, lanes, result := []Link{a.getLink(b), b.getLink(a)}, []Lane{LaneEvents, LaneKeys}, make(chan int, 1)
	go func() {
		count := 0
		for ; (clock.System{}).Sleep(ctx, 7*time.Millisecond) == nil; count++ {
			for _, link := range links {
				for _, lane := range lanes {
					link.Send(lane, fmt.Append(nil, count))
				}
			}
		}
		result <- count
	}()
	return func() {
		t.Helper()
		cancel()
		count := <-result
		time.Sleep(time.Second)
		for _, server := range []*testServer{a, b} {
			for _, lane := range lanes {
				deliveries := server.listDeliveries(lane)
				for index := range count {
					if len(deliveries) != count || string(deliveries[index].payload) != fmt.Sprint(index) {
						t.Fatalf("%s received %d of %d messages on lane %d, or not in order", server.name, len(deliveries), count, lane)
					}
				}
			}
		}
	}
}
