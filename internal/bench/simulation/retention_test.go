package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/bench/memnet"
	"github.com/rollcall/rollcall/internal/platform/clock"
	"github.com/rollcall/rollcall/internal/platform/elapsed"
	"github.com/rollcall/rollcall/internal/store"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// readElapsedTime commits a write, and returns the reading in the checkpoint of node.
func (f *fixture) readElapsedTime(node func() *Server) elapsed.Time {
	f.createRoom()
	time.Sleep(time.Second)
	opened, err := store.Open(store.Options{Directory: node().identity.Config.DataDirectory, FS: cloneWritten(node().files)})
	f.requireNoError(err)
	defer opened.Close()
	checkpoint, err := opened.ReadElapsedCheckpoint()
	f.requireNoError(err)
	return elapsed.NewSource(elapsed.Boot{}).StartClock(checkpoint, clock.Epoch).GetTimeAt(clock.Epoch)
}

// requireUncountedTime runs fault, and compares the elapsed clock with the real time.
func (f *fixture) requireUncountedTime(expected time.Duration, node func() *Server, fault func()) {
	f.Helper()
	before, startedAt := f.readElapsedTime(node), time.Now()
	fault()
	counted := f.readElapsedTime(node).Sub(before)
	if uncounted := time.Since(startedAt) - counted; (uncounted - expected).Abs() > 1500*time.Millisecond {
		f.Errorf("the elapsed clock has missed %v, expected about %v", uncounted, expected)
	}
}

func TestElapsedClockWithoutPeersMissesOnlyAReboot(t *testing.T) {
	simulateRoom(t, 1, func(f *fixture) {
		server := f.Servers[serverA]
		for expected, stop := range map[time.Duration]func(){0: server.Crash, time.Minute: server.CutPower} {
			f.requireUncountedTime(expected, func() *Server { return server }, func() {
				stop()
				time.Sleep(time.Minute)
				f.requireNoError(server.Start())
				f.requireNoError(server.WaitUntilReady(time.Minute))
			})
		}
	})
}

func TestElapsedClockCountsTheDowntimeThatAPeerHasMeasured(t *testing.T) {
	simulateRoom(t, 2, func(f *fixture) {
		server := f.Servers[serverA]
		f.requireUncountedTime(0, func() *Server { return server }, func() {
			f.Network.Cut(server.Name, f.Servers[serverB].Name)
			f.restartServer(serverA, func(*Server) error { time.Sleep(time.Minute); return nil })
			time.Sleep(10 * time.Second)
			server.Crash()
			f.requireNoError(server.Start())
			f.Network.HealAll()
			f.requireNoError(server.WaitUntilReady(time.Minute))
		})
	})
}

func TestElapsedClockCountsTheTimeBeforeAFailover(t *testing.T) {
	simulateNodes(t, func(f *nodeFixture) {
		f.requireUncountedTime(0, f.findLeaderNode, func() {
			time.Sleep(30 * time.Second)
			leader := f.findLeaderNode()
			leader.CutPower()
			time.Sleep(5 * time.Second)
			f.requireNoError(leader.Start())
			time.Sleep(10 * time.Second)
		})
	})
}

func TestElapsedClockCountsTheDowntimeThatARestartedPeerHasMeasured(t *testing.T) {
	// A peer that reboots too misses its own downtime.
	for missed, stop := range map[time.Duration]func(*Server){0: (*Server).Crash, 7 * time.Second: (*Server).CutPower} {
		t.Run(missed.String(), func(t *testing.T) {
			simulateRoom(t, 2, func(f *fixture) {
				time.Sleep(10 * time.Second)
				f.requireUncountedTime(missed, func() *Server { return f.Servers[serverA] }, func() {
					f.restartServer(serverA, func(*Server) error {
						time.Sleep(3 * time.Second)
						stop(f.Servers[serverB])
						time.Sleep(7 * time.Second)
						err := f.Servers[serverB].Start()
						time.Sleep(time.Minute)
						return err
					})
					f.requireNoError(f.Servers[serverA].WaitUntilReady(time.Minute))
				})
			})
		})
	}
}

// serverB has never heard serverA's last boot, and its removal reaches serverA before the hello of serverC.
func TestRemovalFromAPeerWithoutAMeasurementAwaitsAnotherPeers(t *testing.T) {
	simulateRoom(t, 3, func(f *fixture) {
		f.join(serverC, "c")
		f.join(serverB, "b")
		roomID := f.roomID // requireUncountedTime replaces it.
		_, err := f.newRoomClient(serverA, creatorName).SetPowerLevel(f.Context(), &pb.SetPowerLevelRequest{RoomId: f.roomID, UserId: f.formatUserID(serverB, "b"), Level: 50})
		f.requireNoError(err)
		time.Sleep(3 * time.Second)
		f.cutServer(serverB)
		f.restartServer(serverA, nil)
		f.requireNoError(f.Servers[serverA].WaitUntilReady(time.Minute))
		f.requireUncountedTime(0, func() *Server { return f.Servers[serverA] }, func() {
			f.restartServer(serverA, func(*Server) error {
				f.Network.HealAll()
				time.Sleep(time.Minute)
				f.Network.SetConditions(f.Servers[serverA].Name, f.Servers[serverC].Name, memnet.Conditions{Latency: 150 * time.Millisecond})
				return nil
			})
			time.Sleep(250 * time.Millisecond)
			_, err := f.newRoomClient(serverB, "b").BanUser(f.Context(), &pb.BanUserRequest{RoomId: roomID, UserId: f.formatUserID(serverC, "c")})
			f.requireNoError(err)
			f.requireNoError(f.Servers[serverA].WaitUntilReady(time.Minute))
		})
	})
}

