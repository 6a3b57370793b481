package simulation

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/bench/memnet"
	"github.com/rollcall/rollcall/internal/core/roomsync"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// startJoinInTransit returns a call whose Join has just been written to an open connection with the one-way delay latency.
func (f *fixture) startJoinInTransit(home int, user string, latency time.Duration) *client.Call {
	sdk := f.newClient(home, user)
	f.Network.SetConditions(user, f.Servers[home].Name, memnet.Conditions{Latency: latency})
	lobby := sdk.Connect()
	f.Cleanup(func() { lobby.Close() })
	_, err := lobby.WaitConnected(f.Context())
	f.requireNoError(err)
	call, err := sdk.StartJoin(f.roomID, client.JoinOptions{})
	f.requireNoError(err)
	f.Cleanup(func() { call.Close() })
	return call
}

func TestCallEndOvertakesAJoinInTransit(t *testing.T) {
	simulateRoom(t, 1, func(f *fixture) {
		call := f.startJoinInTransit(serverA, "a", 400*time.Millisecond)
		time.Sleep(100 * time.Millisecond)
		f.endCall()
		time.Sleep(5 * time.Second)
		if phase := call.GetState().Phase; phase != client.Ended {
			f.Fatalf("the join in transit has the phase %v, expected it to end", phase)
		}
	})
}

// A join that is requested before a removal ends, and one that is requested after its receipt stays, whatever the device's delay.
func TestRandomRemovalsOfJoinsInTransit(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			simulateRoom(t, 2, func(f *fixture) {
				random := rand.New(rand.NewPCG(uint64(seed), 0))
				home, latency := random.IntN(2), time.Duration(50+random.IntN(440))*time.Millisecond
				moderator, own, userID := f.newRoomClient(serverA, creatorName), f.newRoomClient(home, "target"), f.formatUserID(home, "target")
				_, err := own.JoinRoom(f.Context(), &pb.JoinRoomRequest{RoomId: f.roomID})
				f.requireNoError(err)
				time.Sleep(time.Second)
				earlier := f.startJoinInTransit(home, "target", latency)
				delay, kind := time.Millisecond+time.Duration(random.Int64N(int64(latency))), random.IntN(4)
				time.Sleep(delay)
				switch kind {
				case 0:
					f.endCall()
				case 1:
					_, err = moderator.KickUser(f.Context(), &pb.KickUserRequest{RoomId: f.roomID, UserId: userID})
				case 2:
					_, err = moderator.RemoveFromCall(f.Context(), &pb.RemoveFromCallRequest{RoomId: f.roomID, UserId: userID})
				default:
					_, err = own.LeaveRoom(f.Context(), &pb.LeaveRoomRequest{RoomId: f.roomID})
				}
				f.requireNoError(err)
				later := f.startDevice(deviceOptions{server: home, user: "target", id: "later"})
				time.Sleep(10 * time.Second)
				if actual := [2]client.Phase{earlier.GetState().Phase, later.GetState().Phase}; actual != [2]client.Phase{client.Ended, client.Joined} {
					f.Errorf("home=%d, latency=%v, delay=%v, kind=%d: the earlier and the later join have the phases %v, expected only the later one to stay", home, latency, delay, kind, actual)
				}
			})
		})
	}
}

// The end of the call dates the join before a removal, as a ban's own date does for a member.
func TestBannedGuestsJoinInTransitIsForbidden(t *testing.T) {
	simulateGuests(t, func(f guestFixture) {
		f.join(serverA, "a")
		guest, _ := f.addGuest(f.createChairLink(), "heckler")
		call := f.startJoinInTransit(guest.server, guest.user, 400*time.Millisecond)
		time.Sleep(100 * time.Millisecond)
		_, err := f.newRoomClient(serverA, creatorName).BanUser(f.Context(), &pb.BanUserRequest{RoomId: f.roomID, UserId: guest.id})
		f.requireNoError(err)
		f.endCall()
		_, err = call.WaitJoined(f.Context())
		if refusal, isRefusal := errors.AsType[*client.ServerError](err); !isRefusal || refusal.Denial.Cause != denialBanned {
			f.Errorf("the join's error is %T: %v, expected a *client.ServerError for the ban", err, err)
		}
	})
}

