package admission

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/wire"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// A series is a membership that the user requested, and its automatic rejoins. A pb.Expiry describes it. Its baseline is the
// control events that the server had while that first membership was live. Invariant: a rejoin is refused or ended exactly if a
// removal names a membership of its series, or if an unrevoked removal of its device is outside the baseline. No clock
// takes part, and a series of which no copy remains has an empty baseline. See journal/bugs/memberships/rejoin-invariant.md.

// The bounds of a rejoin context fit three lists of limits.MaxControlParentCount event IDs, with a margin.
const (
	maxContextSize       = 8 << 10
	maxContextFieldCount = 1024
)

// ListSeriesPrefixes returns the ID prefixes of the memberships of series, oldest first.
func ListSeriesPrefixes(series *pb.Expiry) []uint64 {
	var id event.MembershipID
	copy(id[:], series.MembershipId)
	return append(slices.Clip(series.PredecessorPrefixes), id.GetPrefix())
}

// IsInSeries reports whether id is a membership of series, which may be nil. A device names an earlier one than the last
// if it has never learnt that its last rejoin was admitted.
func IsInSeries(series *pb.Expiry, id event.MembershipID) bool {
	return bytes.Equal(series.GetMembershipId(), id[:]) || slices.Contains(series.GetPredecessorPrefixes(), id.GetPrefix())
}

// ListPrecedingIDs returns events that precede the first join of series, which may be nil.
func ListPrecedingIDs(series *pb.Expiry) [][]byte {
	return slices.Concat(series.GetControlParents(), series.GetFirstJoin().GetPrecedingEventIds())
}

// ListBaselineIDs returns the events that form the baseline of series together with their ancestors.
func ListBaselineIDs(series *pb.Expiry) [][]byte {
	return slices.Concat(series.GetControlParents(), series.GetFirstJoin().GetPrecedingEventIds(), series.GetObservedHeads())
}

// DecodeContext returns the rejoin context of r as the series that ends with the membership id, or nil if r has no valid one.
// A context is a pb.Expiry that the device keeps, so that it survives the server's disk. It needs no authentication: a forged one
// admits no device that could not send a first Join instead.
func (r *Request) DecodeContext(id event.MembershipID) *pb.Expiry {
	encoded, series := r.Message.RejoinContext, &pb.Expiry{}
	if len(encoded) > maxContextSize || wire.Decode(encoded, series, maxContextFieldCount) != nil || len(series.MembershipId) != len(id) {
		return nil
	}
	if event.MembershipID(series.MembershipId) != id {
		series.PredecessorPrefixes = ListSeriesPrefixes(series)
	}
	series.MembershipId, series.DeviceKey, series.RoomJoinEventId = id[:], nil, nil
	return series
}

// FindSeries returns the series of id, which is r.ID or r.PreviousID.
func (r *Request) FindSeries(facts *Facts, id event.MembershipID) *pb.Expiry {
	var stored *pb.Expiry
	for _, candidate := range []*pb.Expiry{facts.Live.Series, facts.Stored.DeviceExpiry, facts.Stored.RestoredExpiry} {
		if stored == nil && IsInSeries(candidate, id) {
			stored = candidate
		}
	}
	// An Expiry that was rebuilt from a peer's copy of an entry or leave can have a later baseline than the series.
	if stored.GetFirstJoin() == nil {
		if carried := r.DecodeContext(id); stored == nil || carried.GetFirstJoin() != nil {
			stored = carried
		}
	}
	if stored == nil {
		return &pb.Expiry{MembershipId: bytes.Clone(id[:])}
	}
	return stored
}

// CountUserRemovals returns how often all devices of userID were removed from the call.
func (r *Room) CountUserRemovals(userID string) uint32 {
	return r.countMarkers(userID, r.Members.GetModeration)
}

func (r *Room) countMarkers(userID string, getReason func(string, event.MembershipID) pb.LeaveReason) (removalCount uint32) {
	for getReason(userID, ComputeRemovalMarker(r.ID, userID, removalCount)) == pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_CALL {
		removalCount++
	}
	return removalCount
}

