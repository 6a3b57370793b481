package call

import (
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func TestKeepAliveIsCopiedOnlyToVotersAndToItsOwnEdge(t *testing.T) {
	s := newTranscript(t, 10)
	own, voter, other := s.edge, s.AddEdge(nil), s.AddEdge(nil)
	keepTime := func(at clock.Time) clock.Time { return at }
	for _, edge := range []*Edge{own, other} {
		s.FinishBatch(edge, &pb.EdgeBatch{ServesOnlyDevices: true}, keepTime)
	}
	s.sendJoin(1, 1, false)
	s.finalizeBatch()
	member := own.sessions[1].membership
	expectCopies := func(step string, expected map[*Edge]bool) {
		t.Helper()
		s.executeEffects()
		hasCopy := map[*Edge]bool{}
		for _, taken := range s.TakeBatches(nil, func(bool) []*pb.ServerRenewal { return nil }, func() *pb.LeaseUpdate { return &pb.LeaseUpdate{} }) {
			hasCopy[taken.Edge] = len(taken.Batch.Leases.GetLeases()) > 0
		}
		for name, edge := range map[string]*Edge{"own edge": own, "voter": voter, "other edge": other} {
			if hasCopy[edge] != expected[edge] {
				t.Errorf("%s: the %s has a copy: %v, expected %v", step, name, hasCopy[edge], expected[edge])
			}
		}
	}
	s.SetTime(s.now.Add(time.Second))
	s.FinishBatch(own, &pb.EdgeBatch{ServesOnlyDevices: true, KeepAliveSessions: []uint64{1}, KeepAliveTimesUs: []int64{int64(s.now)}}, keepTime)
	expectCopies("keep-alive", map[*Edge]bool{own: true, voter: true})

	s.closeSession(own, 1)
	dormant := []*pb.Lease{{MembershipId: member.entry.ID[:], KeepAliveAtUs: int64(s.now)}}
	s.FinishBatch(own, &pb.EdgeBatch{ServesOnlyDevices: true, DormantKeepAlives: dormant}, keepTime)
	expectCopies("dormant keep-alive", map[*Edge]bool{own: true, voter: true})

	s.edge = other
	s.sendLeave(11, 1)
	expectCopies("leave", map[*Edge]bool{own: true, voter: true, other: true})
}

func TestLeaseIsDescribedAsEndedOnlyAfterItsMembershipIsRemoved(t *testing.T) {
	s := newTranscript(t, 10)
	s.sendJoin(1, 1, false)
	s.finalizeBatch()
	member := s.edge.sessions[1].membership
	if member.describeLease().HasEnded {
		t.Error("HasEnded is true for a live membership, expected false")
	}
	s.RemoveMembership(member.entry.ID, pb.LeaveReason_LEAVE_REASON_HANG_UP)
	if all, _ := s.takeChangedLeases(); len(all) != 1 || !all[0].HasEnded {
		t.Errorf("the changed leases are %v, expected one with HasEnded", all)
	}
}
