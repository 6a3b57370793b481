package simulation

import (
	"errors"
	"fmt"
	"maps"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/bench/memnet"
	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
	"github.com/rollcall/rollcall/test/slow"
)

func TestCrashedDeviceIsRemovedAndItsUsersSecondDeviceStays(t *testing.T) {
	simulateRoom(t, 2, func(f *fixture) {
		phone, b := f.startDevice(deviceOptions{id: "phone", user: "a"}).waitJoined(), f.join(serverB, "b")
		phone.Close()
		laptop := f.startDevice(deviceOptions{id: "laptop", user: "a"})
		f.waitUntil(30*time.Second, f.verifyCall(laptop, b))
		f.requireThroughout(time.Minute, f.verifyCall(laptop, b))
	})
}

func TestQuietCallChangesNothingAndWritesNothing(t *testing.T) {
	simulateRoom(t, 2, func(f *fixture) {
		a, b := f.join(serverA, "a"), f.join(serverB, "b")
		time.Sleep(5 * time.Second)
		describeState := func() string {
			return fmt.Sprintf("key indexes %d and %d, roster change counts %d and %d, write counts %d and %d", a.getKeyIndex(), b.getKeyIndex(),
				len(a.getObservations().changes), len(b.getObservations().changes), f.Servers[serverA].CountWrites(), f.Servers[serverB].CountWrites())
		}
		expected := describeState()
		f.requireThroughout(10*limits.EntryTTL, func() error { return verifyMedia([]*device{a, b}, []*device{a, b}) })
		if actual := describeState(); actual != expected {
			f.Errorf("the call ended with %s, expected %s", actual, expected)
		}
	})
}

func TestLeaseFiresOnceWhileItsAccountIsRateLimited(t *testing.T) {
	simulateMemberRoom(t, 2, func(f *fixture) {
		a, b := f.join(serverA, "a"), f.join(serverB, "b")
		rooms := f.newRoomClient(serverA, "a")
		exhaustQuota := func() {
			var err error
			for err == nil {
				_, err = rooms.GetRoom(f.Context(), &pb.GetRoomRequest{RoomId: f.roomID})
			}
			if getRefusal(err).GetCode() != pb.ErrorCode_ERROR_CODE_RATE_LIMITED {
				f.Fatalf("the flood ended with %v, expected RATE_LIMITED", err)
			}
		}
		exhaustQuota()
		a.host.Pause()
		f.waitUntil(30*time.Second, func() error {
			exhaustQuota()
			return f.verifyRosters(b)
		})
		time.Sleep(time.Minute)
		if _, leaveCounts := f.countCallEvents(); leaveCounts["a"] != 1 {
			f.Errorf("device a has %d leaves, expected 1", leaveCounts["a"])
		}
	})
}

func TestLeasesThatAreDueTogetherFireOnceEach(t *testing.T) {
	slow.SkipIfShort(t)
	const silentCount, roomSize = 1500, 100
	simulateRoom(t, 2, func(f *fixture) {
		for _, s := range f.Servers {
			s.SetSyncDelay(0)
		}
		// Small rooms keep the snapshots small. A server's leases are one table for all its rooms.
		f.Network.SetConditions(deviceHostName, f.Servers[serverA].Name, memnet.Conditions{})
		observers := map[string]*device{}
		for index := range silentCount / roomSize {
			f.createRoom()
			observers[f.roomID] = f.join(serverB, fmt.Sprint("observer", index))
		}
		for f.roomID = range observers {
			for index := range roomSize {
				f.requireNoError(f.connectRawDevice(serverA, fmt.Sprint("silent", index)).send(f.newJoin(0)))
			}
		}
		time.Sleep(30 * time.Second)
		for f.roomID = range observers {
			f.requireNoError(f.verifyRosters(observers[f.roomID]))
		}
		time.Sleep(time.Minute)
		for f.roomID = range observers {
			_, leaveCounts := f.countCallEvents()
			if counts := slices.Collect(maps.Values(leaveCounts)); !slices.Equal(counts, slices.Repeat([]int{1}, roomSize)) {
				f.Fatalf("the leave counts are %v, expected 1 for each of %d devices", leaveCounts, roomSize)
			}
		}
	})
}

