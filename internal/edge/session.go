package edge

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/budget"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/gateway"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

const (
	// receiptDelay lets a Reply share a write with the roster or the keys that accompany it.
	receiptDelay = 8 * time.Millisecond
	// minKeepAliveSpacing bounds the writes that one device can cause, also with a backlog after a pause.
	minKeepAliveSpacing = 100 * time.Millisecond
	// maxKeyRequestAge is the age from which a key request is dropped, as happens with the backlog after a pause.
	// A device that still lacks the key has asked again by then.
	maxKeyRequestAge = 10 * time.Second
	// maxPendingRequestCount bounds the request IDs that a session remembers. An SDK has one at a time.
	maxPendingRequestCount = 8
)

var (
	errNotInCall    = apierror.New(pb.ErrorCode_ERROR_CODE_NOT_IN_CALL, "the connection has no membership; send Join and wait for the snapshot")
	errNoCore       = apierror.NewRetryable(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, 500*time.Millisecond, "the server is not ready: this node has no link to the leader")
	errRoomUnloaded = apierror.NewRetryable(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, 0, "the server is loading the room again")
)

// session is one connection of a device. It implements gateway.Session.
type session struct {
	edge   *Edge
	number uint64
	// device is read-only, and each core gets it.
	device           *pb.SessionOpen
	userID, deviceID string
	connection       gateway.Connection
	// hasUnprovenRejoin is set from a SessionOutput.is_rejoin_unproven to the next Attachment.
	hasUnprovenRejoin atomic.Bool

	// mutex guards the fields below, and orders the writes to connection.
	mutex sync.Mutex
	// link is the one on which the core knows this session, and attachedLink that of the last Attachment.
	link, attachedLink *Link
	// outbox is set from an Attachment to the next Detachment. attachedJoin is the Join that the Attachment answered.
	outbox       *outbox
	attachedJoin *pb.Join
	// rejoinDeadline ends the time in which a rejoin continues the membership of attachedJoin. It is unlimited until a detachment.
	rejoinDeadline clock.Time
	// expiredTokenJoin is the last Join that needed ContinuesMembership.
	expiredTokenJoin *pb.Join
	// isJoining is set from a Join to the core's answer, and isResuming with it if that Join is a resume.
	isJoining, isResuming bool
	claim                 connectionClaim
	// join is the last Join, and pendingRequestIDs the requests that the core has yet to answer.
	join              *pb.ClientMessage
	pendingRequestIDs []uint32
	// keepAliveAt is a lower bound of when the device last wrote a keep-alive or a request, and joinedAt of its last Join.
	keepAliveAt, joinedAt clock.Time
	// joinArrivedAt is when this edge read join.
	joinArrivedAt clock.Time
	// isJoinAdmittedAsNew is the SessionInput.is_admitted_as_new_join of join.
	isJoinAdmittedAsNew bool
	// hasAttached is set by the first Attachment. isReattaching is set while a new core resumes the membership.
	hasAttached, isReattaching, isClosed bool
	lobby                                lobbyState
	sessionOutput
}

// ensureLink returns the current link to the core, or nil. If the link is new, it first opens the session there,
// and repeats its membership or its pending Join.
func (s *session) ensureLink() *Link {
	link := s.edge.link.Load()
	if link == nil || link == s.link || s.isClosed {
		return link
	}
	s.link = link
	link.sendOpen(s.number, s.device)
	s.isReattaching = s.outbox != nil
	if s.isReattaching {
		link.sendResume(s.number, s.device, s.createResume(), s.joinedAt, s.keepAliveAt)
	} else if s.hasTransferableJoin() {
		s.sendRequest(link, s.join, s.joinedAt)
		link.sendKeepAlive(s.number, s.findJoiningID(), s.keepAliveAt)
	}
	return link
}

// findJoiningID returns the membership of the Join that the core has yet to answer, or nil. The caller must hold s.mutex.
func (s *session) findJoiningID() *event.MembershipID {
	if s.isJoining {
		if id, isValid := computeJoinID(s.device, s.join.GetJoin()); isValid {
			return &id
		}
	} else if s.isReattaching && s.outbox != nil {
		return &s.outbox.id
	}
	return nil
}

