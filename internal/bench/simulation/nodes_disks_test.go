package simulation

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/bench/scenario"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
	"github.com/rollcall/rollcall/internal/store"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
	"github.com/rollcall/rollcall/test/slow"
)

const (
	hangDelay = time.Hour
	// slowDelay exceeds the longest election timeout.
	slowDelay = 2500 * time.Millisecond
)

// diskFaults are those that the random schedules draw.
var diskFaults = []DiskFault{
	{SyncDelay: hangDelay}, {ReadDelay: hangDelay}, {SyncDelay: hangDelay, ReadDelay: hangDelay},
	{SyncDelay: slowDelay}, {SyncDelay: 400 * time.Millisecond, ReadDelay: 100 * time.Millisecond},
	{ReadError: syscall.EIO}, {WriteError: syscall.EIO}, {ReadError: syscall.EIO, WriteError: syscall.EIO},
}

func (f *nodeFixture) newNodeServices(nodeIndex int, token string) *client.Services {
	options := client.Options{ServerURL: f.nodes[nodeIndex].URL, Token: client.NewStaticToken(token), Dial: f.nodes[0].dialAPI}
	for _, node := range slices.Delete(slices.Clone(f.nodes), nodeIndex, nodeIndex+1) {
		options.FallbackURLs = append(options.FallbackURLs, node.URL)
	}
	services, err := client.NewServices(options)
	f.requireNoError(err)
	f.Cleanup(services.Close)
	return f.acceptUnsavedIn(services)
}

func (f *nodeFixture) renameRoom(nodeIndex int, roomID string, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(f.Context(), timeout)
	defer cancel()
	_, err := f.newNodeServices(nodeIndex, f.issueToken(serverA, creatorName)).Rooms.SetRoomName(ctx, &pb.SetRoomNameRequest{RoomId: roomID, Name: time.Now().String()})
	return err
}

// createUncachedRoom returns a room that is unloaded, and whose rows every node has only in a table.
func (f *nodeFixture) createUncachedRoom() string {
	callRoomID := f.roomID
	f.createRoom()
	roomID := f.roomID
	for range 100 {
		f.requireNoError(f.renameRoom(0, roomID, time.Second))
		time.Sleep(200 * time.Millisecond)
	}
	f.roomID = callRoomID
	time.Sleep(2 * time.Minute)
	f.restartEachNode(serverA)
	return roomID
}

// restartEachNode moves the rows of server from its write-ahead logs to tables, and empties its caches.
func (f *fixture) restartEachNode(server int) {
	for _, node := range f.Servers[server].Nodes {
		node.Terminate()
		f.requireNoError(errors.Join(node.Start(), node.WaitUntilReady(5*time.Second)))
	}
	time.Sleep(limits.ResumeGrace)
}

func (f *nodeFixture) findLeaderIndex() int {
	return slices.IndexFunc(f.nodes, func(node *Server) bool { return node.isLeader(f.Context()) })
}

// requireNodeReplaced begins fault on a node and calls trigger. The call must go on without that node (P8), which must say so.
func (f *nodeFixture) requireNodeReplaced(nodeIndex int, fault DiskFault, trigger func()) {
	node, all := f.nodes[nodeIndex], append(slices.Clone(f.devices), f.joinNode(nodeIndex, "resident"))
	ctx, cancel := context.WithTimeout(f.Context(), 16*time.Second)
	defer cancel()
	services, watchResults := f.newNodeServices(nodeIndex, node.identity.Secrets.AdminToken), make(chan error, 1)
	go func() { _, err := waitForWatchedDevice(ctx, services, "joiner"); watchResults <- err }()
	time.Sleep(time.Second)

	endFault := node.BeginDiskFault(fault)
	trigger()
	all = append(all, f.startDevice(deviceOptions{nodeIndex: nodeIndex, id: "joiner"}))
	f.waitUntil(10*time.Second, func() error { return errors.Join(all[len(all)-1].verifyResumed(), verifyDevices(all...)()) })
	f.requireNoError(<-watchResults)
	f.requireMediaDuringRotations(limits.EntryTTL+5*time.Second, all...)
	if node.WaitUntilReady(time.Second) == nil || node.isLeader(f.Context()) {
		f.Error("the node with the failing disk is ready or leads")
	}

	endFault()
	f.requireNoError(errors.Join(node.WaitUntilReady(5*time.Second), f.verifyRosters(all...)))
	f.requireMediaDuringRotations(2*time.Second, all...)
	f.requireSameMembership(all...)
}

func TestNodeWithAHungFsyncIsReplaced(t *testing.T) {
	slow.SkipIfShort(t)
	t.Parallel()
	for nodeIndex, role := range []string{"leader", "follower"} {
		t.Run(role, func(t *testing.T) {
			simulateNodes(t, func(f *nodeFixture) {
				f.requireNodeReplaced(nodeIndex, DiskFault{SyncDelay: hangDelay}, func() { f.join(serverB, "writer").hangUp() })
			})
		})
	}
}

