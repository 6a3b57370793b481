package call

import pb "github.com/rollcall/rollcall/proto/rollcall/v1"

// LobbyAnswer is the pending answer to one LobbyRequest.
type LobbyAnswer struct {
	UserID, DeviceID string
	session          *session
	request          *pb.ClientMessage
}

// NewLobbyAnswer returns nil if the session is closed.
func (edge *Edge) NewLobbyAnswer(sessionNumber uint64, request *pb.ClientMessage) *LobbyAnswer {
	s := edge.sessions[sessionNumber]
	if s == nil {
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