// ListCountMarkers returns the prefixes of the first markerCount removal markers of userID.
func (r *Room) ListCountMarkers(userID string, markerCount uint32) (prefixes []uint64) {
	for index := range markerCount {
		prefixes = append(prefixes, ComputeRemovalMarker(r.ID, userID, index).GetPrefix())
	}
	return prefixes
}

// FindNamedRemoval returns the reason of a removal that names a membership of series, or UNSPECIFIED.
func (r *Room) FindNamedRemoval(userID string, series *pb.Expiry) (reason pb.LeaveReason) {
	for _, prefix := range ListSeriesPrefixes(series) {
		var id event.MembershipID // A removal names only the prefix.
		binary.BigEndian.PutUint64(id[:], prefix)
		reason = cmp.Or(reason, r.Members.GetModeration(userID, id))
	}
	return reason
}

// FindRemovalSince returns the reason of a removal of a device that is outside the baseline of series, or UNSPECIFIED.
func (r *Room) FindRemovalSince(userID, deviceID string, series *pb.Expiry) pb.LeaveReason {
	baselineIDs, removalCount := ListBaselineIDs(series), r.CountUserRemovals(userID)
	hasStoredRemoval := func() bool {
		targets := []uint64{ComputeDeviceKey(r.ID, userID, deviceID).GetPrefix(), ComputeDeviceKey(r.ID, userID, "").GetPrefix()}
		return series.MayFollowDeviceRemoval && r.Graph.HasUserRemovalAfter(userID, targets[:1], nil, nil) ||
			r.Graph.HasUserRemovalAfter(userID, targets, r.ListCountMarkers(userID, removalCount), baselineIDs)
	}
	switch {
	case r.Graph.HasCallEndAfter(baselineIDs):
		return pb.LeaveReason_LEAVE_REASON_CALL_ENDED
	// A removal that applies by its proof is not in the graph yet, and so counts as later.
	case removalCount > series.UserRemovalCount && removalCount > r.countMarkers(userID, r.Graph.GetRemovalReason), r.Graph.HasCallRemoval() && hasStoredRemoval():
		return pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_CALL
	case r.Graph.HasReplacedExitAfter(userID, baselineIDs):
		return pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_ROOM
	}
	return pb.LeaveReason_LEAVE_REASON_UNSPECIFIED
}

// hasRoomExitSince reports whether userID has left the resolved state since the first join of series, even if it has returned.
func (r *Room) hasRoomExitSince(userID string, series *pb.Expiry) bool {
	relation, eventID := r.Members.GetMember(userID)
	if relation == pb.RoomMembership_ROOM_MEMBERSHIP_UNSPECIFIED || bytes.Equal(series.RoomJoinEventId, eventID[:]) {
		return false
	}
	return len(series.RoomJoinEventId) > 0 && !r.Members.MayJoin(userID) || r.Graph.HasRoomExitAfter(userID, ListPrecedingIDs(series))
}

// IsOutside reports whether userID has left the room, or was kicked from it, and has not joined it again.
func (r *Room) IsOutside(userID string) bool {
	relation, _ := r.Members.GetMember(userID)
	return relation == pb.RoomMembership_ROOM_MEMBERSHIP_LEAVE || relation == pb.RoomMembership_ROOM_MEMBERSHIP_INVITE
}

// lacksOldestRemoval reports whether the baseline of series may omit removals, and the graph lacks the one that follows them.
func (r *Room) lacksOldestRemoval(series *pb.Expiry) bool {
	eventIDs := series.GetFirstJoin().GetPrecedingEventIds()
	return len(eventIDs) > limits.MaxPrecedingDecisionCount && !r.Graph.HasAllEvents(eventIDs[len(eventIDs)-1:])
}

// OmitRoomRemoval returns reason, unless it is REMOVED_FROM_ROOM. Only a removal from the call names a membership, and so
// holds whatever events follow it.
func OmitRoomRemoval(reason pb.LeaveReason) pb.LeaveReason {
	if reason == pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_ROOM {
		return pb.LeaveReason_LEAVE_REASON_UNSPECIFIED
	}
	return reason
}
