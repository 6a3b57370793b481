package engine

import (
	"cmp"
	"context"
	"slices"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/store"
	"github.com/rollcall/rollcall/internal/stream"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

const (
	maxEventPageCount = 1000
	maxEventPageSize  = 1 << 20
)

// ListEvents returns a page of the part of a room's history that the member userID may read.
func (e *Engine) ListEvents(ctx context.Context, userID string, request *pb.ListEventsRequest) (response *pb.ListEventsResponse, err error) {
	err = e.readRoom(ctx, request.RoomId, userID, func(r *room) {
		response = e.readEventPage(request)
		response.IsRestricted = !r.isModerator(userID)
	})
	if err != nil {
		return nil, err
	}
	if response.IsRestricted {
		response.Events = slices.DeleteFunc(response.Events, func(listed *pb.HistoryEvent) bool { return !isReadableByMember(listed.Event, userID) })
	}
	return response, nil
}

// isModerator reports whether userID may end the call, and so read its attendance.
func (r *room) isModerator(userID string) bool {
	return r.getState().Authorize(&pb.Event{Sender: userID, Content: &pb.Event_CallRemoval{CallRemoval: &pb.CallRemoval{}}}) == nil
}

// isReadableByMember reports whether body shows nothing about the attendance of a user other than userID.
func isReadableByMember(body *pb.Event, userID string) bool {
	switch content := body.Content.(type) {
	case *pb.Event_Create, *pb.Event_PowerLevels, *pb.Event_JoinRules, *pb.Event_Name:
		return true
	case *pb.Event_Member:
		return body.Sender == userID || content.Member.UserId == userID
	case *pb.Event_CallRemoval:
		return body.Sender == userID || content.CallRemoval.UserId == userID
	default:
		return body.Sender == userID
	}
}

// ListRoomEvents returns a page of a room's whole history, for the operator.
func (e *Engine) ListRoomEvents(ctx context.Context, request *pb.ListEventsRequest) (response *pb.ListEventsResponse, err error) {
	err = e.await(ctx, func() error {
		response = e.readEventPage(request)
		return cmp.Or(newInvalidArgumentError(event.ValidateRoomID(request.RoomId)), e.requireReady())
	})
	if err != nil {
		return nil, err
	}
	return response, nil
}

func (e *Engine) readEventPage(request *pb.ListEventsRequest) *pb.ListEventsResponse {
	pageSize := min(cmp.Or(request.PageSize, maxEventPageCount), maxEventPageCount)
	events, nextToken, err := e.getStore().ListEvents(store.HashRoomID(request.RoomId), request.PageToken, int(pageSize), maxEventPageSize)
	e.checkStore(err)
	response := &pb.ListEventsResponse{NextPageToken: nextToken}
	if err != nil {
		return response
	}
	if len(request.PageToken) == 0 {
		positions, err := e.options.Store.ListPositions(store.HashRoomID(request.RoomId))
		e.checkStore(err)
		response.HasDeletedEvents = slices.ContainsFunc(positions, func(position *stream.Position) bool { return position.Deletion.HasRangeAfter(0) })
	}
	for _, listed := range events {
		item := &pb.HistoryEvent{EventId: listed.ID[:], SignedEvent: listed.Signed, Event: listed.Body}
		if listed.Stream.Class == event.ClassCall {
			item.MembershipId = listed.MembershipID[:]
		}
		response.Events = append(response.Events, item)
	}
	return response
}
