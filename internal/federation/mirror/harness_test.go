package mirror

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/internal/directory"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/federation"
	"github.com/rollcall/rollcall/internal/platform/clock"
	"github.com/rollcall/rollcall/internal/platform/elapsed"
	"github.com/rollcall/rollcall/internal/platform/marker"
	"github.com/rollcall/rollcall/internal/store"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

const oneWayDelay = 20 * time.Millisecond

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// testFederation runs servers named a, b, c, ... The mirrors of a are b, c and d. Running servers are
// linked unless the test disconnects them. Only the test's goroutine calls its methods.
type testFederation struct {
	t         testing.TB
	clock     clock.Clock
	authority ed25519.PrivateKey
	directory *directory.Holder
	servers   map[string]*testServer
	links     map[[2]string]*testLink
	// intercept may delay or change each message before its delivery.
	intercept atomic.Pointer[func(from, to string, lane federation.Lane, payload []byte) []byte]
}

type testServer struct {
	*Mirror
	name   string
	secret []byte
	quota  uint64
	disk   *vfs.MemFS
	store  *store.Store
	// stop is nil while the server is down.
	stop func()
	// hasResponded is the result of Options.HasResponded for every peer.
	hasResponded atomic.Bool
	// isPurgePending blocks Options.WaitForPurge.
	isPurgePending atomic.Bool
	// marker, if set, outlives the server's runs.
	marker *marker.Marker
	// lateReplays, if set, outlives them too.
	lateReplays *LateReplayBackoff
	// directory, if set, replaces that of the federation.
	directory *directory.Holder
	// depths has the last depth that Options.AddDepth got for each payload.
	depths sync.Map
	// isSyncSlow makes each fsync of the write-ahead log take a second.
	isSyncSlow atomic.Bool

	mutex         sync.Mutex
	replayed      []string
	requiredCount map[string]int
}

func runFederation(t *testing.T, serverCount int, test func(f *testFederation)) {
	synctest.Test(t, func(t *testing.T) { test(newTestFederation(t, serverCount)) })
}

func makeTestDirectory(t testing.TB, serverCount int) (*directory.Directory, ed25519.PrivateKey) {
	_, authority, _ := ed25519.GenerateKey(nil)
	var servers []directory.Server
	for index := range serverCount {
		key, _, _ := ed25519.GenerateKey(nil)
		servers = append(servers, directory.Server{Name: string(rune('a' + index)), Address: fmt.Sprintf("127.0.0.1:%d", 1000+index), CurrentKey: key})
	}
	created, err := directory.Create(authority, servers...)
	requireNoError(t, err)
	return created, authority
}

func newTestFederation(t testing.TB, serverCount int) *testFederation {
	initial, authority := makeTestDirectory(t, serverCount)
	f := &testFederation{
		t: t, clock: clock.NewRuntime(), authority: authority, servers: map[string]*testServer{}, links: map[[2]string]*testLink{},
		directory: directory.NewHolder(initial, func([]byte) error { return nil }),
	}
	t.Cleanup(func() {
		for name := range f.servers {
			f.crash(name)
		}
	})
	for _, server := range initial.ListServers() {
		f.createServer(server.Name)
		f.start(server.Name)
	}
	for name := range f.servers {
		f.waitRecovered(name)
	}
	return f
}

func (f *testFederation) createServer(name string) {
	disk := vfs.NewCrashableMem()
	requireNoError(f.t, store.Create(store.Options{Directory: "/store", FS: disk}))
	f.servers[name] = &testServer{name: name, secret: bytes.Repeat([]byte(name), minSecretSize), disk: disk}
}

func (f *testFederation) start(names ...string) {
	for _, name := range names {
		f.startServer(f.servers[name])
		for other, server := range f.servers {
			if other != name && server.stop != nil {
				f.connect(name, other)
			}
		}
	}
}

