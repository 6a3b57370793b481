package graph

import "github.com/rollcall/rollcall/internal/event"

// A proof arrives before it can be checked, even from a server that never joined the room, whose join may be
// part of it. A server's sets in such rooms share one control quota.

// proofQuotaKey names the nodes of a set that share one control quota, which no honest origin reaches.
type proofQuotaKey struct {
	origin      string
	isExclusion bool
}

// getProofAllowance is what a set may take beyond the shared quota, so that no other room displaces a short proof.
func (q Quota) getProofAllowance() int { return int(q) / 64 }

// chargeEvent counts the units of charged, or reports that a quota is used up.
func (s *proofSet) chargeEvent(charged *event.Event, isExclusion bool) bool {
	key, unitCount := proofQuotaKey{charged.Stream.Origin, isExclusion}, CountUnits(charged)
	g, quota := s.table.graph, s.table.graph.Usage.quota
	if s.unitCounts[key] >= int(quota) {
		return false
	}
	if !g.current.WasAdmitted(s.source.ServerName) {
		if s.nonMemberUnitCount >= quota.getProofAllowance() && g.pool.nonMemberUnitCounts.getCount(s.source) >= int(quota) {
			return false
		}
		s.addNonMemberUnits(unitCount)
	}
	s.unitCounts[key] += unitCount
	return true
}

func (s *proofSet) addNonMemberUnits(delta int) {
	s.nonMemberUnitCount += delta
	s.table.graph.pool.nonMemberUnitCounts.addCount(s.source, delta)
}
