package call

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/core/admission"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

var errNotInCall = apierror.New(pb.ErrorCode_ERROR_CODE_NOT_IN_CALL, "the connection has no membership; send Join and wait for the snapshot")

var errJoinPending = apierror.NewRetryable(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, 0, "the server has not decided the join or resume of this connection yet")

var errAccessChanged = apierror.NewRetryable(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, 0, "the access of this user or device has changed: connect again")

// Edge is the state of the streams to one edge.
type Edge struct {
	sessions map[uint64]*session
	// earlyKeepAlives has the last keep-alive of each session whose Open is still queued.
	earlyKeepAlives map[uint64]clock.Time
	// outputs are the messages for the edge's sessions in the open batch.
	outputs []*pb.SessionOutput
	// digests is nil, or describes the edge's replicas of the rooms that have had no update.
	digests *pb.RosterDigests
	// isSynchronized is set once the edge has been sent every room.
	isSynchronized bool
	isOverloaded   bool
	// servesOnlyDevices is that of EdgeBatch. ownLeases then has the changed leases of its devices.
	servesOnlyDevices bool
	ownLeases         []*pb.Lease
}

// session is one connection of a device.
type session struct {
	// edgeNumber is the number by which edge identifies the session.
	edge             *Edge
	edgeNumber       uint64
	userID, deviceID string
	enforcesStage    bool
	profile          event.Profile
	// number orders sessions by age, so that an old connection cannot take a membership back.
	number uint64

	// join is the last Join, or nil. The session has a membership exactly while that is in joinBound or joinAttached.
	join       *Join
	membership *membership
	// keepAliveAt is a lower bound of when the device last wrote a keep-alive or a join.
	keepAliveAt clock.Time
}

// AddEdge starts the streams to an edge. digests may be nil.
func (m *Machine) AddEdge(digests *pb.RosterDigests) *Edge {
	added := &Edge{sessions: make(map[uint64]*session), digests: digests}
	m.edges[added] = struct{}{}
	return added
}

// RemoveEdge ends the edge's sessions. Their leases go on.
func (m *Machine) RemoveEdge(removed *Edge) {
	for number := range removed.sessions {
		m.closeSession(removed, number)
	}
	delete(m.edges, removed)
	m.RecordNodeLoss()
}

// IsOverloaded reports whether the joins of any edge are shed.
func (m *Machine) IsOverloaded() bool {
	for edge := range m.edges {
		if edge.isOverloaded {
			return true
		}
	}
	return false
}

// HandleInput handles one input of an edge's batch. It ignores Close inputs, which FinishBatch handles. joinKeys is nil,
// or the result of admission.ComputeKeys for a Join.
func (m *Machine) HandleInput(edge *Edge, input *pb.SessionInput, writtenAt clock.Time, joinKeys *admission.Keys) {
	switch body := input.Body.(type) {
	case *pb.SessionInput_Open:
		m.sessionCount++
		opened := &session{edge: edge, edgeNumber: input.Session, number: m.sessionCount, userID: body.Open.UserId, deviceID: body.Open.DeviceId}
		opened.profile = event.Profile{Name: body.Open.Name, Kind: body.Open.Kind}
		opened.enforcesStage = body.Open.EnforcesStage
		opened.keepAliveAt = edge.earlyKeepAlives[input.Session]
		delete(edge.earlyKeepAlives, input.Session)
		edge.sessions[input.Session] = opened
		m.sessionsOf[opened.userID] = append(m.sessionsOf[opened.userID], opened)
	case *pb.SessionInput_Request:
		if s := edge.sessions[input.Session]; s != nil {
			m.handleRequest(s, input, writtenAt, joinKeys)
		}
	}
}

// FindUserID returns the user of the edge's session number, or "" if that is not open.
func (e *Edge) FindUserID(number uint64) string {
	if s := e.sessions[number]; s != nil {
		return s.userID
	}
	return ""
}

// RefuseRequest answers a request of the open session number in place of HandleInput.
func (e *Edge) RefuseRequest(number uint64, requestID uint32, cause error) {
	e.sessions[number].refuseRequest(requestID, cause)
}