func TestFloodingDeviceHarmsNoOtherAtItsAddress(t *testing.T) {
	slow.SkipIfShort(t)
	const neighbourCount = 199
	simulateRoom(t, 1, func(f *fixture) {
		f.Servers[serverA].SetSyncDelay(0)
		var neighbours []*device
		for index := range neighbourCount {
			neighbours = append(neighbours, f.startDevice(deviceOptions{id: fmt.Sprint("neighbour", index), hostName: deviceHostName, isListener: true}))
		}
		measureUpdate := func(updated *device, content string) time.Duration {
			start := time.Now()
			_, err := updated.waitJoined().Update(f.Context(), false, []byte(content))
			f.requireNoError(err)
			return time.Since(start)
		}
		time.Sleep(time.Second)
		// A reply waits for the flush grid, so the reference is the worst latency over the grid's phases.
		var quietLatency time.Duration
		for offset := range 8 {
			quietLatency = max(quietLatency, measureUpdate(neighbours[0], fmt.Sprint("quiet", offset)))
			time.Sleep(200*time.Millisecond + time.Duration(offset)*time.Millisecond)
		}

		flooder := f.connectRawDevice(serverA, "flooder")
		flood := slices.Repeat([]*pb.ClientMessage{{RequestId: 1, Body: &pb.ClientMessage_Update{Update: &pb.Update{}}}}, 200)
		var refusalCount atomic.Int64
		go func() {
			for frame := new(pb.ServerFrame); readFrame(flooder.socket, frame) == nil; {
				for _, message := range frame.GetMessages() {
					if message.GetReply().GetError().GetCode() == pb.ErrorCode_ERROR_CODE_RATE_LIMITED {
						refusalCount.Add(1)
					}
				}
			}
		}()
		for _, neighbour := range neighbours {
			f.requireNoError(flooder.send(flood...))
			if latency := measureUpdate(neighbour, "flooded"); latency > quietLatency+5*time.Millisecond {
				f.Fatalf("an update of %s took %v, and %v without the flood", neighbour.id, latency, quietLatency)
			}
			time.Sleep(200 * time.Millisecond)
		}
		if _, leaveCounts := f.countCallEvents(); len(leaveCounts) > 0 || refusalCount.Load() == 0 {
			f.Errorf("the leaves are %v and the flooder had %d refusals, expected no leave and some refusals", leaveCounts, refusalCount.Load())
		}
	})
}

func TestLostJoinReplyLeavesOneEntryAndOneLease(t *testing.T) {
	simulateRoom(t, 2, func(f *fixture) {
		b := f.join(serverB, "b")
		var answerCount atomic.Int64
		a := f.startDevice(deviceOptions{id: "a", filterFrame: func(frame *pb.ServerFrame) bool {
			isAnswer := slices.ContainsFunc(frame.GetMessages(), func(message *pb.ServerMessage) bool { return message.GetSnapshot() != nil })
			return !isAnswer || answerCount.Add(1) > 1
		}})
		f.waitUntil(10*time.Second, f.verifyCall(a, b))
		f.requireThroughout(3*limits.LeaseDelay, f.verifyCall(a, b))
		if entryCounts, leaveCounts := f.countCallEvents(); answerCount.Load() != 2 || entryCounts["a"] != 1 || leaveCounts["a"] != 0 {
			f.Errorf("%d answers gave %d entries and %d leaves, expected 2, 1 and 0", answerCount.Load(), entryCounts["a"], leaveCounts["a"])
		}
	})
}

func TestFrozenDeviceKeepsItsLeaseBrieflyAndLaterRejoins(t *testing.T) {
	simulateRoom(t, 2, func(f *fixture) {
		a, b := f.join(serverA, "a"), f.join(serverB, "b")
		f.waitUntil(10*time.Second, f.verifyCall(a, b))
		firstID := a.GetMembershipID()
		a.host.Pause()
		time.Sleep(10 * time.Second)
		a.host.Resume()
		time.Sleep(time.Second)
		f.requireThroughout(30*time.Second, f.verifyCall(a, b))
		if removalCount := b.countChanges(client.MemberRemoved, "a"); removalCount > 0 || a.GetMembershipID() != firstID {
			f.Fatalf("a freeze of 10 s caused %d removals or a new membership", removalCount)
		}

		a.host.Pause()
		time.Sleep(30 * time.Second)
		f.requireNoError(f.verifyRosters(b))
		time.Sleep(30 * time.Second)
		// The application may run before the SDK has read anything.
		if _, err := a.Encrypt(nil); !errors.Is(err, client.ErrMuted) {
			f.Errorf("Encrypt on waking returned %v, expected ErrMuted", err)
		}
		a.host.Resume()
		f.waitUntil(10*time.Second, f.verifyCall(a, b))
		reasons := a.getObservations().endReasons
		if !slices.Equal(reasons, []pb.LeaveReason{pb.LeaveReason_LEAVE_REASON_LEASE_EXPIRED}) || a.GetMembershipID() == firstID {
			f.Errorf("memberships ended with %v, expected one expired lease and a new membership", reasons)
		}
	})
}

