//go:build knownissues

package simulation

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/bench/memnet"
	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// P1, P4: a snapshot of a machine's memory restores its marker and its boot ID with its disk. The simulation cannot restore a
// process, so it starts one, which has even more chances to notice.
func TestSnapshotOfMemoryUndoesNoMirroredBan(t *testing.T) {
	simulateRoom(t, 3, func(f *fixture) {
		home := f.Servers[serverA]
		f.join(serverA, "a")
		time.Sleep(limits.GracePeriod)
		marker := home.marker.Clone()
		f.requireNoError(home.CopyData(0))
		response, err := f.newRoomClient(serverA, creatorName).BanUser(f.Context(), &pb.BanUserRequest{RoomId: f.roomID, UserId: f.formatUserID(serverA, "banned")})
		if err != nil || !response.GetReceipt().GetIsMirrored() {
			f.Fatalf("the ban has the response %v and the error %v, expected a mirrored one", response, err)
		}
		f.cutServer(serverA)
		home.Crash()
		f.requireNoError(restoreFirstCopy(home))
		if !*omitsTrigger {
			home.marker = marker
		}
		f.requireNoError(home.Start())
		ctx, cancel := context.WithTimeout(f.Context(), 30*time.Second)
		defer cancel()
		if _, err := f.startDevice(deviceOptions{id: "banned"}).WaitJoined(ctx); err == nil {
			f.Error("the banned user has joined the call")
		}
	})
}

// P3, P4: the server has no mirror, so only its third node has the leave.
func TestRolledBackMajorityResumesNoDepartedDeviceBeforeItsThirdNode(t *testing.T) {
	simulate(t, Options{ServerCount: 1, NodeCounts: []int{3}}, func(f *fixture) {
		f.createRoom()
		absent, nodes := f.join(serverA, "absent"), f.Servers[serverA].Nodes
		departedID := absent.GetMembershipID()
		time.Sleep(limits.GracePeriod)
		for _, node := range nodes {
			f.requireNoError(node.CopyData(0))
			f.Network.Cut(node.Name, absent.hostName)
		}
		time.Sleep(limits.MaxSilence)
		for _, node := range nodes {
			node.CutPower()
		}
		f.Network.HealAll()
		for _, node := range nodes[:2] {
			f.requireNoError(errors.Join(restoreFirstCopy(node), node.Start()))
		}
		if !*omitsTrigger {
			f.requireThroughout(20*time.Second, func() error {
				if absent.verifyResumed() == nil && absent.GetMembershipID() == departedID {
					return errors.New("the membership whose lease had fired was resumed")
				}
				return nil
			})
		}
		f.requireNoError(nodes[2].Start())
		f.waitUntil(limits.MaxSilence, absent.verifyResumed)
		if absent.GetMembershipID() == departedID {
			f.Error("the membership whose lease had fired is in the call")
		}
	})
}

// P3.
func TestRosterOfASlowlyLoadingRoomIsServedInTime(t *testing.T) {
	options := Options{ServerCount: 2, RoundTrip: defaultRoundTrip, LoadDuration: 11 * time.Second}
	if *omitsTrigger {
		options.LoadDuration = time.Second
	}
	simulate(t, options, func(f *fixture) {
		f.createRoom()
		a := f.join(serverA, "a")
		f.restartServer(serverA, nil)
		startedAt := time.Now()
		f.waitUntil(time.Minute, func() error { return f.verifyRosters(a) })
		if delay := time.Since(startedAt); delay > limits.ConvergenceTimeout {
			f.Errorf("the first roster came %v after the start", delay)
		}
	})
}

// P5: the room's state is on the joiner's own server, and its other servers have no member in the call.
func TestFirstJoinOfAnEmptyRoomNeedsNoFormerServer(t *testing.T) {
	simulateRoom(t, 4, func(f *fixture) {
		f.join(serverB, "b").hangUp()
		_, err := f.newRoomClient(serverA, creatorName).LeaveRoom(f.Context(), &pb.LeaveRoomRequest{RoomId: f.roomID})
		f.requireNoError(err)
		time.Sleep(5 * time.Minute)
		if !*omitsTrigger {
			f.Servers[serverB].CutPower()
		}
		joiner := f.startDevice(deviceOptions{id: "joiner"})
		time.Sleep(time.Minute)
		if err := joiner.verifyResumed(); err != nil {
			f.Errorf("the first join has not completed after a minute: %v", joiner.GetState().Err)
		}
	})
}

// P6: the end of the call precedes the user's first join by 10 s.
func TestCallEndFromBeforeAJoinSparesItsRejoin(t *testing.T) {
	simulateRoom(t, 3, func(f *fixture) {
		f.join(serverB, "b")
		time.Sleep(time.Second)
		f.cutServer(serverA)
		f.endCall()
		time.Sleep(10 * time.Second)
		later := f.join(serverB, "later")
		if !*omitsTrigger {
			f.forceRejoin(later)
		}
		f.Network.HealAll()
		time.Sleep(limits.ConvergenceTimeout)
		if slices.Contains(later.getObservations().endReasons, pb.LeaveReason_LEAVE_REASON_CALL_ENDED) {
			f.Error("the earlier end of the call has ended the rejoin")
		}
	})
}