// runClockStepCases delays one tab's join while a second tab joins and hangs up, and a wall clock steps back. It calls
// afterHangUp before the delayed join arrives.
func runClockStepCases(t *testing.T, afterHangUp func(*fixture)) {
	for name, offsets := range map[string]struct{ device, server time.Duration }{
		"no step": {},
		"device":  {device: -time.Minute},
		"server":  {server: -time.Minute},
		"both":    {device: -time.Minute, server: -time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			simulateRoom(t, 2, func(f *fixture) {
				home := f.Servers[serverB]
				f.Network.Cut("a", home.Name)
				first := f.startDevice(deviceOptions{server: serverB, id: "a"})
				time.Sleep(time.Second)
				f.startDevice(deviceOptions{server: serverB, id: "a", hostName: "second-tab", wallOffset: offsets.device}).waitJoined().hangUp()
				f.requireNoError(home.SetClockOffset(home.wallOffset + offsets.server))
				afterHangUp(f)
				f.Network.Heal("a", home.Name)
				time.Sleep(15 * time.Second)
				if first.GetState().Phase == client.Joined {
					f.Fatalf("%s: the delayed join was admitted, expected REPLACED", name)
				}
				f.requireNoError(first.verifyRemoved(pb.LeaveReason_LEAVE_REASON_REPLACED, client.Denial{})())
			})
		})
	}
}

func TestDelayedJoinUndoesNoHangUpAfterAClockStep(t *testing.T) {
	runClockStepCases(t, func(*fixture) {})
}

func TestJoinRightAfterAHangUpIsAdmittedAfterAClockStep(t *testing.T) {
	simulateRoom(t, 2, func(f *fixture) {
		home := f.Servers[serverB]
		for index, hostName := range []string{"first-tab", "second-tab", "third-tab"} {
			f.startDevice(deviceOptions{server: serverB, id: "a", hostName: hostName, wallOffset: -time.Duration(index) * time.Minute}).waitJoined().hangUp()
			f.requireNoError(home.SetClockOffset(home.wallOffset - time.Minute))
		}
	})
}

func TestDelayedJoinUndoesNoHangUpAfterAClockStepAndARestart(t *testing.T) {
	runClockStepCases(t, func(f *fixture) { f.restartServer(serverB, nil) })
}

// The application restarts during the outage with another wall clock, and its join arrives only after a further crash.
func TestJoinDuringARebootReplacesAnEarlierOne(t *testing.T) {
	simulateRoom(t, 2, func(f *fixture) {
		home := f.Servers[serverB]
		f.join(serverB, "restarted").host.PowerOff()
		f.Network.Cut("second-instance", home.Name)
		var second *device
		f.restartServer(serverB, func(*Server) error {
			time.Sleep(time.Second)
			second = f.startDevice(deviceOptions{server: serverB, id: "restarted", hostName: "second-instance", wallOffset: -5 * time.Minute})
			time.Sleep(10 * time.Second)
			return nil
		})
		time.Sleep(2 * time.Second)
		home.Crash()
		time.Sleep(time.Second)
		f.requireNoError(home.Start())
		f.Network.HealAll()
		f.waitUntil(20*time.Second, second.verifyResumed)
	})
}

// A Join on an open connection is dated early by the delay of the device's downlink, so only the receipt's delay keeps it.
func TestJoinOnASlowConnectionStaysAfterARemovalsReceipt(t *testing.T) {
	for name, remove := range map[string]func(f *fixture, userID string) error{
		"EndCall": func(f *fixture, _ string) error { f.endCall(); return nil },
		"KickUser": func(f *fixture, userID string) error {
			_, err := f.newRoomClient(serverA, creatorName).KickUser(f.Context(), &pb.KickUserRequest{RoomId: f.roomID, UserId: userID})
			return err
		},
		"RemoveFromCall": func(f *fixture, userID string) error {
			_, err := f.newRoomClient(serverA, creatorName).RemoveFromCall(f.Context(), &pb.RemoveFromCallRequest{RoomId: f.roomID, UserId: userID})
			return err
		},
		"LeaveRoom": func(f *fixture, _ string) error {
			_, err := f.newRoomClient(serverA, "target").LeaveRoom(f.Context(), &pb.LeaveRoomRequest{RoomId: f.roomID})
			return err
		},
		"UnbanUser": func(f *fixture, userID string) error {
			moderator := f.newRoomClient(serverA, creatorName)
			_, err := moderator.BanUser(f.Context(), &pb.BanUserRequest{RoomId: f.roomID, UserId: userID})
			f.requireNoError(err)
			_, err = moderator.UnbanUser(f.Context(), &pb.UnbanUserRequest{RoomId: f.roomID, UserId: userID})
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			simulateRoom(t, 1, func(f *fixture) {
				_, err := f.newRoomClient(serverA, "target").JoinRoom(f.Context(), &pb.JoinRoomRequest{RoomId: f.roomID})
				f.requireNoError(err)
				sdk := f.newClient(serverA, "target")
				f.Network.SetConditions("target", f.Servers[serverA].Name, memnet.Conditions{Latency: 480 * time.Millisecond})
				lobby := sdk.Connect()
				defer lobby.Close()
				_, err = lobby.WaitConnected(f.Context())
				f.requireNoError(err)

				f.requireNoError(remove(f, f.formatUserID(serverA, "target")))
				call, err := sdk.StartJoin(f.roomID, client.JoinOptions{})
				f.requireNoError(err)
				defer call.Close()
				time.Sleep(10 * time.Second)
				if state := call.GetState(); state.Phase != client.Joined {
					f.Errorf("the join after the receipt has the state %+v, expected it to stay", state)
				}
			})
		})
	}
}

