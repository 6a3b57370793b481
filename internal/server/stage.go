package server

import (
	"context"

	"github.com/rollcall/rollcall/internal/core"
	"github.com/rollcall/rollcall/internal/core/requests"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// stageService implements StageService on the present run's engine.
type stageService struct{ rooms roomService }

// callStage runs a method of requests.StageRequests for the authenticated caller.
func callStage[Request, Result any](ctx context.Context, s stageService, method func(requests.StageRequests, context.Context, string, Request) (Result, error), request Request) (Result, error) {
	return callAsUser(ctx, s.rooms, func(e *core.Engine, userID string) (Result, error) {
		return method(requests.StageRequests{Service: e.Service}, ctx, userID, request)
	})
}

func (s stageService) GiveFloor(ctx context.Context, request *pb.GiveFloorRequest) (*pb.GiveFloorResponse, error) {
	receipt, err := callStage(ctx, s, requests.StageRequests.GiveFloor, request)
	return &pb.GiveFloorResponse{Receipt: receipt}, err
}

func (s stageService) TakeFloor(ctx context.Context, request *pb.TakeFloorRequest) (*pb.TakeFloorResponse, error) {
	receipt, err := callStage(ctx, s, requests.StageRequests.TakeFloor, request)
	return &pb.TakeFloorResponse{Receipt: receipt}, err
}

func (s stageService) SetSilenced(ctx context.Context, request *pb.SetSilencedRequest) (*pb.SetSilencedResponse, error) {
	receipt, err := callStage(ctx, s, requests.StageRequests.SetSilenced, request)
	return &pb.SetSilencedResponse{Receipt: receipt}, err
}

func (s stageService) LowerHand(ctx context.Context, request *pb.LowerHandRequest) (*pb.LowerHandResponse, error) {
	receipt, err := callStage(ctx, s, requests.StageRequests.LowerHand, request)
	return &pb.LowerHandResponse{Receipt: receipt}, err
}

func (s stageService) ListHands(ctx context.Context, request *pb.ListHandsRequest) (*pb.ListHandsResponse, error) {
	return callStage(ctx, s, requests.StageRequests.ListHands, request)
}
