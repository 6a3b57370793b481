package call

import (
	"bytes"
	"slices"

	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/roster"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// PublishRoom is part of the finalisation of a dirty room. It queues the changes of its roster and of its origins for the
// edges, and answers the joins that wait for them.
func (m *Machine) PublishRoom(r *Room, changes []roster.Change, origins []*pb.RoomOrigin) {
	if m.hasSynchronizedEdge() {
		m.queueRoomUpdate(r, changes, origins)
	}
	r.isPublished = true
	m.attachJoiners(r)
}

func (m *Machine) hasSynchronizedEdge() bool {
	for edge := range m.edges {
		if edge.isSynchronized {
			return true
		}
	}
	return false
}

func (m *Machine) queueRoomUpdate(r *Room, changes []roster.Change, origins []*pb.RoomOrigin) {
	update := &pb.RoomUpdate{RoomId: r.ID, Origins: origins}
	for _, change := range changes {
		if change.IsRemoval() {
			removal := &pb.Removal{Reason: change.LeaveReason, ConfirmedAtUs: int64(change.ConfirmedAt), ArrivedAtUs: int64(change.Entry.ExcludedAt)}
			if change.Entry.Origin == r.own && !m.HasMembership(change.Entry.ID) {
				removal.DepartureProof = m.host.ComputeDepartureProof(change.Entry.ID.GetPrefix(), m.getProvenReason(r, change))
			}
			update.Removals = append(update.Removals, &pb.RoomRemoval{MembershipId: change.Entry.ID[:], Removal: removal})
		} else {
			update.Entries = append(update.Entries, newRoomEntry(change.Entry))
		}
	}
	if !r.HasPublishedState || !r.isPublished {
		r.publishedState, r.HasPublishedState = r.describeState(), true
		r.publishedState.copyTo(update)
	}
	if !r.isPublished {
		r.appendRetainedEntries(update)
	}
	r.describeUndecidedEntries(update, !r.isPublished)
	if len(changes) > 0 || len(update.Origins) > 0 || update.Moderators != nil {
		m.roomUpdates = append(m.roomUpdates, update)
	}
}

func newRoomEntry(entry *roster.Entry) *pb.RoomEntry {
	return &pb.RoomEntry{
		MembershipId: entry.ID[:], UserId: entry.UserID, Content: entry.GetShownContent(), ServerName: entry.Origin.Source.Name, IsUnconfirmed: entry.IsUnconfirmed(),
		StageRole: entry.Stage.Role, IsUnproven: entry.IsUnconfirmed() && !entry.IsListed(),
	}
}

func (r *Room) appendRetainedEntries(update *pb.RoomUpdate) {
	for _, entry := range r.RetainedEntries {
		retained := newRoomEntry(entry)
		retained.IsUnconfirmed, retained.IsUnproven = true, true
		update.Entries = append(update.Entries, retained)
	}
}

// attachJoiners answers the joins whose entries are shown. The others wait for the next renewal.
func (m *Machine) attachJoiners(r *Room) {
	// P3: an unresumed member that the API omits may have left, so the first snapshot of a new membership waits for the end of the hold,
	// from which that member is unproven. An SDK of release 0.4 would then add it, so a known disk loss prolongs the wait.
	mayShowLostLeaver := func() bool {
		if stated := r.own.GetAbsences(); stated != nil && stated.IsHeld && (stated.Audience == roster.AudienceDevices || len(stated.Unlisted) > 0) {
			return true
		}
		endsAt := m.recovery.GetGraceEndTime()
		if m.now >= endsAt || endsAt.Sub(m.recovery.GetGraceStartTime()) > limits.ConvergenceTimeout { // P5
			return false
		}
		isKnown, isIntact := m.host.GetLogStatus()
		return isKnown && !isIntact && m.HasUnresumedMember(r)
	}
	r.bound = slices.DeleteFunc(r.bound, func(j *Join) bool {
		s := j.session
		if j.state != joinBound {
			return true
		}
		// P6: the roster of a device that resumes may have an undecided member, which a snapshot would remove.
		if len(r.UndecidedEntries) > 0 && j.Message.IsResume && !j.isFromEdge() {
			return false
		}
		if r.mayLackBans() || !s.membership.isAdmitted() || s.membership.isNew && mayShowLostLeaver() {
			return false
		}
		entry := s.membership.entry
		attachment := &pb.Attachment{RoomId: r.ID, MembershipId: entry.ID[:], RequestId: j.requestID, RejoinContext: s.membership.encodeRejoinContext(j)}
		m.setState(j, joinAttached)
		if s.edge.servesOnlyDevices {
			m.markLeaseChanged(s.membership) // The edge has not followed it elsewhere.
		}
		s.addOutput(&pb.SessionOutput{Body: &pb.SessionOutput_Attachment{Attachment: attachment}})
		m.addEffect(Acknowledge{Edge: s.edge, Session: s.edgeNumber, RequestID: j.requestID, EventID: bytes.Clone(entry.EventID[:])})
		return true
	})
	if len(r.bound) == 0 {
		r.bound = nil
	}
}

// EdgeBatch is what one finalisation tells one edge.
type EdgeBatch struct {
	Edge  *Edge
	Batch *pb.CoreBatch
}

// TakeBatches is the last step of a finalisation, and returns a batch for each edge. listRenewals returns the renewals
// that the edges lack, or all of them with isComplete. newLeaseUpdate returns an update without leases.
//
// Renewals are included only while the server is serving, when every dirty room has been published. An edge
// applies them to each origin that it was told is following, so that state must be current.
func (m *Machine) TakeBatches(position *pb.BatchPosition, listRenewals func(isComplete bool) []*pb.ServerRenewal, newLeaseUpdate func() *pb.LeaseUpdate) (batches []EdgeBatch) {
	var renewals []*pb.ServerRenewal
	var leases, allLeases *pb.LeaseUpdate
	var commonLeases []*pb.Lease
	var allRooms []*pb.RoomUpdate
	isServing, cache := m.recovery.IsServing(), digestCache{}
	if isServing {
		renewals, leases = listRenewals(false), newLeaseUpdate()
		leases.Leases, commonLeases = m.takeChangedLeases()
	}
	// Any edge may get the devices that have no session.
	unconnectedCount := m.CountMemberships()
	for edge := range m.edges {
		unconnectedCount -= len(edge.sessions)
	}
	for edge := range m.edges {
		// It is rounded up, because a single absent device may dial any edge.
		absentCount := (m.CountAbsentMemberships() + len(m.edges) - 1) / len(m.edges)
		if m.now >= m.recovery.GetGraceEndTime() {
			absentCount = min(absentCount, 1) // P5: a storm of resumes would have extended the period, so joins wait for none.
		}
		deviceCount := min(len(edge.sessions)+max(unconnectedCount, 0)/len(m.edges), m.CountMemberships()) + 1
		batch := &pb.CoreBatch{Outputs: edge.outputs, DeviceCount: uint32(deviceCount), AbsentCount: uint32(absentCount), HasDeferredRooms: m.options.Deferred.Count() > 0}
		batch.AcceptsDormantSessions = m.options.LeaseReplica != nil && m.now >= m.recovery.GetGraceEndTime()
		switch {
		case edge.isSynchronized:
			batch.Rooms, batch.Renewals, batch.Leases = edge.selectUpdates(m.roomUpdates, cache), renewals, edge.selectLeases(leases, commonLeases, newLeaseUpdate)
		case isServing:
			if allLeases == nil {
				allRooms, allLeases = listRooms(m.rooms), newLeaseUpdate()
				allLeases.Leases = m.listLeases()
			}
			batch.Rooms = append(edge.selectUpdates(allRooms, cache), edge.listStatuses(m.options.Deferred)...)
			batch.Renewals, batch.Leases, batch.IsComplete, batch.KeepsOmittedRooms = listRenewals(true), allLeases, true, edge.digests != nil
		}
		if isServing {
			if batch.Position = position; len(edge.digests.GetSums()) == 0 {
				edge.digests = nil
			}
		}
		edge.outputs, edge.ownLeases, edge.isSynchronized = nil, nil, edge.isSynchronized || isServing
		if len(batch.Rooms)+len(batch.Outputs)+len(batch.Renewals)+len(batch.Leases.GetLeases()) > 0 || !isServing {
			batches = append(batches, EdgeBatch{edge, batch})
		}
	}
	m.roomUpdates = nil
	return batches
}
