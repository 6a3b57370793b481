package server

import (
	"context"

	"github.com/rollcall/rollcall/internal/apierror"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// describeRestoreWait returns a suffix for the reason why a server is unready. current is nil between runs.
func describeRestoreWait(current *run) string {
	if current != nil {
		if wait := current.mirror.CheckRestore(); wait != nil {
			return ": " + wait.Error()
		}
	}
	return ""
}

func (s adminService) AcceptLoss(_ context.Context, request *pb.AcceptLossRequest) (*pb.AcceptLossResponse, error) {
	current, err := s.getRun()
	if err != nil {
		return nil, err
	}
	if err := current.mirror.AcceptLoss(request.ServerNames, request.AllowsEmptyDatabase); err != nil {
		return nil, apierror.WrapInvalidArgument(err)
	}
	response := &pb.AcceptLossResponse{}
	if wait := current.mirror.CheckRestore(); wait != nil {
		response.RemainingWait = wait.Error()
	}
	return response, nil
}