// The user's server is down, so it gets the removal together with the event that replaces it.
func TestDelayedFirstJoinUndoesNoRemovalThatWasReplaced(t *testing.T) {
	for _, isBan := range []bool{false, true} {
		t.Run(fmt.Sprint("isBan=", isBan), func(t *testing.T) {
			simulateRoom(t, 2, func(f *fixture) {
				f.startDevice(deviceOptions{server: serverB, id: "phone", user: "a"}).waitJoined().hangUp()
				f.Network.Cut("a", f.Servers[serverB].Name)
				delayed := f.startDevice(deviceOptions{server: serverB, id: "a"})
				time.Sleep(2 * time.Second)
				f.restartServer(serverB, func(*Server) error {
					rooms, userID := f.newRoomClient(serverA, creatorName), f.formatUserID(serverB, "a")
					if isBan {
						_, banErr := rooms.BanUser(f.Context(), &pb.BanUserRequest{RoomId: f.roomID, UserId: userID})
						_, unbanErr := rooms.UnbanUser(f.Context(), &pb.UnbanUserRequest{RoomId: f.roomID, UserId: userID})
						return errors.Join(banErr, unbanErr)
					}
					_, kickErr := rooms.KickUser(f.Context(), &pb.KickUserRequest{RoomId: f.roomID, UserId: userID})
					_, inviteErr := rooms.InviteUser(f.Context(), &pb.InviteUserRequest{RoomId: f.roomID, UserId: userID})
					return errors.Join(kickErr, inviteErr)
				})
				time.Sleep(6 * time.Second)
				f.Network.HealAll()
				f.waitUntil(15*time.Second, func() error {
					state := delayed.GetState()
					if removed, _ := errors.AsType[*client.RemovedError](state.Err); removed == nil || removed.Reason != pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_ROOM {
						return fmt.Errorf("the delayed device has the state %+v, expected REMOVED_FROM_ROOM", state)
					}
					return nil
				})
				f.requireThroughout(5*time.Second, f.verifyCall(f.join(serverB, "a")))
			})
		})
	}
}

// The phone's lease fires before its server has the removal, so its leave permits a rejoin.
func TestRemovalOfASecondDeviceKeepsTheFirstOneOut(t *testing.T) {
	simulateRoom(t, 2, func(f *fixture) {
		a := f.join(serverA, "a")
		joinAsBob := func(id string) *device {
			return f.startDevice(deviceOptions{server: serverB, id: id, user: "bob"}).waitJoined()
		}
		phone, laptop, tablet, desktop := joinAsBob("phone"), joinAsBob("laptop"), joinAsBob("tablet"), joinAsBob("desktop")
		f.waitUntil(10*time.Second, f.verifyCall(a, phone, laptop, tablet, desktop))
		removeDevice := func(removed *device) {
			request := &pb.RemoveFromCallRequest{RoomId: f.roomID, UserId: f.formatUserID(serverB, "bob"), DeviceId: removed.id}
			_, err := f.newRoomClient(serverA, creatorName).RemoveFromCall(f.Context(), request)
			f.requireNoError(err)
		}
		phone.disconnect()
		f.cutServer(serverB)
		removeDevice(phone)
		time.Sleep(limits.LeaseDelay + time.Second)
		f.Network.Heal(f.Servers[serverA].Name, f.Servers[serverB].Name)
		time.Sleep(10 * time.Second)
		removeDevice(laptop)
		time.Sleep(time.Second)
		removeDevice(tablet)
		time.Sleep(time.Second)
		f.Network.HealAll()
		for _, removed := range []*device{phone, laptop, tablet} {
			f.waitUntil(10*time.Second, removed.verifyRemoved(pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_CALL, client.Denial{}))
		}
		f.waitUntil(10*time.Second, f.verifyCall(a, desktop, joinAsBob("phone2")))
		f.requireSameMembership(desktop)
	})
}

// P3, P6: the exclusion precedes the join, but the server that restores the entry lacks both.
func TestEarlierExclusionThatReturnsLateHidesNoRestoredJoin(t *testing.T) {
	t.Parallel()
	for _, roomVersion := range []uint32{event.RoomVersion3, event.RoomVersion4} {
		for _, moderatorServer := range []int{serverA, serverB} {
			for _, variant := range []string{"kick", "lifted ban", "kick and update"} {
				t.Run(fmt.Sprintf("version=%d/moderator_server=%d/%s", roomVersion, moderatorServer, variant), func(t *testing.T) {
					simulate(t, Options{ServerCount: 3, RoundTrip: defaultRoundTrip, MinimumRoomVersion: roomVersion}, func(f *fixture) {
						f.createRoom()
						verifyLateExclusion(f, moderatorServer, variant)
					})
				})
			}
		}
	}
}

