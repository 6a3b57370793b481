package requests

import (
	"context"

	"github.com/rollcall/rollcall/internal/core/eventindex"
	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// EventRequests executes those of EventService.
type EventRequests struct{ *Service }

// WatchEvents passes send the events after the request's cursor, until ctx ends.
func (s EventRequests) WatchEvents(ctx context.Context, request *pb.WatchEventsRequest, send func(*pb.WatchEventsResponse) error) error {
	var reader *eventindex.Reader
	err := s.host.Read(ctx, func() (err error) {
		if err = s.rooms.CheckReady(); err == nil {
			reader, err = eventindex.NewReader(s.rooms.Store, request, s.rooms.EventIndex.Start())
		}
		return err
	})
	for err == nil {
		lastNumber, advanced := s.rooms.EventIndex.GetDurable()
		var response *pb.WatchEventsResponse
		if response, err = reader.ReadResponse(lastNumber); err == nil {
			err = send(response)
		}
		if err == nil && reader.GetNumber() == lastNumber {
			err = s.waitForNextResponse(ctx, advanced)
		}
	}
	return err
}

// waitForNextResponse returns after minResponseInterval at the earliest, once changed is readable or a keep-alive is due.
func (s *Service) waitForNextResponse(ctx context.Context, changed <-chan struct{}) error {
	if err := s.rooms.Clock.Sleep(ctx, minResponseInterval); err != nil {
		return err
	}
	return s.waitForChanges(ctx, changed, limits.QuietWatchKeepAliveInterval-minResponseInterval)
}
