package sfu

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
	"github.com/rollcall/rollcall/proto/rollcall/v1/rollcallv1connect"
)

// leaverServer says that every membership has ended.
type leaverServer struct {
	rollcallv1connect.AdminServiceClient
	requestCount int
}

func (s *leaverServer) GetMembershipStates(_ context.Context, request *pb.GetMembershipStatesRequest) (*pb.GetMembershipStatesResponse, error) {
	s.requestCount++
	response := &pb.GetMembershipStatesResponse{}
	for range request.MembershipIds {
		response.States = append(response.States, &pb.MembershipState{LeaveReason: pb.LeaveReason_LEAVE_REASON_HANG_UP})
	}
	return response, nil
}

func TestFloodOfClientsNeitherLoadsTheServerNorDelaysEvictions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := &leaverServer{}
		monitor := requireValue(NewMonitor(MonitorOptions{Admin: server, SFUURL: "https://sfu.test"}))
		var state State
		for range 10 * maxQuestionRate {
			state = monitor.GetState(t.Context(), "room", MembershipID{})
		}
		if server.requestCount != maxQuestionRate || state.Status != Unknown || !errors.Is(state.Cause, ErrQuestionRate) {
			t.Errorf("after %d requests the state is %+v, expected %d and an unknown state", server.requestCount, state, maxQuestionRate)
		}
		for index, state := range monitor.GetStates(t.Context(), "room", make([]MembershipID, 2500)) {
			if state.Status != Left {
				t.Fatalf("state %d of a sweep is %+v, expected a leave", index, state)
			}
		}
	})
}
