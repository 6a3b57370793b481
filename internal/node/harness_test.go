package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/rollcall/rollcall/internal/bench/memnet"
	"github.com/rollcall/rollcall/internal/config"
	"github.com/rollcall/rollcall/internal/directory"
	"github.com/rollcall/rollcall/internal/node/link"
	"github.com/rollcall/rollcall/internal/platform/clock"
	"github.com/rollcall/rollcall/internal/store"
)

const dataDirectory = "/data"

// testGroup is the nodes of one server in a synctest bubble. Its rows are the IDs of active rooms.
type testGroup struct {
	t         *testing.T
	network   *memnet.Network
	machines  []*machine
	addresses []string
	directory *directory.Directory
	processes sync.WaitGroup
	// areMirrorsDown keeps a new leader from completing its replay.
	areMirrorsDown atomic.Bool
}

type machine struct {
	group                     *testGroup
	name, address, serverName string
	secret                    []byte
	host                      *memnet.Host
	files                     *vfs.MemFS
	// lacksCopySpace fails the files of each copy of the leader's store.
	lacksCopySpace atomic.Bool
	// listenAddress replaces address for a machine that the others cannot dial.
	listenAddress string
	// The fields below belong to the latest process. exited gets its result.
	node   *Node
	store  *store.Store
	cancel context.CancelFunc
	exited chan error
}

// pausableClock stops its timers with its host.
type pausableClock struct {
	clock.Runtime
	host *memnet.Host
}

func (c pausableClock) Sleep(ctx context.Context, duration time.Duration) error {
	return errors.Join(c.Runtime.Sleep(ctx, duration), c.host.WaitResumed(ctx))
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// runWithMachines starts nothing. The first machine has a database.
func runWithMachines(t *testing.T, nodeCount int, test func(g *testGroup)) {
	synctest.Test(t, func(t *testing.T) {
		g := &testGroup{t: t, network: memnet.New(memnet.Conditions{Latency: time.Millisecond})}
		var err error
		g.directory, err = directory.Create(config.GenerateSecrets().SigningKeys[0])
		requireNoError(t, err)
		for range nodeCount {
			g.addMachine()
		}
		requireNoError(t, store.Create(store.Options{Directory: dataDirectory, FS: g.machines[0].files}))
		defer func() {
			for _, m := range g.machines {
				m.cutPower()
			}
			g.processes.Wait()
		}()
		test(g)
	})
}

// runWithGroup passes the leader and the followers of a ready group.
func runWithGroup(t *testing.T, nodeCount int, test func(g *testGroup, leader *machine, followers []*machine)) {
	runWithMachines(t, nodeCount, func(g *testGroup) {
		for _, m := range g.machines {
			m.start()
			time.Sleep(9 * time.Millisecond) // Real nodes do not tick in phase.
		}
		g.waitUntilReady(g.machines...)
		test(g, g.machines[0], g.machines[1:])
	})
}

func (g *testGroup) addMachine() *machine {
	name := fmt.Sprintf("node%d", len(g.machines))
	m := &machine{group: g, name: name, address: name + ":1", serverName: "a.test", secret: []byte("secret"), host: g.network.GetHost(name), files: vfs.NewCrashableMem()}
	g.machines, g.addresses = append(g.machines, m), append(g.addresses, m.address)
	return m
}

func (m *machine) start() {
	t := m.group.t
	m.host.PowerOn()
	files := errorfs.Wrap(m.files, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if m.lacksCopySpace.Load() && operation.Kind == errorfs.OpCreate && strings.Contains(operation.Path, "checkpoints") {
			return &fs.PathError{Op: "open", Path: operation.Path, Err: syscall.ENOSPC}
		}
		return nil
	}))
	opened, err := store.Open(store.Options{Directory: dataDirectory, FS: files})
	requireNoError(t, err)
	links, err := link.New(link.Options{ServerName: m.serverName, Secret: m.secret, Dial: m.host.Dial})
	requireNoError(t, err)
	m.store, m.exited = opened, make(chan error, 1)
	started, err := New(Options{
		ServerName: m.serverName, Address: m.address, Addresses: m.group.addresses, Store: opened, Links: links, DeviceURL: "https://" + m.name,
		Directory: directory.NewHolder(m.group.directory, nil), RetainedEntryCount: 20,
		Clock: pausableClock{clock.NewRuntime(), m.host}, Logger: slog.New(slog.NewTextHandler(t.Output(), nil)).With("at", m.name),
	})
	if err != nil {
		m.exited <- errors.Join(err, opened.Close())
		return
	}
	listener, err := m.host.Listen("tcp", cmp.Or(m.listenAddress, m.address))
	requireNoError(t, err)
	ctx, cancel := context.WithCancel(context.Background())
	m.node, m.cancel = started, cancel
	exited := m.exited
	m.group.processes.Go(func() { links.Serve(ctx, listener) })
	m.group.processes.Go(func() {
		for leader, err := started.AwaitLeader(ctx); err == nil; leader, err = started.AwaitLeader(ctx) {
			if leader.Leadership != nil && !m.group.areMirrorsDown.Load() {
				leader.Leadership.MarkVerified()
				leader.Leadership.SetUnreadyReason("")
			}
			<-leader.Context.Done()
		}
	})
	m.group.processes.Go(func() {
		exited <- started.Run(ctx)
		<-ctx.Done()
		opened.Close()
	})
}

