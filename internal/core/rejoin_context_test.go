package core

import (
	"crypto/rand"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/core/requests"
	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// rejoinWithContext is rejoinAfterEnd for a device that returns its rejoin context. Its age starts again, as after a reload.
func (d *testDevice) rejoinWithContext() *testDevice {
	d.stopKeepAlives()
	next := &testDevice{server: d.server, userID: d.userID, roomID: d.roomID, publicKey: make([]byte, 32), additions: make(map[string]int), ageMs: 1}
	rand.Read(next.publicKey)
	next.previousPublicKey, next.rejoinContext = d.publicKey, d.newJoin(false).GetJoin().RejoinContext
	next.connect(false)
	return next
}

func TestEarlierKickForbidsNoRejoinOfALostMembership(t *testing.T) {
	runFederation(t, abc[:2], func(f *testFederation) {
		a, b := f.servers["a"], f.servers["b"]
		roomID := a.createRoom()
		must(0, b.joinRoom("other", roomID))
		must(0, b.joinRoom("u", roomID))
		time.Sleep(time.Second)
		a.applyMemberAction("owner", roomID, "@u:b", requests.ActionLeave)
		device := b.loseJoin(roomID)
		device.rejoinWithContext()
		time.Sleep(5 * time.Second)
		if len(b.listUsers(roomID)) == 0 {
			f.t.Error("the roster is empty after the rejoin, expected @u:b")
		}
	})
}

func TestReloadOfALostMembershipUndoesNoCallEnd(t *testing.T) {
	runFederation(t, abc[:2], func(f *testFederation) {
		a, b := f.servers["a"], f.servers["b"]
		roomID := a.createRoom()
		must(0, b.joinRoom("u", roomID))
		device := b.loseJoin(roomID)
		must(a.engine.RemoveFromCall(f.t.Context(), roomID, "@owner:a", "", ""))
		time.Sleep(5 * time.Second)
		device.rejoinWithContext()
		time.Sleep(5 * time.Second)
		if userIDs := b.listUsers(roomID); len(userIDs) > 0 {
			f.t.Errorf("the reload has rejoined the ended call: the roster is %v, expected none", userIDs)
		}
	})
}

// The restored disk has only the first end of the call, which the context does not list.
func TestRejoinWaitsForTheDecisionsOfItsContext(t *testing.T) {
	runFederation(t, abc[:2], func(f *testFederation) {
		a, b, roomID := f.servers["a"], f.servers["b"], f.shareRoom("a", "b")
		must(a.engine.RemoveFromCall(f.t.Context(), roomID, "@owner:a", "", ""))
		rollBack := b.prepareRollback()
		for range limits.MaxPrecedingDecisionCount {
			must(a.engine.RemoveFromCall(f.t.Context(), roomID, "@owner:a", "", ""))
		}
		time.Sleep(2 * time.Second)
		device := b.join("u", roomID)
		time.Sleep(time.Second)
		rollBack()
		b.isolate()
		time.Sleep(time.Minute)
		device = device.rejoinWithContext()
		if view := device.getView(); view.lastReply.GetError().GetCode() != pb.ErrorCode_ERROR_CODE_UNAVAILABLE {
			f.t.Fatalf("the rejoin has the reply %v and the end reason %v, expected UNAVAILABLE", view.lastReply, view.endReason)
		}
		f.connect("a", "b")
		time.Sleep(15 * time.Second)
		device.connect(false)
		time.Sleep(time.Second)
		f.expectRoster(roomID, abc[:2], "@u:b")
	})
}

// Without a record and a context the baseline is empty, so any removal refuses the rejoin.
func TestRejoinWithoutAnyBaseline(t *testing.T) {
	for step, expected := range map[string]pb.LeaveReason{
		"no removal": pb.LeaveReason_LEAVE_REASON_UNSPECIFIED, "earlier kick": pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_ROOM, "later end": pb.LeaveReason_LEAVE_REASON_CALL_ENDED,
	} {
		t.Run(step, func(t *testing.T) {
			runFederation(t, abc[:2], func(f *testFederation) {
				a, b, roomID := f.servers["a"], f.servers["b"], f.shareRoom("a", "b")
				must(0, b.joinRoom("other", roomID))
				if time.Sleep(time.Second); step == "earlier kick" {
					a.applyMemberAction("owner", roomID, "@u:b", requests.ActionLeave)
				}
				device := b.loseJoin(roomID)
				if step == "later end" {
					must(a.engine.RemoveFromCall(f.t.Context(), roomID, "@owner:a", "", ""))
				}
				time.Sleep(5 * time.Second)
				device.rejoinContext = nil
				device = device.rejoinWithContext()
				time.Sleep(5 * time.Second)
				if actual := device.getView().endReason; actual != expected || (len(b.listUsers(roomID)) == 1) != (step == "no removal") {
					f.t.Errorf("the rejoin has the end reason %v and the roster is %v, expected %v", actual, b.listUsers(roomID), expected)
				}
			})
		})
	}
}
