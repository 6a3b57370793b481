package simulation

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
	"github.com/rollcall/rollcall/test/slow"
)

// verifyRemoved checks that the server ended the device's call with reason and denial, and that it sends nothing.
func (d *device) verifyRemoved(reason pb.LeaveReason, denial client.Denial) func() error {
	return func() error {
		state, expected := d.GetState(), client.RemovedError{Reason: reason, Denial: denial}
		if removed, _ := errors.AsType[*client.RemovedError](state.Err); removed == nil || *removed != expected {
			return fmt.Errorf("device %s has the state %+v, expected %+v", d.id, state, expected)
		}
		if _, err := d.Encrypt(nil); err == nil {
			return fmt.Errorf("device %s encrypts after its removal", d.id)
		}
		return nil
	}
}

func (f *fixture) endCall() {
	_, err := f.newRoomClient(serverA, creatorName).EndCall(f.Context(), &pb.EndCallRequest{RoomId: f.roomID})
	f.requireNoError(err)
}

func (f *fixture) formatUserID(server int, user string) string {
	return "@" + user + ":" + f.Servers[server].Name
}

func (f *fixture) startSecondTab() *device {
	return f.startDevice(deviceOptions{server: serverB, id: "a", hostName: "second-tab"}).waitJoined()
}

// removeFromCall removes the device deviceID, or every device if that is empty, of the user a of serverB, while its phone is in the call.
func (f *fixture) removeFromCall(deviceID string) {
	phone := f.startDevice(deviceOptions{server: serverB, id: "phone", user: "a"}).waitJoined()
	time.Sleep(200 * time.Millisecond)
	request := &pb.RemoveFromCallRequest{RoomId: f.roomID, UserId: f.formatUserID(serverB, "a"), DeviceId: deviceID}
	_, err := f.newRoomClient(serverA, creatorName).RemoveFromCall(f.Context(), request)
	f.requireNoError(err)
	f.waitUntil(time.Second, phone.verifyRemoved(pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_CALL, client.Denial{}))
}

// laterDecisions concern the device a of serverB.
var laterDecisions = map[string]struct {
	decide   func(*fixture)
	expected pb.LeaveReason
}{
	"end of the call":          {(*fixture).endCall, pb.LeaveReason_LEAVE_REASON_CALL_ENDED},
	"second tab":               {func(f *fixture) { f.startSecondTab() }, pb.LeaveReason_LEAVE_REASON_REPLACED},
	"second tab that hangs up": {func(f *fixture) { f.startSecondTab().hangUp() }, pb.LeaveReason_LEAVE_REASON_REPLACED},
	"removal of the user":      {func(f *fixture) { f.removeFromCall("") }, pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_CALL},
	"removal of the user, then of another device": {
		func(f *fixture) { f.removeFromCall(""); f.removeFromCall("phone") }, pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_CALL,
	},
	"kick and return on another device": {func(f *fixture) {
		_, err := f.newRoomClient(serverA, creatorName).KickUser(f.Context(), &pb.KickUserRequest{RoomId: f.roomID, UserId: f.formatUserID(serverB, "a")})
		f.requireNoError(err)
		time.Sleep(time.Second)
		f.startDevice(deviceOptions{server: serverB, id: "phone", user: "a"}).waitJoined()
	}, pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_ROOM},
}

func TestRejoinUndoesNoLaterDecision(t *testing.T) {
	slow.SkipIfShort(t)
	faults := map[string]func(*fixture){
		"no fault":  func(*fixture) {},
		"power cut": func(f *fixture) { f.restartServer(serverB, nil) },
		"disk loss": func(f *fixture) { f.restartServer(serverB, (*Server).WipeData) },
	}
	for name, decision := range laterDecisions {
		for faultName, applyFault := range faults {
			t.Run(name+", "+faultName, func(t *testing.T) {
				simulateRoom(t, 2, func(f *fixture) {
					a := f.join(serverB, "a")
					a.disconnect()
					time.Sleep(limits.LeaseDelay + time.Second)
					decision.decide(f)
					time.Sleep(time.Second)
					applyFault(f)
					f.Network.HealAll()
					f.waitUntil(15*time.Second, a.verifyRemoved(decision.expected, client.Denial{}))
				})
			})
		}
	}
}

