package server

import (
	"context"
	"time"

	"connectrpc.com/connect"

	"github.com/rollcall/rollcall/internal/auth"
	"github.com/rollcall/rollcall/internal/core"
	"github.com/rollcall/rollcall/internal/core/requests"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/store"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// myRoomsService implements MyRoomsService.
type myRoomsService struct{ *server }

func callMyRooms[Result any](ctx context.Context, s *server, handle func(requests.MyRoomsRequests, requests.Caller) (Result, error)) (Result, error) {
	return callAsUser(ctx, roomService{s}, func(e *core.Engine, userID string) (Result, error) {
		return handle(requests.MyRoomsRequests{Service: e.Service}, requests.Caller{UserID: userID, Name: auth.GetIdentity(ctx).Name})
	})
}

func (s myRoomsService) WatchMyRooms(ctx context.Context, _ *pb.WatchMyRoomsRequest, stream *connect.ServerStream[pb.WatchMyRoomsResponse]) error {
	_, err := callMyRooms(ctx, s.server, func(service requests.MyRoomsRequests, caller requests.Caller) (any, error) {
		return nil, service.WatchMyRooms(ctx, caller.UserID, stream.Send)
	})
	return err
}

func (s myRoomsService) RingUser(ctx context.Context, request *pb.RingUserRequest) (*pb.RingUserResponse, error) {
	return callMyRooms(ctx, s.server, func(service requests.MyRoomsRequests, caller requests.Caller) (*pb.RingUserResponse, error) {
		isDelivered, err := service.RingUser(ctx, request.RoomId, caller, request.UserId, time.Duration(request.DurationMs)*time.Millisecond)
		return &pb.RingUserResponse{IsDelivered: isDelivered}, err
	})
}

func (s myRoomsService) DeclineInvitation(ctx context.Context, request *pb.DeclineInvitationRequest) (*pb.DeclineInvitationResponse, error) {
	return callMyRooms(ctx, s.server, func(service requests.MyRoomsRequests, caller requests.Caller) (*pb.DeclineInvitationResponse, error) {
		isRecorded, err := service.DeclineInvitation(ctx, request.RoomId, caller.UserID)
		return &pb.DeclineInvitationResponse{IsRecordedInRoom: isRecorded}, err
	})
}

// inviteAndRing is InviteUser with ring_until.
func (s myRoomsService) inviteAndRing(ctx context.Context, request *pb.InviteUserRequest) (*pb.InviteUserResponse, error) {
	return callMyRooms(ctx, s.server, func(service requests.MyRoomsRequests, caller requests.Caller) (*pb.InviteUserResponse, error) {
		return service.InviteAndRing(ctx, request.RoomId, caller, request.UserId, request.RingUntil.AsTime())
	})
}

// listNotices returns the stored notices for userIDs, for an export.
func (s myRoomsService) listNotices(userIDs []string) (notices []*pb.Notice, err error) {
	err = s.readStore(func(r *run) error {
		for _, userID := range userIDs {
			stored, err := store.ListUserNotices(r.store, event.GetServerName(userID), store.HashUserID(userID))
			if err != nil {
				return err
			}
			for _, notice := range stored {
				notices = append(notices, notice.Notice)
			}
		}
		return nil
	})
	return notices, err
}