// hasTransferableJoin reports whether the last Join is passed to the next leader if this one is lost, instead of
// being refused. A device that has stopped reading would miss a refusal, and its keep-alives count only once a
// core has its Join (P6). The caller must hold s.mutex.
func (s *session) hasTransferableJoin() bool {
	return s.isJoining && s.outbox == nil && s.edge.options.HasOtherEdges && !s.hasExpiredToken(s.join) && !s.join.GetJoin().GetIsMove()
}

// createResume returns the Join that the attached device would have written with its last keep-alive, except for its age_ms.
func (s *session) createResume() *pb.Join {
	resume := proto.CloneOf(s.attachedJoin)
	resume.IsMove = false // The move is complete, so maxMoveAge does not apply.
	unconfirmedDuration := s.keepAliveAt.Sub(clock.Time(s.edge.self.confirmedAt.Load()))
	resume.IsResume, resume.UnconfirmedMs, resume.LeaseAgeMs = true, encodeAge(unconfirmedDuration), max(encodeAge(s.keepAliveAt.Sub(s.outbox.getLeaseStartTime())+time.Millisecond), 1)
	return resume
}

func encodeAge(age time.Duration) uint32 {
	return uint32(min(max(age.Milliseconds(), 0), math.MaxUint32))
}

// setJoining sets isJoining, and updates the budget's count of unanswered resumes. The caller must hold s.mutex.
func (s *session) setJoining(isJoining bool) {
	wasResuming := s.isResuming
	s.isJoining = isJoining && !s.isClosed
	s.isResuming = s.isJoining && s.join.GetJoin().GetIsResume()
	switch {
	case s.isResuming && !wasResuming:
		s.edge.options.Budget.AddUnansweredResumes(1)
	case wasResuming && !s.isResuming:
		s.edge.options.Budget.AddUnansweredResumes(-1)
	}
}

func (s *session) sendRequest(link *Link, request *pb.ClientMessage, writtenAt clock.Time) {
	input := &pb.SessionInput{Session: s.number, Body: &pb.SessionInput_Request{Request: request}, WrittenAtUs: int64(writtenAt)}
	if request == s.join {
		input.ArrivalDelayUs, input.IsAdmittedAsNewJoin = max(int64(s.joinArrivedAt-writtenAt), 1), s.isJoinAdmittedAsNew
	}
	link.sendRequest(s.device, input, s.classifyRequest(link, request))
}

// HandleMessage implements gateway.Session.
func (s *session) HandleMessage(message *pb.ClientMessage, writtenAt clock.Time) error {
	counters := &s.edge.metrics.receivedMessages
	switch body := message.Body.(type) {
	case *pb.ClientMessage_KeepAlive:
		counters.keepAlives.Inc()
		s.handleKeepAlive(writtenAt)
		return nil
	case *pb.ClientMessage_KeyBundle:
		counters.bundles.Inc()
		return s.withOutbox(func(own *outbox, now clock.Time) error { return own.routeBundle(body.KeyBundle, now) })
	case *pb.ClientMessage_KeyRequest:
		counters.keyRequests.Inc()
		if !body.KeyRequest.IsConditional && s.edge.options.Clock.Now().Sub(writtenAt) > maxKeyRequestAge {
			return nil
		}
		return s.withOutbox(func(own *outbox, now clock.Time) error { return own.routeRequest(body.KeyRequest, now) })
	case *pb.ClientMessage_KeyAcknowledgement:
		counters.acknowledgements.Inc()
		s.handleAcknowledgement(body.KeyAcknowledgement.KeyCount)
		return nil
	case *pb.ClientMessage_IdentityRequest:
		counters.requests.Inc()
		return s.handleIdentityRequest(body.IdentityRequest)
	case *pb.ClientMessage_PinReport:
		counters.requests.Inc()
		return s.withOutbox(func(own *outbox, _ clock.Time) error { return own.applyPinReport(body.PinReport) })
	case *pb.ClientMessage_RosterQuery:
		counters.requests.Inc()
		return s.handleRosterQuery(message.RequestId, body.RosterQuery)
	case *pb.ClientMessage_RecipientQuery, *pb.ClientMessage_MessageBundle, *pb.ClientMessage_MessageAcknowledgement:
		counters.requests.Inc()
		return s.handleSealed(message)
	case *pb.ClientMessage_LobbyRequest:
		counters.requests.Inc()
		return s.forwardLobbyRequest(message, writtenAt)
	case *pb.ClientMessage_LobbyBundle:
		counters.bundles.Inc()
		return s.handleLobbyBundle(body.LobbyBundle)
	default:
		counters.requests.Inc()
		return s.forwardRequest(message, writtenAt)
	}
}

