package call

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math"
	"time"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// Invariant: a delayed or automatic request never overrides a later decision of the user or of a moderator.
//
//   - Each Join states when its user decided to join. Of two by one device, the later decision stays.
//   - A fired lease leaves an Expiry, which is the device's permission to rejoin. A decision that would have ended
//     the membership, had it been live, ends that permission.
//   - A decision about a membership that can have no further event is a LocalTombstone.
//
// Both records are in the mirrored log. See journal/stale-requests.md.

// decisionTime is when a user asked to join.
type decisionTime struct {
	// earliest and latest bound it on the server's clock. They differ by a round trip, or by a delay while the device ran.
	earliest, latest clock.Time
	// wallTimeUs is pb.Join.DecidedAtUs.
	wallTimeUs int64
}

// unknownDecisionTime precedes every other time.
var unknownDecisionTime = decisionTime{earliest: math.MinInt64}

// computeDecisionTime dates a Join that was written between writtenAt and now.
func computeDecisionTime(join *pb.Join, writtenAt, now clock.Time) decisionTime {
	if join.AgeMs == 0 && (join.IsResume || join.IsRejoin) {
		return unknownDecisionTime
	}
	age := time.Duration(cmp.Or(join.AgeMs, join.UnconfirmedMs)) * time.Millisecond
	// The Join may have waited in a buffer, so writtenAt bounds the decision too. That is exact for a device that decides
	// before it dials, and early by one latency for a lobby.
	return decisionTime{earliest: writtenAt.Add(-age), latest: min(now.Add(-age), writtenAt), wallTimeUs: join.DecidedAtUs}
}

// isBefore orders two decisions of one device. The device's wall clock can step, so it counts only where the bounds overlap.
func (t decisionTime) isBefore(other decisionTime) bool {
	if t.wallTimeUs != 0 && other.wallTimeUs != 0 && t.earliest <= other.latest && other.earliest <= t.latest {
		return t.wallTimeUs < other.wallTimeUs
	}
	return t.earliest < other.earliest
}

// isBeforeOnBothClocks is false for an unknown time, and holds whatever one clock's drift or step.
func (t decisionTime) isBeforeOnBothClocks(other decisionTime) bool {
	return t.wallTimeUs != 0 && t.wallTimeUs < other.wallTimeUs && t.isBefore(other)
}

// computeRemovalMarker names the removal of all devices of userID that has the given index. No membership has
// this ID, because its device ID is empty.
func computeRemovalMarker(roomID, userID string, index uint32) event.MembershipID {
	return event.ComputeMembershipID(roomID, userID, "", binary.BigEndian.AppendUint32(nil, index))
}

// countUserRemovals returns how often all devices of userID were removed from the call.
func (r *Room) countUserRemovals(userID string) (removalCount uint32) {
	for r.state.GetModeration(userID, computeRemovalMarker(r.ID, userID, removalCount)) == pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_CALL {
		removalCount++
	}
	return removalCount
}

// ListRemovalMarkers returns the prefixes by which a new CallRemoval for userID covers the devices whose leases have
// fired, which are in no roster: the present markers, and one more if isForAllDevices.
func (r *Room) ListRemovalMarkers(userID string, isForAllDevices bool) (prefixes []uint64) {
	markerCount := r.countUserRemovals(userID)
	if isForAllDevices {
		markerCount++
	}
	for index := range markerCount {
		prefixes = append(prefixes, computeRemovalMarker(r.ID, userID, index).GetPrefix())
	}
	return prefixes
}

// ComputeDeviceKey names one device in one room. No membership has this ID, because its public key is empty.
func ComputeDeviceKey(roomID, userID, deviceID string) event.MembershipID {
	return event.ComputeMembershipID(roomID, userID, deviceID, nil)
}

func (m *Machine) recordTombstone(id []byte, reason pb.LeaveReason) {
	m.addEffect(Record{&pb.LogRecord{Tombstones: []*pb.LocalTombstone{{MembershipId: id, Reason: reason}}}})
}

func (m *Machine) recordExpiry(expired *membership) {
	r, entry := expired.room, expired.entry
	deviceKey := ComputeDeviceKey(r.ID, entry.UserID, entry.Content.DeviceId)
	expiry := &pb.Expiry{
		DeviceKey: deviceKey[:], MembershipId: bytes.Clone(entry.ID[:]),
		CallEndDigest: r.state.GetCallEndDigest(), UserRemovalCount: r.countUserRemovals(entry.UserID),
	}
	if relation, eventID := r.state.GetMember(entry.UserID); relation == pb.RoomMembership_ROOM_MEMBERSHIP_JOIN {
		expiry.RoomJoinEventId = eventID[:]
	}
	m.addEffect(Record{&pb.LogRecord{Expiries: []*pb.Expiry{expiry}}})
}

