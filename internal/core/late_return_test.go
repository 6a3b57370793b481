package core

import (
	"context"
	"fmt"
	"testing"
	"time"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
	"github.com/rollcall/rollcall/test/slow"
)

// To b, which was down while c entered, c is a non-member server until the parent of its join has come from c itself.
func TestReturningServerAcceptsANewcomerWithManyEvents(t *testing.T) {
	slow.SkipIfShort(t)
	for _, runCount := range []int{1, 1, 1, 8} {
		runFederation(t, abc, func(f *testFederation) {
			roomID, a, b, c := f.shareRoom("a", "b"), f.servers["a"], f.servers["b"], f.servers["c"]
			b.crash()
			must(a.engine.SetRoomName(context.Background(), roomID, "@owner:a", "town hall"))
			for index := range 2400 {
				if index%(2400/runCount) == 0 {
					c.restart()
					time.Sleep(3 * time.Second)
				}
				must(0, c.joinRoom(fmt.Sprintf("%0100d", index), roomID))
			}
			c.join("u", roomID)
			time.Sleep(time.Second)
			a.crash()
			b.start()
			time.Sleep(10 * time.Second)
			f.expectRoster(roomID, abc[1:], "@u:c")
		})
	}
}

func TestRecoveredServerFetchesMoreStreamsThanOneSummaryOffers(t *testing.T) {
	runFederation(t, abc, func(f *testFederation) {
		roomID, a, c := f.shareRoom("b", "a", "c"), f.servers["a"], f.servers["c"]
		for range 300 {
			leave := &pb.CallLeave{DeviceId: "phone", PublicKey: make([]byte, 32), Reason: pb.LeaveReason_LEAVE_REASON_ACCESS_REVOKED}
			must(0, f.injectEvents("c", "b", roomID, c.newForger(roomID).signEvent(&pb.Event{Sender: "@u:c", Content: &pb.Event_CallLeave{CallLeave: leave}}, c.listHeads(roomID)...)))
		}
		c.crash()
		time.Sleep(10 * time.Second)
		a.restartWithEmptyDisk()
		time.Sleep(10 * time.Second)
		f.expectSameEventCount(roomID)
	})
}

func TestServersAgreeOnTheMembersOfARevokedServerAfterARestart(t *testing.T) {
	runFederation(t, abm, func(f *testFederation) {
		roomID, devices := f.startCall(abm)
		f.revokeServer("m")
		f.servers["b"].restart()
		devices[1].connect(true)
		time.Sleep(5 * time.Second)
		f.expectRoster(roomID, abm[:2], "@u:a", "@u:b")
	})
}

func TestServersAgreeOnADeadOriginWhoseHistoryNobodyHas(t *testing.T) {
	runFederation(t, abc, func(f *testFederation) {
		a := f.servers["a"]
		roomID := a.createRoom()
		a.addDepartedUsers(roomID, 50)
		a.join("u", roomID)
		link := f.getLink("b", "a")
		link.configure(func() {
			link.isDropped = func(message *pb.ReplicationMessage) bool { return message.GetHistoryRequest() != nil }
		})
		f.servers["b"].join("u", roomID)
		time.Sleep(time.Second)
		f.expectRoster(roomID, abc[:2], "@u:a", "@u:b")
		a.crash()
		f.servers["c"].join("u", roomID)
		time.Sleep(10 * time.Second)
		f.expectRoster(roomID, abc[1:], "@u:b", "@u:c")
	})
}
