package simulation

import (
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
