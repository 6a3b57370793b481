package call

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// A series is a membership that the user requested, and its automatic rejoins. Its baseline is the control events that the
// server had while that first membership was live. Invariant: a rejoin is refused or ended exactly if a removal names a
// membership of its series, or if an unrevoked decision about its device is outside the baseline. Such a decision is the end of
// the call, the removal of the device or its user from the call, or that user's exit from the room. See journal/rejoin-invariant.md.

// listPrecedingIDs returns events that precede the first join of the series of expiry, which may be nil.
func listPrecedingIDs(expiry *pb.Expiry) [][]byte {
	return slices.Concat(expiry.GetControlParents(), expiry.GetFirstJoin().GetPrecedingEventIds())
}

// listBaselineIDs returns the events that form the baseline of expiry together with their ancestors. Version 0.2 recorded none.
func listBaselineIDs(expiry *pb.Expiry) [][]byte {
	return append(listPrecedingIDs(expiry), expiry.GetObservedHeads()...)
}

// listObservedHeads returns the room's heads when member was last known to be live, or nil if they are unknown.
func (member *membership) listObservedHeads() [][]byte {
	if member.isUnresumed {
		return member.loadedHeadIDs // The disk may have lost a leave that precedes the later events.
	}
	return member.room.state.ListHeadIDs()
}

// findNamedRemoval returns the reason of a decision that names the membership of expiry or a predecessor, or UNSPECIFIED.
func (r *Room) findNamedRemoval(userID string, expiry *pb.Expiry) (reason pb.LeaveReason) {
	for _, prefix := range listContinuedPrefixes(expiry) {
		var id event.MembershipID // A removal names only the prefix.
		binary.BigEndian.PutUint64(id[:], prefix)
		reason = cmp.Or(reason, r.state.GetModeration(userID, id))
	}
	return reason
}

// findDecisionSince returns the reason of a decision about a device that is outside the baseline of expiry, or UNSPECIFIED. An
// exit from the room also does not count if it precedes entryParents.
func (r *Room) findDecisionSince(userID, deviceID string, expiry *pb.Expiry, entryParents [][]byte) pb.LeaveReason {
	baselineIDs := listBaselineIDs(expiry)
	if (len(baselineIDs) > 0 || r.state.GetCallEndDigest() != expiry.CallEndDigest) && r.state.HasCallEndAfter(baselineIDs) {
		return pb.LeaveReason_LEAVE_REASON_CALL_ENDED
	}
	if r.hasDeviceRemovalSince(userID, deviceID, expiry.UserRemovalCount, baselineIDs) {
		return pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_CALL
	}
	baselineIDs = append(baselineIDs, entryParents...)
	if len(baselineIDs) > 0 && r.state.HasReplacedExitAfter(userID, append(baselineIDs, r.state.FindOwnMemberEvent(userID, expiry.FirstJoin.GetDecidedAtMs()))) {
		return pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_ROOM
	}
	return pb.LeaveReason_LEAVE_REASON_UNSPECIFIED
}

// hasDeviceRemovalSince reports whether a removal of deviceID, or of all devices of userID, is outside baselineIDs. earlierCount
// is Expiry.UserRemovalCount.
func (r *Room) hasDeviceRemovalSince(userID, deviceID string, earlierCount uint32, baselineIDs [][]byte) bool {
	removalCount := r.countUserRemovals(userID)
	targets := []uint64{ComputeDeviceKey(r.ID, userID, deviceID).GetPrefix()}
	if len(baselineIDs) == 0 {
		return removalCount > earlierCount || r.state.HasUserRemovalAfter(userID, targets, nil, nil)
	}
	targets = append(targets, ComputeDeviceKey(r.ID, userID, "").GetPrefix())
	// A removal that applies by its proof is not in the graph yet, and so counts as later.
	return removalCount > max(earlierCount, r.countMarkers(userID, r.state.GetAttachedModeration)) ||
		r.state.HasUserRemovalAfter(userID, targets, r.listCountMarkers(userID, removalCount), baselineIDs)
}

// hasRoomExitSince reports whether the stay of userID in the resolved state has ended since the membership of expiry, even if another has begun.
func (r *Room) hasRoomExitSince(userID string, expiry *pb.Expiry) bool {
	relation, eventID := r.state.GetMember(userID)
	if relation == pb.RoomMembership_ROOM_MEMBERSHIP_UNSPECIFIED || bytes.Equal(expiry.RoomJoinEventId, eventID[:]) {
		return false
	}
	precedingIDs, hasOtherJoin := listPrecedingIDs(expiry), len(expiry.RoomJoinEventId) > 0
	if len(precedingIDs) == 0 {
		return hasOtherJoin
	}
	return hasOtherJoin && !r.state.MayJoin(userID) || r.state.HasRoomExitAfter(userID, precedingIDs)
}