// withOutbox runs use under the room's mutex.
func (s *session) withOutbox(use func(own *outbox, now clock.Time) error) error {
	s.mutex.Lock()
	own := s.outbox
	s.mutex.Unlock()
	if own == nil {
		return errNotInCall
	}
	own.room.mutex.Lock()
	defer own.room.mutex.Unlock()
	if !own.isServing(s) {
		return errNotInCall
	}
	return use(own, s.edge.options.Clock.Now())
}

// handleAcknowledgement records that the device has installed keyCount keys. It ignores an acknowledgement between
// a Join and its answer, because a device counts keys then but drops them.
func (s *session) handleAcknowledgement(keyCount uint64) {
	s.mutex.Lock()
	isJoining := s.isJoining
	s.mutex.Unlock()
	if isJoining {
		return
	}
	// Without a membership there is nothing to acknowledge.
	_ = s.withOutbox(func(own *outbox, now clock.Time) error {
		own.acknowledgeKeys(keyCount, now)
		return nil
	})
}

// handleKeepAlive passes a keep-alive to the core. FinishFrame answers it.
func (s *session) handleKeepAlive(writtenAt clock.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.keepAliveAt, s.needsConfirmations = max(s.keepAliveAt, writtenAt), true
	s.recordKeepAlive(writtenAt)
	s.sendKeepAlive(writtenAt)
}

// FinishFrame implements gateway.Session. A keep-alive is answered at once, whatever the budget: that write carries
// TCP's acknowledgement, which would otherwise be a packet of its own.
func (s *session) FinishFrame() {
	now := s.edge.options.Clock.Now()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.needsConfirmations && now.Sub(s.confirmedAt) >= minKeepAliveSpacing {
		s.edge.options.Budget.Spend(s.writeFrame(now))
		return
	}
	if s.needsConfirmations {
		s.writeWithin(minKeepAliveSpacing, now)
	}
	isAllowed := s.acknowledgementLimiter.TrySpend(now, costPerPacket, packetBurst)
	if isAllowed {
		s.edge.options.Budget.Spend(1)
		s.edge.metrics.acknowledgementPackets.Inc()
	}
}

var errUndatedJoin = apierror.New(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT,
	"the Join has none of age_ms, decided_at_us and roster_version, expected at least one")