func (m *machine) cutPower() {
	if m.cancel != nil {
		m.host.PowerOff()
		m.files = m.files.CrashClone(vfs.CrashCloneCfg{})
		m.cancel()
		m.cancel, m.node = nil, nil
	}
}

func (m *machine) copyDisk() *vfs.MemFS {
	return m.files.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(0, 0))})
}

func (m *machine) restartWith(files *vfs.MemFS) {
	m.cutPower()
	m.files = files
	m.start()
}

func (m *machine) isolate() {
	for _, other := range m.group.machines {
		if other != m {
			m.group.network.Cut(m.name, other.name)
		}
	}
}

func (m *machine) getLeadership() *Leadership {
	if m.node == nil {
		return nil
	}
	return m.node.leader.Load().Leadership
}

func (l *Leadership) addRow(row string) error {
	batch := l.Store.NewBatch()
	batch.SetRoomActive(row, true)
	return l.Store.Apply(batch)
}

func (m *machine) commitRows(rows ...string) {
	m.group.t.Helper()
	for _, row := range rows {
		requireNoError(m.group.t, errors.Join(m.getLeadership().addRow(row), m.getLeadership().Store.Sync()))
	}
}

func (g *testGroup) listRows(source *store.Store) []string {
	rows, err := source.ListActiveRooms()
	requireNoError(g.t, err)
	slices.Sort(rows)
	return rows
}

func (g *testGroup) requireRows(expected []string, machines ...*machine) {
	g.t.Helper()
	time.Sleep(time.Second)
	for _, m := range machines {
		if rows := g.listRows(m.store); !slices.Equal(rows, slices.Sorted(slices.Values(expected))) {
			g.t.Fatalf("%s has the rows %q, expected %q", m.name, rows, expected)
		}
	}
}

func (g *testGroup) waitUntil(timeout time.Duration, description string, isMet func() bool) {
	g.t.Helper()
	for deadline := time.Now().Add(timeout); !isMet(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			for _, m := range g.machines {
				if m.node != nil {
					g.t.Logf("%s: %+v", m.name, m.node.GetStatus())
				}
			}
			g.t.Fatalf("no %s after %v", description, timeout)
		}
	}
}

func (g *testGroup) waitUntilReady(machines ...*machine) {
	g.t.Helper()
	g.waitUntil(15*time.Second, "readiness", func() bool {
		return !slices.ContainsFunc(machines, func(m *machine) bool { return m.node.GetStatus().UnreadyReason != "" })
	})
}

func findLeader(machines ...*machine) *machine {
	if index := slices.IndexFunc(machines, func(m *machine) bool { return m.getLeadership() != nil }); index >= 0 {
		return machines[index]
	}
	return nil
}

func (g *testGroup) waitForLeader(timeout time.Duration, machines ...*machine) *machine {
	g.t.Helper()
	g.waitUntil(timeout, "leader", func() bool { return findLeader(machines...) != nil })
	return findLeader(machines...)
}

func createRows(prefix string, rowCount int) (rows []string) {
	for index := range rowCount {
		rows = append(rows, fmt.Sprint(prefix, index))
	}
	return rows
}
