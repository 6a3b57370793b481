package call

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"time"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// Invariant: a delayed or automatic request never overrides a later decision of the user or of a moderator.
//
// Each Join states when its user decided to join, and of two Joins by one device the later decision wins.
//
// An expired lease leaves an Expiry record, which is the device's permission to rejoin automatically. A later
// decision that would have ended the membership, such as a kick, revokes that permission. A decision about a
// membership for which no event can be written any more is recorded as a LocalTombstone.
//
// Both records are in the mirrored log. join_records.go carries them through rejoins and restarts. rejoin_order.go orders
// rejoins against moderators' decisions, and removals.go first joins. See journal/stale-requests.md.

// decisionTime is when a user asked to join.
type decisionTime struct {
	// earliest and latest bound the time on the server's clock. They differ by a round trip, or by the time that
	// the Join was delayed.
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
	// The Join may have waited in a buffer, which would make now minus age too late, so writtenAt is an upper
	// bound too. That holds exactly for a device that decides before it dials, and is early by one network latency
	// for a device that was already connected.
	return decisionTime{earliest: writtenAt.Add(-age), latest: min(now.Add(-getMinAge(join)), writtenAt), wallTimeUs: join.DecidedAtUs}
}

// getMinAge returns a lower bound of the age of a Join's decision when the Join was written.
func getMinAge(join *pb.Join) time.Duration {
	ageMs := cmp.Or(join.AgeMs, join.UnconfirmedMs)
	return time.Duration(min(cmp.Or(join.MinAgeMs, ageMs), ageMs)) * time.Millisecond
}

// computeDecisionBound returns a time by which the decision of a Join had been made. Unlike decisionTime.latest, it
// allows for the rounding of the age, and for a device that was already connected. It is early only if the delay to the
// device exceeds maxRoundTrip.
func computeDecisionBound(join *pb.Join, writtenAt, now clock.Time) clock.Time {
	const maxRoundTrip = time.Second
	return min(now.Add(time.Millisecond-getMinAge(join)), writtenAt.Add(maxRoundTrip))
}

// isDated is false for a rejoin of a device that does not state its decision's wall time. Nothing then shows that the
// device's last join was the same decision.
func (j *Join) isDated() bool { return !j.message.IsRejoin || j.decidedAt.wallTimeUs != 0 }

// isBefore reports whether t precedes other, a decision of the same device. The device's wall clock can step, so
// it decides only if the bounds on the server's clock overlap.
func (t decisionTime) isBefore(other decisionTime) bool {
	if t.wallTimeUs != 0 && other.wallTimeUs != 0 && t.earliest <= other.latest && other.earliest <= t.latest {
		return t.wallTimeUs < other.wallTimeUs
	}
	return t.earliest < other.earliest
}

// isBeforeOnBothClocks reports whether t precedes other by both the device's wall clock and the server's clock, so
// that neither one's drift or step can make it true. It is false for an unknown or a restored time.
func (t decisionTime) isBeforeOnBothClocks(other decisionTime) bool {
	return t.wallTimeUs != 0 && t.earliest != unknownDecisionTime.earliest && t.wallTimeUs < other.wallTimeUs && t.isBefore(other)
}

// computeRemovalMarker returns a pseudo membership ID that stands for removal number index of all devices of
// userID. No real membership has this ID, because its device ID is empty.
func computeRemovalMarker(roomID, userID string, index uint32) event.MembershipID {
	return event.ComputeMembershipID(roomID, userID, "", binary.BigEndian.AppendUint32(nil, index))
}

// countUserRemovals returns how often all devices of userID were removed from the call.
func (r *Room) countUserRemovals(userID string) uint32 {
	return r.countMarkers(userID, r.state.GetModeration)
}

func (r *Room) countMarkers(userID string, getModeration func(string, event.MembershipID) pb.LeaveReason) (removalCount uint32) {
	for getModeration(userID, computeRemovalMarker(r.ID, userID, removalCount)) == pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_CALL {
		removalCount++
	}
	return removalCount
}

