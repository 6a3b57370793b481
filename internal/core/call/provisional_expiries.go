package call

import (
	"bytes"
	"slices"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// A restored membership's lease can fire while an earlier end of the call, or removal of its user, is stored but not
// attached. If no JoinRecord accounts for those, its Expiry is provisional: it follows the resolved state until the
// stored events are attached, or a further such event arrives.

// provisionalExpiry identifies a stored Expiry.
type provisionalExpiry struct {
	userID                  string
	deviceKey, membershipID []byte
}

// updateExpiry makes stored follow the resolved state of r if p identifies it, and reports whether it has changed. stored may be nil.
func (p provisionalExpiry) updateExpiry(r *Room, stored *pb.Expiry) (hasChanged bool) {
	if !bytes.Equal(stored.GetMembershipId(), p.membershipID) {
		return false
	}
	// A relayed removal applies without FinalizeExpiries, so only attached ones count.
	digest, removalCount := r.state.GetCallEndDigest(), max(stored.UserRemovalCount, r.countMarkers(p.userID, r.state.GetAttachedModeration))
	hasChanged = digest != stored.CallEndDigest || removalCount != stored.UserRemovalCount
	stored.CallEndDigest, stored.UserRemovalCount = digest, removalCount
	return hasChanged
}

// FinalizeExpiries records the provisional expiries of userID in r, or of all users if it is empty. It must precede
// the addition of a CallRemoval to the graph, unless that comes from this server's mirror.
func (m *Machine) FinalizeExpiries(r *Room, userID string) {
	m.provisionalExpiries[r] = slices.DeleteFunc(m.provisionalExpiries[r], func(provisional provisionalExpiry) bool {
		if userID != "" && userID != provisional.userID {
			return false
		}
		if stored := m.host.FindExpiry(provisional.deviceKey); provisional.updateExpiry(r, stored) {
			m.addEffect(Record{&pb.LogRecord{Expiries: []*pb.Expiry{stored}}})
		}
		return true
	})
	if len(m.provisionalExpiries[r]) == 0 {
		delete(m.provisionalExpiries, r)
	}
}

// finalizeResolvedExpiries calls FinalizeExpiries for each room whose stored events are attached.
func (m *Machine) finalizeResolvedExpiries() {
	for r := range m.provisionalExpiries {
		if m.rooms[r.ID] != r {
			delete(m.provisionalExpiries, r)
		} else if !r.state.IsCatchingUp() && !r.state.IsResolving() {
			m.FinalizeExpiries(r, "")
		}
	}
}
