package edge

import (
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/apierror"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func TestDepartedMemberNeitherSendsNorGetsNorRequestsKeys(t *testing.T) {
	for _, serverName := range []string{"a", "b"} {
		runCall(t, 0, func(c *testCall) {
			member, leaver := c.addDevice("a"), c.addDevice(serverName)
			time.Sleep(time.Second)
			toLeaver, fromLeaver := member.newBundle(1, 0, leaver), leaver.newBundle(1, 0, member)
			request := &pb.ClientMessage{Body: &pb.ClientMessage_KeyRequest{KeyRequest: &pb.KeyRequest{Members: leaver.listHandles(member)}}}
			// The leaver stays connected.
			leaver.server.applyBatch(&pb.CoreBatch{Outputs: []*pb.SessionOutput{{Session: leaver.session.number, Body: &pb.SessionOutput_Detachment{Detachment: &pb.Detachment{}}}}})
			c.publish(&pb.RoomUpdate{Removals: []*pb.RoomRemoval{{MembershipId: leaver.id[:], Removal: &pb.Removal{Reason: pb.LeaveReason_LEAVE_REASON_HANG_UP}}}})
			member.send(toLeaver)
			for _, message := range []*pb.ClientMessage{fromLeaver, request} {
				if err := leaver.trySend(message); err == nil || apierror.Encode(err).Code != pb.ErrorCode_ERROR_CODE_NOT_IN_CALL {
					c.Errorf("the leaver on %s got the error %v, expected NOT_IN_CALL", serverName, err)
				}
			}
			// The key lane can deliver a bundle that was sent before the leave.
			if err := c.servers[serverName].edge.HandleKeys("a", encodeBundle(member, leaver), c.clock.Now()); err != nil {
				c.Fatal(err)
			}
			if err := c.servers["a"].edge.HandleKeys(serverName, encodeBundle(leaver, member), c.clock.Now()); err != nil {
				c.Fatal(err)
			}
			view := member.waitForView(2 * time.Second)
			if leaverKeys := leaver.getView().keys; len(leaverKeys)+len(view.keys)+len(view.requests) > 0 {
				c.Errorf("the leaver on %s has the keys %v, and the member the keys %v and requests %v, expected none", serverName, leaverKeys, view.keys, view.requests)
			}
		})
	}
}
