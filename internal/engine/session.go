package engine

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/clock"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/gateway"
	"github.com/rollcall/rollcall/internal/keyroute"
	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

var errNotInCall = apierror.New(pb.ErrorCode_ERROR_CODE_NOT_IN_CALL, "the connection has no membership; send Join and wait for the snapshot")

// session is one connection of a device. It implements gateway.Session.
type session struct {
	engine           *Engine
	userID, deviceID string
	connection       gateway.Connection
	// number orders sessions by age, so that an old connection cannot take a membership back.
	number uint64
	// endpoint is set by effects from the snapshot on. Keys use it without the engine's mutex.
	endpoint  atomic.Pointer[keyroute.Endpoint]
	keepAlive keepAlive

	// The engine's mutex guards the remaining fields.
	membership *membership
	// join is the request that has not been answered with a snapshot or an error yet.
	join *joinRequest
	// refusedJoin is the last Join, if the server refused it because it was not ready.
	refusedJoin *joinRequest
	// keepAliveAt is a lower bound of when the device last wrote a keep-alive or a join.
	keepAliveAt clock.Time
	// isSubscribed is set while the connection is in its room's subscribers.
	isSubscribed bool
	// isAwaitingConfirmations is set while the session is in its room's awaitingConfirmations.
	isAwaitingConfirmations bool
}

// keepAlive is the one that a session is handling. It is reused, so that queueing it allocates nothing.
type keepAlive struct {
	// apply is the method value of session.applyKeepAlive.
	apply     func() error
	writtenAt clock.Time
	// reply stays nil if the answer waits for the seal.
	reply []byte
}

