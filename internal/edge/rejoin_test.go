package edge

import (
	"testing"
	"time"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func TestRejoinContinuesOnlyALiveOrJustExpiredMembership(t *testing.T) {
	const expired, half = pb.LeaveReason_LEAVE_REASON_LEASE_EXPIRED, rejoinTimeout / 2
	for name, test := range map[string]struct {
		isDetached, expected bool
		reasons              []pb.LeaveReason
		// delay follows the detachment and each of reasons.
		delay      time.Duration
		changeJoin func(*pb.Join)
	}{
		"attached":               {delay: 2 * rejoinTimeout, expected: true},
		"expired":                {isDetached: true, reasons: []pb.LeaveReason{expired}, delay: time.Second, expected: true},
		"detached long ago":      {isDetached: true, delay: rejoinTimeout},
		"expired at a new core":  {reasons: []pb.LeaveReason{expired}, delay: rejoinTimeout},
		"expiry reported twice":  {reasons: []pb.LeaveReason{expired, expired}, delay: half},
		"hung up":                {isDetached: true, reasons: []pb.LeaveReason{pb.LeaveReason_LEAVE_REASON_HANG_UP}},
		"suspended, then resume": {isDetached: true, reasons: []pb.LeaveReason{pb.LeaveReason_LEAVE_REASON_ACCESS_REVOKED, expired}},
		"no previous key":        {changeJoin: func(join *pb.Join) { join.PreviousPublicKey = nil }},
		"other room":             {changeJoin: func(join *pb.Join) { join.RoomId = "!other:a" }},
		"first join":             {changeJoin: func(join *pb.Join) { join.IsRejoin = false }},
	} {
		runCall(t, 0, func(c *testCall) {
			d := c.addDevice("a")
			applyOutput := func(output *pb.SessionOutput) {
				output.Session = d.session.number
				d.server.applyBatch(&pb.CoreBatch{Outputs: []*pb.SessionOutput{output}})
			}
			if test.isDetached {
				applyOutput(&pb.SessionOutput{Body: &pb.SessionOutput_Detachment{Detachment: &pb.Detachment{}}})
			}
			time.Sleep(test.delay)
			for _, reason := range test.reasons {
				ended := &pb.ServerMessage_MembershipEnded{MembershipEnded: &pb.MembershipEnded{Reason: reason}}
				applyOutput(&pb.SessionOutput{Body: &pb.SessionOutput_Message{Message: &pb.ServerMessage{Body: ended}}})
				time.Sleep(test.delay)
			}
			join := &pb.Join{RoomId: testRoomID, IsRejoin: true, PreviousPublicKey: d.entry.Content.PublicKey}
			if test.changeJoin != nil {
				test.changeJoin(join)
			}
			if actual := d.session.ContinuesMembership(join); actual != test.expected {
				c.Errorf("%s: ContinuesMembership returned %t, expected %t", name, actual, test.expected)
			}
		})
	}
}

func TestRejoinContinuesAMembershipOnlyOnTheLinkThatAttachedIt(t *testing.T) {
	runCall(t, 0, func(c *testCall) {
		d, a := c.addDevice("a"), c.servers["a"]
		requireResult := func(step string, expected bool) {
			join := &pb.Join{RoomId: testRoomID, IsRejoin: true, PreviousPublicKey: d.entry.Content.PublicKey}
			if actual := d.session.ContinuesMembership(join); actual != expected {
				c.Errorf("%s: ContinuesMembership returned %t, expected %t", step, actual, expected)
			}
		}
		a.link.Close(errNoCore)
		requireResult("without a link", false)
		a.connectCore()
		requireResult("before the new core's answer", false)
		a.applyBatch(&pb.CoreBatch{Outputs: []*pb.SessionOutput{d.newAttachment(0)}})
		requireResult("after the new core's attachment", true)
	})
}
