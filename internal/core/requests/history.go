package requests

import (
	"cmp"
	"context"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/core/roomsync"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/retention"
	"github.com/rollcall/rollcall/internal/store"
	"github.com/rollcall/rollcall/internal/stream"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

const (
	maxEventPageCount   = 1000
	maxEventPageSize    = 1 << 20
	maxHistoryWait      = 5 * time.Second
	historyPollInterval = 100 * time.Millisecond
)

// ListEvents returns a page of the part of a room's history that the member userID may read.
func (s *Service) ListEvents(ctx context.Context, userID string, request *pb.ListEventsRequest) (response *pb.ListEventsResponse, err error) {
	token, wasSealed := s.openPageToken(request.RoomId, request.PageToken)
	request = proto.CloneOf(request)
	request.PageToken = token
	err = s.readHistory(ctx, request, func() (*Room, error) { return s.findMemberRoom(request.RoomId, userID) }, func(r *Room) {
		if r.isModerator(userID) {
			response = s.readEventPage(s.rooms.GetStore().ListEvents, request)
			return
		}
		index, err := store.OpenUserIndex(s.rooms.GetStore(), store.HashUserID(userID), store.HashUserID(store.AllUsers))
		s.rooms.CheckStore(err)
		response = s.readEventPage(index.ListEvents, request)
		response.IsRestricted = true
	})
	if err != nil {
		return nil, err
	}
	if len(token) > 0 && !wasSealed && response.IsRestricted {
		return nil, newPageTokenError()
	}
	if response.IsRestricted {
		response.NextPageToken = s.sealPageToken(request.RoomId, response.NextPageToken)
		response.Events = slices.DeleteFunc(response.Events, func(listed *pb.HistoryEvent) bool { return !isReadableByMember(listed.Event, userID) })
	}
	return response, nil
}

func newPageTokenError() error {
	return apierror.New(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "page_token is not valid for this reader: list again from the first page")
}

// isReadableByMember reports whether body shows nothing about the attendance of a user other than userID. store.UserIndex
// must have each such event under userID or store.AllUsers.
func isReadableByMember(body *pb.Event, userID string) bool {
	switch content := body.Content.(type) {
	case *pb.Event_Create, *pb.Event_PowerLevels, *pb.Event_Name, *pb.Event_RoomSetting:
		return true
	case *pb.Event_JoinRules:
		return !event.ListsAttendees(body) // A hash confirms a guessed user ID.
	case *pb.Event_Member:
		return body.Sender == userID || content.Member.UserId == userID
	case *pb.Event_CallGrant:
		return content.CallGrant.UserId == userID
	case *pb.Event_CallRemoval:
		return body.Sender == userID || content.CallRemoval.UserId == userID
	default:
		return body.Sender == userID
	}
}

// ListRoomEvents returns a page of a room's whole history, for the operator. It is empty for a room that the server never entered.
func (s *Service) ListRoomEvents(ctx context.Context, request *pb.ListEventsRequest) (response *pb.ListEventsResponse, err error) {
	findRoom := func() (*Room, error) {
		if err := cmp.Or(apierror.WrapInvalidArgument(event.ValidateRoomID(request.RoomId)), s.rooms.CheckReady()); err != nil {
			return nil, err
		}
		r, err := s.findRoom(request.RoomId)
		if r == nil {
			return nil, err
		}
		if err := r.CheckRequest(roomsync.ReadEvents); err != nil || r.IsUnentered() {
			return nil, err
		}
		return r, nil
	}
	readPage := func(r *Room) {
		if response = new(pb.ListEventsResponse); r != nil {
			response = s.readEventPage(s.rooms.GetStore().ListEvents, request)
		}
	}
	if err := s.readHistory(ctx, request, findRoom, readPage); err != nil {
		return nil, err
	}
	return response, nil
}

// readHistory calls read in an iteration with the result of findRoom, which is nil for an unknown room. The first page of
// request waits up to maxHistoryWait for events that the store is known to lack, and then fails.
func (s *Service) readHistory(ctx context.Context, request *pb.ListEventsRequest, findRoom func() (*Room, error), read func(*Room)) error {
	if len(request.PageToken) > 0 && !store.IsEventPageToken(request.PageToken) {
		return newPageTokenError()
	}
	for deadline := s.rooms.Clock.Now().Add(maxHistoryWait); ; {
		var incomplete error
		err := s.host.Read(ctx, func() error {
			r, err := findRoom()
			switch {
			case err != nil || len(request.PageToken) > 0:
			case r == nil:
				incomplete = s.host.CheckUnknownRooms()
			default:
				incomplete = s.host.CheckHistory(r.Room)
			}
			if err == nil && incomplete == nil {
				read(r)
			}
			return err
		})
		if err != nil || incomplete == nil || s.rooms.Clock.Now() >= deadline {
			return cmp.Or(err, incomplete)
		}
		if err := s.rooms.Clock.Sleep(ctx, historyPollInterval); err != nil {
			return err
		}
	}
}

// eventLister is store.Store.ListEvents, for all events or a part of them.
type eventLister func(room store.RoomHash, pageToken []byte, countLimit, sizeLimit int) ([]*event.Event, []byte, error)

func (s *Service) readEventPage(listEvents eventLister, request *pb.ListEventsRequest) *pb.ListEventsResponse {
	pageSize := min(cmp.Or(request.PageSize, maxEventPageCount), maxEventPageCount)
	events, nextToken, err := listEvents(store.HashRoomID(request.RoomId), request.PageToken, int(pageSize), maxEventPageSize)
	s.rooms.CheckStore(err)
	response := &pb.ListEventsResponse{NextPageToken: nextToken}
	if err != nil {
		return response
	}
	positions, err := s.rooms.GetStore().ListPositions(store.HashRoomID(request.RoomId))
	s.rooms.CheckStore(err)
	deletions := stream.Set(slices.DeleteFunc(positions, func(position *stream.Position) bool { return !position.Deletion.HasRangeAfter(0) }))
	response.HasDeletedEvents = len(request.PageToken) == 0 && len(deletions) > 0
	storedCount := len(events)
	events, err = retention.OmitErasedEvents(s.rooms.GetStore(), events)
	s.rooms.CheckStore(err)
	response.HasDeletedEvents = response.HasDeletedEvents || len(events) < storedCount
	for _, listed := range events {
		item := &pb.HistoryEvent{EventId: listed.ID[:], SignedEvent: listed.GetPublicForm(), Event: listed.Body}
		if listed.Stream.Class == event.ClassCall && listed.Body.GetCallGrant() == nil {
			item.MembershipId, item.IsDeletedByOrigin = listed.MembershipID[:], deletions.HasFinalDeletion(listed)
		}
		response.Events = append(response.Events, item)
	}
	return response
}
