package server

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/retention"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// runRetention deletes expired and erased membership records until ctx ends.
func (s *server) runRetention(ctx context.Context, r *run) error {
	worker := &retention.Worker{
		ServerName: s.Config.ServerName, Period: s.Config.Retention.GetPeriod(),
		Store: r.store, Engine: r.engine, CompactLog: r.mirror.Compact, Clock: s.Clock, Logger: s.Logger,
		ConfirmedClock: retention.ConfirmedClock{ListPeerTimes: r.listMirrorTimes}, ElapsedClock: r.elapsedClock,
	}
	if r.leadership != nil {
		worker.NewGroupPurgeCheck = r.leadership.NewPurgeCheck
	}
	var group errgroup.Group
	trimContext, stopTrimming := context.WithCancel(ctx)
	group.Go(func() error { defer stopTrimming(); return worker.Run(ctx) })
	group.Go(func() error { return eventService{s}.trimIndex(trimContext, r) })
	if r.leadership == nil { // Each node of several purges its own store.
		group.Go(func() error { return r.store.RunPurges(ctx, s.Clock, nil) })
	}
	return group.Wait()
}

// waitForPurge returns once every node has served the purge requests that precede the call.
func (s *server) waitForPurge(ctx context.Context, r *run) error {
	if latest, err := r.store.FindLatestPurgeRequest(); latest == nil {
		return err
	}
	if r.leadership == nil {
		return r.store.NewPurgeCheck().Wait(ctx, s.Clock)
	}
	check, err := r.leadership.NewPurgeCheck(ctx)
	if err != nil {
		return err
	}
	return check.Wait(ctx, s.Clock)
}

// listMirrorTimes returns the wall clocks of the mirrors that answer.
func (r *run) listMirrorTimes(ctx context.Context) (times []time.Time) {
	for _, status := range r.mirror.ListMirrors() {
		if peerTime, isKnown := r.network.ReadWallTime(ctx, status.ServerName); isKnown {
			times = append(times, peerTime)
		}
	}
	return times
}

func (s *server) checkRetention() *pb.HealthCheck {
	dayCount := s.Config.Retention.CallEventDays
	if dayCount == 0 {
		return &pb.HealthCheck{Name: "retention", Level: pb.HealthLevel_HEALTH_LEVEL_WARNING, Detail: "attendance is kept for ever, since retention.call_event_days is not set"}
	}
	return newHealthCheck("retention", nil, fmt.Sprintf("stays are deleted after %d days", dayCount))
}

// getReadyRun returns the present run if it has recovered its store.
func (s *server) getReadyRun() (*run, error) {
	current, err := s.getRun()
	if err != nil {
		return nil, err
	}
	return current, current.engine.CheckReady()
}

// readStore runs a long read of a ready server's store, outside the engine. It returns once what read saw is durable.
func (s *server) readStore(read func(*run) error) error {
	current, err := s.getReadyRun()
	if err != nil {
		return err
	}
	err = current.store.RunRead(func() error { return read(current) })
	return cmp.Or(current.store.Sync(), err)
}

// waitForResync precedes each page of an export, and delays only the first, whose pageToken is empty.
func (s *server) waitForResync(ctx context.Context, pageToken []byte) error {
	current, err := s.getRun()
	if err != nil || len(pageToken) > 0 {
		return err
	}
	return current.engine.WaitForResync(ctx)
}

func listLoginIDs(typedID string) ([]string, error) {
	userIDs, err := event.ListLoginIDs(typedID)
	return userIDs, apierror.WrapInvalidArgument(err)
}

func (s adminService) ListRooms(ctx context.Context, request *pb.ListRoomsRequest) (response *pb.ListRoomsResponse, err error) {
	if err := s.waitForResync(ctx, request.PageToken); err != nil {
		return nil, err
	}
	err = s.readStore(func(r *run) (err error) {
		response, err = retention.ListRooms(ctx, r.store, request.PageToken)
		return err
	})
	return response, err
}