// The store returns to the boot before the last one.
func TestElapsedClockCountsTheTimeSinceASnapshotOfAnEarlierBoot(t *testing.T) {
	simulateRoom(t, 2, func(f *fixture) {
		time.Sleep(5 * time.Second)
		f.requireUncountedTime(0, func() *Server { return f.Servers[serverA] }, func() {
			f.requireNoError(f.Servers[serverA].CopyData(0))
			for range 2 {
				f.restartServer(serverA, func(s *Server) error { time.Sleep(time.Minute); return s.RestoreData(0) })
				f.requireNoError(f.Servers[serverA].WaitUntilReady(time.Minute))
			}
		})
	})
}

func TestErasureIsConfirmedOnlyAfterEveryNodesPurge(t *testing.T) {
	t.Parallel()
	for name, beginFault := range map[string]func(f *nodeFixture, node *Server) (endFault func()){
		"cut": func(f *nodeFixture, node *Server) func() {
			f.cutFromNodes(node)
			return f.Network.HealAll
		},
		"crash, then a failover": func(f *nodeFixture, node *Server) func() {
			node.Crash()
			return func() {
				f.nodes[0].Crash()
				f.requireNoError(node.Start())
				f.requireNoError(f.nodes[0].Start())
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			simulateNodes(t, func(f *nodeFixture) {
				admin, userID := f.newNodeServices(1, f.nodes[1].identity.Secrets.AdminToken).Admin, f.formatUserID(serverA, "erased")
				f.joinNode(0, "erased").hangUp()
				endFault := beginFault(f, f.nodes[2])
				_, err := admin.EraseUser(f.Context(), &pb.EraseUserRequest{UserId: userID})
				f.requireNoError(err)
				verifyConfirmed := func() error {
					state, err := admin.GetErasure(f.Context(), &pb.GetErasureRequest{UserId: userID})
					if err == nil && !slices.Contains(state.ConfirmedServers, f.nodes[1].identity.Name) {
						return fmt.Errorf("the user's server has not confirmed the erasure: %v", state)
					}
					return err
				}
				time.Sleep(15 * time.Second)
				if verifyConfirmed() == nil {
					f.Error("the erasure is confirmed, although a follower cannot have purged its files")
				}
				endFault()
				f.waitUntil(20*time.Second, verifyConfirmed)
			})
		})
	}
}

// D5: serverA is a mirror of serverB. The crash delays one node's purge, which otherwise follows within seconds.
func TestMirrorIsStaleUntilItHasPurgedTheOldLog(t *testing.T) {
	simulateNodes(t, func(f *nodeFixture) {
		admin, userID := f.newOperatorClient(serverB), f.formatUserID(serverB, "erased")
		f.join(serverB, "erased").hangUp()
		time.Sleep(2 * time.Second)
		f.nodes[2].Crash()
		_, err := admin.EraseUser(f.Context(), &pb.EraseUserRequest{UserId: userID})
		f.requireNoError(err)
		time.Sleep(15 * time.Second)
		state, err := admin.GetErasure(f.Context(), &pb.GetErasureRequest{UserId: userID})
		f.requireNoError(err)
		if mirrorName := f.nodes[2].identity.Name; !slices.Contains(state.StaleMirrors, mirrorName) {
			f.Errorf("stale_mirrors is %v, expected %s", state.StaleMirrors, mirrorName)
		}
		f.requireNoError(f.nodes[2].Start())
		time.Sleep(30 * time.Second)
		state, err = admin.GetErasure(f.Context(), &pb.GetErasureRequest{UserId: userID})
		f.requireNoError(err)
		if len(state.StaleMirrors)+len(state.UnconfirmedServers) > 0 {
			f.Errorf("after the node's return, stale_mirrors is %v and unconfirmed_servers is %v, expected none", state.StaleMirrors, state.UnconfirmedServers)
		}
	})
}

// Each purge rotates a write-ahead log whose fsync is delayed, while the core writes. That must not stop virtual time.
func TestPurgesCompleteDuringDelayedSyncs(t *testing.T) {
	simulateRoom(t, 2, func(f *fixture) {
		admin, userID := f.newOperatorClient(serverA), f.formatUserID(serverA, "erased")
		f.join(serverA, "erased").hangUp()
		for _, server := range f.Servers {
			server.SetSyncDelay(maxSyncDelay)
		}
		_, err := admin.EraseUser(f.Context(), &pb.EraseUserRequest{UserId: userID})
		f.requireNoError(err)
		for deadline := time.Now().Add(5 * time.Second); time.Now().Before(deadline); {
			f.join(serverA, "a").hangUp()
		}
		time.Sleep(30 * time.Second)
		state, err := admin.GetErasure(f.Context(), &pb.GetErasureRequest{UserId: userID})
		f.requireNoError(err)
		if len(state.StaleMirrors)+len(state.UnconfirmedServers) > 0 {
			f.Errorf("stale_mirrors is %v and unconfirmed_servers is %v, expected none", state.StaleMirrors, state.UnconfirmedServers)
		}
	})
}
