package client_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/bench/cluster"
	"github.com/rollcall/rollcall/internal/bench/memnet"
	"github.com/rollcall/rollcall/internal/platform/clock"
	"github.com/rollcall/rollcall/internal/server"
	"github.com/rollcall/rollcall/internal/store"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func requireValue[T any](value T, err error) T {
	requireSuccess(err)
	return value
}

func requireSuccess(err error) {
	if err != nil {
		panic(err)
	}
}

// startServer runs a server in this process, and returns the function that stops it and returns its error.
func startServer(options server.Options) (stop func() error) {
	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan error, 1)
	go func() { result <- server.Run(ctx, options) }()
	return sync.OnceValue(func() error { cancel(); return <-result })
}

// createRoom retries while the server starts.
func createRoom(services *client.Services) string {
	for attempt := 1; ; attempt++ {
		created, err := services.Rooms.CreateRoom(context.Background(), &pb.CreateRoomRequest{JoinRule: pb.JoinRule_JOIN_RULE_PUBLIC})
		if err == nil || attempt == 300 {
			return requireValue(created, err).RoomId
		}
		time.Sleep(100 * time.Millisecond)
	}
}

func startExampleServer() (serverURL, aliceToken, bobToken, roomID string, stop func()) {
	directory := requireValue(os.MkdirTemp("", "rollcall-example"))
	federation := requireValue(cluster.New(cluster.Options{RootDirectory: directory, UsePlainHTTP: true, Servers: make([]cluster.ServerOptions, 1)}))
	requireSuccess(federation.Prepare())
	home := federation.Servers[0]
	stopServer := startServer(server.Options{Config: home.Config, Secrets: home.Secrets})
	aliceToken, bobToken = requireValue(home.IssueToken("alice")), requireValue(home.IssueToken("bob"))
	services := requireValue(client.NewServices(client.Options{ServerURL: home.URL, Token: client.NewStaticToken(aliceToken)}))
	defer services.Close()
	return home.URL, aliceToken, bobToken, createRoom(services), func() {
		requireSuccess(stopServer())
		requireSuccess(federation.Close())
		requireSuccess(os.RemoveAll(directory))
	}
}

// testFederation is two real servers and one public room, on virtual time and an in-memory network.
type testFederation struct {
	*cluster.Federation
	t         *testing.T
	network   *memnet.Network
	disks     []vfs.FS
	stops     []func() error
	moderator *client.Services
	roomID    string
}

func runWithFederation(t *testing.T, run func(t *testing.T, f *testFederation)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		options := cluster.Options{RootDirectory: t.TempDir()}
		for index := range 2 {
			options.Servers = append(options.Servers, cluster.ServerOptions{Host: fmt.Sprintf("server%d.test", index), DevicePort: 443, FederationPort: 8448})
		}
		f := &testFederation{Federation: requireValue(cluster.New(options)), t: t, network: memnet.New(memnet.Conditions{Latency: 10 * time.Millisecond})}
		for index, prepared := range f.Servers {
			f.disks, f.stops = append(f.disks, vfs.NewMem()), append(f.stops, nil)
			requireSuccess(prepared.WriteFiles())
			requireSuccess(store.Create(store.Options{Directory: prepared.Config.DataDirectory, FS: f.disks[index]}))
			f.startServer(index)
			t.Cleanup(func() { requireSuccess(f.stops[index]()) })
		}
		f.moderator = requireValue(client.NewServices(f.newOptions(0, "moderator")))
		t.Cleanup(f.moderator.Close)
		f.roomID = createRoom(f.moderator)
		run(t, f)
	})
}

func (f *testFederation) startServer(index int) {
	started := f.Servers[index]
	host := f.network.GetHost(started.Name)
	f.stops[index] = startServer(server.Options{
		Config: started.Config, Secrets: started.Secrets, Clock: clock.NewRuntime(), FS: f.disks[index], Dial: host.Dial,
		Listen: func(address string) (net.Listener, error) { return host.Listen("tcp", address) },
	})
}

// stopCrashedServer stops a server whose host has closed its listeners, which the server may report first.
func (f *testFederation) stopCrashedServer(index int) {
	if err := f.stops[index](); !errors.Is(err, net.ErrClosed) {
		requireSuccess(err)
	}
}

// newOptions puts the user's device on a host that has the user's name.
func (f *testFederation) newOptions(serverIndex int, name string) client.Options {
	home := f.Servers[serverIndex]
	return client.Options{
		ServerURL: home.URL, Token: client.NewStaticToken(requireValue(home.IssueToken(name))), DeviceID: "laptop",
		TLSConfig: f.NewTLSConfig(), Dial: f.network.GetHost(name).Dial, Clock: clock.NewRuntime(),
	}
}

type testDevice struct {
	*client.Call
	client *client.Client
}

func (f *testFederation) joinWith(options client.Options, joinOptions client.JoinOptions) testDevice {
	f.t.Helper()
	device := requireValue(client.New(options))
	ctx, cancel := context.WithTimeout(f.t.Context(), 10*time.Second)
	defer cancel()
	call, err := device.Join(ctx, f.roomID, joinOptions)
	if err != nil {
		f.t.Fatal(err)
	}
	f.t.Cleanup(call.Close)
	time.Sleep(300 * time.Millisecond)
	return testDevice{call, device}
}

func (f *testFederation) joinSender(serverIndex int, name string) testDevice {
	f.t.Helper()
	return f.joinWith(f.newOptions(serverIndex, name), client.JoinOptions{IsSender: true})
}

func passFrame(source, target testDevice) error {
	frame, err := source.Encrypt([]byte("frame"))
	if err != nil {
		return err
	}
	plaintext, err := target.Decrypt(frame)
	if err == nil && string(plaintext) != "frame" {
		return fmt.Errorf(`plaintext is %q, expected "frame"`, plaintext)
	}
	return err
}

// requireFrames passes a frame each way every 100 ms, for duration.
func requireFrames(t *testing.T, first, second testDevice, duration time.Duration) {
	t.Helper()
	for start := time.Now(); time.Since(start) < duration; time.Sleep(100 * time.Millisecond) {
		for _, err := range []error{passFrame(first, second), passFrame(second, first)} {
			if err != nil {
				t.Fatalf("after %v: %v", time.Since(start), err)
			}
		}
	}
}

// stallingDialer makes the reads of all its connections block while isStalled is set.
type stallingDialer struct {
	host      *memnet.Host
	isStalled atomic.Bool
}

type stallingConnection struct {
	net.Conn
	dialer   *stallingDialer
	isClosed atomic.Bool
}

func (d *stallingDialer) dial(ctx context.Context, network, address string) (net.Conn, error) {
	raw, err := d.host.Dial(ctx, network, address)
	if err != nil {
		return nil, err
	}
	return &stallingConnection{Conn: raw, dialer: d}, nil
}

func (c *stallingConnection) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	for c.dialer.isStalled.Load() && !c.isClosed.Load() {
		time.Sleep(50 * time.Millisecond)
	}
	return count, err
}

func (c *stallingConnection) Close() error {
	c.isClosed.Store(true)
	return c.Conn.Close()
}
