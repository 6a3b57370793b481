package server

import (
	"context"
	"time"

	"connectrpc.com/connect"

	"github.com/rollcall/rollcall/internal/core/requests"
	"github.com/rollcall/rollcall/internal/store"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// eventService implements EventService.
type eventService struct{ *server }

func (s eventService) WatchEvents(ctx context.Context, request *pb.WatchEventsRequest, stream *connect.ServerStream[pb.WatchEventsResponse]) error {
	current, err := s.getRun()
	if err != nil {
		return err
	}
	return requests.EventRequests{Service: current.engine.Service}.WatchEvents(ctx, request, stream.Send)
}

// trimIndex deletes the entries of the event index that are older than the retention period, until ctx ends.
func (s eventService) trimIndex(ctx context.Context, r *run) error {
	period := s.Config.Retention.GetPeriod()
	for period > 0 && s.Clock.Sleep(ctx, time.Hour) == nil {
		// A failed store ends the run, and so does the loss of the leadership.
		if err := store.TrimIndex(r.store, r.elapsedClock.PeekTimeAt(s.Clock.Now()).Add(-period)); err != nil {
			s.Logger.Warn("cannot trim the event index", "error", err)
		}
	}
	return nil
}
