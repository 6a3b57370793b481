package server

import (
	"context"
	"time"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/auth"
	"github.com/rollcall/rollcall/internal/core/requests"
	"github.com/rollcall/rollcall/internal/sfuticket"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// sfuService implements SfuService.
type sfuService struct{ *server }

func (s sfuService) GetSfuTicket(ctx context.Context, request *pb.GetSfuTicketRequest) (*pb.GetSfuTicketResponse, error) {
	current, err := s.getRun()
	if err != nil {
		return nil, err
	}
	ticket, err := requests.SFURequests{Service: current.engine.Service}.BuildTicket(ctx, auth.GetIdentity(ctx).UserID, request)
	if err != nil {
		return nil, err
	}
	// Unlike an event, a ticket is invalid under a retired key.
	key, err := s.Directory.Get().SelectSigningKey(s.Config.ServerName, s.secrets.Load().SigningKeys)
	if err != nil {
		return nil, apierror.NewRetryable(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, time.Second, "the server cannot sign a ticket: %v", err)
	}
	signed, err := sfuticket.Sign(ticket, key, s.Clock.WallTime())
	return &pb.GetSfuTicketResponse{Ticket: signed, SfuUrl: ticket.Audience, MaySend: ticket.MaySend}, err
}

func (s adminService) GetMembershipStates(ctx context.Context, request *pb.GetMembershipStatesRequest) (*pb.GetMembershipStatesResponse, error) {
	current, err := s.getRun()
	if err != nil {
		return nil, err
	}
	return requests.SFURequests{Service: current.engine.Service}.GetMembershipStates(ctx, request)
}
