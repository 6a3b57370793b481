package engine

import (
	"cmp"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/clock"
	"github.com/rollcall/rollcall/internal/event"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

var errNotInCall = apierror.New(pb.ErrorCode_ERROR_CODE_NOT_IN_CALL, "the connection has no membership; send Join and wait for the snapshot")

// session is the core's view of one connection of a device. The engine's mutex guards it.
type session struct {
	engine *Engine
	// edge knows the session as edgeNumber.
	edge             *EdgeLink
	edgeNumber       uint64
	userID, deviceID string
	// number orders sessions by age, so that an old connection cannot take a membership back.
	number uint64

	membership *membership
	// join is the request that has not been answered with an attachment or an error yet.
	join *joinRequest
	// refusedJoin is the last Join, if the server refused it because it was not ready.
	refusedJoin *joinRequest
	// keepAliveAt is a lower bound of when the device last wrote a keep-alive or a join.
	keepAliveAt clock.Time
	// isAttached is set while the edge sends the session its call.
	isAttached bool
}

func (s *session) handleRequest(request *pb.ClientMessage, writtenAt clock.Time) {
	var err error
	switch body := request.Body.(type) {
	case *pb.ClientMessage_Join:
		err = s.handleJoin(request.RequestId, body.Join, writtenAt)
	case *pb.ClientMessage_Update:
		err = s.handleUpdate(request.RequestId, body.Update)
	case *pb.ClientMessage_Leave:
		err = s.handleLeave(request.RequestId, body.Leave)
	default:
		err = apierror.New(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "message has no body, or one that is not allowed here")
	}
	if err != nil {
		s.refuseRequest(request.RequestId, err)
	}
}

func (s *session) recordKeepAlive(writtenAt clock.Time) {
	s.keepAliveAt = max(s.keepAliveAt, writtenAt)
	if s.membership != nil {
		s.membership.recordKeepAlive(s.keepAliveAt)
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

// addOutput queues output behind everything that the engine has done so far.
func (s *session) addOutput(output *pb.SessionOutput) {
	output.Session = s.edgeNumber
	s.edge.outputs = append(s.edge.outputs, output)
}

func (s *session) send(message *pb.ServerMessage) {
	s.addOutput(&pb.SessionOutput{Body: &pb.SessionOutput_Message{Message: message}})
}

func (s *session) refuseRequest(requestID uint32, cause error) {
	s.send(&pb.ServerMessage{Body: &pb.ServerMessage_Reply{Reply: &pb.Reply{RequestId: requestID, Result: &pb.Reply_Error{Error: apierror.Encode(cause)}}}})
}

func (s *session) closeConnection(cause error) {
	s.addOutput(&pb.SessionOutput{Body: &pb.SessionOutput_Close{Close: apierror.Encode(cause)}})
}

// acknowledge replies with a receipt once eventID is mirrored.
func (s *session) acknowledge(requestID uint32, eventID event.ID) {
	s.engine.addReceipt(eventID[:], s.newReplier(requestID))
}

// newReplier returns a function that needs no mutex.
func (s *session) newReplier(requestID uint32) func(*pb.Receipt) {
	return func(receipt *pb.Receipt) {
		reply := &pb.ServerMessage{Body: &pb.ServerMessage_Reply{Reply: &pb.Reply{RequestId: requestID, Result: &pb.Reply_Receipt{Receipt: receipt}}}}
		s.edge.send(&pb.CoreBatch{Outputs: []*pb.SessionOutput{{Session: s.edgeNumber, Body: &pb.SessionOutput_Message{Message: reply}}}})
	}
}

// unbindSession stops sending the session its call. The membership and its lease go on.
func (e *Engine) unbindSession(s *session) {
	if s.membership == nil {
		return
	}
	if s.isAttached {
		s.addOutput(&pb.SessionOutput{Body: &pb.SessionOutput_Detachment{Detachment: &pb.Detachment{}}})
	}
	s.membership.session, s.membership, s.isAttached = nil, nil, false
}
