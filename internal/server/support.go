package server

import (
	"context"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/core/requests"
	"github.com/rollcall/rollcall/internal/edge"
	"github.com/rollcall/rollcall/internal/server/diagnosis"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func (s adminService) DiagnoseCall(ctx context.Context, request *pb.DiagnoseCallRequest) (*pb.DiagnoseCallResponse, error) {
	current, err := s.getRun()
	if err != nil {
		return nil, err
	}
	input := diagnosis.Input{ServerName: s.Config.ServerName, Limit: request.Limit}
	input.HiddenUsers, input.UserIDs, err = requests.OperatorRequests{Service: current.engine.Service}.ListHiddenMembers(ctx, request.RoomId, request.UserId)
	if err != nil {
		return nil, err
	}
	// The roster is read first, so that a device that joins meanwhile does not look disconnected.
	input.Members, input.Servers = edge.Inspector{Edge: s.edge}.InspectRoster(request.RoomId)
	input.Links, input.Nodes = current.network.ListPeers(), s.gateway.InspectNodes(ctx, request.RoomId)
	return diagnosis.Diagnose(input), nil
}

func (s adminService) RemoveLocalMember(ctx context.Context, request *pb.RemoveLocalMemberRequest) (*pb.RemoveLocalMemberResponse, error) {
	if request.UserId == "" {
		return nil, apierror.New(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "user_id is empty; EndLocalCall removes all of the server's members")
	}
	receipt, err := s.removeLocalMembers(ctx, request.RoomId, request.UserId, request.DeviceId)
	return &pb.RemoveLocalMemberResponse{Receipt: receipt}, err
}

func (s adminService) EndLocalCall(ctx context.Context, request *pb.EndLocalCallRequest) (*pb.EndLocalCallResponse, error) {
	receipt, err := s.removeLocalMembers(ctx, request.RoomId, "", "")
	return &pb.EndLocalCallResponse{Receipt: receipt}, err
}

func (s adminService) removeLocalMembers(ctx context.Context, roomID, userID, deviceID string) (*pb.Receipt, error) {
	current, err := s.getRun()
	if err != nil {
		return nil, err
	}
	receipt, err := requests.OperatorRequests{Service: current.engine.Service}.RemoveMembers(ctx, roomID, userID, deviceID)
	s.delayRemovalReceipt(ctx, err)
	return receipt, err
}
