package call

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/core/admission"
	"github.com/rollcall/rollcall/internal/core/roomsync"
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
	// sentAgeMs is the age_ms that the device wrote.
	sentAgeMs uint32
	// isAdmittedAsNew is SessionInput.is_admitted_as_new_join.
	isAdmittedAsNew bool
	// edgeArrivedAt is when the edge read the request.
	edgeArrivedAt clock.Time
	// Request has no Message from joinAttached on.
	admission.Request
	// keys is nil until getKeys, and from joinAttached on.
	keys *admission.Keys
	// arrival is the request for package roomsync.
	arrival roomsync.Request
	// room is set from joinBootstrapped on.
	room *Room
	// confirmedAt is a lower bound of when the device got its last confirmation. leaseStartedAt is a lower bound
	// of the last keep-alive that the server had applied.
	confirmedAt, leaseStartedAt clock.Time
	// hasProvenLease is the result of provesLostLease, until a device reports the membership's leave.
	hasProvenLease bool
	// awaitsRoom is set if the join was parked for ErrBusy, so that only ResumeJoins can change its decision.
	awaitsRoom bool
}

// isFromEdge reports whether j is an edge's resume at a new core, which no device has sent.
func (j *Join) isFromEdge() bool { return j.requestID == 0 }

func (j *Join) getKeys() *admission.Keys {
	if j.keys == nil {
		j.keys = admission.ComputeKeys(j.Message.RoomId, j.UserID, j.DeviceID)
	}
	return j.keys
}

func (j *Join) newEntry() *pb.CallEntry {
	return &pb.CallEntry{
		DeviceId:          j.session.deviceID,
		PublicKey:         j.Message.PublicKey,
		IdentityKey:       j.Message.IdentityKey,
		IdentitySignature: j.Message.IdentitySignature,
		IsSender:          j.Message.IsSender,
		ApplicationData:   j.Message.ApplicationData,
		AcceptsBuckets:    j.Message.AcceptsBuckets,
		EnforcesStage:     j.session.enforcesStage,
		AcceptsMessages:   j.Message.AcceptsMessages,
		Name:              []byte(j.session.profile.Name),
		Kind:              j.session.profile.Kind,
		LeaseDelayMs:      uint32(limits.LeaseDelay.Milliseconds()),
		TtlMs:             uint32(limits.EntryTTL.Milliseconds()),

		AcceptsBindingRemovals: true,
	}
}

func (m *Machine) handleJoin(j *Join, writtenAt clock.Time) error {
	s, message := j.session, j.Message
	if err := cmp.Or(event.ValidateRoomID(message.RoomId), event.ValidateCallEntry(j.newEntry())); err != nil {
		return apierror.WrapInvalidArgument(err)
	}
	if err := validateDepartures(message); err != nil {
		return err
	}
	if size := len(message.WriteEpoch.GetClientId()); size > writeepoch.MaxJoinClientIDLength {
		return apierror.WrapInvalidArgument(fmt.Errorf("write_epoch.client_id has %d bytes, expected at most %d", size, writeepoch.MaxJoinClientIDLength))
	}
	if size := len(message.PreviousPublicKey); size != event.PublicKeySize && (size > 0 || message.IsRejoin) {
		return apierror.WrapInvalidArgument(fmt.Errorf("previous_public_key has %d bytes, expected %d", size, event.PublicKeySize))
	}
	now := m.getElapsedTime()
	j.Request, j.arrival.ArrivedAt = admission.NewRequest(message, s.userID, s.deviceID), m.now
	j.Time = admission.ComputeRequestTime(message, m.host.GetElapsedTime(writtenAt), m.host.GetElapsedTime(j.edgeArrivedAt))
	j.Time.WallOffsetUs, j.Time.GapEnd = m.host.GetWallTime().UnixMicro()-int64(now), m.host.GetGapEnd()
	if j.IsFirstJoin() {
		j.arrival.Age = now.Sub(j.Time.Earliest) // The age of any other is that of an earlier request.
	}
	j.confirmedAt = writtenAt.Add(-time.Duration(message.UnconfirmedMs) * time.Millisecond)
	j.leaseStartedAt = writtenAt.Add(-time.Duration(message.LeaseAgeMs) * time.Millisecond)
	if message.LeaseAgeMs == 0 {
		// The last applied keep-alive precedes the last confirmation by at most one keep-alive interval.
		j.leaseStartedAt = j.confirmedAt.Add(-limits.KeepAliveInterval)
	}
	j.hasProvenLease = provesLostLease(m, j)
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
	switch existing := m.memberships[j.ID]; {
	case j.state != joinQueued && j.state != joinBootstrapped:
	case m.options.Deferred.Has(j.Message.RoomId):
		if isDeferred := deferJoin(m, j); !isDeferred {
			m.queue = append(m.queue, j) // It follows the earlier resumes of its room.
		}
	case existing != nil:
		// It is a resume, or a retry on another connection has created the membership.
		m.bindSession(existing, j)
	case m.settleRemovals(m.rooms[j.Message.RoomId]):
		m.queue = slices.Insert(m.queue, 0, j) // Its facts include those effects.
	case j.state == joinQueued:
		m.startJoin(j)
	default:
		m.admitJoin(j)
	}
}

