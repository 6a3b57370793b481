package core

import (
	"github.com/rollcall/rollcall/internal/core/rooms"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// handleLobbyRequest answers with a LobbyGrant or a refusal. Nothing is stored or retained for the session.
func (l *EdgeLink) handleLobbyRequest(sessionNumber uint64, message *pb.ClientMessage) {
	answer := l.edge.NewLobbyAnswer(sessionNumber, message)
	if answer == nil {
		return
	}
	l.engine.rooms.PrepareLobby(message.GetLobbyRequest().RoomId, answer.UserID, answer.DeviceID, func(access rooms.LobbyAccess, err error) {
		answer.Send(&pb.LobbyGrant{IsKnown: access.IsKnown, HasNames: access.HasNames, IsClosed: access.IsClosed, ForbidsSending: access.ForbidsSending}, err)
	})
}