func TestRejoinInFlightUndoesNoLaterDecision(t *testing.T) {
	for name, decision := range laterDecisions {
		t.Run(name, func(t *testing.T) {
			simulateRoom(t, 2, func(f *fixture) {
				var isDecided atomic.Bool
				a := f.startDevice(deviceOptions{server: serverB, id: "a", filterFrame: func(frame *pb.ServerFrame) bool {
					for _, message := range frame.Messages {
						if message.GetMembershipEnded() != nil && !isDecided.Swap(true) {
							f.Network.GetHost("a").Pause() // Otherwise the device would give the connection up.
							decision.decide(f)
							time.Sleep(500 * time.Millisecond)
							f.Network.GetHost("a").Resume()
						}
					}
					return true
				}}).waitJoined()
				a.host.Pause()
				time.Sleep(limits.LeaseDelay + time.Second)
				a.host.Resume()
				f.waitUntil(15*time.Second, a.verifyRemoved(decision.expected, client.Denial{}))
				if reasons := a.getObservations().endReasons; reasons[0] != pb.LeaveReason_LEAVE_REASON_LEASE_EXPIRED {
					f.Errorf("the memberships ended with %v, expected LEASE_EXPIRED first", reasons)
				}
			})
		})
	}
}

func TestEarlierDecisionsPreventNoRejoin(t *testing.T) {
	simulateRoom(t, 2, func(f *fixture) {
		f.startSecondTab().disconnect()
		time.Sleep(limits.LeaseDelay + time.Second)
		f.endCall()
		a, b := f.join(serverB, "a"), f.join(serverA, "b")
		for range 2 {
			a.disconnect()
			time.Sleep(limits.LeaseDelay + time.Second)
			f.restartServer(serverB, (*Server).WipeData)
			f.Network.Heal(a.hostName, f.Servers[serverB].Name)
			f.waitUntil(15*time.Second, f.verifyCall(a, b))
		}
	})
}

func TestRejoinIsPreventedOnlyByALaterRemovalOfTheWholeUser(t *testing.T) {
	simulateRoom(t, 2, func(f *fixture) {
		f.removeFromCall("")
		a := f.join(serverB, "a")
		a.disconnect()
		time.Sleep(limits.LeaseDelay + time.Second)
		f.removeFromCall("phone")
		f.Network.HealAll()
		f.waitUntil(15*time.Second, f.verifyCall(a))

		a.disconnect()
		time.Sleep(limits.LeaseDelay + time.Second)
		f.removeFromCall("")
		f.Network.HealAll()
		f.waitUntil(15*time.Second, a.verifyRemoved(pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_CALL, client.Denial{}))
	})
}

func TestLaterOfTwoJoinsStaysWhateverTheirLatencies(t *testing.T) {
	for _, latencies := range [][2]time.Duration{{time.Millisecond, 150 * time.Millisecond}, {150 * time.Millisecond, time.Millisecond}, {150 * time.Millisecond, 160 * time.Millisecond}} {
		t.Run(fmt.Sprint(latencies), func(t *testing.T) {
			simulateRoom(t, 2, func(f *fixture) {
				first := f.startDevice(deviceOptions{server: serverB, id: "a", latency: latencies[0]})
				time.Sleep(5 * time.Millisecond)
				second := f.startDevice(deviceOptions{server: serverB, id: "a", hostName: "second-tab", latency: latencies[1]})
				f.waitUntil(5*time.Second, first.verifyRemoved(pb.LeaveReason_LEAVE_REASON_REPLACED, client.Denial{}))
				f.waitUntil(5*time.Second, f.verifyCall(second))
			})
		})
	}
}

