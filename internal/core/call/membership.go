package call

import (
	"cmp"
	"iter"
	"maps"
	"slices"
	"time"

	"github.com/rollcall/rollcall/internal/core/admission"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/lease"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
	"github.com/rollcall/rollcall/internal/roster"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// membership is a live entry of this server's own. It exists exactly as long as the entry does, so
// no entry is ever without a lease.
type membership struct {
	room  *Room
	entry *roster.Entry
	lease lease.Lease[*membership]
	// sponsorID is empty unless the user is a guest.
	sponsorID string
	// session is nil while the device is disconnected.
	session *session
	// isNew is set if this run created the membership, so that no disk can have lost its leave.
	isNew bool
	// isEnding is set once a Commit of its leave has been requested.
	isEnding bool
	// isRemoved is set once Machine.memberships no longer has the membership.
	isRemoved bool
	// isRemovalProvisional is set if its leave is a provisional removal (provisional.go).
	isRemovalProvisional bool
	// isUnresumed is set while the disk may have lost the membership's leave (resume.go).
	isUnresumed bool
	// wasStoredAsAbsent is set if the device had not resumed by the last commit of the previous run.
	wasStoredAsAbsent bool
	// isAwaitingLogStatus is set while the membership is in Machine.awaitingLogStatus.
	isAwaitingLogStatus bool
	// keepAliveAt is the latest keep-alive on any connection.
	keepAliveAt clock.Time
	// isLeaseChanged is set while the membership is in Machine.changedLeases.
	isLeaseChanged bool
	// isLeaseListed is set once every edge has been told that the lease runs. The extension of an overdue lease unsets it.
	isLeaseListed bool
	// requestTime is the latest Join.Time of the membership in this run, or else that of its JoinRecord.
	requestTime admission.RequestTime
	// predecessor and firstJoin are those of the JoinRecord.
	predecessor *pb.Expiry
	firstJoin   *pb.FirstJoin
	// loadedHeadIDs has the room's heads on the disk, if that has this first membership with a running lease. Otherwise
	// it is JoinRecord.ObservedHeads.
	loadedHeadIDs [][]byte
	// usedGrace is zero unless the device has missed a part of a grace period since its last keep-alive (silence.go).
	usedGrace time.Duration
	// joinDelay is empty unless a first Join created the membership. lateRemovalReason is that of a removal during it.
	joinDelay         admission.Delay
	lateRemovalReason pb.LeaveReason
	// countedGraceStart is the start of the last grace period that a resume of this membership extended, so that
	// it extends each only once.
	countedGraceStart clock.Time
}

// HasMembership reports whether an entry of this server is live.
func (m *Machine) HasMembership(id event.MembershipID) bool { return m.memberships[id] != nil }

// AddMembership must be called for each new entry of this server, from any source. The membership starts with an
// overdue lease, unless it inherits one from the previous leader. A join extends that lease at once. For an entry
// from the disk, a mirror or a peer it stays overdue until the device resumes, or else the membership gets its
// leave. isLoaded is set for an entry from the disk, since only a stored entry can have a stored JoinRecord.
func (m *Machine) AddMembership(r *Room, entry *roster.Entry, isLoaded bool) {
	added := &membership{entry: entry}
	if isLoaded {
		added.loadRecord(m.host.FindJoinRecord(entry.ID))
	}
	registerMembership(m, r, added)
}

// registerMembership completes added, which has only its entry and its stored record.
func registerMembership(m *Machine, r *Room, added *membership) {
	entry := added.entry
	added.room, added.keepAliveAt = r, m.takeInheritedKeepAlive(entry.ID)
	added.isUnresumed = added.keepAliveAt == 0
	added.restoreBaseline()
	if added.isUnresumed && added.firstJoin != nil && added.usedGrace == 0 {
		added.loadedHeadIDs, r.hasLoadedHeads = r.state.GetGraph().ListHeadIDs(), true
	}
	m.markLeaseChanged(added)
	m.leases.Add(&added.lease, added, added.keepAliveAt)
	m.memberships[entry.ID] = added
	if added.sponsorID = m.host.FindSponsor(r.ID, entry.UserID); added.sponsorID != "" {
		m.sponsoredCounts[added.sponsorID]++
	}
	m.membershipsOf[entry.UserID] = append(m.membershipsOf[entry.UserID], added)
	r.mayExcludeOwn = r.mayExcludeOwn || m.getOwnExclusion(added) != pb.LeaveReason_LEAVE_REASON_UNSPECIFIED
	if parked := m.parked[entry.ID]; parked != nil {
		m.recordResume(added, parked)
		if parked.state == joinParked {
			m.bindSession(added, parked)
		} else {
			m.setState(parked, joinEnded)
		}
	}
}

// RemoveMembership must be called for each leave event. It ignores those of other servers.
func (m *Machine) RemoveMembership(id event.MembershipID, reason pb.LeaveReason) {
	removed := m.memberships[id]
	if removed == nil {
		return
	}
	userID := removed.entry.UserID
	m.leases.Remove(&removed.lease)
	m.markLeaseChanged(removed)
	m.removeAbsence(removed)
	m.addEffect(DeleteJoinRecord{id})
	delete(m.memberships, removed.entry.ID)
	removed.isRemoved = true
	if m.sponsoredCounts[removed.sponsorID] > 1 {
		m.sponsoredCounts[removed.sponsorID]--
	} else {
		delete(m.sponsoredCounts, removed.sponsorID)
	}
	m.membershipsOf[userID] = slices.DeleteFunc(m.membershipsOf[userID], func(member *membership) bool { return member == removed })
	if len(m.membershipsOf[userID]) == 0 {
		delete(m.membershipsOf, userID)
	}
	if s := removed.session; s != nil {
		previous := s.join
		m.endJoin(s)
		if removed.isRemovalProvisional {
			m.parkRemovedSession(s, previous, removed)
			return
		}
		m.reportMembershipEnded(s, removed.room, removed.entry.Content.PublicKey, reason)
	}
}

func (m *Machine) findDeviceMembership(r *Room, userID, deviceID string) *membership {
	for _, candidate := range m.membershipsOf[userID] {
		if candidate.room == r && candidate.entry.Content.DeviceId == deviceID {
			return candidate
		}
	}
	return nil
}

// endMembership commits the leave of a membership on the server's own initiative.
func (m *Machine) endMembership(ended *membership, reason pb.LeaveReason) {
	if ended.isEnding {
		return
	}
	if reason == pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_CALL || reason == pb.LeaveReason_LEAVE_REASON_CALL_ENDED {
		m.retainPredecessors(ended)
	}
	ended.isEnding = true
	ended.isRemovalProvisional = reason == pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_ROOM && m.isRemovalProvisional(ended)
	if reason == pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_ROOM && !ended.isRemovalProvisional && ended.lacksOnlyRoomJoin() &&
		m.findReportedLeave(ended) == pb.LeaveReason_LEAVE_REASON_UNSPECIFIED {
		reason = pb.LeaveReason_LEAVE_REASON_LEASE_EXPIRED // The next rejoin joins the room.
	}
	if reason == pb.LeaveReason_LEAVE_REASON_LEASE_EXPIRED || ended.isRemovalProvisional {
		m.recordExpiry(ended)
	}
	m.addEffect(&Commit{Room: ended.room, Body: newServerLeave(m, ended, reason)})
}

// newServerLeave returns a leave that the device of ended has not requested.
func newServerLeave(m *Machine, ended *membership, reason pb.LeaveReason) *pb.Event {
	leave := newLeaveEvent(ended.entry.UserID, ended.entry.Content.DeviceId, ended.entry.Content.PublicKey, reason)
	leave.GetCallLeave().FollowsOutage = mayFollowOutage(m, ended)
	return leave
}

// mayFollowOutage reports whether the last known time at which member had a running lease is limits.EntryTTL ago.
// Keep-alives are not stored, so for an earlier run that time is its last full renewal or its last commit.
func mayFollowOutage(m *Machine, member *membership) bool {
	switch {
	case member.keepAliveAt != 0:
		return m.now.Sub(member.keepAliveAt) >= limits.EntryTTL
	case member.isNew, m.recovery.IsReturnedRenewalValid(m.now):
		return false
	default:
		return member.wasStoredAsAbsent || m.host.MayFollowOutage(limits.EntryTTL)
	}
}

func (m *Machine) expireMembership(expired *membership) {
	if !expired.isEnding {
		m.addEffect(LeaseFired{expired.room.ID, expired.entry.UserID, expired.entry.Content.DeviceId, expired.entry.ID})
	}
	m.endMembership(expired, cmp.Or(m.getOwnExclusion(expired), pb.LeaveReason_LEAVE_REASON_LEASE_EXPIRED))
}

// EndExcludedMemberships commits a leave for each local membership that a ban, kick, removal or suspension
// excludes. That makes the removal final: state resolution can undo a ban, but not a leave. It is part of the finalisation
// of a dirty room.
func (m *Machine) EndExcludedMemberships(r *Room) {
	if !r.mayExcludeOwn {
		return
	}
	m.settleRemovals(r)
	// Evidence of a loss can follow a report of a departure.
	r.mayExcludeOwn = !m.isStateComplete(r) || (r.hasReportedDepartures && m.reportedDepartures != nil)
	for entry := range r.own.ListEntries() {
		m.endIfExcluded(m.memberships[entry.ID])
	}
}

// EndExcludedMembershipsOf does the same for userID at once. It must precede a request that admits the user again, since
// the finalisation would miss an exclusion that is reversed in its own batch.
func (m *Machine) EndExcludedMembershipsOf(userID string) {
	for _, checked := range m.membershipsOf[userID] {
		if checked.room.mayExcludeOwn {
			m.settleRemovals(checked.room)
			m.endIfExcluded(checked)
		}
	}
}

func (m *Machine) endIfExcluded(checked *membership) {
	if reason := m.getOwnExclusion(checked); reason != pb.LeaveReason_LEAVE_REASON_UNSPECIFIED {
		m.endMembership(checked, reason)
	}
}

// mayAttachLostJoin reports whether the room's graph may still be missing the last room join of a user whose entry
// has been recovered, and so may apply an earlier kick or ban. The roster hides such an entry, but it must not get a leave (P6).
func (m *Machine) mayAttachLostJoin(r *Room) bool {
	return r.mayLackBans() || (m.recovery.HasLostEvents() && r.state.IsResolving())
}

// getOwnExclusion returns why a local membership must end, or UNSPECIFIED.
func (m *Machine) getOwnExclusion(member *membership) pb.LeaveReason {
	if m.host.CheckAccess(member.entry.UserID, member.entry.Content.DeviceId) != nil {
		return pb.LeaveReason_LEAVE_REASON_ACCESS_REVOKED
	}
	reason := member.room.state.GetExclusion(member.entry)
	if !member.isNew && m.mayAttachLostJoin(member.room) {
		reason = admission.OmitRoomRemoval(member.room.state.GetModeration(member.entry.UserID, member.entry.ID))
	}
	reason = cmp.Or(reason, member.lateRemovalReason)
	if reason == pb.LeaveReason_LEAVE_REASON_UNSPECIFIED && member.isUnresumed && m.recovery.HasLostEvents() && member.entry.ID != m.committedID {
		reason = m.host.FindLocalTombstone(member.entry.ID).GetReason()
	}
	if reason == pb.LeaveReason_LEAVE_REASON_UNSPECIFIED && member.predecessor != nil {
		reason = m.findRejoinExclusion(member)
	}
	return cmp.Or(reason, m.findReportedLeave(member))
}

// HasAllMemberships reports whether no membership of an earlier run can still come from a mirror, a peer or a room's load.
func (m *Machine) HasAllMemberships() bool {
	return !m.recovery.MayRecoverLostEvents(m.now) && len(m.loadReports)+m.options.Deferred.Count() == 0
}

// CountMemberships returns the number of this server's live entries. While rooms are deferred, that is an estimate.
func (m *Machine) CountMemberships() int {
	if m.options.LeaseReplica != nil && m.options.Deferred.Count() > 0 {
		return max(len(m.memberships), m.options.LeaseReplica.CountLeases())
	}
	return len(m.memberships)
}

// ListUsers returns the users who have a membership.
func (m *Machine) ListUsers() iter.Seq[string] { return maps.Keys(m.membershipsOf) }

// ListDevices returns the device ID of each membership of a user.
func (m *Machine) ListDevices(userID string) (deviceIDs []string) {
	for _, live := range m.membershipsOf[userID] {
		deviceIDs = append(deviceIDs, live.entry.Content.DeviceId)
	}
	return deviceIDs
}
