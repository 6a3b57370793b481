package edge

import (
	"testing"

	"github.com/rollcall/rollcall/internal/apierror"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// requestJoins sends count joins of new devices to "a", and returns the refusals. The core answers none.
func (c *testCall) requestJoins(count int, isRejoin bool) (refusals []*pb.Error) {
	var admitted []*testDevice
	for range count {
		joiner := c.newDevice("a", false)
		joiner.openSession()
		join := joiner.newJoin(false)
		join.IsRejoin = isRejoin
		if joiner.trySend(&pb.ClientMessage{RequestId: 1, Body: &pb.ClientMessage_Join{Join: join}}) == nil {
			admitted = append(admitted, joiner)
		} else {
			refusals = append(refusals, apierror.Encode(joiner.getView().closeCause))
		}
	}
	for _, joiner := range admitted {
		joiner.disconnect()
	}
	return refusals
}

func TestJoinsLeaveAConnectionForEveryMembership(t *testing.T) {
	runCall(t, 0, func(c *testCall) {
		const connectionLimit, capacity, memberCount = 40, 38, 30
		e := c.servers["a"].edge
		e.SetConnectionLimit(connectionLimit, func() int { return 1 })
		members := c.addDevices("a", memberCount, false)
		c.addDevices("b", memberCount, false)
		checkAdmittedCount := func(step string, expected int) {
			t.Helper()
			for _, isRejoin := range []bool{false, true} {
				refusals := c.requestJoins(connectionLimit, isRejoin)
				if count := connectionLimit - len(refusals); count != expected || refusals[0].RetryAfterMs == 0 {
					t.Fatalf("%s: %d joins were admitted, expected %d and refusals with a retry hint; the refusals are %v", step, count, expected, refusals)
				}
			}
		}
		checkAdmittedCount("connected members", capacity-memberCount)
		for _, member := range members {
			member.disconnect()
		}
		checkAdmittedCount("disconnected members", capacity-memberCount)
		c.removeDevice(members[0], pb.LeaveReason_LEAVE_REASON_LEASE_EXPIRED)
		checkAdmittedCount("a leave", capacity-memberCount+1)

		for range capacity - memberCount + 1 {
			joiner := c.newDevice("a", false)
			joiner.connect(false)
			c.publish(&pb.RoomUpdate{Entries: []*pb.RoomEntry{joiner.entry}})
		}
		checkAdmittedCount("a full server", 0)
		for index, member := range members[1:] {
			member.connect(index%2 == 0) // Without a snapshot, a member repeats its Join.
		}
		e.removeRoom(testRoomID)
		checkAdmittedCount("the end of the room", capacity)
	})
}

func TestFullNodeSendsAJoinerToAnotherAtOnce(t *testing.T) {
	runCall(t, 0, func(c *testCall) {
		e := c.servers["a"].edge
		c.addDevices("a", 19, false)
		e.options.HasOtherEdges = true
		e.SetConnectionLimit(20, func() int { return 3 })
		if refusals := c.requestJoins(1, false); len(refusals) != 1 || refusals[0].RetryAfterMs != 0 || refusals[0].Code != pb.ErrorCode_ERROR_CODE_UNAVAILABLE {
			t.Errorf("the refusals are %v, expected one of UNAVAILABLE without a delay", refusals)
		}
	})
}
