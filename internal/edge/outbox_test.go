package edge

import (
	"errors"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// A new core sends no Detachment for a session that it has never attached.
func TestMemberThatANewCoreRemovesGetsNoFurtherRoster(t *testing.T) {
	runCall(t, 0, func(c *testCall) {
		banned, other, a := c.addDevice("a"), c.addDevice("a"), c.servers["a"]
		a.link.Close(errors.New("deposed"))
		a.connectCore()
		a.applyBatch(&pb.CoreBatch{IsComplete: true, Rooms: []*pb.RoomUpdate{{RoomId: testRoomID, Entries: []*pb.RoomEntry{other.entry}}}})
		joiner := c.addDevice("a")
		if view := banned.waitForView(time.Second); slices.Contains(view.listUsers(), joiner.entry.UserId) {
			c.Errorf("the removed device has the roster %v, expected none with a later joiner", view.listUsers())
		}
		request := &pb.ClientMessage{Body: &pb.ClientMessage_IdentityRequest{IdentityRequest: &pb.IdentityRequest{Members: other.listHandles(joiner)}}}
		if err := banned.trySend(request); !errors.Is(err, errNotInCall) {
			c.Errorf("the removed device's identity request returned %v, expected %v", err, errNotInCall)
		}
	})
}

func TestMemberThatReturnsToItsRosterGetsASnapshotAndNotItsOwnRemoval(t *testing.T) {
	runCall(t, 0, func(c *testCall) {
		d := c.addDevice("a")
		c.publish(&pb.RoomUpdate{Removals: []*pb.RoomRemoval{{MembershipId: d.id[:]}}})
		time.Sleep(time.Second)
		c.publish(&pb.RoomUpdate{Entries: []*pb.RoomEntry{d.entry}})
		if view := d.waitForView(time.Second); view.snapshotCount != 2 || len(view.members) != 1 {
			c.Errorf("the roster is %v after %d snapshots, expected the device after 2", view.listUsers(), view.snapshotCount)
		}
	})
}

// An SDK repeats its Join if a change of leader loses the Reply. Until the answer it drops keys, but counts them.
func TestKeyThatCrossesARepeatedJoinIsWrittenAgain(t *testing.T) {
	runCall(t, 0, func(c *testCall) {
		d, sender := c.addDevice("a"), c.addDevice("b")
		d.configure(func() { d.isMute = true })
		sender.sendBundle(1, 1, d)
		keyCount := d.waitForView(time.Second).keyCount
		d.configure(func() { d.keys = nil })
		d.send(&pb.ClientMessage{RequestId: 2, Body: &pb.ClientMessage_Join{Join: d.newJoin(true)}})
		d.send(newAcknowledgement(keyCount))
		if reports := sender.waitForView(time.Second).reports; len(reports) > 0 {
			c.Errorf("the sender has the reports %v, expected none for a dropped key", reports)
		}
		d.configure(func() { d.isMute = false })
		d.server.applyBatch(&pb.CoreBatch{Outputs: []*pb.SessionOutput{
			{Session: d.session.number, Body: &pb.SessionOutput_Detachment{Detachment: &pb.Detachment{}}},
			d.newAttachment(2),
		}})
		keys, reports := d.waitForView(time.Second).keys, sender.getView().reports
		if len(keys) != 1 || len(reports) != 1 || len(reports[0].UnconfirmedMembers) > 0 {
			c.Errorf("the keys are %v and the reports %v, expected one confirmed key", keys, reports)
		}
	})
}

// An attachment runs in the core's commit, which every call waits for.
func TestResumeCopiesUnacknowledgedKeysOnce(t *testing.T) {
	runCall(t, 0, func(c *testCall) {
		const writeCount = 4000
		d, sender := c.addDevice("a"), c.addDevice("a")
		d.configure(func() { d.isMute, d.isCountingOnly = true, true })
		for keyIndex := range uint64(writeCount) {
			sender.sendBundle(keyIndex, 0, d)
			time.Sleep(2 * minBatchDelay)
			d.sendKeepAlive()
		}
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		d.resume()
		runtime.ReadMemStats(&after)
		if size, maxSize := after.TotalAlloc-before.TotalAlloc, uint64(10*writeCount*limits.KeyRecordSize); size > maxSize {
			c.Errorf("the resume allocated %d bytes, expected at most %d", size, maxSize)
		}
		if keyCount := d.waitForView(time.Second).keyCount; keyCount != writeCount {
			c.Errorf("the new connection got %d keys, expected %d", keyCount, writeCount)
		}
	})
}

// Only a snapshot makes the device ask for the keys that the outbox has lost.
func TestResumeAfterItsOutboxWasDroppedGetsASnapshot(t *testing.T) {
	runCall(t, 0, func(c *testCall) {
		d, sender := c.addDevice("a"), c.addDevice("a")
		d.disconnect()
		time.Sleep(changeRetention + time.Second)
		sender.sendBundle(1, 0, d)
		d.connect(true)
		if view := d.waitForView(time.Second); view.snapshotCount != 2 || view.resumeCount != 0 {
			c.Errorf("%d snapshots and %d differences, expected 2 and 0", view.snapshotCount, view.resumeCount)
		}
	})
}