func TestWallClockThatStepsBackDoesNotReorderJoins(t *testing.T) {
	simulateRoom(t, 2, func(f *fixture) {
		first := f.join(serverB, "a")
		time.Sleep(time.Second)
		second := f.startDevice(deviceOptions{server: serverB, id: "a", hostName: "second-tab", wallOffset: -5 * time.Minute})
		f.waitUntil(5*time.Second, first.verifyRemoved(pb.LeaveReason_LEAVE_REASON_REPLACED, client.Denial{}))
		f.waitUntil(5*time.Second, f.verifyCall(second))
	})
}

func TestDelayedJoinDoesNotReplaceANewerOne(t *testing.T) {
	for name, isRestarted := range map[string]bool{"no fault": false, "power cut": true} {
		t.Run(name, func(t *testing.T) {
			simulateRoom(t, 2, func(f *fixture) {
				f.Network.Cut("a", f.Servers[serverB].Name)
				first := f.startDevice(deviceOptions{server: serverB, id: "a"})
				time.Sleep(time.Second)
				second := f.startSecondTab()
				if isRestarted {
					f.restartServer(serverB, nil)
					time.Sleep(5 * time.Second)
				}
				f.Network.HealAll()
				f.waitUntil(5*time.Second, first.verifyRemoved(pb.LeaveReason_LEAVE_REASON_REPLACED, client.Denial{}))
				f.requireThroughout(5*time.Second, f.verifyCall(second))
			})
		})
	}
}

func TestLaterJoinStaysIfTheEarlierTabReachesARestartedServerFirst(t *testing.T) {
	for name, startFirstTab := range map[string]func(*fixture) *device{
		"delayed join": func(f *fixture) *device {
			f.Network.Cut("a", f.Servers[serverB].Name)
			return f.startDevice(deviceOptions{server: serverB, id: "a"})
		},
		"replaced membership": func(f *fixture) *device {
			first := f.join(serverB, "a")
			first.disconnect()
			return first
		},
	} {
		t.Run(name, func(t *testing.T) {
			simulateRoom(t, 2, func(f *fixture) {
				first := startFirstTab(f)
				time.Sleep(time.Second)
				second := f.startSecondTab()
				second.disconnect()
				f.restartServer(serverB, nil)
				f.Network.Heal(first.hostName, f.Servers[serverB].Name)
				time.Sleep(4 * time.Second)
				f.Network.HealAll()
				f.waitUntil(10*time.Second, first.verifyRemoved(pb.LeaveReason_LEAVE_REASON_REPLACED, client.Denial{}))
				f.waitUntil(10*time.Second, f.verifyCall(second))
			})
		})
	}
}

func TestHangUpOfAUserWhoIsNotInTheRoomIsFinal(t *testing.T) {
	for name, changeDisk := range map[string]func(*Server) error{"power cut": nil, "disk loss": (*Server).WipeData} {
		for server := range 2 {
			t.Run(fmt.Sprintf("%s of server %d", name, server), func(t *testing.T) {
				simulateRoom(t, 2, func(f *fixture) {
					if refusal := f.connectRawDevice(server, "a").request(f.newLeave(1)); refusal != nil {
						f.Fatal(refusal)
					}
					f.restartServer(server, changeDisk)
					time.Sleep(5 * time.Second)
					b, delayed := f.join(serverA, "b"), f.connectRawDevice(server, "a")
					f.requireNoError(delayed.send(f.newJoin(1)))
					f.requireThroughout(5*time.Second, func() error { return f.verifyRosters(b) })
					if refusal := delayed.request(f.newJoin(2)); refusal != nil {
						f.Errorf("a join with another key failed: %v", refusal)
					}
				})
			})
		}
	}
}

// newClient returns an SDK instance on a host with the user's name.
func (f *fixture) newClient(server int, user string) *client.Client {
	home, host := f.Servers[server], f.Network.GetHost(user)
	sdk, err := client.New(client.Options{
		ServerURL: home.URL, Token: client.NewStaticToken(f.issueToken(server, user)), DeviceID: user, Clock: f.newClock(host, 0),
		Dial: func(ctx context.Context, network, _ string) (net.Conn, error) {
			return host.Dial(ctx, network, home.identity.DeviceAddress)
		},
	})
	f.requireNoError(err)
	return sdk
}

