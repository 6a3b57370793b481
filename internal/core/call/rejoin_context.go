package call

import (
	"cmp"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/wire"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// A rejoin context is an encoded Expiry that the device keeps, so that it survives the server's disk. It needs no
// authentication: a forged one admits no device that could not send a first Join instead.

const (
	// maxContextPredecessorCount bounds Expiry.PredecessorPrefixes in a context.
	maxContextPredecessorCount = 32
	// maxContextSize and maxContextFieldCount fit three lists of limits.MaxControlParentCount event IDs, with a margin.
	maxContextSize       = 8 << 10
	maxContextFieldCount = 1024
)

// continueSeries returns the part of the Expiry of member that does not depend on when member ends.
func (member *membership) continueSeries(maxPrefixCount int) *pb.Expiry {
	id := member.entry.ID
	expiry := &pb.Expiry{MembershipId: id[:], FirstJoin: cmp.Or(member.firstJoin, member.predecessor.GetFirstJoin())}
	if predecessor := member.predecessor; predecessor != nil {
		prefixes := listContinuedPrefixes(predecessor)
		expiry.PredecessorPrefixes = prefixes[max(len(prefixes)-maxPrefixCount, 0):]
		expiry.CallEndDigest, expiry.UserRemovalCount = predecessor.CallEndDigest, predecessor.UserRemovalCount
		expiry.ControlParents, expiry.ObservedHeads = predecessor.ControlParents, predecessor.ObservedHeads
	}
	return expiry
}

// encodeRejoinContext returns the context for the device of j, or nil if it has that already or member has no JoinRecord.
func (member *membership) encodeRejoinContext(j *Join) []byte {
	if j.message.IsResume || member.firstJoin == nil && member.predecessor == nil {
		return nil
	}
	return wire.Encode(member.continueSeries(maxContextPredecessorCount))
}

// decodeRejoinContext returns the context of j as the Expiry of the membership id, or nil if j has no valid context.
func (j *Join) decodeRejoinContext(id event.MembershipID) *pb.Expiry {
	encoded, expiry := j.message.RejoinContext, &pb.Expiry{}
	if len(encoded) > maxContextSize || wire.Decode(encoded, expiry, maxContextFieldCount) != nil || len(expiry.MembershipId) != len(id) {
		return nil
	}
	if event.MembershipID(expiry.MembershipId) != id {
		expiry.PredecessorPrefixes = listContinuedPrefixes(expiry)
	}
	expiry.MembershipId, expiry.DeviceKey, expiry.RoomJoinEventId = id[:], nil, nil
	return expiry
}

// selectExpiry returns stored, the Expiry of the membership id or nil, unless only the context of j has the first join. An
// Expiry that was rebuilt from a peer's copy of an entry or leave can have a later baseline than the series.
func (j *Join) selectExpiry(stored *pb.Expiry, id event.MembershipID) *pb.Expiry {
	if stored.GetFirstJoin() == nil {
		if carried := j.decodeRejoinContext(id); stored == nil || carried.GetFirstJoin() != nil {
			return carried
		}
	}
	return stored
}

// restoreSeries gives member the context of its resume j, if its JoinRecord is lost. Nothing is stored, since each resume has it.
func (m *Machine) restoreSeries(member *membership, j *Join) {
	switch {
	case member.firstJoin != nil || member.predecessor != nil || len(j.message.RejoinContext) == 0:
	case len(j.message.PreviousPublicKey) == 0:
		m.restoreFirstJoin(member, j.decodeRejoinContext(j.id).GetFirstJoin())
	default:
		member.predecessor = j.decodeRejoinContext(j.previousID)
		m.RecheckRoom(member.room)
	}
}
