package core

import (
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/wire"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// verifyRejoinAfterSlowRestore wipes the server of d. Its lease fires before a job has attached the events that isDelayed selects.
func (d *testDevice) verifyRejoinAfterSlowRestore(hasJoinRecord bool, isDelayed func(*pb.Event) bool) {
	s, f := d.server, d.server.federation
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
		record.Joins = append(record.Joins, inspectRoom(s, d.roomID, func(*room) *pb.JoinRecord {
			return callHost{s.engine}.FindJoinRecord(event.ComputeMembershipID(d.roomID, d.userID, "phone", d.publicKey))
		}))
	}

	s.restartWithEmptyDisk()
	must(0, s.engine.Replay(wire.Encode(record)))
	release := s.suspendGraph(d.roomID)
	must(0, s.engine.Replay(wire.Encode(&pb.LogRecord{Events: listSigned(delayed)})))
	time.Sleep(limits.GracePeriod + time.Second)
	release()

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
	for attachedCount, name := range []string{"no member event", "the first join", "the first join and the leave"} {
		t.Run(name, func(t *testing.T) {
			runFederation(t, abc[:1], func(f *testFederation) {
				a := f.servers["a"]
				roomID := a.createRoom()
				must(0, a.joinRoom("u", roomID))
				a.leaveRoom("u", roomID)
				device := a.join("u", roomID)
				memberEventCount := 0
				device.verifyRejoinAfterSlowRestore(true, func(body *pb.Event) bool {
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
	verifyRejoinAfterEarlierCall(t, true)
}

func verifyRejoinAfterEarlierCall(t *testing.T, hasJoinRecord bool) {
	runFederation(t, abc[:1], func(f *testFederation) {
		a := f.servers["a"]
		roomID, _ := f.startCall(abc[:1])
		must(a.engine.RemoveFromCall(f.t.Context(), roomID, "@owner:a", "", ""))
		time.Sleep(2 * time.Second)
		a.join("u", roomID).verifyRejoinAfterSlowRestore(hasJoinRecord, func(body *pb.Event) bool { return body.GetCallRemoval() != nil })
	})
}
