package simulation

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/bench/memnet"
	"github.com/rollcall/rollcall/internal/federation"
	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
	"github.com/rollcall/rollcall/test/slow"
)

// slowRate is the bytes that a slow receiver applies in a second. The updates of startUpdates are about five times as many.
const slowRate = 35_000

var replicationLanes = []federation.Lane{federation.LaneEvents, federation.LaneHistory, federation.LaneRestrictions}

// startUpdates creates a room with a device of serverB, which it returns first, and 30 of serverA. Each of those updates its
// entry 10 times a second until stop is called.
func (f *fixture) startUpdates() (members []*device, stop func()) {
	f.createRoom()
	members = append(members, f.join(serverB, "observer"))
	for index := range 30 {
		members = append(members, f.startDevice(deviceOptions{server: serverA, id: fmt.Sprint("busy", index), isListener: true}).waitJoined())
	}
	f.waitUntil(time.Second, func() error { return f.verifyRosters(members...) })
	ctx, cancel := context.WithCancel(f.Context())
	var updaters sync.WaitGroup
	for _, updater := range members[1:] {
		updaters.Go(func() {
			ticker := time.NewTicker(100 * time.Millisecond)
			defer ticker.Stop()
			for count := 0; ctx.Err() == nil; count++ {
				if _, err := updater.Update(ctx, false, fmt.Appendf(nil, "%0256d", count)); err != nil && ctx.Err() == nil {
					f.Errorf("an update of device %s failed: %v", updater.id, err)
					return
				}
				<-ticker.C
			}
		})
	}
	stop = func() { cancel(); updaters.Wait() }
	f.Cleanup(stop)
	return members, stop
}

func (f *fixture) banUser(target *device) {
	f.Helper()
	_, err := f.newRoomClient(serverA, creatorName).BanUser(f.Context(), &pb.BanUserRequest{RoomId: f.roomID, UserId: f.formatUserID(target.server, target.user)})
	f.requireNoError(err)
}

func verifyListed(observer, subject *device, isExpected bool) func() error {
	return func() error {
		if isListed := slices.Contains(observer.listRoster(), subject.id); isListed != isExpected {
			return fmt.Errorf("is_listed is %t for device %s on the roster of %s, expected %t", isListed, subject.id, observer.id, isExpected)
		}
		return nil
	}
}

// P1, P4, P5, P6.
func TestServerThatIsSlowerThanAPeersUpdatesKeepsThePromises(t *testing.T) {
	slow.SkipIfShort(t)
	for name, slowDown := range map[string]func(*fixture){
		"processor": func(f *fixture) { f.Servers[serverB].SetReplicationRate(slowRate, replicationLanes...) },
		"link": func(f *fixture) {
			f.Network.SetConditions(f.Servers[serverA].Name, f.Servers[serverB].Name, memnet.Conditions{Latency: defaultRoundTrip / 2, BytesPerSecond: 2 * slowRate, BufferSize: 8 << 20})
		},
	} {
		t.Run(name, func(t *testing.T) {
			simulateRoom(t, 3, func(f *fixture) {
				quietRoomID := f.roomID
				quiet := []*device{f.join(serverA, "remote"), f.join(serverB, "sender"), f.join(serverB, "banned")}
				slowDown(f)
				busy, stopUpdates := f.startUpdates()
				f.requireThroughout(limits.EntryTTL+10*time.Second, func() error { return verifyMedia(quiet, quiet) })

				joiner := f.join(serverA, "joiner")
				f.waitUntil(5*time.Second, verifyListed(busy[0], joiner, true))
				joiner.hangUp()
				f.waitUntil(5*time.Second, verifyListed(busy[0], joiner, false))
				for _, member := range busy[1:] {
					if count := busy[0].countChanges(client.MemberRemoved, member.id); count > 0 {
						f.Errorf("device %s was removed %d times, expected 0", member.id, count)
					}
				}

				busyRoomID := f.roomID
				f.roomID = quietRoomID
				f.banUser(quiet[2])
				time.Sleep(5 * time.Second)
				f.requireNoError(errors.Join(f.verifyCall(quiet[:2]...)(), quiet[2].verifyLockout(quiet[:2]...)))

				stopUpdates()
				f.roomID = busyRoomID
				f.Servers[serverB].SetReplicationRate(0, replicationLanes...)
				f.degradeLinks(serverB, memnet.Conditions{Latency: defaultRoundTrip / 2})
				time.Sleep(limits.ConvergenceTimeout)
				f.requireNoError(f.verifyRosters(busy...))
				if count, expectedCount := len(f.listEvents(serverB, creatorName)), len(f.listEvents(serverA, creatorName)); count != expectedCount {
					f.Errorf("the slow server has %d events, expected %d", count, expectedCount)
				}
			})
		})
	}
}

