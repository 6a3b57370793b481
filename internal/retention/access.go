package retention

import (
	"bytes"
	"context"
	"slices"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/store"
	"github.com/rollcall/rollcall/internal/stream"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

const (
	roomPageLength = 1000
	// A page of a user's events ends after the room in which maxScannedCount events have been scanned, or
	// maxListedCount have been listed.
	maxScannedCount, maxListedCount = 200_000, 1000
	// initialEventCount is how many control events the creation of a room writes at most.
	initialEventCount = 5
)

func validatePageToken(token []byte) error {
	if len(token) != 0 && len(token) != len(store.RoomHash{}) {
		return apierror.New(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "page_token has %d bytes, expected %d: list again from the first page", len(token), len(store.RoomHash{}))
	}
	return nil
}

// ListRooms returns a page of the stored rooms. It loads none of them.
func ListRooms(ctx context.Context, source *store.Store, pageToken []byte) (*pb.ListRoomsResponse, error) {
	if err := validatePageToken(pageToken); err != nil {
		return nil, err
	}
	response := &pb.ListRoomsResponse{}
	err := scanRooms(source, source.FindNextRoom, pageToken, func(room store.RoomHash, positions []*stream.Position) (bool, error) {
		described, err := describeRoom(ctx, source, room, positions)
		if described.RoomId != "" {
			response.Rooms = append(response.Rooms, described)
		}
		if len(response.Rooms) == roomPageLength {
			response.NextPageToken = bytes.Clone(room[:])
		}
		return response.NextPageToken == nil, err
	})
	return response, err
}

func describeRoom(ctx context.Context, source *store.Store, room store.RoomHash, positions []*stream.Position) (*pb.StoredRoom, error) {
	described := &pb.StoredRoom{}
	var controlStreams []event.Stream
	for _, position := range positions {
		described.Servers = append(described.Servers, position.Stream.Origin)
		described.LastEventAtMs = max(described.LastEventAtMs, position.TipCreatedAtMs)
		if position.Stream.Class == event.ClassControl {
			controlStreams = append(controlStreams, position.Stream)
			continue
		}
		described.CallEventCount += position.Complete
		for _, deleted := range position.Deletion.GetRanges() {
			if deleted.Last <= position.Complete {
				described.CallEventCount -= deleted.Last - deleted.First + 1
			}
		}
	}
	slices.Sort(described.Servers)
	described.Servers = slices.Compact(described.Servers)
	var createStream event.Stream
	err := scanStreams(ctx, source, room, controlStreams, func(scanned *event.Event) bool {
		if body := scanned.Body; body.GetCreate() != nil {
			described.RoomId, described.Creator, described.CreatedAtMs, createStream = scanned.RoomID, body.Sender, body.CreatedAtMs, scanned.Stream
		} else if scanned.Stream == createStream && body.GetName() != nil {
			described.InitialName = body.GetName().Name
		}
		return scanned.Stream == createStream && scanned.Body.Sequence < initialEventCount
	})
	return described, err
}

// UserEventPage is a result of ListUserEvents.
type UserEventPage struct {
	Events []*event.Event
	// IsDeletedByOrigin has the memberships of Events whose membership records their origin has deleted.
	IsDeletedByOrigin map[event.MembershipID]bool
	// NextToken is nil on the last page.
	NextToken []byte
	// SimilarUserID is a user with events whose ID differs only in case or encoding.
	SimilarUserID string
}

// ListUserEvents returns a page of the call events of userIDs, which are a result of event.ListLoginIDs.
func ListUserEvents(ctx context.Context, source *store.Store, userIDs []string, pageToken []byte) (page UserEventPage, err error) {
	if err := validatePageToken(pageToken); err != nil {
		return page, err
	}
	page.IsDeletedByOrigin = map[event.MembershipID]bool{}
	scannedCount, foldedID := 0, event.FoldUserID(userIDs[0])
	users := []UserHash{HashUserID(foldedID)}
	for _, userID := range userIDs {
		users = append(users, HashUserID(userID))
	}
	index, err := store.OpenUserIndex(source, users...)
	if err != nil {
		return page, err
	}
	err = scanRooms(source, index.FindNextRoom, pageToken, func(room store.RoomHash, positions []*stream.Position) (bool, error) {
		err := scanIndex(ctx, index, room, func(scanned *event.Event) error {
			scannedCount++
			switch subject := event.GetSubject(scanned.Body); {
			case slices.Contains(userIDs, subject):
				page.Events = append(page.Events, scanned)
				if stream.Set(positions).HasFinalDeletion(scanned) {
					page.IsDeletedByOrigin[scanned.MembershipID] = true
				}
			case event.FoldUserID(subject) == foldedID:
				page.SimilarUserID = subject
			}
			return nil
		})
		scannedCount += len(positions)
		if scannedCount >= maxScannedCount || len(page.Events) >= maxListedCount {
			page.NextToken = bytes.Clone(room[:])
		}
		return page.NextToken == nil, err
	})
	if err == nil {
		page.Events, err = OmitErasedEvents(source, page.Events)
	}
	return page, err
}

// OmitErasedEvents removes the events that a pending erasure covers, and that its sweep has yet to delete. It modifies events.
func OmitErasedEvents(source *store.Store, events []*event.Event) ([]*event.Event, error) {
	kept, erasures := events[:0], map[string]*pb.Erasure{}
	for _, listed := range events {
		subject := event.GetSubject(listed.Body)
		erasure, isCached := erasures[subject]
		if !isCached {
			userHash := HashUserID(subject)
			var err error
			if erasure, err = source.FindErasure(event.GetServerName(subject), userHash[:]); err != nil {
				return nil, err
			}
			erasures[subject] = erasure
		}
		if listed.Stream.Class != event.ClassCall || erasure.GetIsDone() || !IsCovered(listed, erasure) {
			kept = append(kept, listed)
		}
	}
	return kept, nil
}
