package edge

import (
	"slices"

	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// expiryDates are the times of a RoomOrigin from which the TTLs of its members count, on the edge's clock.
type expiryDates struct {
	renewedAt, coveredAt int64
	entries              []*pb.EntryDates
}

func convertExpiryDates(stated *pb.RoomOrigin, convertTime func(clock.Time) clock.Time) expiryDates {
	convert := func(microseconds int64) int64 { return int64(convertTime(clock.Time(microseconds))) }
	dates := expiryDates{renewedAt: convert(stated.RenewedAtUs), coveredAt: convert(stated.CoveredAtUs)}
	for _, group := range stated.EntryDates {
		converted := &pb.EntryDates{MembershipPrefixes: group.MembershipPrefixes, ForwardedAtUs: convert(group.ForwardedAtUs)}
		if group.AbsentSinceUs != 0 { // Zero would mean that the members are present.
			converted.AbsentSinceUs = max(convert(group.AbsentSinceUs), 1)
		}
		dates.entries = append(dates.entries, converted)
	}
	return dates
}

// getExpiryDates includes the renewals that the origin has followed since its last RoomOrigin.
func (o *origin) getExpiryDates() expiryDates {
	dates := o.expiryDates
	if o.isFollowing {
		dates.renewedAt = max(dates.renewedAt, o.server.renewedAt.Load())
		dates.coveredAt = max(dates.coveredAt, o.server.confirmedAt.Load())
	}
	return dates
}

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
		if listed.origin.server != e.self && !listed.isUnproven {
			described.Entries = append(described.Entries, &pb.RoomEntry{MembershipId: id[:], IsUnconfirmed: listed.isUnconfirmed})
		}
	}
	for _, o := range r.origins[1:] {
		dates := o.getExpiryDates()
		described.Origins = append(described.Origins, &pb.RoomOrigin{
			ServerName: o.server.name, ConfirmedAtUs: int64(o.getConfirmedAt()), SignedRenewal: o.server.signedRenewal.Load(),
			RenewedAtUs: dates.renewedAt, CoveredAtUs: dates.coveredAt, EntryDates: dates.entries,
		})
	}
	return described
}

// DigestRosters returns a digest of each room's roster, so that the next core can omit the rosters that the edge
// already has. The previous link must be closed, so that they do not change until that core's updates.
func (e *Edge) DigestRosters() *pb.RosterDigests {
	rooms := e.listRooms()
	digests := &pb.RosterDigests{Salt: e.options.DigestSalt, Sums: make(map[string]uint64, len(rooms)), Position: e.position.Load()}
	digests.RemoteMemberCounts = map[string]uint32{}
	for _, r := range rooms {
		r.mutex.Lock()
		if digests.Sums[r.id] = r.digestSum; r.stateDigest != 0 {
			digests.StateDigests = append(digests.StateDigests, r.stateDigest)
		}
		if remoteCount := len(r.byID) - r.origins[0].memberCount; remoteCount > 0 {
			digests.RemoteMemberCounts[r.id] = uint32(remoteCount)
		}
		r.mutex.Unlock()
	}
	slices.Sort(digests.StateDigests)
	return digests
}

// setMemberHash replaces the part of listed in the room's digest. A removed member has the hash zero.
func (r *room) setMemberHash(listed *member, hash uint64) {
	r.digestSum, listed.hash = r.digestSum-listed.hash+hash, hash
}
