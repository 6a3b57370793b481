package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
	"github.com/rollcall/rollcall/test/slow"
)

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
