package simulation

import (
	"errors"
	"fmt"
	"maps"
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