func TestLeaderWithAHungReadIsReplaced(t *testing.T) {
	slow.SkipIfShort(t)
	simulateNodes(t, func(f *nodeFixture) {
		roomID := f.createUncachedRoom()
		leaderIndex := f.findLeaderIndex()
		f.requireNodeReplaced(leaderIndex, DiskFault{ReadDelay: hangDelay}, func() {
			if f.renameRoom(leaderIndex, roomID, 100*time.Millisecond) == nil {
				f.Fatal("the request has read no table")
			}
		})
	})
}

func TestSlowDisksElectALeaderAndKeepTheCall(t *testing.T) {
	t.Parallel()
	for name, firstSlowIndex := range map[string]int{"all disks and a lost leader": 0, "the followers' disks": 1} {
		t.Run(name, func(t *testing.T) {
			simulateNodes(t, func(f *nodeFixture) {
				for _, node := range f.nodes[firstSlowIndex:] {
					defer node.BeginDiskFault(DiskFault{SyncDelay: slowDelay})()
				}
				f.requireNoError(f.renameRoom(1, f.roomID, 4*slowDelay))
				if firstSlowIndex == 0 {
					f.nodes[0].Crash()
				}
				f.waitUntil(8*slowDelay, func() error { return f.renameRoom(1, f.roomID, 4*slowDelay) })
				f.waitUntil(4*slowDelay, verifyDevices(f.devices...))
				f.requireThroughout(limits.EntryTTL, verifyDevices(f.devices...))
				f.requireSameMembership(f.devices...)
			})
		})
	}
}

// P5, P6: both the core and the mirror of another server's log have writes all the time.
func TestSlowDisksKeepTheCallUnderSteadyWrites(t *testing.T) {
	simulateNodes(t, func(f *nodeFixture) {
		callRoomID := f.roomID
		f.createRoom()
		var leavers []*device
		for index := range 80 {
			leavers = append(leavers, f.startDevice(deviceOptions{server: index % 2, id: fmt.Sprint("leaver", index), isListener: true}).waitJoined())
		}
		f.roomID = callRoomID
		for _, node := range f.nodes {
			defer node.BeginDiskFault(DiskFault{SyncDelay: 2 * time.Second})()
		}
		for _, leaver := range leavers {
			go func() { _, _ = leaver.Leave(f.Context()) }() // Only its write matters.
			f.requireThroughout(500*time.Millisecond, func() error { return verifyMedia(f.devices, f.devices) })
		}
		f.requireSameMembership(f.devices...)
	})
}

func TestStatusHasTheProblemOfANode(t *testing.T) {
	simulateNodes(t, func(f *nodeFixture) {
		for _, node := range f.nodes[1:] {
			defer node.BeginDiskFault(DiskFault{SyncDelay: hangDelay})()
		}
		if f.renameRoom(0, f.roomID, 3*time.Second) == nil {
			f.Fatal("a write was acknowledged without a majority")
		}
		listed, err := newNodeAdmin(f.nodes[0]).ListNodes(f.Context(), &pb.ListNodesRequest{})
		f.requireNoError(err)
		for _, node := range listed.Nodes {
			if (node.Problem == "") != node.IsLeader {
				f.Errorf("node %v, expected a problem for exactly the followers", node)
			}
		}
		time.Sleep(10 * time.Second)
		for _, node := range f.nodes {
			if node.WaitUntilReady(time.Second) == nil {
				f.Errorf("node %s is ready without a majority of working disks", node.Name)
			}
		}
	})
}

// TestNodeDiskSchedules turns the node faults of a scenario into faults of one disk at a time. The checker is not told
// of them, so it grants no exemption. It does know the faults of the nodes that only serve devices.
func TestNodeDiskSchedules(t *testing.T) {
	slow.SkipIfShort(t)
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			s := GenerateScenario(seed, SeveralNodes)
			nodeFaults := slices.DeleteFunc(slices.Clone(s.Faults), func(f scenario.Fault) bool { return f.Node == "" })
			s.Faults = nil
			AddDeviceNodes(s)
			simulate(t, Options{Seed: seed, ServerCount: s.Servers.Count, NodeCounts: s.Servers.NodeCounts, EdgeCounts: s.Servers.EdgeCounts}, func(f *fixture) {
				var injector sync.WaitGroup
				defer injector.Wait()
				injector.Go(func() {
					random, startedAt := rand.New(rand.NewPCG(uint64(seed), 1)), time.Now()
					for _, drawn := range nodeFaults {
						if time.Until(startedAt.Add(drawn.At.ToDuration())) < 0 {
							continue
						}
						time.Sleep(time.Until(startedAt.Add(drawn.At.ToDuration())))
						nodes := f.Servers[drawn.Servers[0]].Nodes
						index := slices.IndexFunc(nodes, func(node *Server) bool { return node.isLeader(f.Context()) == (drawn.Node == scenario.NodeLeader) })
						endFault := nodes[max(index, 0)].BeginDiskFault(diskFaults[random.IntN(len(diskFaults))])
						time.Sleep(drawn.For.ToDuration())
						endFault()
						time.Sleep(nodeRecoveryDuration.ToDuration())
					}
				})
				f.verifyScenario(s)
			})
		})
	}
}

