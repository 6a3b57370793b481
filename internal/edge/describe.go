package edge

import (
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// DescribeRoom returns what the last core said of the other servers in a room, on the edge's clock, or nil. The entries have only
// their IDs and whether they are unconfirmed. A new leader on this node starts from it.
func (e *Edge) DescribeRoom(roomID string) *pb.RoomUpdate {
	r := e.findRoom(roomID)
	if r == nil {
		return nil
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	described := &pb.RoomUpdate{RoomId: roomID}
	for id, listed := range r.byID {
		if listed.origin.server != e.self {
			described.Entries = append(described.Entries, &pb.RoomEntry{MembershipId: id[:], IsUnconfirmed: listed.isUnconfirmed})
		}
	}
	for _, o := range r.origins[1:] {
		renewedAt := o.renewedAt
		if o.isFollowing {
			renewedAt = max(renewedAt, o.server.renewedAt.Load())
		}
		described.Origins = append(described.Origins, &pb.RoomOrigin{
			ServerName: o.server.name, ConfirmedAtUs: int64(o.getConfirmedAt()), RenewedAtUs: renewedAt, SignedRenewal: o.server.signedRenewal.Load(),
		})
	}
	return described
}