// Each device's wall clock is also wrong, by up to 10 minutes in either direction.
func TestWrongWallClocksBreakNoPromise(t *testing.T) {
	simulateScenarioFile(t, `{
		"seed": 1, "duration_s": 120, "servers": {"count": 3}, "network": {"round_trip_ms": 40},
		"call_groups": [{"name": "call", "count": 1, "devices": 9, "servers": [0, 1, 2], "phases": [
			{"at_s": 0, "action": "join", "over_s": 5},
			{"at_s": 10, "action": "churn", "mean_stay_s": 40, "over_s": 80, "vanish_fraction": 0.4},
			{"at_s": 45, "action": "kick", "count": 1}]}],
		"faults": [
			{"at_s": 0, "kind": "clock_skew", "servers": [1], "offset_ms": 300000, "for_s": 120},
			{"at_s": 30, "kind": "clock_skew", "servers": [0], "offset_ms": -300000, "for_s": 90},
			{"at_s": 40, "kind": "kill", "servers": [0], "for_s": 1}]}`)
}

func TestSeriesOfFaultsKeepsNoSilentDeviceAndExpiresNoLiveOne(t *testing.T) {
	newCrash := func(downtime time.Duration) func(*fixture) {
		return func(f *fixture) { f.restartServer(serverA, func(*Server) error { time.Sleep(downtime); return nil }) }
	}
	for name, loop := range map[string]struct {
		interrupt   func(*fixture)
		uptime      time.Duration
		serverCount int
	}{
		"short pauses":               {func(f *fixture) { f.pauseServer(serverA, 1200*time.Millisecond) }, 7 * time.Second, 3},
		"mostly paused":              {func(f *fixture) { f.pauseServer(serverA, 2800*time.Millisecond) }, 1200 * time.Millisecond, 3},
		"crashes":                    {newCrash(1500 * time.Millisecond), 6 * time.Second, 3},
		"frequent crashes":           {newCrash(time.Second), 3 * time.Second, 3},
		"crashes of the only server": {newCrash(0), 8 * time.Second, 1},
	} {
		t.Run(name, func(t *testing.T) {
			simulateRoom(t, loop.serverCount, func(f *fixture) {
				a, b, silent := f.join(serverA, "a"), f.join(loop.serverCount-1, "b"), f.join(serverA, "silent")
				f.waitUntil(10*time.Second, f.verifyCall(a, b, silent))
				silent.Close()
				for silentAt := time.Now(); time.Since(silentAt) < 90*time.Second; time.Sleep(loop.uptime) {
					for _, viewer := range []*device{a, b} {
						if elapsed := time.Since(silentAt); elapsed >= time.Minute && slices.Contains(viewer.listRoster(), "silent") {
							f.Fatalf("device %s lists the silent device after %v", viewer.id, elapsed)
						}
					}
					loop.interrupt(f)
				}
				if _, leaveCounts := f.countCallEvents(); leaveCounts["silent"] != 1 {
					f.Errorf("the silent device has %d leaves, expected 1", leaveCounts["silent"])
				}
				if count := b.countChanges(client.MemberRemoved, "a"); count != 0 {
					f.Errorf("b removed the live device %d times, expected 0", count)
				}
				f.requireSameMembership(a, b)
			})
		})
	}
}

// P2: in the only whole second of each run, over 100 devices resume and over 1,024 stay absent.
func TestCrashLoopWithAStormOfResumesKeepsNoSilentDevice(t *testing.T) {
	slow.SkipIfShort(t)
	simulateRoom(t, 1, func(f *fixture) {
		var live, silent []*device
		for roomIndex := range 50 {
			f.createRoom()
			for index := range 35 {
				joined := f.startDevice(deviceOptions{server: serverA, id: fmt.Sprint("device", roomIndex, "-", index), isListener: true}).waitJoined()
				if index < 14 {
					live = append(live, joined)
				} else {
					silent = append(silent, joined)
				}
			}
		}
		for _, closed := range silent {
			closed.Close()
		}
		for silentAt := time.Now(); time.Since(silentAt) < 55*time.Second; time.Sleep(1900 * time.Millisecond) {
			f.restartServer(serverA, nil)
		}
		for _, viewer := range live {
			if listed := viewer.listRoster(); len(listed) > 14 {
				f.Fatalf("device %s lists %d members, expected only the 14 live ones", viewer.id, len(listed))
			}
		}
		f.requireSameMembership(live...)
	})
}

