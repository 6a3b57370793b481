package edge

import (
	"crypto/rand"
	"encoding/binary"
	"maps"

	"github.com/rollcall/rollcall/internal/wire"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// DescribeRoom returns what the previous core published about the other servers in a room, or nil. A new leader on
// this node starts from it. Times are on the edge's clock, and the entries have only their IDs and whether they
// are unconfirmed.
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
			HasConfirmedAbsentEntry: o.hasConfirmedAbsentEntry,
		})
	}
	return described
}

// DigestRosters returns a digest of each room's roster, so that the next core can omit the rosters that the edge
// already has. The previous link must be closed, so that they do not change until that core's complete batch.
func (e *Edge) DigestRosters() *pb.RosterDigests {
	e.mutex.RLock()
	rooms := maps.Clone(e.rooms)
	e.mutex.RUnlock()
	var salt [8]byte
	rand.Read(salt[:])
	digests := &pb.RosterDigests{Salt: binary.BigEndian.Uint64(salt[:]), Sums: make(map[string]uint64, len(rooms))}
	for roomID, r := range rooms {
		var sum uint64
		r.mutex.Lock()
		for id, listed := range r.byID {
			sum += wire.HashRosterEntry(digests.Salt, id[:], listed.content, listed.isUnconfirmed)
		}
		r.mutex.Unlock()
		digests.Sums[roomID] = sum
	}
	return digests
}