func TestCancelledJoinHangsUp(t *testing.T) {
	simulateRoom(t, 2, func(f *fixture) {
		b := f.join(serverB, "b")
		ctx, cancel := context.WithCancel(f.Context())
		observer := &client.Observer{SnapshotApplied: func(client.MembershipID, int) { cancel() }}
		if _, err := f.newClient(serverA, "a").Join(ctx, f.roomID, client.JoinOptions{Observer: observer}); !errors.Is(err, context.Canceled) {
			f.Fatalf("Join returned %v, expected %v", err, context.Canceled)
		}
		time.Sleep(time.Second)
		if entryCounts, leaveCounts := f.countCallEvents(); entryCounts["a"] != 1 || leaveCounts["a"] != 1 {
			f.Errorf("device a has %d entries and %d leaves, expected 1 of each", entryCounts["a"], leaveCounts["a"])
		}
		f.requireNoError(f.verifyRosters(b))
	})
}

func TestDeviceLearnsWhyItIsDenied(t *testing.T) {
	simulateRoom(t, 3, func(f *fixture) {
		rooms, moderatorID := f.newRoomClient(serverA, creatorName), f.formatUserID(serverA, creatorName)
		kicked, banned, leaver := f.join(serverA, "kicked"), f.join(serverB, "banned"), f.join(serverA, "leaver")
		time.Sleep(time.Second)
		_, kickErr := rooms.KickUser(f.Context(), &pb.KickUserRequest{RoomId: f.roomID, UserId: f.formatUserID(serverA, "kicked"), Reason: "off topic"})
		_, banErr := rooms.BanUser(f.Context(), &pb.BanUserRequest{RoomId: f.roomID, UserId: f.formatUserID(serverB, "banned"), Reason: "spam"})
		_, leaveErr := f.newRoomClient(serverA, "leaver").LeaveRoom(f.Context(), &pb.LeaveRoomRequest{RoomId: f.roomID})
		_, lockErr := rooms.SetJoinRule(f.Context(), &pb.SetJoinRuleRequest{RoomId: f.roomID, JoinRule: pb.JoinRule_JOIN_RULE_INVITE})
		f.requireNoError(errors.Join(kickErr, banErr, leaveErr, lockErr))

		ban := client.Denial{Cause: pb.DenialCause_DENIAL_CAUSE_BANNED, ModeratorID: moderatorID, Reason: "spam"}
		for removed, expected := range map[*device]client.Denial{
			kicked: {Cause: pb.DenialCause_DENIAL_CAUSE_KICKED, ModeratorID: moderatorID, Reason: "off topic"},
			banned: ban,
			leaver: {Cause: pb.DenialCause_DENIAL_CAUSE_LEFT_ROOM},
		} {
			f.waitUntil(time.Second, removed.verifyRemoved(pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_ROOM, expected))
		}
		notInvited := client.Denial{Cause: pb.DenialCause_DENIAL_CAUSE_NOT_INVITED}
		for joiner, expected := range map[*client.Client]client.Denial{
			f.newClient(serverB, "banned"): ban, f.newClient(serverA, "kicked"): notInvited, f.newClient(serverC, "nonmember"): notInvited,
		} {
			_, err := joiner.Join(f.Context(), f.roomID, client.JoinOptions{})
			if refusal, _ := errors.AsType[*client.ServerError](err); refusal == nil || refusal.Denial != expected {
				f.Errorf("Join returned %#v, expected the denial %+v", refusal, expected)
			}
		}
	})
}