// P6: a resume returns all the grace that the device has used.
func TestDeviceThatResumesLateAfterEachRestartKeepsItsMembership(t *testing.T) {
	simulateRoom(t, 3, func(f *fixture) {
		late, b := f.join(serverA, "late"), f.join(serverB, "b")
		for range 8 {
			late.disconnect()
			f.restartServer(serverA, nil)
			time.Sleep(limits.ResumeGrace)
			f.Network.HealAll()
			time.Sleep(2 * time.Second)
		}
		f.waitUntil(5*time.Second, f.verifyCall(late, b))
		f.requireSameMembership(late, b)
	})
}

// The copy has every event that the mirrors have, and only the marks of the silence show that it is old.
func TestRollbackPastTheSilenceOfADeviceRevivesNoMembership(t *testing.T) {
	simulateRoom(t, 3, func(f *fixture) {
		absent, b := f.join(serverA, "absent"), f.join(serverB, "b")
		f.waitUntil(10*time.Second, f.verifyCall(absent, b))
		departedID := absent.GetMembershipID()
		absent.disconnect()
		time.Sleep(10 * time.Second)
		f.requireNoError(f.Servers[serverA].CopyData(0))
		time.Sleep(4 * time.Second)
		f.cutServer(serverA)
		time.Sleep(10 * time.Second)
		f.restartServer(serverA, restoreFirstCopy)
		f.healAndRequireRejoin(absent, departedID, b)
	})
}

// The viewer's server finalises a batch with a join, and releases it long after the member has left.
func TestDeviceIsSentNoDepartedMemberAfterASlowCommit(t *testing.T) {
	simulateRoom(t, 3, func(f *fixture) {
		viewer, b := f.join(serverA, "viewer"), f.join(serverB, "b")
		time.Sleep(2 * time.Second)
		f.Servers[serverA].SetSyncDelay(2 * limits.RosterFreshness)
		f.join(serverB, "leaver").hangUp()
		f.Servers[serverA].SetSyncDelay(time.Second) // The commit with the leave follows that much later.
		time.Sleep(3 * limits.RosterFreshness)
		f.waitUntil(5*time.Second, f.verifyCall(viewer, b))
		if count := viewer.countChanges(client.MemberAdded, "leaver"); count != 0 {
			f.Errorf("the viewer added the member %d times after its leave, expected 0", count)
		}
	})
}

// Some device is absent throughout, so no renewal is full.
func TestCrashLoopInWhichDevicesKeepVanishingExpiresNoLiveOne(t *testing.T) {
	simulateRoom(t, 3, func(f *fixture) {
		a, b := f.join(serverA, "a"), f.join(serverB, "b")
		for index := range 15 {
			f.join(serverA, fmt.Sprint("silent", index)).Close()
			f.restartServer(serverA, func(*Server) error { time.Sleep(time.Second); return nil })
			time.Sleep(5 * time.Second)
			if oldID := fmt.Sprint("silent", index-9); slices.Contains(b.listRoster(), oldID) {
				f.Errorf("b lists device %s after a minute of silence", oldID)
			}
		}
		if count := b.countChanges(client.MemberRemoved, "a"); count != 0 {
			f.Errorf("b removed the live device %d times, expected 0", count)
		}
		f.requireSameMembership(a, b)
	})
}