// startJoin parks or refuses a join, or asks for its room.
func (m *Machine) startJoin(j *Join) {
	if err := m.host.CheckReady(); err != nil {
		if j.Message.IsResume {
			m.parkJoin(j)
		} else {
			m.retainJoin(j, err)
		}
		return
	}
	known, err := m.host.FindRoom(j.Message.RoomId)
	if err != nil {
		m.failJoin(j, err)
		return
	}
	restoreLostJoin(m, known, j)
	if m.shedUnprovenRejoin(known, j) || !m.decideJoin(known, j, m.readFacts(known, j)) {
		return
	}
	if err := m.host.CheckLoad(); err != nil {
		m.failJoin(j, err)
		return
	}
	m.setState(j, joinBootstrapping)
	m.addEffect(BootstrapRoom{Join: j, RoomID: j.Message.RoomId, UserID: j.UserID, WriteEpoch: j.Message.WriteEpoch})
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

// admitJoin decides j in a current copy of its room. It starts the commit of the user's join of the room, the leave of the
// device's previous membership and the new entry. They are in one batch unless the room is busy in between.
func (m *Machine) admitJoin(j *Join) {
	facts := m.readFacts(j.room, j)
	if facts.Usage = m.measureUsage(j); m.decideJoin(j.room, j, facts) {
		m.setState(j, joinCommitting)
		m.addEffect(JoinRoom{Join: j, Room: j.room, UserID: j.UserID, Request: j.arrival, EnforcesStage: j.session.enforcesStage})
	}
}

// HandleRoomJoin takes the result of JoinRoom.
func (m *Machine) HandleRoomJoin(j *Join, err error) {
	r, s := j.room, j.session
	if err := cmp.Or(r.state.CheckIdle(), err); err != nil {
		m.failJoin(j, err)
		return
	}
	if previous := m.findDeviceMembership(r, s.userID, s.deviceID); previous != nil {
		if previous.isInSeriesOf(j.PreviousID) && !previous.isEnding {
			m.recordExpiry(previous)
		}
		m.endMembership(previous, pb.LeaveReason_LEAVE_REASON_REPLACED)
	}
	m.committedID = j.ID
	body := &pb.Event{Sender: s.userID, Content: &pb.Event_CallEntry{CallEntry: j.newEntry()}}
	if j.IsRejoin() {
		body.ControlParents = admission.ListPrecedingIDs(j.DecodeContext(j.PreviousID))
	}
	m.addEffect(&Commit{Room: r, Body: body, join: j})
}

func (m *Machine) finishJoin(j *Join, err error) {
	if m.committedID = (event.MembershipID{}); err != nil {
		m.failJoin(j, err)
		return
	}
	m.recordJoin(j)
	created := m.memberships[j.ID]
	created.isNew, created.joinDelay = true, j.GetDelay(m.getElapsedTime())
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
	if j.Time.Earliest > bound.requestTime.Earliest {
		bound.requestTime = j.Time
	}
	m.restoreSeries(bound, j)
	m.recordResume(bound, j)
	m.setState(j, joinBound)
}