// P5, P6: the leave of a silent device meets a defect, and a timer repeats it in each new core.
func TestPanicOfATimerStopsNoOtherCall(t *testing.T) {
	simulateRoom(t, 2, func(f *fixture) {
		installed := installDefect(f, serverA)
		silent := f.join(serverA, "silent")
		f.createRoom()
		local, remote := f.join(serverA, "local"), f.join(serverB, "remote")
		if !*omitsTrigger {
			installed.functionName.Store(new("executeCallEffect"))
		}
		silent.disconnect()
		time.Sleep(3 * time.Minute)
		if count := installed.panicCount.Load(); count > 2 {
			f.Errorf("the core has restarted %d times in 3 minutes; the other call: %v", count, f.verifyCall(local, remote)())
		}
	})
}

// P8: a running call outlasts its token.
func TestPauseOfAFollowerEndsNoCallWhoseTokenHasExpired(t *testing.T) {
	simulateNodes(t, func(f *nodeFixture) {
		if !*omitsTrigger {
			for _, node := range f.nodes {
				f.requireNoError(node.SetClockOffset(366 * 24 * time.Hour)) // A token lasts 365 days.
			}
		}
		f.requireThroughout(limits.MaxSilence, verifyDevices(f.devices...))
		f.pauseNodes(4*time.Second, f.nodes[1])
		time.Sleep(limits.MaxSilence)
		if state := f.devices[1].GetState(); state.Phase != client.Joined {
			f.Errorf("the call is in phase %v after the pause: %v", state.Phase, state.Err)
		}
	})
}

// P3: server C misses the leave, and both servers that have it reboot onto snapshots.
func TestServerThatLostALeaveWithItsHomeServerListsNoLeaver(t *testing.T) {
	simulateRoom(t, 3, func(f *fixture) {
		leaver, b, c := f.join(serverA, "leaver"), f.join(serverB, "b"), f.join(serverC, "c")
		f.waitUntil(5*time.Second, f.verifyCall(leaver, b, c))
		time.Sleep(limits.GracePeriod)
		restored := f.Servers[:serverC]
		for _, server := range restored {
			f.requireNoError(server.CopyData(0))
		}
		f.cutServer(serverC)
		leaver.hangUp()
		time.Sleep(2 * time.Second)
		for _, server := range restored {
			server.CutPower()
		}
		time.Sleep(limits.RosterFreshness)
		f.Network.HealAll()
		for _, server := range restored {
			if !*omitsTrigger {
				f.requireNoError(restoreFirstCopy(server))
			}
			f.requireNoError(server.Start())
		}
		time.Sleep(limits.ResumeGrace + time.Second)
		if slices.Contains(f.listWatchedDevices(serverB), "leaver") {
			f.Error("server B lists the leaver again")
		}
	})
}

// P5, P6: the link carries 0.4 Mbit/s, and the log has 1 MiB of other rooms' history. In the control it has none.
func TestRestoreOfALongHistoryMutesNoDevice(t *testing.T) {
	simulateRoom(t, 2, func(f *fixture) {
		if !*omitsTrigger {
			f.growLog(1)
		}
		members := []*device{f.join(serverA, "a"), f.join(serverB, "b")}
		time.Sleep(limits.GracePeriod)
		f.degradeLinks(serverA, memnet.Conditions{Latency: defaultRoundTrip / 2, BytesPerSecond: 50_000})
		f.restartServer(serverA, (*Server).WipeData)
		for second := range 30 {
			time.Sleep(time.Second)
			if err := verifyMedia(members, members); err != nil {
				f.Fatalf("%d s after the start without a disk: %v", second+1, err)
			}
		}
	})
}

// P3: the roster of server A drops b for a ban, and A loses its disk before any other server has that ban.
func TestLostBanReturnsNoMemberToARoster(t *testing.T) {
	simulateRoom(t, 3, func(f *fixture) {
		a, b := f.join(serverA, "a"), f.join(serverB, "b")
		f.waitUntil(10*time.Second, f.verifyCall(a, b))
		time.Sleep(limits.GracePeriod)
		f.requireNoError(f.Servers[serverA].CopyData(0))
		f.cutServer(serverA)
		f.banUser(b)
		if slices.Contains(f.listWatchedDevices(serverA), "b") {
			f.Fatal("server A lists b after the ban, before its disk loss")
		}
		changeDisk := restoreFirstCopy
		if *omitsTrigger {
			changeDisk = nil
		}
		f.restartServer(serverA, changeDisk)
		f.Network.HealAll()
		time.Sleep(limits.ConvergenceTimeout)
		if slices.Contains(f.listWatchedDevices(serverA), "b") {
			f.Error("server A lists the banned member again")
		}
	})
}