// P4, P9. Each restriction follows a control event and a call event that the receiver lacks, since its events lane does not move.
func TestRestrictionsPassABlockedEventsLane(t *testing.T) {
	isRemoved := func(_ stageFixture, target, receiver *device) error { return verifyListed(receiver, target, false)() }
	isRefused := func(_ stageFixture, target, receiver *device) error { return verifyRefused(target, receiver)() }
	for name, test := range map[string]struct {
		restrict func(f stageFixture, target *device)
		verify   func(f stageFixture, target, receiver *device) error
	}{
		"ban": {func(f stageFixture, target *device) { f.banUser(target) }, isRemoved},
		"end of the call": {func(f stageFixture, _ *device) {
			_, err := f.chair.Rooms.EndCall(f.Context(), &pb.EndCallRequest{RoomId: f.roomID})
			f.requireNoError(err)
		}, func(_ stageFixture, target, _ *device) error {
			if len(target.getObservations().endReasons) == 0 {
				return errors.New("the membership has not ended")
			}
			return nil
		}},
		"send_level": {func(f stageFixture, _ *device) { f.setSetting("send_level", "50") }, isRefused},
		"silence": {func(f stageFixture, target *device) {
			f.requireNoError(f.setSilenced(f.chair, f.formatUserID(target.server, target.user), true))
		}, isRefused},
	} {
		t.Run(name, func(t *testing.T) {
			simulateStage(t, "0", func(f stageFixture) {
				target, receiver := f.startDevice(newIntruderOptions(serverB, "target")).waitJoined(), f.joinListener(serverB, "receiver")
				f.waitUntil(time.Second, verifyHeard(target, receiver))
				f.Servers[serverB].SetReplicationRate(1, federation.LaneEvents, federation.LaneHistory)
				f.join(serverA, "unseen")
				_, err := f.chair.Rooms.InviteUser(f.Context(), &pb.InviteUserRequest{RoomId: f.roomID, UserId: f.formatUserID(serverA, "invited")})
				f.requireNoError(err)
				test.restrict(f, target)
				f.waitUntil(10*time.Second, func() error { return test.verify(f, target, receiver) })
			})
		})
	}
}

// P4: the senders' server applies nothing of the moderator's server, although their link is up.
func TestServerThatIsBehindOnRestrictionsStopsConfirmingTheRoom(t *testing.T) {
	simulateRoom(t, 3, func(f *fixture) {
		sender, receiver, banned := f.join(serverB, "sender"), f.join(serverB, "receiver"), f.join(serverB, "banned")
		f.waitUntil(time.Second, f.verifyCall(sender, receiver, banned))
		f.Servers[serverB].SetReplicationRate(1, replicationLanes...)
		lockoutAt := time.Now().Add(15 * time.Second)
		f.banUser(banned)
		time.Sleep(time.Until(lockoutAt))
		f.requireThroughout(10*time.Second, func() error { return banned.verifyLockout(sender, receiver) })
		f.Servers[serverB].SetReplicationRate(0, replicationLanes...)
		f.waitUntil(5*time.Second, f.verifyCall(sender, receiver))
		f.requireNoError(banned.verifyLockout(sender, receiver))
	})
}

// P9: the listener's server applies nothing of the moderator's server, although their link is up.
func TestServerThatIsBehindOnRestrictionsSuspendsTheStage(t *testing.T) {
	simulateStage(t, "0", func(f stageFixture) {
		target, speaker := f.startDevice(newIntruderOptions(serverB, "target")).waitJoined(), f.join(serverB, "speaker")
		receiver := f.joinListener(serverB, "receiver")
		f.waitUntil(time.Second, verifyHeard(target, receiver))
		f.Servers[serverB].SetReplicationRate(1, replicationLanes...)
		refusalAt := time.Now().Add(10 * time.Second)
		f.requireNoError(f.setSilenced(f.chair, f.formatUserID(target.server, target.user), true))
		time.Sleep(time.Until(refusalAt))
		f.requireNoError(verifyRefused(target, receiver)())
		f.Servers[serverB].SetReplicationRate(0, replicationLanes...)
		f.waitForRole(speaker, pb.StageRole_STAGE_ROLE_UNSPECIFIED)
		f.waitUntil(5*time.Second, verifyHeard(speaker, receiver))
	})
}