// maxRevokedMarkerCount bounds the markers that a demoted moderator's events can add to a new CallRemoval.
const maxRevokedMarkerCount = 64

// ListRemovalMarkers returns the prefixes that end a new CallRemoval of deviceID, or for "" of all devices of userID. A device whose
// lease has expired is in no roster, so the last one names the target. The others count the removals of all devices, for version 0.2.
func (r *Room) ListRemovalMarkers(userID, deviceID string) []uint64 {
	markerCount := r.countUserRemovals(userID)
	if deviceID == "" {
		// An Expiry may have counted removals that were revoked later, so their markers are not new.
		revoked, limit := r.state.ListRevokedPrefixes(userID), markerCount+maxRevokedMarkerCount
		for markerCount < limit && slices.Contains(revoked, computeRemovalMarker(r.ID, userID, markerCount).GetPrefix()) {
			markerCount++
		}
		markerCount++
	}
	return append(r.listCountMarkers(userID, markerCount), ComputeDeviceKey(r.ID, userID, deviceID).GetPrefix())
}

func (r *Room) listCountMarkers(userID string, markerCount uint32) (prefixes []uint64) {
	for index := range markerCount {
		prefixes = append(prefixes, computeRemovalMarker(r.ID, userID, index).GetPrefix())
	}
	return prefixes
}

// ComputeDeviceKey returns the storage key of one device in one room. It equals no membership ID, because its
// public key is empty.
func ComputeDeviceKey(roomID, userID, deviceID string) event.MembershipID {
	return event.ComputeMembershipID(roomID, userID, deviceID, nil)
}

func (m *Machine) recordTombstone(id []byte, reason pb.LeaveReason) {
	m.addEffect(Record{&pb.LogRecord{Tombstones: []*pb.LocalTombstone{{MembershipId: id, Reason: reason}}}})
}

// findExpiry returns the Expiry of the membership that j resumes or continues. Without one, it is findDeviceExpiry.
func (m *Machine) findExpiry(j *Join) *pb.Expiry {
	expiry := m.findDeviceExpiry(j)
	if coversMembership(expiry, j.id) || j.continuesMembership(expiry) {
		return expiry
	}
	return cmp.Or(m.findRestoredExpiry(j), expiry)
}

// findRestoredExpiry returns the Expiry that RestoreExpiry wrote for the membership that j resumes or continues, or nil.
func (m *Machine) findRestoredExpiry(j *Join) *pb.Expiry {
	switch {
	case j.message.IsResume:
		return m.host.FindExpiry(j.id[:])
	case len(j.message.PreviousPublicKey) > 0:
		return m.host.FindExpiry(j.previousID[:])
	}
	return nil
}

// findDeviceExpiry returns the last Expiry of the join's device in its room, or nil.
func (m *Machine) findDeviceExpiry(j *Join) *pb.Expiry {
	deviceKey := ComputeDeviceKey(j.message.RoomId, j.session.userID, j.session.deviceID)
	return m.host.FindExpiry(deviceKey[:])
}

