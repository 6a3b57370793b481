package engine

import "github.com/rollcall/rollcall/internal/event"

// A proof arrives before it can be checked, even from a server that never joined the room, whose join may be
// part of it. A server's sets in such rooms, and in those that are being loaded, share one control quota.

// proofQuotaKey names the nodes of a set that share one control quota, which no honest origin reaches.
type proofQuotaKey struct {
	origin      string
	isExclusion bool
}

// getProofAllowance is what a set may take beyond the shared quota, so that no other room displaces a short proof.
func (q controlQuota) getProofAllowance() int { return int(q) / 64 }

// chargeEvent counts the units of charged, or reports that a quota is used up.
func (s *proofSet) chargeEvent(charged *event.Event, isExclusion bool) bool {
	key, unitCount := proofQuotaKey{charged.Stream.Origin, isExclusion}, countControlUnits(charged)
	if s.unitCounts[key] >= int(originControlQuota) {
		return false
	}
	if graph := s.table.graph; graph == nil || !graph.WasAdmitted(s.source.ServerName) {
		if s.outsiderUnitCount >= originControlQuota.getProofAllowance() && s.table.engine.outsiderUnitCounts[s.source] >= int(originControlQuota) {
			return false
		}
		s.addOutsiderUnits(unitCount)
	}
	s.unitCounts[key] += unitCount
	return true
}

func (s *proofSet) addOutsiderUnits(delta int) {
	s.outsiderUnitCount += delta
	s.table.engine.outsiderUnitCounts[s.source] += delta
}