// FinishBatch applies the keep-alives and Close inputs of a batch, after HandleInput has had its inputs. The
// batch's two lists of keep-alives must have equal lengths. convertTime returns a lower bound, on the machine's
// clock, of a time on the edge's.
func (m *Machine) FinishBatch(edge *Edge, batch *pb.EdgeBatch, convertTime func(clock.Time) clock.Time) {
	edge.isOverloaded, edge.servesOnlyDevices = batch.IsOverloaded, batch.ServesOnlyDevices
	if batch.HasWaitingHandshakes {
		m.resumesDelayedAt = m.now
		m.addEffect(ResumesDelayed)
	}
	for markDigest := range batch.ResumeProbes {
		// P2: the used grace goes on counting, because probes can continue without a resume.
		m.addEffect(RecordProbe{markDigest})
	}
	edge.ApplyKeepAlives(m, batch, convertTime)
	// A keep-alive can also follow its session's Close, and no Open takes that one.
	maps.DeleteFunc(edge.earlyKeepAlives, func(_ uint64, writtenAt clock.Time) bool { return m.now.Sub(writtenAt) >= limits.LeaseDelay })
	if len(edge.earlyKeepAlives) == 0 {
		edge.earlyKeepAlives = nil // An emptied map keeps its capacity.
	}
	// Sessions close after their keep-alives are applied, so that a connection's last keep-alive counts (P6).
	for _, input := range batch.Inputs {
		if input.GetClose() != nil {
			m.closeSession(edge, input.Session)
		}
	}
}

// ApplyKeepAlives applies only the keep-alives of batch, which may precede inputs that the edge has read before them. Its arguments
// are those of FinishBatch, but batch may be nil.
func (e *Edge) ApplyKeepAlives(m *Machine, batch *pb.EdgeBatch, convertTime func(clock.Time) clock.Time) {
	for index, number := range batch.GetKeepAliveSessions() {
		writtenAt := convertTime(clock.Time(batch.KeepAliveTimesUs[index]))
		if s := e.sessions[number]; s != nil {
			m.recordKeepAlive(s, writtenAt)
			continue
		}
		if e.earlyKeepAlives == nil {
			e.earlyKeepAlives = make(map[uint64]clock.Time)
		}
		e.earlyKeepAlives[number] = max(e.earlyKeepAlives[number], writtenAt)
	}
	for _, keepAlive := range batch.GetDormantKeepAlives() {
		id, writtenAt := event.MembershipID(keepAlive.MembershipId), convertTime(clock.Time(keepAlive.KeepAliveAtUs))
		if member := m.memberships[id]; member != nil {
			if m.extendLease(member, writtenAt); e.servesOnlyDevices {
				e.ownLeases = append(e.ownLeases, member.describeLease()) // No session names the edge.
			}
		} else {
			m.extendInheritedLease(id, writtenAt, m.options.LeaseReplica)
		}
	}
}

func (m *Machine) closeSession(edge *Edge, number uint64) {
	closed := edge.sessions[number]
	if closed == nil {
		return
	}
	delete(edge.sessions, number)
	m.sessionsOf[closed.userID] = slices.DeleteFunc(m.sessionsOf[closed.userID], func(s *session) bool { return s == closed })
	if len(m.sessionsOf[closed.userID]) == 0 {
		delete(m.sessionsOf, closed.userID)
	}
	if j := closed.join; j != nil && (j.state == joinParked || j.state == joinRetained) {
		m.setState(j, joinRetained)
	} else {
		m.endJoin(closed)
	}
}

// DisconnectDeniedDevices closes the connections of userID that Host.CheckAccess refuses, and that have no membership
// whose end would report it. After a reinstatement, they could otherwise rejoin with an expired token.
func (m *Machine) DisconnectDeniedDevices(userID string) {
	for _, s := range m.sessionsOf[userID] {
		if s.membership == nil && m.host.CheckAccess(userID, s.deviceID) != nil {
			s.closeConnection(errAccessChanged)
		}
	}
}

func (m *Machine) handleRequest(s *session, input *pb.SessionInput, writtenAt clock.Time, joinKeys *admission.Keys) {
	var err error
	request, arrivedAt := input.GetRequest(), m.now
	if input.ArrivalDelayUs > 0 {
		arrivedAt = min(arrivedAt, writtenAt+clock.Time(input.ArrivalDelayUs))
	}
	switch body := request.Body.(type) {
	case *pb.ClientMessage_Join:
		err = m.handleJoin(&Join{
			session: s, requestID: request.RequestId, Request: admission.Request{Message: body.Join}, keys: joinKeys,
			sentAgeMs: cmp.Or(input.OriginalAgeMs, body.Join.AgeMs), isAdmittedAsNew: input.IsAdmittedAsNewJoin, edgeArrivedAt: arrivedAt,
		}, writtenAt)
	case *pb.ClientMessage_Update:
		err = m.handleUpdate(s, request.RequestId, body.Update)
	case *pb.ClientMessage_Leave:
		err = m.handleLeave(s, request.RequestId, body.Leave)
	default:
		err = apierror.New(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "message has no body, or one that is not allowed here")
	}
	if err != nil {
		s.refuseRequest(request.RequestId, err)
	}
}