// findExpiry returns the last Expiry of the join's device in its room, or nil.
func (m *Machine) findExpiry(j *Join) *pb.Expiry {
	deviceKey := ComputeDeviceKey(j.message.RoomId, j.session.userID, j.session.deviceID)
	return m.host.FindExpiry(deviceKey[:])
}

// replaceExpiredMembership ends the permission to rejoin that the device of a new membership may still have.
func (m *Machine) replaceExpiredMembership(j *Join) {
	expiry := m.findExpiry(j)
	if expiry == nil || bytes.Equal(expiry.MembershipId, j.previousID[:]) {
		return
	}
	m.recordTombstone(expiry.MembershipId, pb.LeaveReason_LEAVE_REASON_REPLACED)
	m.addEffect(Record{&pb.LogRecord{Expiries: []*pb.Expiry{{DeviceKey: expiry.DeviceKey}}}})
}

// findEndReason returns why the membership of j is over or must not start, or UNSPECIFIED. The room may be nil.
func (m *Machine) findEndReason(r *Room, j *Join) pb.LeaveReason {
	live := m.findDeviceMembership(r, j.session.userID, j.session.deviceID)
	switch reason, _ := r.findLeave(j.id); {
	case reason == pb.LeaveReason_LEAVE_REASON_REPLACED && live != nil && live.decidedAt.isBeforeOnBothClocks(j.decidedAt):
		// An earlier decision replaced j after a restart, before this resume could restate its time. The rejoin reverses that.
		return pb.LeaveReason_LEAVE_REASON_LEASE_EXPIRED
	case reason != pb.LeaveReason_LEAVE_REASON_UNSPECIFIED && reason != pb.LeaveReason_LEAVE_REASON_LEASE_EXPIRED:
		return reason
	case reason == pb.LeaveReason_LEAVE_REASON_LEASE_EXPIRED || j.message.IsResume:
		// A resume of an unknown membership means that its join was lost with a disk.
		return cmp.Or(m.findLaterDecision(r, j, j.id), pb.LeaveReason_LEAVE_REASON_LEASE_EXPIRED)
	}
	reason := m.host.FindLocalTombstone(j.id).GetReason()
	if len(j.message.PreviousPublicKey) > 0 {
		reason = cmp.Or(reason, m.findLaterDecision(r, j, j.previousID))
	}
	if live != nil && j.decidedAt.isBefore(live.decidedAt) {
		reason = cmp.Or(reason, pb.LeaveReason_LEAVE_REASON_REPLACED)
	}
	return reason
}

// findLaterDecision returns what would have ended the expired membership id of the join's device, or UNSPECIFIED.
func (m *Machine) findLaterDecision(r *Room, j *Join, id event.MembershipID) pb.LeaveReason {
	reason := m.host.FindLocalTombstone(id).GetReason()
	if reason != pb.LeaveReason_LEAVE_REASON_UNSPECIFIED || r == nil {
		return reason
	}
	userID, expiry := j.session.userID, m.findExpiry(j)
	relation, eventID := r.state.GetMember(userID)
	switch {
	case !bytes.Equal(expiry.GetMembershipId(), id[:]):
	case r.state.CheckIdle() != nil: // The state is incomplete. A rejoin waits for it, and is checked again.
	case len(expiry.RoomJoinEventId) > 0 && relation != pb.RoomMembership_ROOM_MEMBERSHIP_UNSPECIFIED && !bytes.Equal(expiry.RoomJoinEventId, eventID[:]):
		return pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_ROOM
	case expiry.CallEndDigest != r.state.GetCallEndDigest():
		return pb.LeaveReason_LEAVE_REASON_CALL_ENDED
	case expiry.UserRemovalCount < r.countUserRemovals(userID):
		return pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_CALL
	}
	reason = r.state.GetModeration(userID, id)
	if time.Duration(j.message.UnconfirmedMs)*time.Millisecond >= limits.MinRetentionPeriod && !r.hasLeave(id) {
		// The permission to rejoin may have been deleted with the stay, and only it could show that no decision followed.
		return cmp.Or(reason, pb.LeaveReason_LEAVE_REASON_CALL_ENDED)
	}
	return reason
}
