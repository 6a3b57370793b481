package call

import (
	"cmp"
	"fmt"
	"time"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
	"github.com/rollcall/rollcall/internal/writeepoch"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

var errMoved = apierror.NewRetryable(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, 0, "the membership has moved to a newer connection")

// Join is one Join request of a session.
type Join struct {
	state     joinState
	session   *session
	requestID uint32
	// sentAgeMs is the age_ms that the device wrote, or zero for version 0.1.
	sentAgeMs uint32
	// message is nil from joinAttached on.
	message *pb.Join
	// room is set from joinBootstrapped on.
	room *Room
	// previousID is the membership that a rejoin continues.
	id, previousID event.MembershipID
	decidedAt      decisionTime
	// decidedBy is the result of computeDecisionBound.
	decidedBy clock.Time
	// confirmedAt is a lower bound of when the device got its last confirmation. leaseStartedAt is a lower bound
	// of the last keep-alive that the server had applied.
	confirmedAt, leaseStartedAt clock.Time
}

// isFromEdge reports whether j is an edge's resume at a new core, which no device has sent.
func (j *Join) isFromEdge() bool { return j.requestID == 0 }

func (j *Join) newEntry() *pb.CallEntry {
	return &pb.CallEntry{
		DeviceId:          j.session.deviceID,
		PublicKey:         j.message.PublicKey,
		IdentityKey:       j.message.IdentityKey,
		IdentitySignature: j.message.IdentitySignature,
		IsSender:          j.message.IsSender,
		ApplicationData:   j.message.ApplicationData,
		LeaseDelayMs:      uint32(limits.LeaseDelay.Milliseconds()),
		TtlMs:             uint32(limits.EntryTTL.Milliseconds()),
	}
}

func (m *Machine) handleJoin(j *Join, writtenAt clock.Time) error {
	s, message := j.session, j.message
	if err := cmp.Or(event.ValidateRoomID(message.RoomId), event.ValidateCallEntry(j.newEntry())); err != nil {
		return newInvalidArgumentError(err)
	}
	if err := validateDepartures(message); err != nil {
		return err
	}
	if size := len(message.WriteEpoch.GetClientId()); size > writeepoch.MaxJoinClientIDLength {
		return newInvalidArgumentError(fmt.Errorf("write_epoch.client_id has %d bytes, expected at most %d", size, writeepoch.MaxJoinClientIDLength))
	}
	j.id = event.ComputeMembershipID(message.RoomId, s.userID, s.deviceID, message.PublicKey)
	if size := len(message.PreviousPublicKey); size == event.PublicKeySize {
		j.previousID = event.ComputeMembershipID(message.RoomId, s.userID, s.deviceID, message.PreviousPublicKey)
	} else if size > 0 {
		return newInvalidArgumentError(fmt.Errorf("previous_public_key has %d bytes, expected %d", size, event.PublicKeySize))
	}
	j.decidedAt, j.decidedBy = computeDecisionTime(message, writtenAt, m.now), computeDecisionBound(message, writtenAt, m.now)
	j.confirmedAt = writtenAt.Add(-time.Duration(message.UnconfirmedMs) * time.Millisecond)
	j.leaseStartedAt = writtenAt.Add(-time.Duration(message.LeaseAgeMs) * time.Millisecond)
	if message.LeaseAgeMs == 0 {
		// A device of version 0.1 does not report its last applied keep-alive. That precedes its last confirmation
		// by at most one keep-alive interval.
		j.leaseStartedAt = j.confirmedAt.Add(-limits.KeepAliveInterval)
	}
	if s.membership != nil && s.membership.room.ID != message.RoomId {
		return apierror.New(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "the connection is in the call of room %s; leave it, or open another connection", s.membership.room.ID)
	}
	m.endJoin(s)
	s.join = j
	m.recordKeepAlive(s, writtenAt)
	m.recordDepartures(s.userID, message)
	m.setState(j, joinQueued)
	return nil
}

// advanceJoin takes the next step of j, which was the first in the queue. j may have ended since it was queued.
func (m *Machine) advanceJoin(j *Join) {
	switch existing := m.memberships[j.id]; {
	case j.state != joinQueued && j.state != joinBootstrapped:
	case existing != nil:
		// It is a resume, or a retry on another connection has created the membership.
		m.bindSession(existing, j)
	case j.state == joinQueued:
		m.startJoin(j)
	case !m.reportEnded(j.room, j):
		m.admitJoin(j)
	}
}

// startJoin parks or refuses a join, or asks for its room.
func (m *Machine) startJoin(j *Join) {
	s, message := j.session, j.message
	if err := m.host.CheckReady(); err != nil {
		if message.IsResume {
			m.parkJoin(j)
		} else {
			m.retainJoin(j, err)
		}
		return
	}
	known, err := m.host.FindRoom(message.RoomId)
	if err != nil || (message.IsResume && m.recovery.MayRecoverLostEvents(m.now) && !known.hasLeave(j.id)) {
		m.parkJoin(j)
		return
	}
	isAnswered := m.shedIfBacklogged(known, j) || m.reportEnded(known, j)
	if isAnswered {
		return
	}
	if err := cmp.Or(m.host.CheckAccess(s.userID, s.deviceID), m.host.CheckLoad()); err != nil {
		m.failJoin(j, err)
		return
	}
	m.setState(j, joinBootstrapping)
	m.addEffect(BootstrapRoom{Join: j, RoomID: message.RoomId, UserID: s.userID, WriteEpoch: message.WriteEpoch})
}

// HandleBootstrap takes the result of BootstrapRoom. r is ignored with an error.
func (m *Machine) HandleBootstrap(j *Join, r *Room, err error) {
	switch {
	case j.state != joinBootstrapping:
	case err != nil:
		m.failJoin(j, err)
	default:
		j.room = r
		m.setState(j, joinBootstrapped)
	}
}

// reportEnded reports whether the membership of j has ended, and if so tells the device why, or parks j during a heal.
// r may be nil.
func (m *Machine) reportEnded(r *Room, j *Join) bool {
	reason := m.findEndReason(r, j)
	if reason == pb.LeaveReason_LEAVE_REASON_UNSPECIFIED {
		return false
	}
	if m.deferRefusal(r, j, reason) {
		m.parkJoin(j)
		return true
	}
	m.reportMembershipEnded(j.session, r, j.message.PublicKey, reason)
	m.setState(j, joinEnded)
	return true
}

// admitJoin starts the commit of the user's join of the room, the leave of the device's previous membership and the
// new entry. They are in one batch unless the room is busy in between.
func (m *Machine) admitJoin(j *Join) {
	if err := m.checkAdmission(j); err != nil {
		m.failJoin(j, err)
		return
	}
	m.setState(j, joinCommitting)
	m.addEffect(JoinRoom{
		Join: j, Room: j.room, UserID: j.session.userID, PendingDuration: j.getPendingDuration(m.now),
	})
}

func (m *Machine) checkAdmission(j *Join) error {
	r, s := j.room, j.session
	if m.now.Sub(s.keepAliveAt) > limits.RosterFreshness {
		return apierror.NewRetryable(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, 0, "the join and the device's keep-alives are more than %v old", limits.RosterFreshness)
	}
	if err := m.host.CheckAccess(s.userID, s.deviceID); err != nil {
		return err
	}
	if m.findDeviceMembership(r, s.userID, s.deviceID) == nil {
		if err := m.checkCapacity(r, s.userID); err != nil {
			return err
		}
	}
	if j.message.IsRejoin {
		return cmp.Or(m.checkBaseline(j), m.checkRoomRejoin(j))
	}
	return nil
}

// checkRoomRejoin keeps the automatic rejoin j from undoing a kick, also by accepting a later invite. j may join the room
// again if the user's join was lost with a disk.
func (m *Machine) checkRoomRejoin(j *Join) error {
	r, userID := j.room, j.session.userID
	relation, _ := r.state.GetMember(userID)
	if relation != pb.RoomMembership_ROOM_MEMBERSHIP_LEAVE && relation != pb.RoomMembership_ROOM_MEMBERSHIP_INVITE ||
		!r.state.HasRoomExitAfter(userID, append(m.listContinuedParents(j), m.findLostJoinParent(j))) {
		return nil
	}
	if r.state.DeferDecision() || m.awaitsControlParents(r, j) {
		return ErrBusy
	}
	return apierror.New(pb.ErrorCode_ERROR_CODE_FORBIDDEN, "user %s is no longer in room %s", userID, r.ID).WithDenial(r.state.FindDenial(userID))
}

func (m *Machine) checkCapacity(r *Room, userID string) error {
	switch bounds := m.options.Limits; {
	case len(m.membershipsOf[userID]) >= bounds.MaxDevicesPerUser:
		return apierror.New(pb.ErrorCode_ERROR_CODE_LIMIT_EXCEEDED, "user %s has %d devices in calls, which is max_devices_per_user", userID, bounds.MaxDevicesPerUser)
	case max(r.roster.Len()-r.own.CountShown(), r.state.GetExpectedRemoteCount())+r.own.CountEntries() >= bounds.MaxCallSize:
		return apierror.New(pb.ErrorCode_ERROR_CODE_LIMIT_EXCEEDED, "the call has %d members, which is max_call_size", bounds.MaxCallSize)
	case len(m.memberships) >= bounds.MaxDeviceCount:
		m.addEffect(JoinShed)
		return apierror.NewRetryable(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, 5*time.Second, "server %s has %d devices in calls, which is max_device_count", m.options.ServerName, bounds.MaxDeviceCount)
	}
	return nil
}

// HandleRoomJoin takes the result of JoinRoom.
func (m *Machine) HandleRoomJoin(j *Join, err error) {
	r, s := j.room, j.session
	if err := cmp.Or(r.state.CheckIdle(), err); err != nil {
		m.failJoin(j, err)
		return
	}
	if previous := m.findDeviceMembership(r, s.userID, s.deviceID); previous != nil {
		if previous.isInSeriesOf(j.previousID) && !previous.isEnding {
			m.recordExpiry(previous)
		}
		m.endMembership(previous, pb.LeaveReason_LEAVE_REASON_REPLACED)
	}
	m.addEffect(&Commit{Room: r, Body: &pb.Event{Sender: s.userID, Content: &pb.Event_CallEntry{CallEntry: j.newEntry()}}, join: j})
}

func (m *Machine) finishJoin(j *Join, err error) {
	if err != nil {
		m.failJoin(j, err)
		return
	}
	m.recordJoin(j)
	created := m.memberships[j.id]
	created.isNew, created.joinDelay = true, j.getDelay(m.now)
	m.bindSession(created, j)
}

// hasNewerConnectionThan reports whether j came on a newer connection than other, a join of the same membership.
// The greater age is the newer: both are on the device's clock, and it sends a Join only on its newest connection.
// Without ages the order of the sessions decides, unless an edge has reopened one of them for a new leader, which
// happens in any order.
func (j *Join) hasNewerConnectionThan(other *Join) bool {
	if j.sentAgeMs != other.sentAgeMs && min(j.sentAgeMs, other.sentAgeMs) > 0 {
		return j.sentAgeMs > other.sentAgeMs
	}
	if j.isFromEdge() || other.isFromEdge() {
		return j.session.keepAliveAt > other.session.keepAliveAt
	}
	return j.session.number > other.session.number
}

// bindSession moves a membership to the join's connection.
func (m *Machine) bindSession(bound *membership, j *Join) {
	s := j.session
	if previous := bound.session; previous != nil {
		if previous.join.hasNewerConnectionThan(j) {
			m.extendLease(bound, s.keepAliveAt) // P6: a device also sends keep-alives on the connection that it has replaced.
			m.failJoin(j, errMoved)
			return
		}
		m.endJoin(previous)
		previous.closeConnection(errMoved)
	}
	bound.session, s.membership = s, bound
	if j.decidedAt.earliest > bound.decidedAt.earliest {
		bound.decidedAt = j.decidedAt
	}
	m.restoreSeries(bound, j)
	m.recordResume(bound, j)
	m.setState(j, joinBound)
}
