package requests

import (
	"context"
	"fmt"
	"slices"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/event"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// EraseUser starts the erasure of the local users userIDs. newestEventMs is the timestamp of the newest of their
// stored events.
func (s *Service) EraseUser(ctx context.Context, userIDs []string, newestEventMs int64) (*pb.Receipt, error) {
	return s.commitRequest(s.describeErasure(userIDs, newestEventMs).attachTo(ctx), func() (*event.Event, error) {
		if err := s.rooms.Deferred.RequireNone(); err != nil {
			return nil, err
		}
		for _, userID := range userIDs {
			if event.GetServerName(userID) != s.rooms.ServerName {
				return nil, apierror.WrapInvalidArgument(fmt.Errorf("user %s is not a user of server %s; only the user's own server can erase", userID, s.rooms.ServerName))
			}
			if len(s.rooms.Calls.ListDevices(userID)) > 0 {
				return nil, apierror.WrapInvalidArgument(fmt.Errorf("user %s is in a call; wait for its end, or suspend the user first", userID))
			}
		}
		for _, userID := range userIDs {
			s.rooms.Erasures.EraseUser(userID, max(s.rooms.Clock.WallTime().UnixMilli(), newestEventMs, s.rooms.GuestRecords.GetNewestDecisionMs(userID)), s.rooms.GetElapsedTime())
			s.rooms.GuestRecords.EraseDecisions(s.rooms.Erasures.FindOwn(userID))
		}
		return nil, nil
	})
}

// GetErasure combines the states of the erasures of userIDs.
func (s *Service) GetErasure(ctx context.Context, userIDs []string) (response *pb.GetErasureResponse, err error) {
	err = s.host.Read(ctx, func() error {
		var servers, unconfirmed []string
		for _, userID := range userIDs {
			if erasure := s.rooms.Erasures.FindOwn(userID); erasure != nil {
				unconfirmed = slices.Concat(unconfirmed, erasure.UnconfirmedServers, s.rooms.Erasures.ListUnasked(erasure))
				servers = slices.Concat(servers, erasure.ConfirmedServers, unconfirmed, []string{s.rooms.ServerName})
				if !erasure.IsDone {
					unconfirmed = append(unconfirmed, s.rooms.ServerName)
				}
			}
		}
		response = &pb.GetErasureResponse{}
		slices.Sort(servers)
		for _, name := range slices.Compact(servers) {
			if slices.Contains(unconfirmed, name) {
				response.UnconfirmedServers = append(response.UnconfirmedServers, name)
			} else {
				response.ConfirmedServers = append(response.ConfirmedServers, name)
			}
		}
		if err := s.rooms.CheckReady(); err != nil || len(servers) > 0 {
			return err
		}
		return apierror.New(pb.ErrorCode_ERROR_CODE_NOT_FOUND, "server %s has no erasure of user %s", s.rooms.ServerName, userIDs[0])
	})
	return response, err
}

// GetErasureSignal implements retention.Engine.
func (s *Service) GetErasureSignal() <-chan struct{} { return s.rooms.Erasures.Started }
