package call

import (
	"cmp"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/internal/core/admission"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/wire"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// This file writes the records that package admission reads. All are in the mirrored log. A live membership has a JoinRecord,
// which dates its request and links a rejoin to its series. An expired one leaves an Expiry, which is the device's permission to
// rejoin. A decision about a membership for which no event can be written is a LocalTombstone.

const (
	// maxPredecessorCount bounds Expiry.PredecessorPrefixes. A lease lasts 20 s, so it covers a cut of over 5 hours.
	maxPredecessorCount = 1024
	// maxContextPredecessorCount replaces it in a rejoin context.
	maxContextPredecessorCount = 32
)

// recordJoin records the membership that j has created, and ends the device's permission to rejoin, which j has used or replaced.
func (m *Machine) recordJoin(j *Join) {
	now := m.getElapsedTime()
	record := j.NewJoinRecord(now)
	decisions := &pb.LogRecord{Joins: []*pb.JoinRecord{record}}
	if j.Time.DeviceTimeUs != 0 {
		decisions.Expiries = []*pb.Expiry{{DeviceKey: j.getKeys().LastJoin[:], LastJoin: j.NewJoinRecord(now)}}
	}
	// The leave of the device's previous membership may have replaced the Expiry since the decision.
	facts := admission.Facts{Stored: admission.Stored{DeviceExpiry: m.host.FindExpiry(j.getKeys().Device[:])}}
	if expiry := facts.Stored.DeviceExpiry; len(expiry.GetMembershipId()) > 0 {
		if !admission.IsInSeries(expiry, j.PreviousID) {
			m.recordTombstone(expiry.MembershipId, pb.LeaveReason_LEAVE_REASON_REPLACED)
		}
		decisions.Expiries = append(decisions.Expiries, &pb.Expiry{DeviceKey: expiry.DeviceKey})
	}
	if j.IsRejoin() {
		facts.Stored.RestoredExpiry = m.host.FindExpiry(j.PreviousID[:])
		if record.Predecessor = j.FindSeries(&facts, j.PreviousID); len(admission.ListBaselineIDs(record.Predecessor)) == 0 {
			record.Predecessor = proto.CloneOf(record.Predecessor) // restoreBaseline changes it.
		}
	} else {
		record.FirstJoin = &pb.FirstJoin{PrecedingEventIds: j.room.state.GetGraph().ListPrecedingEvents(j.UserID)}
		record.FirstJoin.OperatorSerial = admission.GetOperatorSerial(m.host.FindExpiry(j.getKeys().Operator[:]))
	}
	m.addEffect(Record{decisions})
}

func (m *Machine) recordTombstone(id []byte, reason pb.LeaveReason) {
	m.addEffect(Record{&pb.LogRecord{Tombstones: []*pb.LocalTombstone{{MembershipId: id, Reason: reason}}}})
}

// isInSeriesOf reports whether id is member, which may be nil, or one of its predecessors.
func (member *membership) isInSeriesOf(id event.MembershipID) bool {
	return member != nil && (member.entry.ID == id || admission.IsInSeries(member.predecessor, id))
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
	member.restoreRecord(record)
	if member.predecessor != nil && !member.isNew {
		m.RecheckRoom(member.room)
	}
	return true
}

// restoreRecord accepts a nil record.
func (member *membership) restoreRecord(record *pb.JoinRecord) {
	member.decodeRecord(record)
	member.restoreBaseline()
}

// loadRecord takes the stored record, or nil, of a membership that has no room yet.
func (member *membership) loadRecord(record *pb.JoinRecord) {
	member.decodeRecord(record)
	member.loadedHeadIDs, member.wasStoredAsAbsent = record.GetObservedHeads(), member.usedGrace != 0
}

func (member *membership) decodeRecord(record *pb.JoinRecord) {
	member.firstJoin, member.predecessor = record.GetFirstJoin(), record.GetPredecessor()
	member.usedGrace = time.Duration(record.GetUsedGraceMs()) * time.Millisecond
	if !member.isNew {
		member.requestTime, member.joinDelay = cmp.Or(member.requestTime, admission.DecodeRequestTime(record)), admission.DecodeDelay(record)
	}
}

func (member *membership) restoreBaseline() {
	if series := member.predecessor; series != nil && len(admission.ListBaselineIDs(series)) == 0 {
		// No copy of the baseline remains, but the events that precede the entry have not refused it.
		series.ControlParents = member.entry.ControlParents
	}
}

// continueSeries returns the part of the Expiry of member that does not depend on when member ends.
func (member *membership) continueSeries(maxPrefixCount int) *pb.Expiry {
	id := member.entry.ID
	expiry := &pb.Expiry{MembershipId: id[:], FirstJoin: cmp.Or(member.firstJoin, member.predecessor.GetFirstJoin())}
	if predecessor := member.predecessor; predecessor != nil {
		prefixes := admission.ListSeriesPrefixes(predecessor)
		expiry.PredecessorPrefixes = prefixes[max(len(prefixes)-maxPrefixCount, 0):]
		expiry.UserRemovalCount, expiry.ControlParents, expiry.ObservedHeads = predecessor.UserRemovalCount, predecessor.ControlParents, predecessor.ObservedHeads
	}
	return expiry
}

// encodeRejoinContext returns the context for the device of j, or nil if it has that already or member has no JoinRecord.
func (member *membership) encodeRejoinContext(j *Join) []byte {
	if j.Message.IsResume || member.firstJoin == nil && member.predecessor == nil {
		return nil
	}
	return wire.Encode(member.continueSeries(maxContextPredecessorCount))
}

// restoreSeries gives member the context of its resume j, if its JoinRecord is lost. Nothing is stored, since each resume has it.
func (m *Machine) restoreSeries(member *membership, j *Join) {
	switch {
	case member.firstJoin != nil || member.predecessor != nil || len(j.Message.RejoinContext) == 0:
	case member.isNew: // Its JoinRecord is the next effect, and its admission has checked every removal that a complete state has.
		if !m.isStateComplete(member.room) {
			m.RecheckRoom(member.room)
		}
	case j.IsRejoin():
		member.restoreRecord(&pb.JoinRecord{Predecessor: j.DecodeContext(j.PreviousID), UsedGraceMs: uint32(member.usedGrace.Milliseconds())})
		m.RecheckRoom(member.room)
	default:
		member.firstJoin = j.DecodeContext(j.ID).GetFirstJoin()
	}
}

func (m *Machine) recordExpiry(expired *membership) {
	expiries := []*pb.Expiry{m.buildExpiry(expired)}
	if expired.isRemovalProvisional {
		// The backlog may return an older membership of the device, whose Expiry then takes the device key.
		copied := proto.CloneOf(expiries[0])
		copied.DeviceKey, expiries = copied.MembershipId, append(expiries, copied)
	}
	m.addEffect(Record{&pb.LogRecord{Expiries: expiries}})
}

// buildExpiry returns the Expiry of the live membership expired, if that ends now.
func (m *Machine) buildExpiry(expired *membership) *pb.Expiry {
	r, entry := expired.room, expired.entry
	expiry, deviceKey := expired.continueSeries(maxPredecessorCount), admission.ComputeDeviceKey(r.ID, entry.UserID, entry.Content.DeviceId)
	expiry.DeviceKey = deviceKey[:]
	if expired.predecessor == nil {
		expiry.ControlParents, expiry.ObservedHeads = entry.ControlParents, expired.listObservedHeads()
		expiry.UserRemovalCount = r.getControl().CountUserRemovals(entry.UserID)
	}
	// After a loss, the resolved state may have a room join from before or after that of the membership.
	if expired.isNew || !m.recovery.HasLostEvents() || !m.mayAttachLostJoin(r) {
		relation, joinID := r.state.GetMember(entry.UserID)
		if relation != pb.RoomMembership_ROOM_MEMBERSHIP_JOIN {
			joinID = r.state.GetGraph().FindLastJoin(entry.UserID) // During a backlog, a membership can outlive it.
		}
		if joinID != (event.ID{}) {
			expiry.RoomJoinEventId = joinID[:]
		}
	}
	return expiry
}

// listObservedHeads returns the room's heads when member was last known to be live, or nil if they are unknown.
func (member *membership) listObservedHeads() [][]byte {
	if member.isUnresumed {
		return member.loadedHeadIDs // The disk may have lost a leave that precedes the later events.
	}
	return member.room.state.GetGraph().ListHeadIDs()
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

// RestoreExpiry must be called for each leave of this server that a peer returns. The Expiry of an expired lease or of a reload
// was lost with it, and the leave's control parents are the heads of that time. The order of a device's restored memberships is
// unknown, so each Expiry is stored under its membership ID.
func (m *Machine) RestoreExpiry(leave *event.Event) {
	if reason, id := leave.Body.GetCallLeave().Reason, leave.MembershipID; reason == pb.LeaveReason_LEAVE_REASON_LEASE_EXPIRED || reason == pb.LeaveReason_LEAVE_REASON_HANG_UP {
		m.addEffect(Record{&pb.LogRecord{Expiries: []*pb.Expiry{{DeviceKey: id[:], MembershipId: id[:], ControlParents: leave.Body.ControlParents}}}})
	}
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
	if !j.IsRejoin() {
		return false
	}
	expiry := m.host.FindExpiry(j.getKeys().Device[:])
	if !admission.IsInSeries(expiry, j.PreviousID) {
		expiry = m.host.FindExpiry(j.PreviousID[:])
	}
	var id event.MembershipID
	copy(id[:], expiry.GetMembershipId())
	reason, _ := r.findLeave(id)
	return expiry != nil && reason != pb.LeaveReason_LEAVE_REASON_HANG_UP && reason != pb.LeaveReason_LEAVE_REASON_REPLACED
}

// findRejoinExclusion returns the reason of a removal that arrived after the admission of the rejoin member and ends it, or UNSPECIFIED.
func (m *Machine) findRejoinExclusion(member *membership) pb.LeaveReason {
	r, entry, series := member.room, member.entry, member.predecessor
	control := r.getControl()
	reason := admission.OmitRoomRemoval(control.FindNamedRemoval(entry.UserID, series))
	if reason != pb.LeaveReason_LEAVE_REASON_UNSPECIFIED || !m.isStateComplete(r) {
		return reason
	}
	reason = control.FindRemovalSince(entry.UserID, entry.Content.DeviceId, series)
	// The rest of a backlog may still return events of the baseline.
	if reason != pb.LeaveReason_LEAVE_REASON_UNSPECIFIED && !control.Graph.HasAllEvents(admission.ListBaselineIDs(series)) && r.deferRefusal() {
		return pb.LeaveReason_LEAVE_REASON_UNSPECIFIED
	}
	return reason
}

// lacksOnlyRoomJoin reports whether member is a rejoin whose user is outside the room by an exit that precedes its series, and may
// return. The join of the room that followed that exit was then lost with a disk.
func (member *membership) lacksOnlyRoomJoin() bool {
	control, userID := member.room.getControl(), member.entry.UserID
	return member.predecessor != nil && control.IsOutside(userID) &&
		!control.Graph.HasRoomExitAfter(userID, admission.ListPrecedingIDs(member.predecessor)) && control.Members.MayJoin(userID)
}

// isStateComplete reports whether the resolved state has every event that this server had when it wrote an Expiry.
func (m *Machine) isStateComplete(r *Room) bool {
	return r.state.CheckIdle() == nil && !m.mayAttachLostJoin(r)
}