func verifyLateExclusion(f *fixture, moderatorServer int, variant string) {
	members := []*device{f.join(serverA, "a"), f.join(serverB, "b"), f.join(serverC, "c")}
	_, err := f.newRoomClient(serverA, creatorName).SetPowerLevel(f.Context(), &pb.SetPowerLevelRequest{RoomId: f.roomID, UserId: f.formatUserID(serverB, "b"), Level: 50})
	f.requireNoError(err)
	moderator, userID := f.newRoomClient(serverA, creatorName), f.formatUserID(serverA, "joiner")
	if moderatorServer == serverB {
		moderator = f.newRoomClient(serverB, "b")
	}
	time.Sleep(time.Second)
	var joiner *device
	f.leaveOnlyCopyOnServerB(func() {
		f.join(serverA, "joiner")
		time.Sleep(time.Second)
		if variant == "lifted ban" {
			_, err = moderator.BanUser(f.Context(), &pb.BanUserRequest{RoomId: f.roomID, UserId: userID})
			f.requireNoError(err)
			_, err = moderator.UnbanUser(f.Context(), &pb.UnbanUserRequest{RoomId: f.roomID, UserId: userID})
		} else {
			_, err = moderator.KickUser(f.Context(), &pb.KickUserRequest{RoomId: f.roomID, UserId: userID})
		}
		f.requireNoError(err)
		time.Sleep(time.Second)
		joiner = f.startDevice(deviceOptions{id: "joiner", hostName: "second-tab"}).waitJoined()
		time.Sleep(time.Second)
	})
	time.Sleep(limits.LostJoinTimeout + 3*time.Second)
	if variant == "kick and update" {
		_, err = joiner.Update(f.Context(), true, []byte("updated"))
		f.requireNoError(err)
	}
	f.requireNoError(f.Servers[serverB].Start())
	time.Sleep(2 * limits.ConvergenceTimeout)
	f.requireThroughout(5*time.Second, f.verifyCall(append(members, joiner)...))
	f.requireSameMembership(joiner)
	for _, change := range members[serverC].getObservations().changes {
		if change.Kind == client.MemberRemoved && change.Member.ID == joiner.GetMembershipID() {
			f.Errorf("a device of the third server removed the restored member with the reason %v", change.Reason)
		}
	}
}

// P4: the parents of the restored entry never return, and its home server does not get the ban.
func TestLostParentsDelayABanByTwoSecondsButNotItsLockout(t *testing.T) {
	simulateMemberRoom(t, 3, func(f *fixture) {
		var mutex sync.Mutex
		var removalAges []time.Duration
		f.join(serverA, "a")
		f.join(serverB, "b")
		observer := f.startDevice(deviceOptions{server: serverC, id: "c", filterFrame: func(frame *pb.ServerFrame) bool {
			for _, message := range frame.Messages {
				for _, removal := range message.GetDelta().GetRemovals() {
					if removal.Reason == pb.LeaveReason_LEAVE_REASON_ENTRY_EXPIRED && removal.ArrivedAtUs != 0 { // P3: the lost parents may admit the user again.
						appendLocked(&mutex, &removalAges, time.Duration(frame.GetStamp().GetSentAtUs()-removal.ArrivedAtUs)*time.Microsecond)
					}
				}
			}
			return true
		}}).waitJoined()
		_, err := f.newRoomClient(serverA, creatorName).SetPowerLevel(f.Context(), &pb.SetPowerLevelRequest{RoomId: f.roomID, UserId: f.formatUserID(serverC, "c"), Level: 50})
		f.requireNoError(err)
		time.Sleep(time.Second)
		f.leaveOnlyCopyOnServerB(func() { f.join(serverA, "joiner") })
		time.Sleep(limits.LostJoinTimeout + 3*time.Second)
		if !slices.Contains(observer.listRoster(), "joiner") {
			f.Fatalf("the roster is %v, expected the restored member in it", observer.listRoster())
		}
		f.cutServer(serverA)
		_, err = f.newRoomClient(serverC, "c").BanUser(f.Context(), &pb.BanUserRequest{RoomId: f.roomID, UserId: f.formatUserID(serverA, "joiner")})
		f.requireNoError(err)
		time.Sleep(roomsync.AnswerTimeout + 200*time.Millisecond)
		mutex.Lock()
		defer mutex.Unlock()
		if len(removalAges) != 1 || removalAges[0] < roomsync.AnswerTimeout {
			f.Errorf("the removals are %v older than their frames, expected one that is dated from the ban", removalAges)
		}
	})
}