func (f *testFederation) startServer(s *testServer) {
	slowDisk := errorfs.Wrap(s.disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileSyncData && strings.HasSuffix(operation.Path, ".log") && s.isSyncSlow.Load() {
			time.Sleep(time.Second)
		}
		return nil
	}))
	var err error
	s.store, err = store.Open(store.Options{Directory: "/store", FS: slowDisk})
	requireNoError(f.t, err)
	var incarnation event.Incarnation
	rand.Read(incarnation[:])
	s.replayed, s.requiredCount = nil, map[string]int{}
	var bootID uint64
	if s.Mirror == nil {
		bootID = elapsed.ReadBoot().ID // Every later start follows a reboot.
	}
	s.Mirror, err = New(Options{
		BootID:     bootID,
		ServerName: s.name, Secret: s.secret, Incarnation: incarnation, Store: s.store, Directory: cmp.Or(s.directory, f.directory), Clock: f.clock, Quota: s.quota,
		Registerer: prometheus.NewPedanticRegistry(), HasResponded: func(string) bool { return s.hasResponded.Load() },
		WaitForPurge: func(ctx context.Context) error {
			return store.PurgeCheck(func(context.Context) (bool, []string, error) { return !s.isPurgePending.Load(), nil, nil }).Wait(ctx, f.clock)
		},
		Marker: s.marker, LateReplays: s.lateReplays,
		Require: func(peer string) func() {
			s.changeRequiredCount(peer, 1)
			return func() { s.changeRequiredCount(peer, -1) }
		},
		AddDepth: func(payload []byte, depth uint64) []byte {
			s.depths.Store(string(payload), depth)
			return payload
		},
		Replay: func(payloads ...[]byte) error {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			for _, payload := range payloads {
				s.replayed = append(s.replayed, string(payload))
			}
			return nil
		},
	})
	requireNoError(f.t, err)
	_, err = s.ReplayStaged()
	requireNoError(f.t, err)
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { _ = s.Run(ctx) })
	s.stop = func() {
		cancel()
		running.Wait()
	}
}

func (s *testServer) changeRequiredCount(peer string, change int) (count int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.requiredCount[peer] += change
	return s.requiredCount[peer]
}

// crash cuts the power of each server that is running.
func (f *testFederation) crash(names ...string) {
	for _, name := range names {
		s := f.servers[name]
		if s.stop == nil {
			continue
		}
		for other := range f.servers {
			f.disconnect(name, other)
		}
		s.disk = f.copyDisk(name)
		s.stop()
		s.stop = nil
		requireNoError(f.t, s.store.Close())
	}
}

func (f *testFederation) copyDisk(name string) *vfs.MemFS {
	return f.servers[name].disk.CrashClone(vfs.CrashCloneCfg{})
}

func (f *testFederation) replaceDisk(name string, disk *vfs.MemFS) {
	f.crash(name)
	f.servers[name].disk = disk
}

func (f *testFederation) wipe(names ...string) {
	for _, name := range names {
		f.replaceDisk(name, vfs.NewCrashableMem())
	}
}

func (f *testFederation) waitRecovered(name string) (elapsed time.Duration) {
	f.t.Helper()
	startedAt := time.Now()
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	requireNoError(f.t, f.servers[name].WaitRecovered(ctx))
	return time.Since(startedAt)
}

// commit appends payloads as the engine does, and returns what NotifyMirrored says of the last.
func (f *testFederation) commit(name string, payloads ...string) (isMirrored bool) {
	f.t.Helper()
	return f.commitWith(name, false, payloads...)
}

func (f *testFederation) commitWith(name string, needsQuorum bool, payloads ...string) (isMirrored bool) {
	f.t.Helper()
	s, index := f.servers[name], uint64(0)
	for _, payload := range payloads {
		batch := s.store.NewBatch()
		index = s.Append(batch, []byte(payload))
		requireNoError(f.t, s.store.Apply(batch))
	}
	requireNoError(f.t, s.store.Sync())
	s.MarkDurable(index)
	result := make(chan bool, 1)
	s.NotifyMirrored(index, needsQuorum, func(isMirrored bool, _ []string) { result <- isMirrored })
	select {
	case isMirrored = <-result:
	case <-s.stopped:
		f.t.Fatalf("Run of %s ended before the result of NotifyMirrored, with the error %v", name, s.runError)
	}
	return isMirrored
}

func (f *testFederation) commitMirrored(name string, payloads ...string) {
	f.t.Helper()
	if !f.commit(name, payloads...) {
		f.t.Fatalf("%d records of %s were not mirrored", len(payloads), name)
	}
}

func (f *testFederation) listReplayed(name string) []string {
	s := f.servers[name]
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Clone(s.replayed)
}