func (m *Machine) recordKeepAlive(s *session, writtenAt clock.Time) {
	s.keepAliveAt = max(s.keepAliveAt, writtenAt)
	if s.membership != nil {
		m.extendLease(s.membership, s.keepAliveAt)
	} else if s.join != nil && s.join.state == joinDeferred {
		m.extendInheritedLease(s.join.ID, s.keepAliveAt, m.options.LeaseReplica)
	}
}

// handleUpdate commits new content for a membership, unless it has that content already.
func (m *Machine) handleUpdate(s *session, requestID uint32, update *pb.Update) error {
	if s.membership == nil {
		// The device does not know of a resume by its edge or by parkRemovedSession, so it cannot wait for the answer.
		if j := s.join; j != nil && j.state != joinEnded && j.state != joinRetained {
			return errJoinPending
		}
		return errNotInCall
	}
	if err := cmp.Or(m.host.CheckReady(), m.host.CheckLoad()); err != nil {
		return err
	}
	entry := s.membership.entry
	handUs, err := s.membership.room.ChangeHand(entry, update)
	if err != nil {
		return err
	}
	if entry.Content.IsSender == update.IsSender && entry.Content.HandRaisedAtUs == handUs && bytes.Equal(entry.Content.ApplicationData, update.ApplicationData) {
		m.acknowledge(s, requestID, bytes.Clone(entry.EventID[:]), false)
		return nil
	}
	content := proto.CloneOf(entry.Content)
	content.IsSender, content.ApplicationData, content.HandRaisedAtUs = update.IsSender, update.ApplicationData, handUs
	content.Revision, content.JoinParents = content.Revision+1, entry.ListJoinParents()
	body := &pb.Event{Sender: s.userID, ControlParents: entry.ControlParents, Content: &pb.Event_CallEntry{CallEntry: content}}
	m.addEffect(&Commit{Room: s.membership.room, Body: body, session: s, requestID: requestID})
	return nil
}

// addOutput queues output behind everything that the server has done so far.
func (s *session) addOutput(output *pb.SessionOutput) {
	output.Session = s.edgeNumber
	s.edge.outputs = append(s.edge.outputs, output)
}

func (s *session) send(message *pb.ServerMessage) {
	s.addOutput(&pb.SessionOutput{Body: &pb.SessionOutput_Message{Message: message}})
}

func (s *session) refuseRequest(requestID uint32, cause error) {
	s.send(newRefusal(requestID, cause))
}

func newRefusal(requestID uint32, cause error) *pb.ServerMessage {
	return &pb.ServerMessage{Body: &pb.ServerMessage_Reply{Reply: &pb.Reply{RequestId: requestID, Result: &pb.Reply_Error{Error: apierror.Encode(cause)}}}}
}

func (s *session) closeConnection(cause error) {
	s.addOutput(&pb.SessionOutput{Body: &pb.SessionOutput_Close{Close: apierror.Encode(cause)}})
}

func (m *Machine) acknowledge(s *session, requestID uint32, eventID []byte, isLeave bool) {
	m.addEffect(Acknowledge{Edge: s.edge, Session: s.edgeNumber, RequestID: requestID, EventID: eventID, IsLeave: isLeave})
}

// reportMembershipEnded tells a device why its membership with publicKey is over. The room may be nil.
func (m *Machine) reportMembershipEnded(s *session, r *Room, publicKey []byte, reason pb.LeaveReason) {
	ended := &pb.MembershipEnded{Reason: reason, PublicKey: publicKey}
	if reason == pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_ROOM && r != nil {
		ended.Denial = r.state.FindDenial(s.userID)
	}
	if reason == pb.LeaveReason_LEAVE_REASON_ACCESS_REVOKED {
		ended.Denial = &pb.Denial{Cause: pb.DenialCause_DENIAL_CAUSE_REMOVED_BY_OPERATOR} // It also fits a suspension that has been lifted.
		if err := m.host.CheckAccess(s.userID, s.deviceID); err != nil {
			ended.Denial = apierror.Encode(err).Denial
		}
	}
	s.send(&pb.ServerMessage{Body: &pb.ServerMessage_MembershipEnded{MembershipEnded: ended}})
}
