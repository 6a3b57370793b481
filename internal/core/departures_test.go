package core

import (
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/core/requests"
	"github.com/rollcall/rollcall/internal/core/rooms"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// reportDeparture has userID report, with a valid proof, that subject has left.
func (s *testServer) reportDeparture(userID string, subject *testDevice) {
	reporter := &testDevice{server: s, userID: userID, roomID: subject.roomID, publicKey: subject.publicKey}
	reporter.session = must(s.edge.OpenSession(&pb.SessionOpen{UserId: userID, DeviceId: "phone"}, reporter))
	resume, prefix := reporter.newJoin(true), event.ComputeMembershipID(subject.roomID, subject.userID, "phone", subject.publicKey).GetPrefix()
	resume.GetJoin().DepartedPrefixes, resume.GetJoin().DepartureProofs = []uint64{prefix}, []uint64{rooms.CallHost{Table: s.engine.rooms}.ComputeDepartureProof(prefix, pb.LeaveReason_LEAVE_REASON_LEASE_EXPIRED)}
	reporter.send(resume)
}

func TestProvenDepartureCountsOnlyAfterAStartAndFromAnAccountThatMayJoin(t *testing.T) {
	for _, test := range []struct {
		reporter string
		delay    time.Duration
		expected bool
	}{{"@reporter:a", time.Second, true}, {"@banned:a", time.Second, false}, {"@reporter:a", limits.ConvergenceTimeout, false}} {
		runFederation(t, abc[:1], func(f *testFederation) {
			a := f.servers["a"]
			roomID, devices := f.startCall(abc[:1])
			must(a.engine.ChangeMember(f.t.Context(), roomID, "@owner:a", "@banned:a", requests.ActionBan, ""))
			a.crash()
			a.start()
			devices[0].connect(true)
			time.Sleep(test.delay)
			a.reportDeparture(test.reporter, devices[0])
			time.Sleep(time.Second)
			if hasEnded := devices[0].getView().endReason != 0; hasEnded != test.expected {
				t.Errorf("after the report of %s at %v, hasEnded is %t", test.reporter, test.delay, hasEnded)
			}
		})
	}
}