func (f *testFederation) requireReplayed(name string, expected ...string) {
	f.t.Helper()
	if replayed := f.listReplayed(name); !slices.Equal(replayed, expected) {
		f.t.Fatalf("%s replayed %d records %.20q, expected %d records %.20q", name, len(replayed), replayed[:min(9, len(replayed))], len(expected), expected[:min(9, len(expected))])
	}
}

// testLink is one end of a link, whose lanes are independent queues with a delay.
type testLink struct {
	federation.FlowController
	// isQueueEmpty counts the unacknowledged messages as transmitted instead of queued.
	isQueueEmpty atomic.Bool

	peerName string
	lanes    map[federation.Lane]chan testMessage
	// ctx, cancel and goroutines are shared by both ends.
	ctx        context.Context
	cancel     context.CancelCauseFunc
	goroutines *sync.WaitGroup
}

type testMessage struct {
	payload []byte
	dueAt   time.Time
}

func (l *testLink) GetPeerName() string { return l.peerName }
func (l *testLink) Close(cause error)   { l.cancel(cause) }

func (l *testLink) GetQueuedSize(federation.Lane) int {
	if l.isQueueEmpty.Load() {
		return 0
	}
	return math.MaxInt
}

func (l *testLink) Send(lane federation.Lane, payload []byte) bool {
	select {
	case l.lanes[lane] <- testMessage{payload, time.Now().Add(oneWayDelay)}:
		return l.ctx.Err() == nil && len(payload) <= federation.MaxMessageSize
	default:
		return false
	}
}

var errDisconnected = errors.New("disconnected by the test")

func (f *testFederation) connect(first, second string) {
	ctx, cancel := context.WithCancelCause(context.Background())
	f.t.Cleanup(func() { cancel(errDisconnected) })
	goroutines := new(sync.WaitGroup)
	directions := [][2]string{{first, second}, {second, first}}
	for _, direction := range directions {
		f.links[direction] = &testLink{peerName: direction[1], ctx: ctx, cancel: cancel, goroutines: goroutines, lanes: map[federation.Lane]chan testMessage{
			federation.LaneMirror: make(chan testMessage, 2048), federation.LaneMirrorBacklog: make(chan testMessage, 2048),
		}}
		f.servers[direction[0]].HandleLinkUp(f.links[direction])
	}
	for _, direction := range directions {
		from, to := direction[0], direction[1]
		receiver, receiverLink := f.servers[to].Mirror, f.links[[2]string{to, from}]
		for lane, queue := range f.links[direction].lanes {
			goroutines.Go(func() {
				for {
					select {
					case <-ctx.Done():
						return
					case message := <-queue:
						if intercept := f.intercept.Load(); intercept != nil {
							message.payload = (*intercept)(from, to, lane, message.payload)
						}
						if f.clock.Sleep(ctx, time.Until(message.dueAt)) != nil || message.payload == nil {
							continue
						}
						if err := receiver.HandleMessages(receiverLink, lane, []federation.Message{{Payload: message.payload}}); err != nil {
							cancel(err)
						}
					}
				}
			})
		}
	}
}

// disconnect ends a link, and fails the test if a protocol error ended it earlier.
func (f *testFederation) disconnect(first, second string) {
	link := f.links[[2]string{first, second}]
	if link == nil {
		return
	}
	link.cancel(errDisconnected)
	link.goroutines.Wait()
	if cause := context.Cause(link.ctx); !errors.Is(cause, errDisconnected) {
		f.t.Errorf("the link between %s and %s closed: %v", first, second, cause)
	}
	for _, direction := range [][2]string{{first, second}, {second, first}} {
		f.servers[direction[0]].HandleLinkDown(f.links[direction])
		delete(f.links, direction)
	}
}

// interceptMessages passes each decoded message to change, and drops it if that returns false.
func (f *testFederation) interceptMessages(change func(from, to string, lane federation.Lane, message *pb.MirrorMessage) bool) {
	intercept := func(from, to string, lane federation.Lane, payload []byte) []byte {
		message, _ := decodeMessage(payload)
		if !change(from, to, lane, message) {
			return nil
		}
		payload, _ = proto.Marshal(message)
		return payload
	}
	f.intercept.Store(&intercept)
}

func makePayloads(prefix string, count, size int) []string {
	payloads := make([]string, count)
	for index := range payloads {
		payloads[index] = fmt.Sprintf("%s%0*d", prefix, size, index)
	}
	return payloads
}