func TestDelayedJoinDoesNotFollowANewerOneThatHasEnded(t *testing.T) {
	for name, endMembership := range map[string]func(*fixture, *device){
		"hang-up":               func(_ *fixture, d *device) { d.hangUp() },
		"hang-up and power cut": func(f *fixture, d *device) { d.hangUp(); f.restartServer(serverB, nil) },
		"hang-up and disk loss": func(f *fixture, d *device) { d.hangUp(); f.restartServer(serverB, (*Server).WipeData) },
		"expiry":                func(_ *fixture, d *device) { d.disconnect(); time.Sleep(limits.LeaseDelay + time.Second) },
	} {
		t.Run(name, func(t *testing.T) {
			simulateRoom(t, 2, func(f *fixture) {
				f.Network.Cut("a", f.Servers[serverB].Name)
				first := f.startDevice(deviceOptions{server: serverB, id: "a"})
				time.Sleep(time.Second)
				endMembership(f, f.startSecondTab())
				f.Network.Heal("a", f.Servers[serverB].Name)
				f.waitUntil(15*time.Second, first.verifyRemoved(pb.LeaveReason_LEAVE_REASON_REPLACED, client.Denial{}))
				third := f.startDevice(deviceOptions{server: serverB, id: "a", hostName: "third-tab", wallOffset: -5 * time.Minute})
				f.waitUntil(5*time.Second, f.verifyCall(third))
			})
		})
	}
}

// moderation is a decision on serverA about the user a of serverB.
type moderation struct {
	decide   func(*fixture)
	expected pb.LeaveReason
}

func newRemoval(deviceID string) moderation {
	return moderation{func(f *fixture) {
		request := &pb.RemoveFromCallRequest{RoomId: f.roomID, UserId: f.formatUserID(serverB, "a"), DeviceId: deviceID}
		_, err := f.newRoomClient(serverA, creatorName).RemoveFromCall(f.Context(), request)
		f.requireNoError(err)
	}, pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_CALL}
}

var callEnd = moderation{(*fixture).endCall, pb.LeaveReason_LEAVE_REASON_CALL_ENDED}

// forceRejoin lets the lease of d fire, and waits for its next membership.
func (f *fixture) forceRejoin(d *device) {
	f.Helper()
	previousID := d.GetMembershipID()
	d.disconnect()
	time.Sleep(limits.LeaseDelay + time.Second)
	f.Network.Heal(d.hostName, f.Servers[d.server].Name)
	f.waitUntil(10*time.Second, func() error {
		if state := d.GetState(); d.GetMembershipID() == previousID || state.Phase != client.Joined {
			return fmt.Errorf("device %s has the state %+v, expected a new membership", d.id, state)
		}
		return nil
	})
}

func TestRemovalThatArrivesAfterARejoinEndsIt(t *testing.T) {
	slow.SkipIfShort(t)
	faults := map[string]func(*fixture, *device){
		"no fault":      func(*fixture, *device) {},
		"second rejoin": (*fixture).forceRejoin,
		"power cut":     func(f *fixture, _ *device) { f.restartServer(serverB, nil) },
		"disk loss":     func(f *fixture, _ *device) { f.restartServer(serverB, (*Server).WipeData) },
	}
	for name, decision := range map[string]moderation{"end of the call": callEnd, "removal of the user": newRemoval(""), "removal of the device": newRemoval("a")} {
		for faultName, applyFault := range faults {
			t.Run(name+", "+faultName, func(t *testing.T) {
				simulateRoom(t, 3, func(f *fixture) {
					a := f.join(serverB, "a")
					time.Sleep(time.Second)
					f.cutServer(serverA)
					decision.decide(f)
					f.forceRejoin(a)
					time.Sleep(time.Second)
					applyFault(f, a)
					time.Sleep(10 * time.Second)
					f.Network.HealAll()
					f.waitUntil(10*time.Second, a.verifyRemoved(decision.expected, client.Denial{}))
					f.requireThroughout(5*time.Second, f.verifyCall(f.join(serverB, "a")))
				})
			})
		}
	}
}

