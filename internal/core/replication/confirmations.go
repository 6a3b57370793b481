package replication

import (
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// publishedOrigin is what the edges know of an origin.
type publishedOrigin struct {
	isFollowing                  bool
	linkEpoch, entryDatesVersion uint32
	// These matter only without isFollowing.
	confirmedAt, renewedAt, coveredAt clock.Time
}

// TakeOriginChanges returns the origins of a room that the edges must be told of.
func (r *Room) TakeOriginChanges() (changed []*pb.RoomOrigin) {
	for _, o := range r.Origins {
		if o.needsConfirmation || o.getPublication() != o.published {
			changed = append(changed, o.describeOrigin())
		}
		o.needsConfirmation, o.published = false, o.getPublication()
	}
	return changed
}

// DescribeOrigins returns every origin of a room, for a new edge.
func (r *Room) DescribeOrigins() (described []*pb.RoomOrigin) {
	for _, o := range r.Origins {
		described = append(described, o.describeOrigin())
	}
	return described
}

func (o *Origin) getPublication() publishedOrigin {
	publication := publishedOrigin{isFollowing: o.Entries.IsFollowing() && o.Room.Roster.ConfirmationLimit == 0, entryDatesVersion: o.Entries.GetEntryDatesVersion(), linkEpoch: o.publishedEpoch}
	if !publication.isFollowing {
		publication.confirmedAt, publication.renewedAt, publication.coveredAt = o.Entries.GetLimitedConfirmedAt(), o.Entries.GetRenewedAt(), o.Entries.GetCoveredAt()
	}
	return publication
}

func (o *Origin) describeOrigin() *pb.RoomOrigin {
	described := &pb.RoomOrigin{
		ServerName: o.Peer.Name, ConfirmedAtUs: int64(o.Entries.GetLimitedConfirmedAt()), IsFollowing: o.getPublication().isFollowing,
		LinkEpoch: o.publishedEpoch, IsUrgent: o.needsConfirmation, RenewedAtUs: int64(o.Entries.GetRenewedAt()),
	}
	if o != o.Room.Own { // A new leader inherits leases instead.
		described.CoveredAtUs, described.EntryDates = int64(o.Entries.GetCoveredAt()), o.Entries.ListEntryDates()
	}
	return described
}

// ListRenewals returns the renewals that the edges lack, or all with isComplete.
func (m *Machine) ListRenewals(isComplete bool) (renewals []*pb.ServerRenewal) {
	for _, p := range m.peers {
		if isComplete || p.ConfirmedAt != p.publishedConfirmedAt || p.ledger.Latest != p.publishedRenewal || p.isCutOff != p.publishedIsCutOff {
			renewals = append(renewals, &pb.ServerRenewal{
				ServerName: p.Name, ConfirmedAtUs: int64(p.ConfirmedAt), RenewedAtUs: int64(p.RenewedAt), SignedRenewal: p.ledger.Latest, IsOverloaded: p.isOverloaded,
				ProtocolVersion: p.ProtocolVersion, AcknowledgesKeys: p.AcknowledgesKeys, IsCutOff: p.isCutOff,
			})
			if p == m.self {
				own := renewals[len(renewals)-1]
				own.ProtocolVersion, own.AcknowledgesKeys = new(uint32(limits.ProtocolVersion)), true
			}
		}
		p.publishedConfirmedAt, p.publishedRenewal, p.publishedIsCutOff = p.ConfirmedAt, p.ledger.Latest, p.isCutOff
	}
	return renewals
}