// OpenSession implements gateway.Backend.
func (e *Engine) OpenSession(userID, deviceID string, connection gateway.Connection) (gateway.Session, error) {
	opened := &session{engine: e, userID: userID, deviceID: deviceID, connection: connection}
	opened.keepAlive.apply = opened.applyKeepAlive
	err := e.deviceQueue.stage(func() error {
		e.sessionCount++
		opened.number = e.sessionCount
		e.sessions[opened] = struct{}{}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return opened, nil
}

// Close implements gateway.Session.
func (s *session) Close() {
	e := s.engine
	_ = e.updateForDevice(func() error { // A stopped engine has closed the session already.
		s.join = nil
		e.unbindSession(s)
		delete(e.sessions, s)
		return nil
	})
}

// HandleMessage implements gateway.Session.
func (s *session) HandleMessage(message *pb.ClientMessage, writtenAt clock.Time) error {
	switch body := message.Body.(type) {
	case *pb.ClientMessage_KeepAlive:
		if endpoint := s.endpoint.Load(); endpoint != nil {
			endpoint.ObserveKeepAlive()
		}
		return s.handleKeepAlive(writtenAt)
	case *pb.ClientMessage_Join:
		return s.handleJoin(message.RequestId, body.Join, writtenAt)
	case *pb.ClientMessage_Update:
		return s.engine.updateForDevice(func() error { return s.handleUpdate(message.RequestId, body.Update) })
	case *pb.ClientMessage_Leave:
		return s.handleLeave(message.RequestId, body.Leave)
	case *pb.ClientMessage_IdentityRequest:
		return s.engine.updateForDevice(func() error { return s.handleIdentityRequest(body.IdentityRequest) })
	case *pb.ClientMessage_KeyBundle:
		return s.routeKeys(func(endpoint *keyroute.Endpoint) error { return endpoint.RouteBundle(body.KeyBundle) })
	case *pb.ClientMessage_KeyRequest:
		return s.routeKeys(func(endpoint *keyroute.Endpoint) error { return endpoint.RouteRequest(body.KeyRequest) })
	case *pb.ClientMessage_KeyAcknowledgement:
		if endpoint := s.endpoint.Load(); endpoint != nil {
			endpoint.Acknowledge(body.KeyAcknowledgement.KeyCount)
		}
		return nil
	default:
		return apierror.New(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "message has no body, or one that is not allowed here")
	}
}

// MayHaveMembership implements gateway.Session.
func (s *session) MayHaveMembership(join *pb.Join) (mayHave bool) {
	e, id := s.engine, event.ComputeMembershipID(join.RoomId, s.userID, s.deviceID, join.PublicKey)
	_ = e.deviceQueue.stage(func() error { // A stopped engine has closed the session already.
		mayHave = e.memberships[id] != nil || !e.readiness.hasCaughtUp || e.loads[join.RoomId] != nil
		return nil
	})
	return mayHave
}

func (s *session) routeKeys(route func(*keyroute.Endpoint) error) error {
	endpoint := s.endpoint.Load()
	if endpoint == nil {
		return errNotInCall
	}
	return route(endpoint)
}

// maxKeepAliveReplyDelay is well below the time after which an SDK dials another connection.
const maxKeepAliveReplyDelay = time.Second

// emptyDelta answers a keep-alive when there is nothing to confirm.
var emptyDelta = encodeServerMessage(&pb.ServerMessage{Body: &pb.ServerMessage_Delta{Delta: &pb.RosterDelta{}}})

// handleKeepAlive touches no disk. A confirmation must follow the removals that it covers, so it
// waits for the seal only if the room has changes that are not released yet.
func (s *session) handleKeepAlive(writtenAt clock.Time) error {
	e := s.engine
	if e.options.Clock.Now().Sub(writtenAt) >= limits.LeaseDelay {
		// P6: after a pause, the keep-alives that can extend no lease must not delay those behind them.
		s.connection.Send(emptyDelta, keyroute.MinFlushDelay)
		return nil
	}
	s.keepAlive.writtenAt = writtenAt
	if err := e.keepAliveQueue.stage(s.keepAlive.apply); err != nil {
		return err
	}
	if s.keepAlive.reply == nil {
		e.wakeCommitter()
		// The confirmations normally take this along. Behind a slow fsync it goes alone, so that the
		// device does not give up the connection as silent.
		s.connection.Send(emptyDelta, maxKeepAliveReplyDelay)
		return nil
	}
	// Without a delay the write finds the connection still in the processor's caches.
	s.connection.Send(s.keepAlive.reply, 0)
	s.keepAlive.reply = nil
	return nil
}

func (s *session) applyKeepAlive() error {
	e := s.engine
	s.recordKeepAlive(s.keepAlive.writtenAt)
	if !s.isSubscribed || !e.isServingDevices() {
		s.keepAlive.reply = emptyDelta
		return nil
	}
	r := s.membership.room
	if !r.isDirty && r.batchNumber <= e.releasedNumber.Load() {
		s.keepAlive.reply = r.encodeConfirmations()
		return nil
	}
	if !s.isAwaitingConfirmations {
		s.isAwaitingConfirmations, r.awaitingConfirmations = true, append(r.awaitingConfirmations, s)
	}
	e.markDirty(r)
	return nil
}

func (s *session) recordKeepAlive(writtenAt clock.Time) {
	s.keepAliveAt = max(s.keepAliveAt, writtenAt)
	if s.membership != nil {
		s.membership.recordKeepAlive(s.keepAliveAt)
		s.engine.countKeepAlive(s.membership)
	}
}

func (s *session) handleUpdate(requestID uint32, update *pb.Update) error {
	e := s.engine
	if s.membership == nil {
		return errNotInCall
	}
	if err := cmp.Or(e.requireReady(), e.checkLoad()); err != nil {
		return err
	}
	if err := e.updateEntry(s.membership, update.IsSender, update.ApplicationData); err != nil {
		return err
	}
	s.acknowledge(requestID, s.membership.entry.EventID)
	return nil
}

func (s *session) handleIdentityRequest(request *pb.IdentityRequest) error {
	if !s.isSubscribed {
		return errNotInCall
	}
	if len(request.Members) > limits.MaxCallSize {
		return apierror.New(pb.ErrorCode_ERROR_CODE_TOO_LARGE, "identity request names %d members, limit is %d", len(request.Members), limits.MaxCallSize)
	}
	slices.Sort(request.Members)
	list := &pb.IdentityList{}
	for _, handle := range slices.Compact(request.Members) {
		if member, isPublished := s.membership.room.published[handle]; isPublished {
			content := member.entry.Content
			list.Identities = append(list.Identities, &pb.MemberIdentity{Handle: handle, IdentityKey: content.IdentityKey, IdentitySignature: content.IdentitySignature})
		}
	}
	s.send(&pb.ServerMessage{Body: &pb.ServerMessage_Identities{Identities: list}})
	return nil
}

// send queues a message behind everything that the engine has done so far.
func (s *session) send(message *pb.ServerMessage) {
	s.engine.addEffect(func() { s.connection.Send(encodeServerMessage(message), 0) })
}

// acknowledge replies with a receipt once eventID is mirrored.
func (s *session) acknowledge(requestID uint32, eventID event.ID) {
	s.engine.addReceipt(eventID[:], s.newReplier(requestID))
}

func (s *session) newReplier(requestID uint32) func(*pb.Receipt) {
	return func(receipt *pb.Receipt) {
		reply := &pb.Reply{RequestId: requestID, Result: &pb.Reply_Receipt{Receipt: receipt}}
		s.connection.Send(encodeServerMessage(&pb.ServerMessage{Body: &pb.ServerMessage_Reply{Reply: reply}}), keyroute.MinFlushDelay)
	}
}

// unbindSession stops sending the session its call. The membership and its lease go on.
func (e *Engine) unbindSession(s *session) {
	if s.membership == nil {
		return
	}
	if r := s.membership.room; s.isSubscribed {
		r.hasFormerSubscriber = true
		e.markDirty(r)
		e.addEffect(func() {
			if endpoint := s.endpoint.Swap(nil); endpoint != nil {
				endpoint.Detach()
			}
		})
	}
	s.membership.session, s.membership, s.isSubscribed = nil, nil, false
}

func encodeServerMessage(message *pb.ServerMessage) []byte {
	return encodeMessage(&pb.ServerFrame{Messages: []*pb.ServerMessage{message}})
}