// The moderator's server has the leave, so its event names no membership.
func TestCallEndThatArrivesAfterARejoinEndsItWithoutNamingIt(t *testing.T) {
	simulateRoom(t, 2, func(f *fixture) {
		a := f.join(serverB, "a")
		a.disconnect()
		time.Sleep(limits.LeaseDelay + time.Second)
		f.cutServer(serverA)
		f.endCall()
		f.Network.Heal(a.hostName, f.Servers[serverB].Name)
		f.waitUntil(10*time.Second, f.verifyCall(a))
		f.Network.HealAll()
		f.waitUntil(10*time.Second, a.verifyRemoved(callEnd.expected, client.Denial{}))
	})
}

func TestDelayedFirstJoinUndoesNoLaterDecision(t *testing.T) {
	kick := moderation{func(f *fixture) {
		_, err := f.newRoomClient(serverA, creatorName).KickUser(f.Context(), &pb.KickUserRequest{RoomId: f.roomID, UserId: f.formatUserID(serverB, "a")})
		f.requireNoError(err)
	}, pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_ROOM}
	orders := map[string]func(f *fixture, decide func(*fixture)){
		"the decision arrives first": func(f *fixture, decide func(*fixture)) { decide(f) },
		"a restart follows the decision": func(f *fixture, decide func(*fixture)) {
			decide(f)
			time.Sleep(time.Second)
			f.restartServer(serverB, nil)
		},
		"the server is down during the decision": func(f *fixture, decide func(*fixture)) {
			f.restartServer(serverB, func(*Server) error { decide(f); time.Sleep(time.Second); return nil })
		},
		"the join arrives first": func(f *fixture, decide func(*fixture)) {
			f.cutServer(serverA)
			decide(f)
			f.Network.Heal("a", f.Servers[serverB].Name)
		},
	}
	for name, decision := range map[string]moderation{"end of the call": callEnd, "removal of the user": newRemoval(""), "kick": kick} {
		for orderName, deliver := range orders {
			t.Run(name+", "+orderName, func(t *testing.T) {
				simulateRoom(t, 2, func(f *fixture) {
					f.startDevice(deviceOptions{server: serverB, id: "phone", user: "a"}).waitJoined()
					f.Network.Cut("a", f.Servers[serverB].Name)
					delayed := f.startDevice(deviceOptions{server: serverB, id: "a"})
					time.Sleep(2 * time.Second)
					deliver(f, decision.decide)
					time.Sleep(6 * time.Second)
					f.Network.HealAll()
					var denial client.Denial
					if decision.expected == kick.expected {
						denial = client.Denial{Cause: pb.DenialCause_DENIAL_CAUSE_KICKED, ModeratorID: f.formatUserID(serverA, creatorName)}
					}
					f.waitUntil(15*time.Second, delayed.verifyRemoved(decision.expected, denial))
					f.requireThroughout(5*time.Second, f.verifyCall(f.join(serverB, "a")))
				})
			})
		}
	}
}

func TestJoinRightAfterTheEndOfTheCallStays(t *testing.T) {
	for server := range 2 {
		t.Run(fmt.Sprint("server ", server), func(t *testing.T) {
			simulateRoom(t, 2, func(f *fixture) {
				f.join(serverB, "b")
				f.endCall()
				a := f.join(server, "a")
				time.Sleep(time.Second)
				f.requireThroughout(5*time.Second, f.verifyCall(a))
			})
		})
	}
}

func TestDelayedJoinReplacesNoNewerMembershipThatHasNotResumed(t *testing.T) {
	for name, changeDisk := range map[string]func(*Server) error{"power cut": nil, "disk loss": (*Server).WipeData} {
		t.Run(name, func(t *testing.T) {
			simulateRoom(t, 2, func(f *fixture) {
				f.Network.Cut("a", f.Servers[serverB].Name)
				first := f.startDevice(deviceOptions{server: serverB, id: "a"})
				time.Sleep(time.Second)
				second := f.startSecondTab()
				time.Sleep(time.Second)
				second.disconnect()
				f.restartServer(serverB, changeDisk)
				f.Network.Heal(first.hostName, f.Servers[serverB].Name)
				time.Sleep(5 * time.Second)
				f.Network.HealAll()
				f.waitUntil(5*time.Second, first.verifyRemoved(pb.LeaveReason_LEAVE_REASON_REPLACED, client.Denial{}))
				f.waitUntil(5*time.Second, f.verifyCall(second))
				f.requireSameMembership(second)
			})
		})
	}
}

