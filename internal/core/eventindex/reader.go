package eventindex

import (
	"fmt"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/retention"
	"github.com/rollcall/rollcall/internal/store"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// A response ends after maxEntryCount entries, or maxResponseSize bytes of events.
const maxEntryCount, maxResponseSize = 1000, 1 << 20

const cursorFormat = "%d-%016x"

type cursor struct{ number, runID uint64 }

func (c cursor) String() string { return fmt.Sprintf(cursorFormat, c.number, c.runID) }

// Reader is one stream. It reads the store outside the event loop.
type Reader struct {
	store            *store.Store
	rooms            map[store.RoomHash]bool
	acceptsDeletions bool
	// position is the last entry that was read. Its runID is zero at the start of a stream without a cursor.
	position cursor
}

// NewReader validates request. Without a cursor, the Reader starts after the entry lastNumber.
func NewReader(source *store.Store, request *pb.WatchEventsRequest, lastNumber uint64) (*Reader, error) {
	r := &Reader{store: source, rooms: map[store.RoomHash]bool{}, acceptsDeletions: request.AcceptsDeletions, position: cursor{number: lastNumber}}
	for _, roomID := range request.RoomIds {
		if err := event.ValidateRoomID(roomID); err != nil {
			return nil, apierror.WrapInvalidArgument(err)
		}
		r.rooms[store.HashRoomID(roomID)] = true
	}
	if request.Cursor != "" {
		_, err := fmt.Sscanf(request.Cursor, cursorFormat, &r.position.number, &r.position.runID)
		if err != nil || r.position.number == 0 || r.position.runID == 0 || r.position.String() != request.Cursor {
			return nil, apierror.New(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "cursor %.80q is not that of a WatchEvents response", request.Cursor)
		}
	}
	return r, nil
}

// GetNumber returns that of the last entry that was read.
func (r *Reader) GetNumber() uint64 { return r.position.number }

// ReadResponse returns the next events, up to the entry lastNumber at most.
func (r *Reader) ReadResponse(lastNumber uint64) (response *pb.WatchEventsResponse, err error) {
	err = r.store.RunRead(func() error {
		response = &pb.WatchEventsResponse{}
		entries, err := r.listEntries(lastNumber, response)
		if err == nil {
			err = r.readEvents(entries, response)
		}
		response.Cursor = r.position.String()
		return err
	})
	return response, err
}

// listEntries checks the position, and returns the entries after it.
func (r *Reader) listEntries(lastNumber uint64, response *pb.WatchEventsResponse) (entries []store.IndexEntry, _ error) {
	err := store.ScanIndex(r.store, r.position.number, func(entry store.IndexEntry) bool {
		if entry.Number <= lastNumber {
			entries = append(entries, entry)
		}
		return entry.Number < lastNumber && len(entries) <= maxEntryCount
	})
	switch {
	case err != nil:
		return nil, err
	case len(entries) > 0 && entries[0].Number > r.position.number:
		response.HasDeletedEvents = true
		return entries, r.checkDeletion("the retention period has ended for the events")
	case len(entries) == 0 || r.position.runID != 0 && entries[0].RunID != r.position.runID:
		return nil, apierror.New(pb.ErrorCode_ERROR_CODE_NOT_FOUND,
			"cursor %s is invalid: this server was restored to an earlier state, or another server has issued it; watch without a cursor, and read the missed events with ListRoomEvents", r.position)
	}
	r.position.runID = entries[0].RunID
	return entries[1:], nil
}

func (r *Reader) checkDeletion(cause string) error {
	if r.acceptsDeletions {
		return nil
	}
	return apierror.New(pb.ErrorCode_ERROR_CODE_NOT_FOUND, "cursor %s is invalid: %s after it; set accepts_deletions to continue with the remaining events", r.position, cause)
}

// readEvents stops before a deleted event if it has advanced, so that the refusal is of a cursor that the backend has.
func (r *Reader) readEvents(entries []store.IndexEntry, response *pb.WatchEventsResponse) error {
	size := 0
	for index, entry := range entries {
		stored, isDeleted, err := r.readEvent(entry)
		switch {
		case err != nil:
			return err
		case isDeleted && index > 0 && !r.acceptsDeletions, size >= maxResponseSize:
			return nil
		case isDeleted:
			if err := r.checkDeletion("retention or an erasure has deleted the event"); err != nil {
				return err
			}
			response.HasDeletedEvents = true
		case stored != nil:
			watched := &pb.WatchedEvent{RoomId: stored.RoomID, EventId: stored.ID[:], Event: stored.Body, IsOverridden: entry.IsOverridden}
			if stored.Stream.Class == event.ClassCall && stored.Body.GetCallGrant() == nil {
				watched.MembershipId = stored.MembershipID[:]
			}
			response.Events, size = append(response.Events, watched), size+len(stored.Signed.Body)
		}
		r.position = cursor{entry.Number, entry.RunID}
	}
	return nil
}

// readEvent returns nil for an entry that the stream omits. An event that a running erasure covers counts as deleted.
func (r *Reader) readEvent(entry store.IndexEntry) (_ *event.Event, isDeleted bool, _ error) {
	if hash, hasEvent := entry.GetRoom(); !hasEvent || len(r.rooms) > 0 && !r.rooms[hash] {
		return nil, false, nil
	}
	stored, isDeleted, err := entry.ReadEvent(r.store)
	if stored == nil || err != nil {
		return nil, isDeleted, err
	}
	kept, err := retention.OmitErasedEvents(r.store, []*event.Event{stored})
	return stored, len(kept) == 0, err
}
