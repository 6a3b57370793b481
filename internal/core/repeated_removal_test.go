package core

import (
	"context"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// The call ends 14 s before the join arrives, and that end is repeated 3 s before.
func TestRepeatedCallEndHasTheDateOfItsOriginal(t *testing.T) {
	for age, expected := range map[time.Duration]pb.LeaveReason{8 * time.Second: pb.LeaveReason_LEAVE_REASON_UNSPECIFIED, 16 * time.Second: pb.LeaveReason_LEAVE_REASON_CALL_ENDED} {
		runFederation(t, abc, func(f *testFederation) {
			roomID := f.createPromotionRoom()
			f.forkPromotion(roomID, func(a *testServer) {
				must(a.engine.RemoveFromCall(context.Background(), roomID, "@moderator:a", "", ""))
			})
			time.Sleep(10 * time.Second)
			f.connectAllExcept("")
			time.Sleep(3 * time.Second)
			for _, name := range abc[:2] {
				server := f.servers[name]
				delayed := &testDevice{server: server, userID: server.getUserID("u"), roomID: roomID, publicKey: make([]byte, 32), additions: make(map[string]int), ageMs: uint32(age.Milliseconds())}
				delayed.connect(false)
				time.Sleep(500 * time.Millisecond)
				if actual := delayed.getView().endReason; actual != expected {
					t.Errorf("server %s: a join of the age %v has the end reason %v, expected %v", name, age, actual, expected)
				}
			}
		})
	}
}

// startCallEndFork returns a room of version 2 in which a has ended the call. A merge with the isolated b undoes that.
func (f *testFederation) startCallEndFork() string {
	roomID := f.createPromotionRoom()
	f.forkPromotion(roomID, func(a *testServer) {
		must(a.engine.RemoveFromCall(f.t.Context(), roomID, "@moderator:a", "", ""))
	})
	return roomID
}

// P6: the lease fires while the state of c lacks the end of the earlier call.
func TestRepeatedCallEndForbidsNoRejoinAfterAnExpiryInTheFork(t *testing.T) {
	runFederation(t, abc, func(f *testFederation) {
		device := f.servers["c"].join("u", f.startCallEndFork())
		f.expectRejoinAfterRepetition(device)
	})
}

// expectRejoinAfterRepetition lets the lease of device fire after a merge without a, and rejoins once a is back.
func (f *testFederation) expectRejoinAfterRepetition(device *testDevice) {
	time.Sleep(time.Second)
	f.connectAllExcept("a")
	device.expireLease()
	f.connectAllExcept("")
	time.Sleep(10 * time.Second)
	if reason := device.rejoinAfterEnd().getView().endReason; reason != pb.LeaveReason_LEAVE_REASON_UNSPECIFIED {
		f.t.Errorf("the rejoin ended with %v, expected no end", reason)
	}
}

// P6: the lease fires while the state of c lacks the earlier removal.
func TestRepeatedRemovalForbidsNoRejoinAfterAnExpiryInTheFork(t *testing.T) {
	runFederation(t, abc, func(f *testFederation) {
		roomID := f.createPromotionRoom()
		f.servers["c"].join("u", roomID)
		time.Sleep(time.Second)
		f.forkPromotion(roomID, func(a *testServer) {
			must(a.engine.RemoveFromCall(f.t.Context(), roomID, "@moderator:a", "@u:c", ""))
		})
		f.expectRejoinAfterRepetition(f.servers["c"].join("u", roomID))
	})
}

// P6: the device joins on the other side of the cut, so its entry does not descend from the removal.
func TestRepeatedRemovalForbidsNoRejoinOfAMembershipThatItSpared(t *testing.T) {
	runFederation(t, abc, func(f *testFederation) {
		b, roomID := f.servers["b"], f.createPromotionRoom()
		b.join("guest", roomID)
		time.Sleep(time.Second)
		f.forkPromotion(roomID, func(a *testServer) {
			must(a.engine.RemoveFromCall(f.t.Context(), roomID, "@moderator:a", "@guest:b", ""))
		})
		f.expectRejoinAfterRepetition(b.join("guest", roomID))
	})
}

// The entry of the first rejoin descends from the undone end of the call, which names no membership of the device.
func TestSeriesOfRejoinsUndoesNoRepeatedCallEnd(t *testing.T) {
	runFederation(t, abc, func(f *testFederation) {
		roomID := f.createPromotionRoom()
		device := f.servers["b"].join("guest", roomID)
		device.expireLease()
		f.forkPromotion(roomID, func(a *testServer) {
			must(a.engine.RemoveFromCall(f.t.Context(), roomID, "@moderator:a", "", ""))
		})
		f.connectAllExcept("a")
		time.Sleep(10 * time.Second)
		device = device.rejoinAfterEnd()
		device.expireLease()
		f.connectAllExcept("")
		time.Sleep(10 * time.Second)
		if reason := device.rejoinAfterEnd().getView().endReason; reason != pb.LeaveReason_LEAVE_REASON_CALL_ENDED {
			f.t.Errorf("the rejoin has the end reason %v, expected LEAVE_REASON_CALL_ENDED", reason)
		}
	})
}

func (d *testDevice) expireLease() {
	d.stopKeepAlives()
	time.Sleep(limits.LeaseDelay + 2*limits.ResumeGrace)
	if reason := d.getView().endReason; reason != pb.LeaveReason_LEAVE_REASON_LEASE_EXPIRED {
		d.server.federation.t.Fatalf("the membership ended with %v, expected LEAVE_REASON_LEASE_EXPIRED", reason)
	}
}

// The repetition arrives before its original is attached. The call ended 15 s before the join arrives.
func TestRepetitionOfAnUnattachedCallEndRefusesNoLaterJoin(t *testing.T) {
	for ageMs, expected := range map[uint32]pb.LeaveReason{8000: pb.LeaveReason_LEAVE_REASON_UNSPECIFIED, 17000: pb.LeaveReason_LEAVE_REASON_CALL_ENDED} {
		runFederation(t, abc, func(f *testFederation) {
			b, roomID := f.servers["b"], f.startCallEndFork()
			time.Sleep(10 * time.Second)
			release := b.suspendGraph(roomID)
			f.connectAllExcept("")
			time.Sleep(3 * time.Second)
			release()
			delayed := &testDevice{server: b, userID: "@u:b", roomID: roomID, publicKey: make([]byte, 32), additions: make(map[string]int), ageMs: ageMs}
			delayed.connect(false)
			time.Sleep(10 * time.Second)
			if actual := delayed.getView().endReason; actual != expected {
				f.t.Errorf("a join of the age %d ms has the end reason %v, expected %v", ageMs, actual, expected)
			}
		})
	}
}