// R9: the Leave of the reload is lost, so the second tab replaces a live membership, which leaves no Expiry.
func TestRejoinOfAReloadFollowsOnlyAnEarlierJoinOfAnotherTab(t *testing.T) {
	for name, test := range map[string]struct{ isDelayed, isRestarted bool }{
		"delayed reload":               {isDelayed: true},
		"delayed reload and power cut": {isDelayed: true, isRestarted: true},
		"later reload":                 {},
		"later reload and power cut":   {isRestarted: true},
	} {
		t.Run(name, func(t *testing.T) {
			simulateRoom(t, 2, func(f *fixture) {
				newDatedJoin := func(keyNumber int, decidedAt time.Time) *pb.ClientMessage {
					message := f.newJoin(keyNumber)
					message.GetJoin().AgeMs, message.GetJoin().DecidedAtUs = uint32(time.Since(decidedAt).Milliseconds()+1), decidedAt.UnixMicro()
					return message
				}
				if refusal := f.connectRawDevice(serverB, "a").request(newDatedJoin(1, time.Now())); refusal != nil {
					f.Fatal(refusal)
				}
				time.Sleep(time.Second)
				reloadedAt := time.Now()
				time.Sleep(time.Second)
				f.startSecondTab().hangUp()
				if test.isRestarted {
					f.restartServer(serverB, nil)
				}
				time.Sleep(5 * time.Second)
				expectedCount := 2
				if !test.isDelayed {
					reloadedAt, expectedCount = time.Now(), 3
				}
				rejoin := newDatedJoin(2, reloadedAt)
				rejoin.GetJoin().IsRejoin, rejoin.GetJoin().PreviousPublicKey = true, newPublicKey(1)
				f.requireNoError(f.connectRawDevice(serverB, "a").send(rejoin))
				time.Sleep(3 * time.Second)
				if entryCounts, _ := f.countCallEvents(); entryCounts["a"] != expectedCount {
					f.Errorf("device a has %d entries, expected %d", entryCounts["a"], expectedCount)
				}
			})
		})
	}
}

// The device's wall clock steps back after the join, and forward during the reload's dial, which inflates age_ms.
func TestRejoinOfAReloadFollowsItsOwnMembershipDespiteClockSteps(t *testing.T) {
	simulateRoom(t, 2, func(f *fixture) {
		join := f.newJoin(1)
		join.GetJoin().AgeMs, join.GetJoin().DecidedAtUs = 1, time.Now().UnixMicro()
		page := f.connectRawDevice(serverB, "a")
		if refusal := page.request(join); refusal != nil {
			f.Fatal(refusal)
		}
		time.Sleep(time.Second)
		leave := f.newLeave(1)
		leave.GetLeave().MayRejoin = true
		f.requireNoError(page.send(leave))
		time.Sleep(time.Second)
		rejoin := f.newJoin(2)
		rejoin.GetJoin().IsRejoin, rejoin.GetJoin().PreviousPublicKey = true, newPublicKey(1)
		rejoin.GetJoin().AgeMs, rejoin.GetJoin().MinAgeMs, rejoin.GetJoin().DecidedAtUs = 60_000, 1, time.Now().Add(-time.Minute).UnixMicro()
		f.requireNoError(f.connectRawDevice(serverB, "a").send(rejoin))
		time.Sleep(3 * time.Second)
		if entryCounts, _ := f.countCallEvents(); entryCounts["a"] != 2 {
			f.Errorf("device a has %d entries, expected 2", entryCounts["a"])
		}
	})
}
