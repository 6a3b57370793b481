package replication

import (
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// InheritRoom shows the other servers' entries that the previous leader showed, with their confirmation and
// renewal times. They would otherwise be hidden until their servers' next renewals, and a server that is down or
// distant sends none within a failover (P8).
func (m *Machine) InheritRoom(r *Room, published *pb.RoomUpdate) {
	isUnconfirmedByID := make(map[event.MembershipID]bool, len(published.GetEntries()))
	for _, entry := range published.GetEntries() {
		isUnconfirmedByID[event.MembershipID(entry.MembershipId)] = entry.IsUnconfirmed
	}
	for _, dated := range published.GetOrigins() {
		if o := r.FindOrigin(dated.ServerName); o != nil && o != r.Own && !o.Entries.IsCovered() {
			if dated.SignedRenewal != nil && o.Peer.ledger.Latest == nil {
				o.Peer.ledger.CreditForwarded(dated.SignedRenewal, clock.Time(dated.RenewedAtUs), m.now)
			}
			m.detachOrigin(o)
			o.Entries.Inherit(dated, isUnconfirmedByID, m.now)
		}
	}
}

// HasEntries reports whether the peer has a call entry in a loaded room of which it is a participant.
func (p *Peer) HasEntries() bool {
	for o := range p.origins {
		if o.IsParticipant && o.Entries.CountEntries() > 0 {
			return true
		}
	}
	return false
}