// The followers stall first, when they preload a room, so the leader keeps its term.
func TestStalledLeaderWithoutASuccessorIsNotReady(t *testing.T) {
	slow.SkipIfShort(t)
	simulateNodes(t, func(f *nodeFixture) {
		preloadedID, requestedID := f.createUncachedRoom(), f.createUncachedRoom()
		leaderIndex := f.findLeaderIndex()
		leader := f.nodes[leaderIndex]
		for _, node := range slices.Delete(slices.Clone(f.nodes), leaderIndex, leaderIndex+1) {
			defer node.BeginDiskFault(DiskFault{ReadDelay: hangDelay})()
		}
		f.requireNoError(f.renameRoom(leaderIndex, preloadedID, time.Second))
		time.Sleep(20 * time.Second)
		endFault := leader.BeginDiskFault(DiskFault{ReadDelay: hangDelay})
		if f.renameRoom(leaderIndex, requestedID, 7*time.Second) == nil || !leader.isLeader(f.Context()) {
			f.Fatal("the request has read no table, or the leader has changed")
		}
		if leader.WaitUntilReady(time.Second) == nil {
			f.Error("the leader is ready, although its core does not answer")
		}
		endFault()
		f.requireNoError(leader.WaitUntilReady(time.Second))
	})
}

// A rotation that waits for a delayed fsync stops virtual time, so a failure of this test is a timeout.
func TestLogRotationWaitsForNoDelayedSync(t *testing.T) {
	for name, isSyncing := range map[string]bool{"own fsync": false, "earlier fsync": true} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var disk diskConditions
				files, beforeApply := disk.wrapFileSystem(t.Context(), vfs.NewCrashableMem(), clock.System{})
				opened, err := store.Open(store.Options{Directory: "/store", FS: files, BeforeApply: beforeApply})
				if err != nil {
					t.Fatal(err)
				}
				defer opened.Close()
				const syncDelay = time.Second
				disk.syncDelay.Store(int64(syncDelay))
				var writers sync.WaitGroup
				defer writers.Wait()
				startWrite := func(size int, isSynced bool) {
					writers.Go(func() {
						batch := opened.NewBatch()
						batch.PutNodeState(make([]byte, size))
						err := opened.Apply(batch)
						if err == nil && isSynced {
							err = opened.Sync()
						}
						if err != nil {
							t.Error(err)
						}
					})
					synctest.Wait()
				}
				startedAt := time.Now()
				startWrite(1, true)
				if writers.Wait(); time.Since(startedAt) != syncDelay {
					t.Errorf("the fsync of a small batch took %v, expected %v", time.Since(startedAt), syncDelay)
				}
				startWrite(1, isSyncing)
				startWrite(512<<10, false)
				startWrite(1, true)
			})
		})
	}
}

func TestSlowDiskThatAlsoMirrorsAPeerLosesNoFrame(t *testing.T) {
	simulateRoom(t, 3, func(f *fixture) {
		members := []*device{f.join(serverA, "a"), f.join(serverB, "b")}
		f.waitUntil(10*time.Second, f.verifyCall(members...))
		f.Servers[serverA].SetSyncDelay(3 * time.Second)
		// The first fsync is for the peer's record, so the first join must wait for a second one.
		_, err := f.newRoomClient(serverB, "b").CreateRoom(f.Context(), &pb.CreateRoomRequest{})
		f.requireNoError(err)
		for index := range 80 {
			joiner := f.connectRawDevice(serverA, fmt.Sprint("joiner", index))
			go joiner.request(f.newJoin(0))
			f.requireThroughout(500*time.Millisecond, func() error { return verifyMedia(members, members) })
		}
		f.Servers[serverA].SetSyncDelay(0)
		f.waitUntil(30*time.Second, f.verifyCall(members...))
	})
}

func TestCorruptPageFileIsRebuiltAndTheCallContinues(t *testing.T) {
	simulateRoom(t, 3, func(f *fixture) {
		a, b := f.join(serverA, "a"), f.join(serverB, "b")
		f.waitUntil(10*time.Second, f.verifyCall(a, b))
		time.Sleep(20 * time.Second) // Every page of the graph is evicted.

		server := f.Servers[serverA]
		file, err := server.files.OpenReadWrite(path.Join(server.identity.Config.DataDirectory, "graph-pages"), vfs.WriteCategoryUnspecified)
		f.requireNoError(err)
		_, err = file.WriteAt(make([]byte, 1<<20), 0)
		f.requireNoError(err)
		f.requireNoError(file.Close())

		if _, err := f.readRoster(a); getRefusal(err).GetCode() != pb.ErrorCode_ERROR_CODE_STORAGE_FAILED || !strings.Contains(err.Error(), "checksum") {
			f.Fatalf("GetRoster = %v, expected STORAGE_FAILED for a checksum", err)
		}
		f.waitUntil(10*time.Second, f.verifyCall(a, b))
		f.requireSameMembership(a, b)
	})
}
