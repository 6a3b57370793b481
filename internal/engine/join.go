package engine

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/clock"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

var errMoved = apierror.NewRetryable(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, 0, "the membership has moved to a newer connection")

// joinRequest is a Join that has not been answered. It is void unless it is its session's join.
type joinRequest struct {
	session   *session
	requestID uint32
	message   *pb.Join
	// previousID is the membership that a rejoin continues.
	id, previousID event.MembershipID
	// decidedAt is a lower bound of when the user asked to join, or unknownDecisionTime.
	decidedAt clock.Time
	// confirmedAt is a lower bound of when the device got its last confirmation.
	confirmedAt clock.Time
}

func (j *joinRequest) isVoid() bool { return j.session.join != j }

func (j *joinRequest) newEntry() *pb.CallEntry {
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

func (s *session) handleJoin(requestID uint32, message *pb.Join, writtenAt clock.Time) error {
	request := &joinRequest{session: s, requestID: requestID, message: message}
	if err := cmp.Or(event.ValidateRoomID(message.RoomId), event.ValidateCallEntry(request.newEntry())); err != nil {
		return newInvalidArgumentError(err)
	}
	if err := validateDepartures(message); err != nil {
		return err
	}
	request.id = event.ComputeMembershipID(message.RoomId, s.userID, s.deviceID, message.PublicKey)
	if size := len(message.PreviousPublicKey); size == event.PublicKeySize {
		request.previousID = event.ComputeMembershipID(message.RoomId, s.userID, s.deviceID, message.PreviousPublicKey)
	} else if size > 0 {
		return newInvalidArgumentError(fmt.Errorf("previous_public_key has %d bytes, expected %d", size, event.PublicKeySize))
	}
	e := s.engine
	request.decidedAt = computeDecisionTime(message, writtenAt)
	request.confirmedAt = writtenAt.Add(-time.Duration(message.UnconfirmedMs) * time.Millisecond)
	if s.membership != nil && s.membership.room.ID != message.RoomId {
		return apierror.New(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "the connection is in the call of room %s; leave it, or open another connection", s.membership.room.ID)
	}
	e.cancelJoin(s)
	e.unbindSession(s)
	s.join = request
	s.recordKeepAlive(writtenAt)
	e.recordDepartures(s.userID, message)
	e.startJoin(request)
	return nil
}

// startJoin resumes, parks, refuses or creates the membership.
func (e *Engine) startJoin(request *joinRequest) {
	s, message := request.session, request.message
	if existing := e.memberships[request.id]; existing != nil {
		e.bindSession(existing, request)
		return
	}
	if err := e.requireReady(); err != nil {
		if message.IsResume {
			e.parkJoin(request)
		} else {
			e.failJoin(request, err)
			e.retainRefusedJoin(request)
		}
		return
	}
	known, loadErr := e.findRoom(message.RoomId)
	if loadErr != nil || (message.IsResume && e.mayRecoverLostJoins() && e.findLeave(known, request.id) == nil) {
		e.parkJoin(request)
		return
	}
	if e.reportEnded(known, request) {
		return
	}
	if err := cmp.Or(e.checkAccess(s.userID, s.deviceID), e.checkLoad()); err != nil {
		e.failJoin(request, err)
		return
	}
	e.withResidentRoom(message.RoomId, s.userID, func(r *room, err error) {
		if request.isVoid() {
			return
		}
		if err == nil {
			err = e.createMembership(r, request)
		}
		if _, isBusy := errors.AsType[*busyError](err); isBusy {
			e.parkJoin(request)
		} else if err != nil {
			e.failJoin(request, err)
		}
	})
}

// reportEnded answers a join whose membership is over, and reports whether it is. The room may be nil.
func (e *Engine) reportEnded(r *room, request *joinRequest) bool {
	reason := e.findEndReason(r, request)
	if reason == pb.LeaveReason_LEAVE_REASON_UNSPECIFIED {
		return false
	}
	e.cancelJoin(request.session)
	e.reportMembershipEnded(request.session, r, request.message.PublicKey, reason)
	return true
}

// createMembership commits, in one batch, the user's join of the room, the leave of the device's
// previous membership and the new entry, whose lease starts with it.
func (e *Engine) createMembership(r *room, request *joinRequest) error {
	s := request.session
	// A retry on another connection may have created or ended it while this one waited for the room.
	if existing := e.memberships[request.id]; existing != nil {
		e.bindSession(existing, request)
		return nil
	}
	if e.reportEnded(r, request) {
		return nil
	}
	if e.now.Sub(s.keepAliveAt) > limits.RosterFreshness {
		return apierror.NewRetryable(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, 0, "the join and the device's keep-alives are more than %v old", limits.RosterFreshness)
	}
	previous := e.findDeviceMembership(r, s.userID, s.deviceID)
	if err := e.checkAccess(s.userID, s.deviceID); err != nil {
		return err
	}
	if previous == nil {
		if err := e.checkCapacity(r, s.userID); err != nil {
			return err
		}
	}
	// An automatic rejoin must not undo a kick, but it repeats a join of the room that a disk lost.
	if request.message.IsRejoin && r.getState().GetMembership(s.userID) == pb.RoomMembership_ROOM_MEMBERSHIP_LEAVE {
		return apierror.New(pb.ErrorCode_ERROR_CODE_FORBIDDEN, "user %s is no longer in room %s", s.userID, r.ID).WithDenial(r.findRoomDenial(s.userID))
	}
	_, joinErr := e.joinRoom(r, s.userID)
	if err := cmp.Or(r.checkIdle(), joinErr); err != nil {
		return err
	}
	entry := &pb.Event{Sender: s.userID, Content: &pb.Event_CallEntry{CallEntry: request.newEntry()}}
	if previous != nil {
		e.endMembership(previous, pb.LeaveReason_LEAVE_REASON_REPLACED)
	}
	if _, err := e.commitEvent(r, entry); err != nil {
		return err
	}
	e.replaceExpiredMembership(request)
	created := e.memberships[request.id]
	created.isNew = true
	e.bindSession(created, request)
	return nil
}

func (e *Engine) checkCapacity(r *room, userID string) error {
	switch bounds := e.options.Limits; {
	case len(e.membershipsOf[userID]) >= bounds.MaxDevicesPerUser:
		return apierror.New(pb.ErrorCode_ERROR_CODE_LIMIT_EXCEEDED, "user %s has %d devices in calls, which is max_devices_per_user", userID, bounds.MaxDevicesPerUser)
	case r.Roster.Len()-r.Own.Entries.CountShown()+r.Own.Entries.CountEntries() >= bounds.MaxCallSize:
		return apierror.New(pb.ErrorCode_ERROR_CODE_LIMIT_EXCEEDED, "the call has %d members, which is max_call_size", bounds.MaxCallSize)
	case len(e.memberships) >= bounds.MaxDeviceCount:
		e.options.Metrics.shedJoins.Inc()
		return apierror.NewRetryable(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, 5*time.Second, "server %s has %d devices in calls, which is max_device_count", e.options.ServerName, bounds.MaxDeviceCount)
	}
	return nil
}

// joinRoom makes a local user a member of the room. It returns nil if the user already is one.
func (e *Engine) joinRoom(r *room, userID string) (*event.Event, error) {
	if err := r.checkIdle(); err != nil {
		return nil, err
	}
	if r.hasPendingReplay() {
		return nil, newBusyError(r.ID)
	}
	if r.control.HasWaitingExclusion(userID) {
		return nil, apierror.New(pb.ErrorCode_ERROR_CODE_FORBIDDEN, "user %s was banned or kicked from room %s", userID, r.ID)
	}
	if r.getState().GetMembership(userID) == pb.RoomMembership_ROOM_MEMBERSHIP_JOIN {
		return nil, nil
	}
	if err := e.checkRoomCount(userID); err != nil {
		return nil, err
	}
	committed, err := e.commitEvent(r, newMemberEvent(userID, userID, pb.RoomMembership_ROOM_MEMBERSHIP_JOIN, ""))
	return committed, r.explainRefusedJoin(userID, err)
}

// checkRoomCount scans the user's rooms only if their number is unknown or may be at the limit.
func (e *Engine) checkRoomCount(userID string) error {
	if bound, isKnown := e.roomCountBounds[userID]; isKnown && bound < e.options.Limits.MaxRoomsPerUser {
		return nil
	}
	roomCount, err := e.getStore().CountJoinedRooms(userID)
	e.roomCountBounds[userID] = roomCount
	if e.checkStore(err); roomCount >= e.options.Limits.MaxRoomsPerUser {
		return apierror.New(pb.ErrorCode_ERROR_CODE_LIMIT_EXCEEDED, "user %s is in %d rooms, which is max_rooms_per_user", userID, roomCount)
	}
	return nil
}

// bindSession moves a membership to the request's connection. The next seal at which the entry is
// shown sends the snapshot.
func (e *Engine) bindSession(m *membership, request *joinRequest) {
	s := request.session
	if previous := m.session; previous != nil && previous != s {
		// An edge reopens its sessions for a new leader, so the number of one that it resumes itself says nothing.
		isReopened := request.requestID == 0
		if isReopened && previous.keepAliveAt > s.keepAliveAt || !isReopened && previous.number > s.number {
			e.failJoin(request, errMoved)
			return
		}
		e.cancelJoin(previous)
		e.unbindSession(previous)
		previous.closeConnection(errMoved)
	}
	m.session, s.membership, m.decidedAt = s, m, max(m.decidedAt, request.decidedAt)
	e.recordResume(m, request)
	m.room.awaitingSnapshot = append(m.room.awaitingSnapshot, request)
	e.markDirty(m.room)
}

func (e *Engine) failJoin(request *joinRequest, cause error) {
	e.cancelJoin(request.session)
	request.session.refuseRequest(request.requestID, cause)
}

// retainRefusedJoin lets request count as a keep-alive if recovery brings its membership back. P6: a device
// that got no snapshot before a crash repeats its Join without is_resume.
func (e *Engine) retainRefusedJoin(request *joinRequest) {
	if parked := e.parkedJoins[request.id]; parked == nil || parked.isVoid() {
		e.parkedJoins[request.id], request.session.refusedJoin = request, request
	}
}

func (e *Engine) cancelJoin(s *session) {
	for _, request := range [...]*joinRequest{s.join, s.refusedJoin} {
		if request != nil && e.parkedJoins[request.id] == request {
			delete(e.parkedJoins, request.id)
		}
	}
	s.join, s.refusedJoin = nil, nil
}

func newMemberEvent(sender, userID string, membership pb.RoomMembership, reason string) *pb.Event {
	return &pb.Event{Sender: sender, Content: &pb.Event_Member{Member: &pb.RoomMember{UserId: userID, Membership: membership, Reason: reason}}}
}
