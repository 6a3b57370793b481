package edge

import (
	"errors"
	"slices"
	"testing"
	"time"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func (d *testDevice) newAttachment(requestID uint32) *pb.SessionOutput {
	return &pb.SessionOutput{Session: d.session.number, Body: &pb.SessionOutput_Attachment{Attachment: &pb.Attachment{RoomId: testRoomID, MembershipId: d.id[:], RequestId: requestID}}}
}

func TestBatchOfAClosedLinkIsIgnored(t *testing.T) {
	runCall(t, 0, func(c *testCall) {
		d, a := c.addDevice("a"), c.servers["a"]
		a.link.Close(errors.New("deposed"))
		a.applyUpdate(&pb.RoomUpdate{Entries: []*pb.RoomEntry{c.newDevice("b", true).entry}})
		if view := d.waitForView(time.Second); len(view.members) != 1 {
			c.Errorf("the roster is %v, expected the device alone", view.listUsers())
		}
	})
}

func TestOriginThatANewCoreOmitsIsNotRenewed(t *testing.T) {
	runCall(t, 0, func(c *testCall) {
		d, remote, a := c.addDevice("a"), c.addDevice("b"), c.servers["a"]
		before := d.getView().confirmedAtByOrigin[2]
		a.link.Close(errors.New("deposed"))
		a.connectCore()
		a.applyBatch(&pb.CoreBatch{
			IsComplete: true, Rooms: []*pb.RoomUpdate{{RoomId: testRoomID, Entries: []*pb.RoomEntry{d.entry, remote.entry}}},
			Renewals: []*pb.ServerRenewal{{ServerName: "b", ConfirmedAtUs: int64(c.clock.Now())}},
		})
		time.Sleep(time.Second)
		d.sendKeepAlive()
		if confirmedAt := d.waitForView(time.Second).confirmedAtByOrigin[2]; confirmedAt != before {
			c.Errorf("the confirmation is %d, expected it to stay at %d", confirmedAt, before)
		}
	})
}

func TestUnloadedRoomClosesItsConnectionsAndConfirmsNoKey(t *testing.T) {
	runCall(t, 0, func(c *testCall) {
		d, sender := c.addDevice("a"), c.addDevice("b")
		d.server.applyUpdate(&pb.RoomUpdate{IsUnloaded: true})
		if cause := d.getView().closeCause; !errors.Is(cause, errRoomUnloaded) {
			c.Errorf("the close is %v, expected %v", cause, errRoomUnloaded)
		}
		sender.sendBundle(1, 1, d)
		if reports := sender.waitForView(time.Second).reports; len(reports) != 1 || !slices.Equal(reports[0].UnconfirmedMembers, sender.listHandles(d)) {
			c.Errorf("reports = %v, expected one that leaves the recipient unconfirmed", reports)
		}
	})
}

func TestOnlyTheLastJoinIsAttachedAndARepeatedOneGetsASnapshot(t *testing.T) {
	runCall(t, 0, func(c *testCall) {
		d := c.addDevice("a")
		for _, requestID := range []uint32{2, 3} {
			d.send(&pb.ClientMessage{RequestId: requestID, Body: &pb.ClientMessage_Join{Join: d.newJoin(true)}})
		}
		d.server.applyBatch(&pb.CoreBatch{Outputs: []*pb.SessionOutput{{Session: d.session.number, Body: &pb.SessionOutput_Detachment{Detachment: &pb.Detachment{}}}}})
		for index, requestID := range []uint32{2, 3} {
			d.server.applyBatch(&pb.CoreBatch{Outputs: []*pb.SessionOutput{d.newAttachment(requestID)}})
			if view := d.waitForView(time.Second); view.snapshotCount != 1+index || view.resumeCount != 0 {
				c.Errorf("attachment %d: %d snapshots and %d differences, expected %d and 0", requestID, view.snapshotCount, view.resumeCount, 1+index)
			}
		}
	})
}

func TestNewCoreWithTheSameEntriesKeepsTheMembers(t *testing.T) {
	runCall(t, 0, func(c *testCall) {
		d, a := c.addDevice("a"), c.servers["a"]
		c.addDevice("b")
		a.link.Close(errors.New("deposed"))
		a.connectCore()
		a.applyBatch(&pb.CoreBatch{IsComplete: true, Rooms: []*pb.RoomUpdate{{RoomId: testRoomID, HasSameEntries: true}}})
		c.addDevice("b")
		if view := d.waitForView(time.Second); view.snapshotCount != 1 || len(view.members) != 3 {
			c.Errorf("the roster is %v after %d snapshots, expected 3 members after 1", view.listUsers(), view.snapshotCount)
		}
	})
}
