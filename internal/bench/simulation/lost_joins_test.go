package simulation

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// leaveOnlyCopyOnServerB reboots serverA onto a snapshot from before write, of which only the stopped serverB has a copy.
func (f *fixture) leaveOnlyCopyOnServerB(write func()) {
	f.requireNoError(f.Servers[serverA].CopyData(0))
	for _, peer := range f.Servers {
		f.Network.Cut(f.Servers[serverC].Name, peer.Name)
	}
	write()
	f.Servers[serverB].CutPower()
	f.Servers[serverA].CutPower()
	f.Network.Heal(f.Servers[serverA].Name, f.Servers[serverC].Name)
	f.Network.Heal(f.Servers[serverB].Name, f.Servers[serverC].Name)
	f.restartServer(serverA, restoreFirstCopy)
}

// P6: no other copy has the join.
func TestRollbackPastAJoinEndsNoMembership(t *testing.T) {
	simulateRoom(t, 3, func(f *fixture) {
		a := f.join(serverA, "a")
		f.requireNoError(f.Servers[serverA].CopyData(0))
		f.cutServer(serverA)
		joiner := f.join(serverA, "joiner")
		f.restartServer(serverA, restoreFirstCopy)
		f.Network.HealAll()
		time.Sleep(limits.ConvergenceTimeout)
		f.requireThroughout(limits.LeaseDelay, f.verifyCall(a, joiner))
		f.requireSameMembership(a, joiner)
	})
}

// P3, P4, P6: the only copy of the joins returns at a random time, with or without the leave of a device that was never told of it.
func TestLostJoinSchedules(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			simulateRoom(t, 3, func(f *fixture) {
				random := rand.New(rand.NewPCG(uint64(seed), 4))
				members := []*device{f.join(serverA, "a"), f.join(serverC, "c")}
				var removed *device
				isRemovalSeen := random.IntN(2) == 0
				f.leaveOnlyCopyOnServerB(func() {
					if random.IntN(2) == 0 {
						f.join(serverB, "b").hangUp() // serverB also holds the entries as a server of the room.
					}
					members, removed = append(members, f.join(serverA, "joiner")), f.join(serverA, "removed")
					time.Sleep(time.Second)
					if removed.disconnect(); !isRemovalSeen {
						for _, member := range members {
							if member.server == serverA {
								member.disconnect()
							}
						}
					}
					_, err := f.newRoomClient(serverA, creatorName).RemoveFromCall(f.Context(), &pb.RemoveFromCallRequest{RoomId: f.roomID, UserId: f.formatUserID(serverA, "removed")})
					f.requireNoError(err)
				})
				time.Sleep(time.Duration(random.Int64N(int64(limits.ResumeGrace))))
				f.Network.HealAll()
				time.Sleep(time.Duration(random.Int64N(int64(limits.LeaseDelay))))
				if isRemovalSeen && removed.verifyResumed() == nil {
					f.Error("a device has resumed after another reported its removal")
				}
				f.requireNoError(f.Servers[serverB].Start())
				time.Sleep(2 * limits.ConvergenceTimeout)
				f.requireThroughout(5*time.Second, f.verifyCall(members...))
				f.requireNoError(removed.verifyLockout(members...))
				f.requireSameMembership(members...)
			})
		})
	}
}

// P4: the lost part of the log may have fired the lease.
func TestLostJoinWithoutAProvenLeaseIsNotRestored(t *testing.T) {
	simulateRoom(t, 3, func(f *fixture) {
		a := f.join(serverA, "a")
		var joiner *device
		f.leaveOnlyCopyOnServerB(func() {
			joiner = f.join(serverA, "joiner")
			joiner.disconnect()
			time.Sleep(limits.LeaseDelay + time.Second)
		})
		expiredID := joiner.GetMembershipID()
		f.Network.HealAll()
		time.Sleep(limits.ConvergenceTimeout)
		if f.waitUntil(limits.ConvergenceTimeout, f.verifyCall(a, joiner)); joiner.GetMembershipID() == expiredID {
			f.Error("the membership has continued after its lease fired")
		}
	})
}

// A restored entry passes the checks of every new one.
func TestLostJoinOfABannedUserIsNotRestored(t *testing.T) {
	simulateRoom(t, 3, func(f *fixture) {
		a := f.join(serverA, "a")
		var joiner *device
		f.leaveOnlyCopyOnServerB(func() { joiner = f.join(serverA, "joiner") })
		f.requireNoError(f.Servers[serverA].WaitUntilReady(limits.LostJoinTimeout - time.Second))
		_, err := f.newRoomClient(serverA, creatorName).BanUser(f.Context(), &pb.BanUserRequest{RoomId: f.roomID, UserId: f.formatUserID(serverA, "joiner")})
		f.requireNoError(err)
		time.Sleep(limits.LeaseDelay)
		if count, state := a.countChanges(client.MemberAdded, "joiner"), joiner.GetState(); count != 1 || state.Reason != pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_ROOM {
			f.Errorf("the banned device was added %d times and has the state %+v, expected once and LEAVE_REASON_REMOVED_FROM_ROOM", count, state)
		}
	})
}

// P3, P4: only the reporter has the leave, which forbids no rejoin.
func TestLostJoinWhoseLeaveADeviceSawIsNotRestored(t *testing.T) {
	simulateRoom(t, 3, func(f *fixture) {
		reporter := f.join(serverA, "reporter")
		var replaced *device
		f.leaveOnlyCopyOnServerB(func() {
			replaced = f.join(serverA, "replaced")
			time.Sleep(time.Second)
			replaced.disconnect()
			f.startDevice(deviceOptions{id: "replaced", hostName: "second-tab"}).waitJoined().hangUp()
		})
		endedID := replaced.GetMembershipID()
		f.Network.HealAll()
		time.Sleep(limits.ConvergenceTimeout)
		if f.requireSameMembership(reporter); len(replaced.getObservations().endReasons) == 0 {
			f.Errorf("membership %v has continued after its leave", endedID)
		}
	})
}

// P6: at the crash, the devices are at every phase of the keep-alive interval.
func TestDiskLossWithTheLongestShortOutageEndsNoMembership(t *testing.T) {
	t.Parallel()
	for _, latency := range []time.Duration{deviceLatency, 450 * time.Millisecond} {
		t.Run(latency.String(), func(t *testing.T) {
			simulateRoom(t, 3, func(f *fixture) {
				const deviceCount = 20
				var members []*device
				for index := range deviceCount {
					members = append(members, f.startDevice(deviceOptions{id: fmt.Sprint("member", index), isListener: true, latency: latency}))
					time.Sleep(limits.KeepAliveInterval / deviceCount)
				}
				time.Sleep(limits.LeaseDelay)
				f.restartServer(serverA, func(s *Server) error { time.Sleep(12 * time.Second); return s.WipeData() })
				time.Sleep(limits.LeaseDelay)
				f.requireSameMembership(members...)
			})
		})
	}
}
