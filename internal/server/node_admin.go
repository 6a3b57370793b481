package server

import (
	"context"

	"github.com/rollcall/rollcall/internal/apierror"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func (s adminService) ListNodes(context.Context, *pb.ListNodesRequest) (*pb.ListNodesResponse, error) {
	return &pb.ListNodesResponse{IsLeader: true}, nil
}

func (s adminService) RemoveNode(context.Context, *pb.RemoveNodeRequest) (*pb.RemoveNodeResponse, error) {
	return nil, apierror.New(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "server %s has one node", s.Config.ServerName)
}