func (s *server) listUserEvents(ctx context.Context, userIDs []string, pageToken []byte) (page retention.UserEventPage, err error) {
	err = s.readStore(func(r *run) (err error) {
		page, err = retention.ListUserEvents(ctx, r.store, userIDs, pageToken)
		return err
	})
	return page, err
}

func (s adminService) ListUserEvents(ctx context.Context, request *pb.ListUserEventsRequest) (*pb.ListUserEventsResponse, error) {
	userIDs, err := listLoginIDs(request.UserId)
	if err != nil {
		return nil, err
	}
	if err := s.waitForResync(ctx, request.PageToken); err != nil {
		return nil, err
	}
	page, err := s.listUserEvents(ctx, userIDs, request.PageToken)
	response := &pb.ListUserEventsResponse{NextPageToken: page.NextToken, SimilarUserId: page.SimilarUserID}
	if err == nil && len(request.PageToken) == 0 {
		response.Notices, err = myRoomsService(s).listNotices(userIDs)
	}
	for _, listed := range page.Events {
		response.Events = append(response.Events, listed.GetPublicForm())
		if page.IsDeletedByOrigin[listed.MembershipID] {
			delete(page.IsDeletedByOrigin, listed.MembershipID)
			response.DeletedMembershipIds = append(response.DeletedMembershipIds, listed.MembershipID[:])
		}
	}
	if err == nil && len(request.PageToken) == 0 {
		response.KnockDecisions, err = s.listKnockDecisions(userIDs)
	}
	return response, err
}

// EraseUser reads the user's events first, since a clock that was ahead may have dated one after now.
func (s adminService) EraseUser(ctx context.Context, request *pb.EraseUserRequest) (*pb.EraseUserResponse, error) {
	userIDs, err := listLoginIDs(request.UserId)
	if err != nil {
		return nil, err
	}
	var newestEventMs int64
	var similarUserID string
	membershipIDs := map[event.MembershipID]bool{}
	for page, isFirst := (retention.UserEventPage{}), true; isFirst || page.NextToken != nil; isFirst = false {
		page, err = s.listUserEvents(ctx, userIDs, page.NextToken)
		if err != nil {
			return nil, err
		}
		for _, listed := range page.Events {
			if newestEventMs = max(newestEventMs, listed.Body.CreatedAtMs); listed.Body.GetCallGrant() == nil {
				membershipIDs[listed.MembershipID] = true
			}
		}
		similarUserID = max(similarUserID, page.SimilarUserID)
	}
	if len(membershipIDs) == 0 && similarUserID != "" {
		return nil, apierror.New(pb.ErrorCode_ERROR_CODE_NOT_FOUND, "user %.80q has no stay, but %s differs only in case or encoding; user IDs must match exactly", request.UserId, similarUserID)
	}
	current, err := s.getRun()
	if err != nil {
		return nil, err
	}
	receipt, err := current.engine.EraseUser(ctx, userIDs, newestEventMs)
	return &pb.EraseUserResponse{Receipt: receipt, StayCount: uint32(len(membershipIDs))}, err
}

func (s adminService) GetErasure(ctx context.Context, request *pb.GetErasureRequest) (*pb.GetErasureResponse, error) {
	userIDs, err := listLoginIDs(request.UserId)
	if err != nil {
		return nil, err
	}
	current, err := s.getRun()
	if err != nil {
		return nil, err
	}
	// A late replay makes the erasure pending again, and its compaction makes the mirrors stale, so they are read before and after it.
	staleMirrors := current.mirror.ListStaleMirrors()
	response, err := current.engine.GetErasure(ctx, userIDs)
	if err == nil {
		staleMirrors = append(staleMirrors, current.mirror.ListStaleMirrors()...)
		slices.Sort(staleMirrors)
		response.StaleMirrors = slices.Compact(staleMirrors)
		// A quarantined record may have a membership record of the user.
		if index := slices.Index(response.ConfirmedServers, s.Config.ServerName); index >= 0 && current.checkQuarantine() != nil {
			response.ConfirmedServers = slices.Delete(response.ConfirmedServers, index, index+1)
			response.UnconfirmedServers = append(response.UnconfirmedServers, s.Config.ServerName)
		}
	}
	return response, err
}