// findEndReason returns why the membership of j is over or must not start, or UNSPECIFIED. The room may be nil.
func (m *Machine) findEndReason(r *Room, j *Join) pb.LeaveReason {
	live := m.findDeviceMembership(r, j.session.userID, j.session.deviceID)
	switch reason, _ := r.findLeave(j.id); {
	case reason == pb.LeaveReason_LEAVE_REASON_REPLACED && live != nil && live.decidedAt.isBeforeOnBothClocks(j.decidedAt):
		// After a restart, a join with an earlier decision replaced j before this resume could tell the server of
		// its later one. Reporting an expired lease makes the device rejoin, which reverses that.
		return pb.LeaveReason_LEAVE_REASON_LEASE_EXPIRED
	case reason == pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_ROOM && m.mayUndoRemoval(r, j):
		return cmp.Or(m.findLaterDecision(r, j, j.id), pb.LeaveReason_LEAVE_REASON_LEASE_EXPIRED)
	case reason != pb.LeaveReason_LEAVE_REASON_UNSPECIFIED && reason != pb.LeaveReason_LEAVE_REASON_LEASE_EXPIRED:
		return reason
	case reason == pb.LeaveReason_LEAVE_REASON_LEASE_EXPIRED || j.message.IsResume:
		// A resume of an unknown membership means that its join was lost with a disk.
		return cmp.Or(m.findLaterDecision(r, j, j.id), pb.LeaveReason_LEAVE_REASON_LEASE_EXPIRED)
	}
	reason := m.host.FindLocalTombstone(j.id).GetReason()
	if len(j.message.PreviousPublicKey) > 0 {
		reason = cmp.Or(reason, m.findLaterDecision(r, j, j.previousID))
	} else if r != nil {
		reason = cmp.Or(reason, m.findRemovalDuring(r, j.session, j.getDelay(m.now)))
	}
	if live != nil && j.decidedAt.isBefore(live.decidedAt) || live == nil && j.isDated() && m.precedesLastJoin(j) {
		reason = cmp.Or(reason, pb.LeaveReason_LEAVE_REASON_REPLACED)
	}
	return reason
}

// findSeriesExpiry returns the Expiry of the membership id of the join's device, which may be live, or nil if no copy remains.
func (m *Machine) findSeriesExpiry(r *Room, j *Join, id event.MembershipID) *pb.Expiry {
	expiry := m.findExpiry(j)
	if live := m.findDeviceMembership(r, j.session.userID, j.session.deviceID); live.isInSeriesOf(id) {
		expiry = m.buildExpiry(live)
	} else if !coversMembership(expiry, id) {
		expiry = nil
	}
	return j.selectExpiry(expiry, id)
}

// findLaterDecision returns what would have ended the expired membership id of the join's device, or UNSPECIFIED.
func (m *Machine) findLaterDecision(r *Room, j *Join, id event.MembershipID) pb.LeaveReason {
	reason := m.host.FindLocalTombstone(id).GetReason()
	if reason != pb.LeaveReason_LEAVE_REASON_UNSPECIFIED || r == nil {
		return reason
	}
	userID, expiry := j.session.userID, m.findSeriesExpiry(r, j, id)
	// While the state is incomplete, a rejoin waits for it, and is checked again.
	switch {
	case expiry == nil:
		reason = r.state.GetModeration(userID, id)
	case r.state.CheckIdle() != nil || r.state.IsCatchingUp() || r.lacksOldestDecision(expiry):
		reason = r.findNamedRemoval(userID, expiry)
	case r.hasRoomExitSince(userID, expiry):
		return pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_ROOM
	default:
		reason = cmp.Or(r.findDecisionSince(userID, j.session.deviceID, expiry, nil), r.findNamedRemoval(userID, expiry))
	}
	if m.mayAttachLostJoin(r) {
		reason = omitRoomRemoval(reason)
	}
	if expiry == nil {
		expiry = &pb.Expiry{MembershipId: id[:]}
		if j.decidedAt != unknownDecisionTime && m.findDeviceMembership(r, userID, j.session.deviceID) == nil {
			// No record orders the membership, so the rejoin counts as a first Join that was delayed since the user's decision.
			reason = cmp.Or(reason, m.findRemovalDuring(r, j.session, j.newDelay(m.now)))
		}
	}
	reason = cmp.Or(reason, m.findReportedRemoval(r, expiry))
	if time.Duration(j.message.UnconfirmedMs)*time.Millisecond >= limits.MinRetentionPeriod && !r.hasLeave(id) {
		// Retention may have deleted the Expiry with the stay. Without it nothing proves that no later decision
		// ended the membership, so it counts as ended.
		return cmp.Or(reason, pb.LeaveReason_LEAVE_REASON_CALL_ENDED)
	}
	return reason
}
