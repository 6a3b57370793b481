package retention

import (
	"context"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/store"
	"github.com/rollcall/rollcall/internal/stream"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

const pageLength = 1000

// scanIndex visits the call events that index has in room, in order.
func scanIndex(ctx context.Context, index store.UserIndex, room store.RoomHash, visit func(*event.Event) error) error {
	for token := []byte{byte(event.ClassCall)}; token != nil; {
		page, next, err := index.ListEvents(room, token, pageLength, pageSize)
		for _, listed := range page {
			if err == nil {
				err = visit(listed)
			}
		}
		if err != nil {
			return err
		}
		if token = next; ctx.Err() != nil {
			return ctx.Err()
		}
	}
	return nil
}

// eraseUser is run for one erasure. It reads only that user's events, and those that share their sequence numbers.
func (s *sweep) eraseUser(ctx context.Context, erasure *pb.Erasure) error {
	user := UserHash(erasure.UserHash)
	index, err := store.OpenUserIndex(s.store, user)
	if err != nil {
		return err
	}
	// Another erasure would take a membership record of which this scan sees only a part.
	single := &sweep{
		store: s.store, engine: s.engine, elapsedNow: s.elapsedNow,
		erasures: map[string]map[UserHash]*pb.Erasure{erasure.Origin: {user: erasure}}, unfinished: s.unfinished, restrictionEnds: s.restrictionEnds,
	}
	defer func() { s.deletedCount += single.deletedCount }()
	return scanRooms(s.store, index.FindNextRoom, nil, func(room store.RoomHash, positions []*stream.Position) (bool, error) {
		// Any server can have signed a grant for the user.
		for origin, streams := range groupCallStreams(positions) {
			scan := func(visit func(*event.Event) bool) error {
				var previous store.EventKey
				return scanIndex(ctx, index, room, func(listed *event.Event) error {
					if listed.Stream.Origin != origin || listed.Stream == previous.Stream && listed.Body.Sequence == previous.Sequence {
						return nil
					}
					previous = store.GetEventKey(listed)
					return s.store.ScanEventRange(room, listed.Stream, stream.Range{First: previous.Sequence, Last: previous.Sequence}, func(shared *event.Event) { visit(shared) })
				})
			}
			if err := single.sweepOrigin(ctx, room, origin, streams, scan); err != nil {
				return false, err
			}
		}
		return true, nil
	})
}
