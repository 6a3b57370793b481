package core

import (
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/core/requests"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// runLaterDecisions runs scenario for each decision about @u:b in a room of a. scenario calls decide, and returns the device's rejoin.
func runLaterDecisions(t *testing.T, scenario func(b *testServer, roomID string, decide func()) *testDevice) {
	for _, expected := range []pb.LeaveReason{pb.LeaveReason_LEAVE_REASON_UNSPECIFIED, pb.LeaveReason_LEAVE_REASON_CALL_ENDED, pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_ROOM} {
		t.Run(expected.String(), func(t *testing.T) {
			runFederation(t, abc[:2], func(f *testFederation) {
				a, b := f.servers["a"], f.servers["b"]
				roomID := f.joinAfterCallEnd().roomID
				must(0, b.joinRoom("other", roomID))
				rejoined := scenario(b, roomID, func() {
					time.Sleep(2 * time.Second)
					if expected == pb.LeaveReason_LEAVE_REASON_CALL_ENDED {
						must(a.engine.RemoveFromCall(f.t.Context(), roomID, "@owner:a", "", ""))
					}
					if expected == pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_ROOM {
						a.applyMemberAction("owner", roomID, "@u:b", requests.ActionLeave)
						time.Sleep(time.Second)
						must(0, b.joinRoom("u", roomID))
					}
					time.Sleep(time.Second)
				})
				time.Sleep(10 * time.Second)
				if actual := rejoined.getView().endReason; actual != expected {
					f.t.Errorf("the rejoin has the end reason %v, expected %v", actual, expected)
				}
				if expected == pb.LeaveReason_LEAVE_REASON_UNSPECIFIED {
					f.expectRoster(roomID, abc[:2], "@u:a", "@u:b")
				}
			})
		})
	}
}

// prepareRollback returns a function that restarts s with its present disk.
func (s *testServer) prepareRollback() (rollBack func()) {
	time.Sleep(time.Second)
	backup := s.copyDisk()
	return func() {
		s.crash()
		s.disk = backup
		s.start()
	}
}

func TestOlderExpiryDoesNotHideARestoredOne(t *testing.T) {
	runLaterDecisions(t, func(b *testServer, roomID string, decide func()) *testDevice {
		device := b.join("u", roomID)
		time.Sleep(time.Second)
		device.expireLease()
		rollBack := b.prepareRollback()
		device = device.rejoinAfterEnd()
		time.Sleep(time.Second)
		device.expireLease()
		decide()
		rollBack()
		b.isolate()
		time.Sleep(30 * time.Second)
		b.federation.connect("a", "b")
		time.Sleep(10 * time.Second)
		return device.rejoinAfterEnd()
	})
}

func TestReloadAfterALostExpiryIsOrderedByItsLeave(t *testing.T) {
	runLaterDecisions(t, func(b *testServer, roomID string, decide func()) *testDevice {
		device := b.join("u", roomID)
		time.Sleep(time.Second)
		device.send(&pb.ClientMessage{RequestId: 2, Body: &pb.ClientMessage_Leave{Leave: &pb.Leave{RoomId: roomID, PublicKey: device.publicKey, MayRejoin: true}}})
		decide()
		b.restartWithEmptyDisk()
		time.Sleep(10 * time.Second)
		return device.rejoinAfterEnd()
	})
}

func TestDecisionThatAPeerReturnsLateEndsARejoin(t *testing.T) {
	for _, hasEntry := range []bool{true, false} {
		runLaterDecisions(t, func(b *testServer, roomID string, decide func()) *testDevice {
			rollBack := b.prepareRollback()
			device := b.join("u", roomID)
			if time.Sleep(time.Second); hasEntry {
				rollBack = b.prepareRollback()
			}
			device.expireLease()
			decide()
			rollBack()
			b.isolate()
			time.Sleep(time.Minute)
			device = device.rejoinWithContext()
			time.Sleep(10 * time.Second)
			b.federation.expectRoster(roomID, []string{"b"}, "@u:b")
			b.federation.connect("a", "b")
			return device
		})
	}
}

// loseJoin returns a device of @u:b whose membership has no copy left.
func (s *testServer) loseJoin(roomID string) *testDevice {
	rollBack := s.prepareRollback()
	s.isolate()
	device := s.join("u", roomID)
	time.Sleep(5 * time.Second)
	rollBack()
	time.Sleep(10 * time.Second)
	return device
}

func TestRejoinOfALostMembershipIsOrderedByItsContext(t *testing.T) {
	runLaterDecisions(t, func(b *testServer, roomID string, decide func()) *testDevice {
		must(0, b.joinRoom("u", roomID))
		device := b.loseJoin(roomID)
		decide()
		return device.rejoinWithContext()
	})
}

// P6: only a leave of the room that follows the lost join forbids its rejoin.
func TestEarlierLeaveForbidsNoRejoinOfALostMembership(t *testing.T) {
	for _, test := range []struct{ isInvited, hasLaterLeave bool }{{false, false}, {true, false}, {false, true}, {true, true}} {
		runFederation(t, abc[:2], func(f *testFederation) {
			a, b := f.servers["a"], f.servers["b"]
			roomID := a.createRoom()
			must(0, b.joinRoom("other", roomID))
			joinAndLeave := func() {
				must(0, b.joinRoom("u", roomID))
				b.leaveRoom("u", roomID)
				if time.Sleep(time.Second); test.isInvited {
					a.applyMemberAction("owner", roomID, "@u:b", requests.ActionInvite)
				}
				time.Sleep(time.Second)
			}
			joinAndLeave()
			device := b.loseJoin(roomID)
			expected := []string{"@u:b"}
			if test.hasLaterLeave {
				joinAndLeave()
				expected = nil
			}
			device.rejoinWithContext()
			time.Sleep(5 * time.Second)
			f.expectRoster(roomID, abc[:2], expected...)
		})
	}
}
