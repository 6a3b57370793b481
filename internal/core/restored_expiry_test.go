package core

import (
	"slices"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/core/requests"
	"github.com/rollcall/rollcall/internal/core/rooms"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/wire"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// expireDuringRestore wipes the server of d, and lets its lease fire. The events that isDelayed selects are attached only after release.
func (d *testDevice) expireDuringRestore(hasJoinRecord bool, isDelayed func(*pb.Event) bool) (release func()) {
	s := d.server
	time.Sleep(time.Second)
	var attached, delayed []*event.Event
	for _, stored := range s.listHistory(d.roomID) {
		if isDelayed(stored.Body) {
			delayed = append(delayed, stored)
		} else {
			attached = append(attached, stored)
		}
	}
	record := &pb.LogRecord{Events: listSigned(attached)}
	if hasJoinRecord {
		record.Joins = append(record.Joins, inspectRoom(s, d.roomID, func(*rooms.Room) *pb.JoinRecord {
			return rooms.CallHost{Table: s.engine.rooms}.FindJoinRecord(event.ComputeMembershipID(d.roomID, d.userID, "phone", d.publicKey))
		}))
	}

	s.restartWithEmptyDisk()
	must(0, s.engine.Replay(wire.Encode(record)))
	release = s.suspendGraph(d.roomID)
	must(0, s.engine.Replay(wire.Encode(&pb.LogRecord{Events: listSigned(delayed)})))
	time.Sleep(limits.GracePeriod + time.Second)
	return release
}

func (d *testDevice) verifyRejoinAfterSlowRestore(hasJoinRecord bool, isDelayed func(*pb.Event) bool) {
	d.expireDuringRestore(hasJoinRecord, isDelayed)()
	d.verifyRejoinAfterExpiry()
}

func isCallRemoval(body *pb.Event) bool { return body.GetCallRemoval() != nil }

func (d *testDevice) verifyRejoinAfterExpiry() {
	s, f := d.server, d.server.federation
	d.connect(true)
	time.Sleep(time.Second)
	if reason := d.getView().endReason; reason != pb.LeaveReason_LEAVE_REASON_LEASE_EXPIRED {
		f.t.Errorf("the membership ended with %v, expected LEAVE_REASON_LEASE_EXPIRED", reason)
	}
	d.rejoinAfterEnd()
	time.Sleep(time.Second)
	f.expectRoster(d.roomID, []string{s.name}, d.userID)
}

// P6: the user has joined the room, left it and joined again. The lease fires while the restored graph has only some of those events.
func TestDeviceRejoinsAfterAnExpiryThatPrecedesItsRestoredRoomJoin(t *testing.T) {
	t.Run("with a join record", func(t *testing.T) { verifyRejoinBeforeRestoredRoomJoin(t, true) })
	t.Run("without a join record", func(t *testing.T) { verifyRejoinBeforeRestoredRoomJoin(t, false) })
}

func verifyRejoinBeforeRestoredRoomJoin(t *testing.T, hasJoinRecord bool) {
	for attachedCount, name := range []string{"no member event", "the first join", "the first join and the leave"} {
		t.Run(name, func(t *testing.T) {
			runFederation(t, abc[:1], func(f *testFederation) {
				a := f.servers["a"]
				roomID := a.createRoom()
				must(0, a.joinRoom("u", roomID))
				a.leaveRoom("u", roomID)
				device := a.join("u", roomID)
				memberEventCount := 0
				device.verifyRejoinAfterSlowRestore(hasJoinRecord, func(body *pb.Event) bool {
					if body.GetMember().GetUserId() != device.userID {
						return false
					}
					memberEventCount++
					return memberEventCount > attachedCount
				})
			})
		})
	}
}

// P6: the end of an earlier call precedes the membership.
func TestDeviceRejoinsAfterAnExpiryThatPrecedesTheRestoredEndOfAnEarlierCall(t *testing.T) {
	for _, hasJoinRecord := range []bool{true, false} {
		runFederation(t, abc[:1], func(f *testFederation) {
			f.joinAfterCallEnd().verifyRejoinAfterSlowRestore(hasJoinRecord, isCallRemoval)
		})
	}
}

func (f *testFederation) joinAfterCallEnd() *testDevice {
	roomID, _ := f.startCall(abc[:1])
	must(f.servers["a"].engine.RemoveFromCall(f.t.Context(), roomID, "@owner:a", "", ""))
	time.Sleep(2 * time.Second)
	return f.servers["a"].join("u", roomID)
}

func TestFinalizedExpirySurvivesARestart(t *testing.T) {
	runFederation(t, abc[:1], func(f *testFederation) {
		device := f.joinAfterCallEnd()
		device.expireDuringRestore(false, isCallRemoval)()
		device.server.restart()
		time.Sleep(5 * time.Second)
		device.verifyRejoinAfterExpiry()
	})
}

// The second end arrives after the lease has fired, while the first is still unattached. It names no membership.
func TestProvisionalExpiryUndoesNoLaterCallEnd(t *testing.T) {
	runFederation(t, abc[:2], func(f *testFederation) {
		a, b := f.servers["a"], f.servers["b"]
		roomID, _ := f.startCall(abc[:2])
		must(a.engine.SetPowerLevel(f.t.Context(), roomID, "@owner:a", "@u:b", 50))
		must(a.engine.RemoveFromCall(f.t.Context(), roomID, "@owner:a", "", ""))
		time.Sleep(2 * time.Second)
		f.muteServer("b")
		device := a.join("u", roomID)
		release := device.expireDuringRestore(false, isCallRemoval)
		end := &pb.Event{Sender: "@u:b", Content: &pb.Event_CallRemoval{CallRemoval: &pb.CallRemoval{}}}
		must(0, f.injectEvents("b", "a", roomID, b.newForger(roomID).signEvent(end, b.listHeads(roomID)...)))
		release()
		device.connect(true)
		time.Sleep(5 * time.Second)
		if reason := device.getView().endReason; reason != pb.LeaveReason_LEAVE_REASON_CALL_ENDED {
			t.Errorf("the membership ended with %v, expected LEAVE_REASON_CALL_ENDED", reason)
		}
	})
}

// P6: the user's removal from the call precedes the membership. Without its sender's promotion, it does not apply while it waits.
func TestDeviceRejoinsAfterAnExpiryThatPrecedesItsRestoredEarlierRemoval(t *testing.T) {
	verifyRejoinAfterEarlierRemoval(t, true)
	verifyRejoinAfterEarlierRemoval(t, false)
}

func verifyRejoinAfterEarlierRemoval(t *testing.T, hasJoinRecord bool) {
	runFederation(t, abc[:1], func(f *testFederation) {
		a := f.servers["a"]
		roomID, _ := f.startCall(abc[:1])
		must(0, a.joinRoom("moderator", roomID))
		must(a.engine.SetPowerLevel(f.t.Context(), roomID, "@owner:a", "@moderator:a", 50))
		must(a.engine.RemoveFromCall(f.t.Context(), roomID, "@moderator:a", "@u:a", ""))
		time.Sleep(2 * time.Second)
		a.join("u", roomID).verifyRejoinAfterSlowRestore(hasJoinRecord, func(body *pb.Event) bool {
			return isCallRemoval(body) || body.Intent == pb.Intent_INTENT_PROMOTE
		})
	})
}

// The Expiry names no join of the room, because that was not yet attached.
func TestRejoinAfterASlowRestoreUndoesNoKickThatAnInviteReplaced(t *testing.T) {
	runFederation(t, abc[:1], func(f *testFederation) {
		a := f.servers["a"]
		roomID, _ := f.startCall(abc[:1])
		device := a.join("u", roomID)
		device.expireDuringRestore(true, func(body *pb.Event) bool { return body.GetMember().GetUserId() == device.userID })()
		a.applyMemberAction("owner", roomID, device.userID, requests.ActionLeave)
		a.applyMemberAction("owner", roomID, device.userID, requests.ActionInvite)
		if reason := device.rejoinAfterEnd().getView().endReason; reason != pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_ROOM {
			f.t.Errorf("the rejoin has the end reason %v, expected LEAVE_REASON_REMOVED_FROM_ROOM", reason)
		}
		f.expectRoster(roomID, abc[:1])
	})
}

func TestDeviceRejoinsDespiteAnEarlierCallEndThatArrivesAfterItsExpiry(t *testing.T) {
	runFederation(t, abc[:1], func(f *testFederation) {
		a, device := f.servers["a"], f.joinAfterCallEnd()
		time.Sleep(time.Second)
		history := a.listHistory(device.roomID)
		early := slices.DeleteFunc(slices.Clone(history), func(stored *event.Event) bool { return isCallRemoval(stored.Body) })
		a.restartWithEmptyDisk()
		must(0, a.engine.Replay(wire.Encode(&pb.LogRecord{Events: listSigned(early)})))
		time.Sleep(limits.GracePeriod + time.Second)
		a.replayLate(wire.Encode(&pb.LogRecord{Events: listSigned(history)}))
		device.verifyRejoinAfterExpiry()
	})
}

// The user's return to the room is no request to join the call.
func TestRejoinAfterASlowRestoreUndoesNoKickThatAJoinReplaced(t *testing.T) {
	runFederation(t, abc[:1], func(f *testFederation) {
		a := f.servers["a"]
		roomID, _ := f.startCall(abc[:1])
		device := a.join("u", roomID)
		device.expireDuringRestore(true, func(body *pb.Event) bool { return body.GetMember().GetUserId() == device.userID })()
		a.applyMemberAction("owner", roomID, device.userID, requests.ActionLeave)
		must(0, a.joinRoom("u", roomID))
		if reason := device.rejoinAfterEnd().getView().endReason; reason != pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_ROOM {
			f.t.Errorf("the rejoin has the end reason %v, expected LEAVE_REASON_REMOVED_FROM_ROOM", reason)
		}
	})
}

// The kick ends a live membership, which leaves no Expiry. A page that reloads then rejoins without a resume.
func TestRejoinWithoutAnExpiryAcceptsNoInviteAfterAKick(t *testing.T) {
	runFederation(t, abc[:1], func(f *testFederation) {
		a := f.servers["a"]
		device := a.join("u", a.createRoom())
		time.Sleep(time.Second)
		a.applyMemberAction("owner", device.roomID, device.userID, requests.ActionLeave)
		a.applyMemberAction("owner", device.roomID, device.userID, requests.ActionInvite)
		device.rejoinAfterEnd()
		time.Sleep(time.Second)
		f.expectRoster(device.roomID, abc[:1])
		a.expectMembership(device.roomID, device.userID, pb.RoomMembership_ROOM_MEMBERSHIP_INVITE)
	})
}

// The Expiry is lost with the disk of b, and a returns the leave.
func TestRejoinAfterALostExpiryIsOrderedByItsLeave(t *testing.T) {
	for _, expected := range []pb.LeaveReason{pb.LeaveReason_LEAVE_REASON_UNSPECIFIED, pb.LeaveReason_LEAVE_REASON_CALL_ENDED} {
		runFederation(t, abc[:2], func(f *testFederation) {
			a, b := f.servers["a"], f.servers["b"]
			roomID := f.joinAfterCallEnd().roomID
			device := b.join("u", roomID)
			time.Sleep(time.Second)
			device.expireLease()
			if expected == pb.LeaveReason_LEAVE_REASON_CALL_ENDED {
				must(a.engine.RemoveFromCall(f.t.Context(), roomID, "@owner:a", "", ""))
			}
			b.restartWithEmptyDisk()
			time.Sleep(10 * time.Second)
			device = device.rejoinAfterEnd()
			time.Sleep(time.Second)
			if actual := device.getView().endReason; actual != expected {
				t.Errorf("the rejoin has the end reason %v, expected %v", actual, expected)
			}
			if expected == pb.LeaveReason_LEAVE_REASON_UNSPECIFIED {
				f.expectRoster(roomID, abc[:2], "@u:a", "@u:b")
			}
		})
	}
}
