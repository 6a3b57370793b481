package call

import (
	"github.com/rollcall/rollcall/internal/apierror"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

var errLobbyShed = apierror.NewRetryable(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, backlogRetryDelay, "the server is overloaded, and serves no lobby")

// LobbyAnswer is the pending answer to one LobbyRequest.
type LobbyAnswer struct {
	UserID, DeviceID string
	session          *session
	request          *pb.ClientMessage
}

// NewLobbyAnswer returns nil if the session is closed, or if it has refused request because the edge's inputs are late.
func (edge *Edge) NewLobbyAnswer(sessionNumber uint64, request *pb.ClientMessage) *LobbyAnswer {
	s := edge.sessions[sessionNumber]
	switch {
	case s == nil:
		return nil
	case edge.lateSince != 0:
		s.refuseRequest(request.RequestId, errLobbyShed)
		return nil
	}
	return &LobbyAnswer{UserID: s.userID, DeviceID: s.deviceID, session: s, request: request}
}

// Send adds refusal to the open batch, or grant if that is nil.
func (a *LobbyAnswer) Send(grant *pb.LobbyGrant, refusal error) {
	if refusal != nil {
		a.session.refuseRequest(a.request.RequestId, refusal)
		return
	}
	grant.RequestId, grant.Request = a.request.RequestId, a.request.GetLobbyRequest()
	a.session.addOutput(&pb.SessionOutput{Body: &pb.SessionOutput_LobbyGrant{LobbyGrant: grant}})
}
