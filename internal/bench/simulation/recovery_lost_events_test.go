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

// P1: the target's server is down during the ban, so only serverA and serverB have it, and no leave is recorded.
func TestBanOfAMemberOfAStoppedServerSurvivesWhileOneCopyDoes(t *testing.T) {
	for _, wiped := range []int{serverA, serverB} {
		t.Run(fmt.Sprint("wipe of server ", wiped), func(t *testing.T) {
			simulateRoom(t, 3, func(f *fixture) {
				a, b, target := f.join(serverA, "a"), f.join(serverB, "b"), f.join(serverC, "target")
				f.waitUntil(10*time.Second, f.verifyCall(a, b, target))
				f.Servers[serverC].CutPower()
				_, err := f.newRoomClient(serverA, creatorName).BanUser(f.Context(), &pb.BanUserRequest{RoomId: f.roomID, UserId: f.formatUserID(serverC, "target")})
				f.requireNoError(err)
				time.Sleep(2 * time.Second)
				f.restartServer(wiped, (*Server).WipeData)
				f.requireNoError(f.Servers[serverC].Start())
				denial := client.Denial{Cause: pb.DenialCause_DENIAL_CAUSE_BANNED, ModeratorID: f.formatUserID(serverA, creatorName)}
				f.waitUntil(10*time.Second, target.verifyRemoved(pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_ROOM, denial))
				f.waitUntil(10*time.Second, f.verifyCall(a, b))
				if count := a.countChanges(client.MemberAdded, "target") + b.countChanges(client.MemberAdded, "target"); count != 2 {
					f.Errorf("a and b added the target %d times, expected once each", count)
				}
			})
		})
	}
}

// P4, P6: the reporter has the only copy of the removal, and a device that a moderator removed must not rejoin by itself.
func TestLostRemovalThatADeviceSawPreventsTheRejoin(t *testing.T) {
	t.Parallel()
	recoveries := map[string]func(*Server) error{
		"snapshot": restoreFirstCopy,
		"wipe":     (*Server).WipeData,
		"wipe with a long outage": func(s *Server) error {
			time.Sleep(limits.LeaseDelay)
			return s.WipeData()
		},
	}
	for name, changeDisk := range recoveries {
		for _, isReporterFirst := range []bool{true, false} {
			t.Run(fmt.Sprintf("%s, isReporterFirst=%t", name, isReporterFirst), func(t *testing.T) {
				simulateRoom(t, 3, func(f *fixture) {
					removed, reporter, b := f.join(serverA, "removed"), f.join(serverA, "reporter"), f.join(serverB, "b")
					f.waitUntil(10*time.Second, f.verifyCall(removed, reporter, b))
					f.cutServer(serverA)
					f.requireNoError(f.Servers[serverA].CopyData(0))
					removed.disconnect()
					_, err := f.newRoomClient(serverA, creatorName).RemoveFromCall(f.Context(), &pb.RemoveFromCallRequest{RoomId: f.roomID, UserId: f.formatUserID(serverA, "removed")})
					f.requireNoError(err)
					time.Sleep(time.Second)
					reporter.disconnect()
					f.restartServer(serverA, changeDisk)
					first := removed
					if isReporterFirst {
						first = reporter
					}
					for _, name := range []string{first.hostName, f.Servers[serverB].Name, f.Servers[serverC].Name} {
						f.Network.Heal(name, f.Servers[serverA].Name)
					}
					time.Sleep(4 * time.Second)
					f.Network.HealAll()
					f.waitUntil(5*time.Second, removed.verifyRemoved(pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_CALL, client.Denial{}))
					f.waitUntil(limits.ConvergenceTimeout, f.verifyCall(reporter, b))
				})
			})
		}
	}
}

// P6: only the SDK's rejoin context shows that the kick preceded the lost join.
func TestEarlierKickPreventsNoRejoinOfALostJoin(t *testing.T) {
	t.Parallel()
	for _, outage := range []time.Duration{0, limits.LeaseDelay} {
		t.Run(outage.String(), func(t *testing.T) {
			simulateRoom(t, 2, func(f *fixture) {
				f.join(serverB, "other")
				f.join(serverB, "a").hangUp()
				_, err := f.newRoomClient(serverA, creatorName).KickUser(f.Context(), &pb.KickUserRequest{RoomId: f.roomID, UserId: f.formatUserID(serverB, "a")})
				f.requireNoError(err)
				time.Sleep(2 * time.Second)
				f.cutServer(serverB)
				f.requireNoError(f.Servers[serverB].CopyData(0))
				a := f.startSecondTab()
				lostID := a.GetMembershipID()
				f.restartServer(serverB, func(s *Server) error { time.Sleep(outage); return restoreFirstCopy(s) })
				f.Network.HealAll()
				time.Sleep(30 * time.Second)
				if state, isKept := a.GetState(), a.GetMembershipID() == lostID; isKept != (outage == 0) || state.Phase != client.Joined {
					f.Errorf("after an outage of %v the device has the state %+v and isKept is %t, expected a new membership only after a long one", outage, state, isKept)
				}
			})
		})
	}
}