func (s *session) forwardRequest(request *pb.ClientMessage, writtenAt clock.Time) error {
	if join := request.GetJoin(); join != nil && join.AgeMs == 0 && join.DecidedAtUs == 0 && join.RosterVersion == nil {
		return errUndatedJoin
	}
	arrivedAt := s.edge.options.Clock.Now()
	if link := s.edge.link.Load(); link != nil {
		link.waitForSessionCapacity(s.number)
	}
	isAdmittedAsNew := request.GetJoin().GetIsRejoin() && !request.GetJoin().IsResume && s.hasUnprovenRejoin.Load()
	if isAdmittedAsNew {
		if err := s.AdmitJoin(context.Background(), request.GetJoin()); err != nil {
			return err
		}
	}
	if join := request.GetJoin(); join != nil {
		if err := s.claimConnection(join); err != nil {
			s.closeConnection(err)
			return err
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	defer s.releaseUnusedClaim()
	link := s.ensureLink()
	if link == nil && (request.GetJoin() == nil || s.outbox != nil || !s.edge.options.HasOtherEdges) || link != s.attachedLink && s.hasExpiredToken(request) {
		return errNoCore
	}
	if request.GetJoin().GetIsMove() && (link == nil || s.edge.options.Clock.Now().Sub(writtenAt) > maxMoveAge) {
		return errLateMove
	}
	if request.GetJoin() != nil {
		s.join, s.joinedAt, s.joinArrivedAt, s.keepAliveAt = request, writtenAt, arrivedAt, max(s.keepAliveAt, writtenAt)
		s.isJoinAdmittedAsNew = isAdmittedAsNew
		s.setJoining(true)
		s.setPhase(gateway.InCall)
		s.recordKeepAlive(writtenAt)
		// A core that has not attached the session yet sends no Detachment.
		if s.isReattaching && s.outbox != nil {
			s.limitRejoin(rejoinTimeout)
			s.outbox.room.detachSession(s, s.outbox)
			s.outbox = nil
		}
	}
	if len(s.pendingRequestIDs) == maxPendingRequestCount {
		s.pendingRequestIDs = s.pendingRequestIDs[1:]
	}
	s.pendingRequestIDs = append(s.pendingRequestIDs, request.RequestId)
	if link != nil {
		s.sendRequest(link, request, writtenAt)
	}
	return nil
}

func (s *session) handleIdentityRequest(request *pb.IdentityRequest) error {
	if len(request.Members) > limits.MaxCallSize {
		return apierror.New(pb.ErrorCode_ERROR_CODE_TOO_LARGE, "identity request names %d members, limit is %d", len(request.Members), limits.MaxCallSize)
	}
	slices.Sort(request.Members)
	list := &pb.IdentityList{}
	err := s.withOutbox(func(own *outbox, _ clock.Time) error {
		for _, handle := range slices.Compact(request.Members) {
			if listed := own.room.byHandle.findMember(handle); listed != nil {
				list.Identities = append(list.Identities, &pb.MemberIdentity{Handle: handle, IdentityKey: listed.content.IdentityKey, IdentitySignature: listed.content.IdentitySignature})
			}
		}
		return nil
	})
	if err == nil {
		s.Send(&pb.ServerMessage{Body: &pb.ServerMessage_Identities{Identities: list}}, 0)
	}
	return err
}

func (s *session) applyOutput(output *pb.SessionOutput) {
	switch body := output.Body.(type) {
	case *pb.SessionOutput_Attachment:
		s.hasUnprovenRejoin.Store(false)
		s.attachOutbox(body.Attachment)
	case *pb.SessionOutput_LobbyGrant:
		s.applyLobbyGrant(body.LobbyGrant)
	case *pb.SessionOutput_Close:
		s.closeConnection(apierror.Decode(body.Close))
	case *pb.SessionOutput_Message:
		if output.IsRejoinUnproven {
			s.hasUnprovenRejoin.Store(true)
		}
		if ended := body.Message.GetMembershipEnded(); ended != nil {
			s.detachOutbox() // A core that has refused the edge's resume sends no Detachment.
			s.recordMembershipEnd(ended.Reason)
		}
		if reply := body.Message.GetReply(); reply != nil {
			s.applyReply(reply)
		} else {
			s.Send(body.Message, 0)
		}
	}
}

func (s *session) applyReply(reply *pb.Reply) {
	s.mutex.Lock()
	s.pendingRequestIDs = slices.DeleteFunc(s.pendingRequestIDs, func(id uint32) bool { return id == reply.RequestId })
	// A refused resume may have a running lease. MembershipEnded tells if it has none.
	if s.isJoining && !s.isResuming && reply.RequestId == s.join.RequestId && reply.GetError() != nil && s.outbox == nil {
		s.setPhase(gateway.Refused)
	}
	s.setJoining(s.isJoining && reply.RequestId != s.join.RequestId)
	if !s.isJoining {
		s.lobby.bundle = nil
	}
	isOwnRequest := s.isReattaching && reply.RequestId == 0
	s.isReattaching = s.isReattaching && !isOwnRequest
	s.mutex.Unlock()
	switch refusal := reply.GetError(); {
	case isOwnRequest && refusal != nil:
		s.closeConnection(apierror.NewRetryable(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, 0, "the new leader refused the resume: %s", refusal.Message))
	case isOwnRequest:
	case refusal != nil:
		s.Send(gateway.NewRefusal(reply.RequestId, refusal), 0)
	default:
		s.Send(&pb.ServerMessage{Body: &pb.ServerMessage_Reply{Reply: reply}}, receiptDelay)
	}
}

func (s *session) failRequests(cause error) {
	s.mutex.Lock()
	requestIDs := s.pendingRequestIDs
	s.pendingRequestIDs = nil
	if s.hasTransferableJoin() {
		requestIDs = slices.DeleteFunc(requestIDs, func(id uint32) bool { return id == s.join.RequestId })
		s.pendingRequestIDs = []uint32{s.join.RequestId}
	}
	s.mutex.Unlock()
	if _, isReportable := errors.AsType[*apierror.Error](cause); !isReportable {
		cause = errNoCore
	}
	for _, requestID := range requestIDs {
		s.Send(gateway.NewRefusal(requestID, apierror.Encode(cause)), 0)
	}
}

func (s *session) attachOutbox(attachment *pb.Attachment) {
	r, now := s.edge.ensureRoom(attachment.RoomId), s.edge.options.Clock.Now()
	s.mutex.Lock()
	s.attachedLink = s.link
	// An answer to an earlier Join is followed by that of the last one.
	if s.isClosed || s.outbox != nil || s.join.GetRequestId() != attachment.RequestId || s.join == nil {
		s.mutex.Unlock()
		return
	}
	join := s.join.GetJoin()
	// A device drops keys between a Join and its answer. On a connection that was attached before, it may thus
	// have lost some, so only a new connection resumes with a delta.
	s.outbox = r.attachSession(s, event.MembershipID(attachment.MembershipId), join, !s.hasAttached, now)
	s.isReattaching = attachment.IsEarly
	if len(attachment.RejoinContext) > 0 {
		s.messages = appendMessage(s.messages, &pb.ServerMessage{Body: &pb.ServerMessage_RejoinContext{RejoinContext: attachment.RejoinContext}})
	}
	s.attachedJoin, s.hasAttached, s.leadingSize = join, true, len(s.messages)
	s.rejoinDeadline = math.MaxInt64
	s.setPhase(gateway.InCall)
	s.setJoining(false)
	_ = s.releaseLobbyBundle() // The recipients of a refused bundle ask for the key.
	s.mutex.Unlock()
	if join.IsResume {
		// The Reply follows within microseconds if the join is mirrored already, and can share the write.
		clock.AfterFunc(s.edge.options.Clock, time.Millisecond, func() { s.requestWrite(budget.Key, s.edge.options.Clock.Now()) })
	} else {
		go s.requestWrite(budget.Key, now)
	}
}

func (s *session) detachOutbox() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.outbox != nil {
		s.limitRejoin(rejoinTimeout)
		s.outbox.room.detachSession(s, s.outbox)
		s.outbox = nil
	}
	if !s.isJoining {
		s.setPhase(gateway.Idle)
	}
}

func (s *session) closeConnection(cause error) {
	s.Close()
	s.connection.Close(cause)
}

// Close implements gateway.Session. The outbox outlives the connection, and keeps collecting keys for a resume.
func (s *session) Close() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isClosed {
		return
	}
	if len(s.messages) > 0 {
		s.connection.Write(gateway.Frame{Messages: s.messages, CreatedAt: s.lastCreatedAt})
	}
	isJoinUnsent := s.hasTransferableJoin() && s.ensureLink() == nil
	if isJoinUnsent {
		s.rememberResume(s.join.GetJoin(), s.joinedAt)
	}
	s.setJoining(false)
	s.isClosed, s.messages = true, nil
	s.edge.capacity.replaceClaim(&s.claim, noClaim)
	if s.outbox != nil {
		if s.edge.link.Load() == nil {
			s.rememberResume(s.createResume(), s.keepAliveAt)
		}
		s.outbox.room.detachSession(s, s.outbox)
		s.outbox = nil
	}
	if link := s.edge.link.Load(); link != nil && link == s.link {
		link.sendClose(s.number)
	}
	s.edge.mutex.Lock()
	defer s.edge.mutex.Unlock()
	delete(s.edge.sessions, s.number)
}