// findRejoinExclusion returns the reason of a decision that arrived after the admission of the rejoin member and ends it, or UNSPECIFIED.
func (m *Machine) findRejoinExclusion(member *membership) pb.LeaveReason {
	r, entry, predecessor := member.room, member.entry, member.predecessor
	reason := omitRoomRemoval(r.findNamedRemoval(entry.UserID, predecessor))
	if reason != pb.LeaveReason_LEAVE_REASON_UNSPECIFIED || !m.isStateComplete(r) {
		return reason
	}
	reason = r.findDecisionSince(entry.UserID, entry.Content.DeviceId, predecessor, nil)
	if reason == pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_ROOM && predecessor.FirstJoin.GetPrecedingEventIds() == nil {
		// The baseline may lack an exit that the first membership has outlasted.
		parentIDs := r.state.ListEntryParents(entry.ID)
		if !r.state.HasAllEvents(parentIDs) {
			return pb.LeaveReason_LEAVE_REASON_UNSPECIFIED
		}
		reason = r.findDecisionSince(entry.UserID, entry.Content.DeviceId, predecessor, parentIDs)
	}
	if reason == pb.LeaveReason_LEAVE_REASON_UNSPECIFIED || r.awaitsBaseline(predecessor) {
		return pb.LeaveReason_LEAVE_REASON_UNSPECIFIED
	}
	return reason
}

// awaitsBaseline reports whether a heal may still return the first entry of the series of expiry or events of its baseline, and
// then defers the decision.
func (r *Room) awaitsBaseline(expiry *pb.Expiry) bool {
	return (expiry.FirstJoin == nil || !r.state.HasAllEvents(listBaselineIDs(expiry))) && r.state.DeferDecision()
}

// lacksOldestDecision reports whether the baseline of expiry may omit decisions, and the graph lacks the one that follows them.
func (r *Room) lacksOldestDecision(expiry *pb.Expiry) bool {
	eventIDs := expiry.GetFirstJoin().GetPrecedingEventIds()
	return len(eventIDs) > limits.MaxPrecedingDecisionCount && !r.state.HasAllEvents(eventIDs[len(eventIDs)-1:])
}

// checkBaseline makes the rejoin j wait for lost events, if a decision would forbid it that they may prove to be earlier.
func (m *Machine) checkBaseline(j *Join) error {
	r, s, expiry := j.room, j.session, m.findSeriesExpiry(j.room, j, j.previousID)
	if r.lacksOldestDecision(expiry) && r.findDecisionSince(s.userID, s.deviceID, expiry, nil) != pb.LeaveReason_LEAVE_REASON_UNSPECIFIED {
		return apierror.NewRetryable(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, time.Second,
			"the server has lost the events of room %s that order this rejoin against a removal, and waits for a peer to return them", r.ID)
	}
	return nil
}

// lacksOnlyRoomJoin reports whether member is a rejoin whose user is outside the room by an exit that precedes its series, and may
// return. The join of the room that followed that exit was then lost with a disk.
func (member *membership) lacksOnlyRoomJoin() bool {
	state, userID := member.room.state, member.entry.UserID
	relation, _ := state.GetMember(userID)
	return member.predecessor != nil && (relation == pb.RoomMembership_ROOM_MEMBERSHIP_LEAVE || relation == pb.RoomMembership_ROOM_MEMBERSHIP_INVITE) &&
		!state.HasRoomExitAfter(userID, listPrecedingIDs(member.predecessor)) && state.MayJoin(userID)
}

// markLoadedHeadsOutdated must precede a new control event of r. It stores a nonzero usedGrace for the unresumed memberships, so that
// a further start does not add that event to their baselines.
func (m *Machine) markLoadedHeadsOutdated(r *Room) {
	if !r.hasLoadedHeads {
		return
	}
	r.hasLoadedHeads = false
	for entry := range r.own.ListEntries() {
		if member := m.memberships[entry.ID]; member.isUnresumed && member.loadedHeadIDs != nil {
			m.setUsedGrace(member, max(member.usedGrace, time.Millisecond))
		}
	}
}