// P2, P3: the outage is far shorter than limits.EntryTTL, but no renewal of the crash loop before it was full.
func TestShortOutageAfterACrashLoopHidesNoLiveMember(t *testing.T) {
	simulateRoom(t, 3, func(f *fixture) {
		f.join(serverA, "a")
		b, c := f.join(serverB, "b"), f.join(serverC, "c")
		f.cutServer(serverC)
		for index := range 8 {
			f.join(serverA, fmt.Sprint("silent", index)).Close()
			f.restartServer(serverA, func(*Server) error { time.Sleep(time.Second); return nil })
			time.Sleep(5 * time.Second)
		}
		f.restartServer(serverA, func(*Server) error {
			f.Network.HealAll()
			time.Sleep(limits.ConvergenceTimeout)
			if !slices.Contains(c.listRoster(), "a") {
				f.Error("c lacks the live device, whose renewal server B can forward")
			}
			return nil
		})
		time.Sleep(limits.ConvergenceTimeout)
		if count := b.countChanges(client.MemberRemoved, "a"); count != 0 {
			f.Errorf("b removed the live device %d times, expected 0", count)
		}
		f.Servers[serverA].CutPower()
		f.waitUntil(limits.EntryTTL+time.Second, f.verifyCall(b, c))
	})
}

// lateUpgradeConnection returns the response to the WebSocket upgrade late, as to a device that stalls.
type lateUpgradeConnection struct {
	net.Conn
	delay time.Duration
}

func (c *lateUpgradeConnection) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	time.Sleep(c.delay)
	c.delay = 0
	return count, err
}

// The server dates the resume by its upgrade. The device vanishes before its next periodic keep-alive.
func TestResumeAfterASlowHandshakeGetsAFullLease(t *testing.T) {
	simulateRoom(t, 1, func(f *fixture) {
		var isSlow atomic.Bool
		a := f.startDevice(deviceOptions{id: "a", wrapConnection: func(connection net.Conn) net.Conn {
			if !isSlow.Load() {
				return connection
			}
			return &lateUpgradeConnection{Conn: connection, delay: 5500 * time.Millisecond}
		}}).waitJoined()
		b := f.join(serverA, "b")
		isSlow.Store(true)
		a.host.Crash()
		time.Sleep(4 * time.Second)
		f.waitUntil(5*time.Second, a.verifyResumed)
		time.Sleep(100 * time.Millisecond)
		a.disconnect()
		time.Sleep(limits.LeaseDelay - time.Second)
		if actual := b.listRoster(); len(actual) != 2 {
			f.Errorf("the roster is %v one second before the end of the lease of device a, expected a and b", actual)
		}
	})
}

// P5: the restart ends first dials that have waited for long, as an overloaded server does.
func TestJoinsDuringAPauseThatEndsInARestartCompleteInTime(t *testing.T) {
	simulateRoom(t, 2, func(f *fixture) {
		f.requireNoError(f.Servers[serverA].Pause())
		var joiners []*device
		for index := range 20 {
			joiners = append(joiners, f.startDevice(deviceOptions{id: fmt.Sprint("joiner", index)}))
		}
		time.Sleep(13 * time.Second)
		f.Servers[serverA].Crash()
		f.requireNoError(f.Servers[serverA].Start())
		f.waitUntil(10*time.Second, f.verifyCall(joiners...))
	})
}

// P2: the grace period takes 9 s of the allowance, and a real process needs a part of the rest to start.
func TestListenersOfALargeCallLoseAVanishedMemberSoonAfterTheGracePeriod(t *testing.T) {
	slow.SkipIfShort(t)
	t.Parallel()
	const listenerCount, maxDelay = 130, limits.GracePeriod + 500*time.Millisecond
	for name, interrupt := range map[string]func(*fixture, time.Duration){
		"pause": func(f *fixture, duration time.Duration) { f.pauseServer(serverA, duration) },
		"power loss": func(f *fixture, duration time.Duration) {
			f.restartServer(serverA, func(*Server) error { time.Sleep(duration); return nil })
		},
	} {
		t.Run(name, func(t *testing.T) {
			simulateRoom(t, 2, func(f *fixture) {
				var listeners []*device
				for index := range listenerCount {
					listeners = append(listeners, f.startDevice(deviceOptions{server: serverA, id: fmt.Sprint("listener", index), isListener: true}))
				}
				vanished := f.join(serverA, "vanished")
				time.Sleep(5 * time.Second)
				vanished.host.PowerOff()
				interrupt(f, time.Minute)
				returnedAt := time.Now()
				f.waitUntil(2*limits.ConvergenceTimeout, func() error {
					for _, listener := range listeners {
						if listener.countChanges(client.MemberRemoved, "vanished") == 0 {
							return fmt.Errorf("%s lists the vanished member", listener.id)
						}
					}
					return nil
				})
				if delay := time.Since(returnedAt); delay > maxDelay {
					f.Errorf("the last listener lost the member %v after the server's return, expected at most %v", delay, maxDelay)
				}
			})
		})
	}
}
