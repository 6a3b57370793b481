package call

import (
	"bytes"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// Each live membership has a JoinRecord in the mirrored log. It orders the device's other joins after a restart,
// and links an automatic rejoin to the memberships that it continues. A moderator's decision about those may
// arrive after the rejoin, and then ends it.

// maxPredecessorCount bounds Expiry.PredecessorPrefixes. A lease lasts 20 s, so it covers a cut of over 5 hours.
const maxPredecessorCount = 1024

// recordJoin records the membership that j has created, and ends the device's permission to rejoin, which j has
// used or replaced.
func (m *Machine) recordJoin(j *Join) {
	record := &pb.JoinRecord{MembershipId: bytes.Clone(j.id[:])}
	decisions := &pb.LogRecord{Joins: []*pb.JoinRecord{record}}
	if j.decidedAt.wallTimeUs != 0 {
		record.DecidedAtUs, record.DecidedByUnixUs = j.decidedAt.wallTimeUs, m.convertToWallTime(j.decidedAt.latest)
		key := ComputeLastJoinKey(j.room.ID, j.session.userID, j.session.deviceID)
		decisions.Expiries = []*pb.Expiry{{DeviceKey: key[:], LastJoin: proto.CloneOf(record)}}
	}
	if expiry := m.findDeviceExpiry(j); len(expiry.GetMembershipId()) > 0 {
		if j.continuesMembership(expiry) {
			record.Predecessor = expiry
		} else {
			m.recordTombstone(expiry.MembershipId, pb.LeaveReason_LEAVE_REASON_REPLACED)
		}
		decisions.Expiries = append(decisions.Expiries, &pb.Expiry{DeviceKey: expiry.DeviceKey})
	}
	if record.Predecessor == nil {
		record.Predecessor = m.findRestoredExpiry(j)
	}
	if len(j.message.PreviousPublicKey) > 0 {
		record.Predecessor = j.selectExpiry(record.Predecessor, j.previousID)
	}
	if record.Predecessor == nil && len(j.message.PreviousPublicKey) > 0 {
		// The Expiry was lost with a disk, and the device has no rejoin context.
		record.Predecessor = j.room.newExpiry(j.session.userID, j.previousID)
		record.Predecessor.ControlParents = j.room.state.ListEntryParents(j.id)
	}
	if record.Predecessor == nil && !j.message.IsRejoin && !j.message.IsResume {
		record.FirstJoin = &pb.FirstJoin{DecidedAtMs: m.convertToWallTime(j.decidedAt.earliest) / 1000, PrecedingEventIds: j.room.state.ListPrecedingEvents(j.session.userID)}
		record.FirstJoin.AdmittedAtUnixUs, record.FirstJoin.DelayUs = m.convertToWallTime(m.now), m.now.Sub(j.decidedBy).Microseconds()
	}
	m.addEffect(Record{decisions})
}

// continuesMembership reports whether j is the automatic rejoin of the membership of expiry, which may be nil.
// A device of version 0.1 does not name its previous membership.
func (j *Join) continuesMembership(expiry *pb.Expiry) bool {
	if len(j.message.PreviousPublicKey) == 0 {
		return j.message.IsRejoin && len(expiry.GetMembershipId()) > 0
	}
	return coversMembership(expiry, j.previousID)
}

// coversMembership reports whether id is the membership of expiry, which may be nil, or one of its predecessors. A
// device names a predecessor if it has never learnt that its last rejoin was admitted.
func coversMembership(expiry *pb.Expiry, id event.MembershipID) bool {
	return bytes.Equal(expiry.GetMembershipId(), id[:]) || slices.Contains(expiry.GetPredecessorPrefixes(), id.GetPrefix())
}

// isInSeriesOf reports whether id is member, which may be nil, or one of its predecessors.
func (member *membership) isInSeriesOf(id event.MembershipID) bool {
	return member != nil && (member.entry.ID == id || coversMembership(member.predecessor, id))
}

// ApplyJoinRecord gives a membership its record, and reports whether the membership is live. Otherwise the owner
// must not store the record.
func (m *Machine) ApplyJoinRecord(record *pb.JoinRecord) bool {
	if len(record.MembershipId) != len(event.MembershipID{}) {
		return false
	}
	member := m.memberships[event.MembershipID(record.MembershipId)]
	if member == nil {
		return false
	}
	m.restoreJoin(member, record)
	if member.predecessor != nil && !member.isNew {
		m.RecheckRoom(member.room)
	}
	return true
}

// restoreJoin accepts a nil record.
func (m *Machine) restoreJoin(member *membership, record *pb.JoinRecord) {
	m.restoreFirstJoin(member, record.GetFirstJoin())
	member.predecessor, member.usedGrace = record.GetPredecessor(), time.Duration(record.GetUsedGraceMs())*time.Millisecond
	if member.decidedAt == unknownDecisionTime {
		member.decidedAt = m.decodeDecisionTime(record)
	}
}

// decodeDecisionTime accepts a nil record. The result has no lower bound, so another Join precedes it only by
// both the server's and the device's wall clock.
func (m *Machine) decodeDecisionTime(record *pb.JoinRecord) decisionTime {
	decidedAt := unknownDecisionTime
	if record.GetDecidedAtUs() != 0 {
		if latest, isPast := m.convertFromWallTime(record.DecidedByUnixUs); isPast {
			decidedAt.latest, decidedAt.wallTimeUs = latest, record.DecidedAtUs
		}
	}
	return decidedAt
}

// ComputeLastJoinKey returns the storage key of pb.Expiry.LastJoin for one device in one room.
func ComputeLastJoinKey(roomID, userID, deviceID string) event.MembershipID {
	return event.ComputeMembershipID(roomID, userID, deviceID, []byte("last join"))
}

// precedesLastJoin reports whether the server has admitted a later decision of the join's device, even if that membership has ended.
func (m *Machine) precedesLastJoin(j *Join) bool {
	key := ComputeLastJoinKey(j.message.RoomId, j.session.userID, j.session.deviceID)
	last := m.host.FindExpiry(key[:]).GetLastJoin()
	// A rejoin follows the membership that it continues, whatever the clocks say.
	if bytes.Equal(last.GetMembershipId(), j.previousID[:]) {
		return false
	}
	return m.endedDecisions.hasDecisionAfter(j) || j.decidedAt.isBefore(m.decodeDecisionTime(last))
}

// convertToWallTime returns the Unix time in microseconds of at.
func (m *Machine) convertToWallTime(at clock.Time) int64 {
	return m.host.GetWallTime().Add(at.Sub(m.now)).UnixMicro()
}

// convertFromWallTime is the inverse of convertToWallTime. A time that is not past comes from a wrong clock.
func (m *Machine) convertFromWallTime(unixUs int64) (at clock.Time, isPast bool) {
	age := m.host.GetWallTime().Sub(time.UnixMicro(unixUs))
	return m.now.Add(-age), age >= 0
}

// newExpiry returns the room's present state as the Expiry of the membership id of userID.
func (r *Room) newExpiry(userID string, id event.MembershipID) *pb.Expiry {
	expiry := &pb.Expiry{MembershipId: id[:], CallEndDigest: r.state.GetCallEndDigest(), UserRemovalCount: r.countUserRemovals(userID)}
	if relation, eventID := r.state.GetMember(userID); relation == pb.RoomMembership_ROOM_MEMBERSHIP_JOIN {
		expiry.RoomJoinEventId = eventID[:]
	}
	return expiry
}

func (m *Machine) recordExpiry(expired *membership) {
	expiries := []*pb.Expiry{m.buildExpiry(expired)}
	if expired.isRemovalProvisional {
		// The heal may return an older membership of the device, whose Expiry then takes the device key.
		copied := proto.CloneOf(expiries[0])
		copied.DeviceKey, expiries = copied.MembershipId, append(expiries, copied)
	}
	m.addEffect(Record{&pb.LogRecord{Expiries: expiries}})
}

// buildExpiry returns the Expiry of the live membership expired, if that ends now.
func (m *Machine) buildExpiry(expired *membership) *pb.Expiry {
	r, entry := expired.room, expired.entry
	deviceKey, present := ComputeDeviceKey(r.ID, entry.UserID, entry.Content.DeviceId), r.newExpiry(entry.UserID, entry.ID)
	expiry := expired.continueSeries(maxPredecessorCount)
	expiry.DeviceKey, expiry.RoomJoinEventId = deviceKey[:], present.RoomJoinEventId
	if expired.predecessor == nil {
		expiry.ControlParents = r.state.ListEntryParents(entry.ID)
		expiry.ObservedHeads, expiry.CallEndDigest, expiry.UserRemovalCount = expired.listObservedHeads(), present.CallEndDigest, present.UserRemovalCount
	}
	if !expired.isNew && m.recovery.HasLostEvents() && m.mayAttachLostJoin(r) {
		// The resolved state may have a room join from before or after that of the membership.
		expiry.RoomJoinEventId = nil
	} else if len(expiry.RoomJoinEventId) == 0 {
		// During a heal, a membership can outlive its user's join of the room.
		if joinID := r.state.FindLastJoin(entry.UserID); joinID != (event.ID{}) {
			expiry.RoomJoinEventId = joinID[:]
		}
	}
	return expiry
}

// RestoreExpiry must be called for each leave of this server that a peer returns. The Expiry of an expired lease or of a reload
// was lost with it, and the leave's control parents are the heads of that time. The order of a device's restored memberships is
// unknown, so each Expiry is stored under its membership ID. The copy under the device key serves joins that name no membership.
func (m *Machine) RestoreExpiry(leave *event.Event) {
	content, id := leave.Body.GetCallLeave(), leave.MembershipID
	hasExpired := content.Reason == pb.LeaveReason_LEAVE_REASON_LEASE_EXPIRED
	if !hasExpired && content.Reason != pb.LeaveReason_LEAVE_REASON_HANG_UP {
		return
	}
	keys, deviceKey := [][]byte{id[:]}, ComputeDeviceKey(leave.RoomID, leave.Body.Sender, content.DeviceId)
	if hasExpired && (!m.recovery.IsServing() || len(m.host.FindExpiry(deviceKey[:]).GetMembershipId()) == 0) {
		keys = append(keys, deviceKey[:])
	}
	record := &pb.LogRecord{}
	for _, key := range keys {
		record.Expiries = append(record.Expiries, &pb.Expiry{DeviceKey: key, MembershipId: id[:], ControlParents: leave.Body.ControlParents})
	}
	m.addEffect(Record{record})
}

// retainPredecessors records an Expiry for a rejoin that ends before its lease, so that a further rejoin inherits its
// predecessors. The call page hangs up and rejoins at each reload. ended may be nil.
func (m *Machine) retainPredecessors(ended *membership) {
	if ended != nil && ended.predecessor != nil && !ended.isEnding {
		m.recordExpiry(ended)
	}
}

// isRejoinAfterExpiry reports whether j continues a membership that its device did not end itself. r may be nil.
func (m *Machine) isRejoinAfterExpiry(r *Room, j *Join) bool {
	expiry := m.findExpiry(j)
	if !j.message.IsRejoin || !j.continuesMembership(expiry) {
		return false
	}
	var id event.MembershipID
	copy(id[:], expiry.MembershipId)
	reason, _ := r.findLeave(id)
	return reason != pb.LeaveReason_LEAVE_REASON_HANG_UP && reason != pb.LeaveReason_LEAVE_REASON_REPLACED
}

// listContinuedPrefixes returns the ID prefixes of the membership of expiry and of its predecessors, oldest first.
func listContinuedPrefixes(expiry *pb.Expiry) []uint64 {
	var id event.MembershipID
	copy(id[:], expiry.MembershipId)
	return append(slices.Clip(expiry.PredecessorPrefixes), id.GetPrefix())
}

// findLostJoinParent returns the ID of an event that precedes the membership that j continues, if no copy of that membership
// remains, or nil. It is a join or leave of the user, which this server has dated, from before the user's decision and the loss.
func (m *Machine) findLostJoinParent(j *Join) []byte {
	if j.decidedAt == unknownDecisionTime || j.room.hasLeave(j.previousID) || m.memberships[j.previousID] != nil {
		return nil
	}
	return j.room.state.FindOwnMemberEvent(j.session.userID, m.convertToWallTime(min(j.decidedBy, m.recovery.GetStartTime()))/1000)
}

// listContinuedParents returns listPrecedingIDs for the membership that j continues, or nil if there is none or no record of it.
func (m *Machine) listContinuedParents(j *Join) [][]byte {
	if !j.message.IsRejoin {
		return nil
	}
	if expiry := m.findExpiry(j); j.continuesMembership(expiry) {
		return listPrecedingIDs(j.selectExpiry(expiry, j.previousID))
	}
	return append(listPrecedingIDs(j.decodeRejoinContext(j.previousID)), j.room.state.ListEntryParents(j.previousID)...)
}

// awaitsControlParents reports whether the graph lacks events that order the expired membership of the join's device, and
// may still get them.
func (m *Machine) awaitsControlParents(r *Room, j *Join) bool {
	return (r.state.IsResolving() || m.recovery.MayRecoverLostEvents(m.now)) && !r.state.HasAllEvents(listBaselineIDs(j.selectExpiry(m.findExpiry(j), j.previousID)))
}

// isStateComplete reports whether the resolved state has every event that this server had when it wrote an Expiry.
func (m *Machine) isStateComplete(r *Room) bool {
	return r.state.CheckIdle() == nil && !m.mayAttachLostJoin(r)
}
