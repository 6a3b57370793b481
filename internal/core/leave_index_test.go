package core

import (
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/federation"
	"github.com/rollcall/rollcall/internal/stream"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// createLongLegacyHistory returns a room of version 2 in which a leave index of b needs over two steps.
func (f *testFederation) createLongLegacyHistory() (roomID string) {
	f.roomSupports.Store("b", federation.SupportNone)
	b, roomID := f.servers["b"], f.shareRoom("a", "b")
	for range leaveScanStepCount + 1 {
		device := b.join("filler", roomID)
		time.Sleep(50 * time.Millisecond)
		device.leave()
	}
	return roomID
}

func TestDeviceRemovalsShareOneScan(t *testing.T) {
	runFederation(t, abc[:2], func(f *testFederation) {
		a, b, roomID := f.servers["a"], f.servers["b"], f.createLongLegacyHistory()
		first, second := b.join("idp=3a1", roomID), b.join("v", roomID) // The first is the escaped form of "idp:1".
		first.expireLease()
		second.expireLease()
		must(a.engine.RemoveFromCall(f.t.Context(), roomID, "@owner:a", "@idp:1:b", "phone"))
		inspectRoom(a, roomID, func(r *room) bool { // A second scan would now find nothing.
			for _, position := range r.FindOrigin("b").Streams {
				if position.Stream.Class == event.ClassCall {
					a.engine.getWrites().DeleteEventRange(r.hash, position.Stream, stream.Range{First: 1, Last: position.Highest})
				}
			}
			return true
		})
		must(a.engine.RemoveFromCall(f.t.Context(), roomID, "@owner:a", "@v:b", "phone"))
		time.Sleep(time.Second)
		first.expectNamedRemoval(pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_CALL)
		second.expectNamedRemoval(pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_CALL)
	})
}

func TestLeaveIndexIsBuiltInStepsAndExpires(t *testing.T) {
	runFederation(t, abc[:2], func(f *testFederation) {
		a, b, roomID := f.servers["a"], f.servers["b"], f.createLongLegacyHistory()
		a.join("owner", roomID) // It keeps the room loaded.
		device := b.join("u", roomID)
		time.Sleep(time.Second)
		if inspectRoom(a, roomID, func(r *room) bool {
			_, isComplete := roomState{r}.ListEndedPrefixes("@u:b", "phone")
			return isComplete
		}) {
			f.t.Fatalf("one turn scanned over %d events", leaveScanStepCount)
		}
		device.expireLease() // Its leave is beyond the range of the scan.
		must(a.engine.RemoveFromCall(f.t.Context(), roomID, "@owner:a", "@u:b", "phone"))
		time.Sleep(2 * idleTimeout)
		device.expectNamedRemoval(pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_CALL)
		if indexCount := inspectRoom(a, roomID, func(r *room) int { return len(r.leaveIndexes) }); indexCount != 0 {
			f.t.Errorf("the room has %d leave indexes, expected 0", indexCount)
		}
	})
}
