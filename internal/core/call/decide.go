package call

import (
	"errors"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/core/admission"
	"github.com/rollcall/rollcall/internal/core/roomsync"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/platform/elapsed"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// This file collects the facts of admission.DecideJoin, and executes its decisions.

func (m *Machine) getElapsedTime() elapsed.Time { return m.host.GetElapsedTime(m.now) }

// readFacts accepts a nil room. The caller must have settled its removals.
func (m *Machine) readFacts(r *Room, j *Join) *admission.Facts {
	facts := &admission.Facts{Now: m.getElapsedTime(), AccessError: m.host.CheckAccess(j.UserID, j.DeviceID)}
	facts.Sync.MayRecoverLostEvents = m.recovery.MayRecoverLostEvents(m.now)
	stored, keys := &facts.Stored, j.getKeys()
	stored.Own, stored.DeviceExpiry = m.readTombstones(r, j.ID), m.host.FindExpiry(keys.Device[:])
	if stored.Own.Leave == pb.LeaveReason_LEAVE_REASON_UNSPECIFIED { // These rows decide only on a membership that may still begin.
		if stored.LastJoin = m.host.FindExpiry(keys.LastJoin[:]).GetLastJoin(); j.IsRejoin() {
			stored.Previous = m.readTombstones(r, j.PreviousID)
		}
	}
	if continuedID := j.GetContinuedID(); !j.IsFirstJoin() {
		stored.RestoredExpiry, stored.OperatorRow = m.host.FindExpiry(continuedID[:]), m.host.FindExpiry(keys.Operator[:])
	} else {
		for index, key := range keys.Removals {
			stored.Removals[index] = m.host.FindLastRemoval(key)
		}
	}
	facts.FindLeave = func(id event.MembershipID) pb.LeaveReason { return m.readTombstones(r, id).Leave }
	if r == nil {
		return facts
	}
	facts.Room = r.getControl()
	facts.FindReportedRemoval = func(series *pb.Expiry) pb.LeaveReason { return m.findReportedRemoval(r, series) }
	facts.Sync.IsIncomplete, facts.Sync.MayLackRoomJoin = r.state.CheckIdle() != nil || r.mayLackBans(), m.mayAttachLostJoin(r)
	facts.Sync.IsResolving, facts.Sync.Refusal = r.state.IsResolving(), r.state.CheckOperation(roomsync.RefuseJoin, roomsync.Request{})
	if live := m.findDeviceMembership(r, j.UserID, j.DeviceID); live != nil {
		facts.Live = admission.Membership{IsLive: true, IsConnected: live.session != nil, Time: live.requestTime}
		if live.isInSeriesOf(j.ID) || live.isInSeriesOf(j.PreviousID) {
			facts.Live.Series = m.buildExpiry(live)
		}
	}
	return facts
}

func (m *Machine) readTombstones(r *Room, id event.MembershipID) admission.Tombstones {
	leave, _ := r.findLeave(id)
	tombstones := admission.Tombstones{Leave: leave}
	if local := m.host.FindLocalTombstone(id).GetReason(); local != pb.LeaveReason_LEAVE_REASON_LEASE_EXPIRED { // That one allows a rejoin.
		tombstones.Local = local
	}
	return tombstones
}

func (m *Machine) measureUsage(j *Join) *admission.Usage {
	r, s := j.room, j.session
	sponsorID := m.host.FindSponsor(r.ID, s.userID)
	return &admission.Usage{
		SponsorID: sponsorID, SponsoredCount: m.sponsoredCounts[sponsorID],
		Limits: m.options.Limits, DeviceCount: m.CountMemberships(), UserDeviceCount: len(m.membershipsOf[s.userID]) + m.options.Deferred.CountUserEntries(s.userID),
		CallSize:    max(r.roster.Len()-r.own.CountShown(), r.state.GetExpectedRemoteCount()) + r.own.CountEntries(),
		KeepAliveAt: m.host.GetElapsedTime(s.keepAliveAt), ArrivedAt: m.host.GetElapsedTime(j.edgeArrivedAt),
	}
}

// decideJoin reports whether j may go on. Otherwise it has parked or answered j. r may be nil.
func (m *Machine) decideJoin(r *Room, j *Join, facts *admission.Facts) bool {
	decision := admission.DecideJoin(&j.Request, facts)
	switch decision.Reason {
	case admission.AwaitsBacklog:
		r.state.RecordWait(roomsync.RefuseJoin)
	case admission.ServerIsFull:
		m.addEffect(JoinShed)
	case admission.IsNotRoomMember:
		if refusal, isRefusal := errors.AsType[*apierror.Error](decision.Err); isRefusal {
			decision.Err = refusal.WithDenial(r.state.FindDenial(j.UserID))
		}
	}
	switch {
	case decision.Outcome == admission.Wait:
		m.parkJoin(j)
	case decision.Err != nil:
		m.failJoin(j, decision.Err)
	case decision.Outcome == admission.Refuse:
		// The join of this resume was lost, and a late mirror or node may return it. The refusal is its leave (P3, P4).
		if j.Message.IsResume && facts.Stored.Own == (admission.Tombstones{}) && m.admitUnjoinedLeave(j.session) == nil {
			m.recordTombstone(j.ID[:], pb.LeaveReason_LEAVE_REASON_LEASE_EXPIRED)
		}
		m.reportMembershipEnded(j.session, r, j.Message.PublicKey, decision.LeaveReason)
		m.setState(j, joinEnded)
	}
	return decision.Outcome == admission.Admit
}

// IsJoinUndecided reports whether message, a Join of one of the edge's sessions, may still need its facts.
func (edge *Edge) IsJoinUndecided(sessionNumber uint64, message *pb.Join) bool {
	s := edge.sessions[sessionNumber]
	return s != nil && s.join != nil && s.join.Message == message && s.join.state < joinBound && s.join.state != joinRetained
}
