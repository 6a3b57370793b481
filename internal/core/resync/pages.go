package resync

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/store"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// MaxPageRoomCount bounds the rooms of a page, and the positions that are read for it.
const MaxPageRoomCount = 1024

// ReadPage returns the answer to a request of serverName, once the mirrors have been replayed. It lists only rooms with an event
// of that server, which has therefore known their IDs. It needs no iteration, and takes about 10 ms.
func ReadPage(source *store.Store, serverName string, request *pb.RoomListRequest) (*pb.RoomListPage, error) {
	rooms, next, err := source.ListRoomDigests(request.FirstRoomHash, MaxPageRoomCount)
	if err != nil {
		return nil, err
	}
	page := &pb.RoomListPage{FirstRoomHash: request.FirstRoomHash, NextRoomHash: next}
	reader := source.NewRoomReader()
	defer reader.Close()
	for _, stored := range rooms {
		if !slices.Contains(stored.Origins, serverName) {
			continue
		}
		roomID, err := reader.FindRoomID(stored.Room)
		if err != nil {
			return nil, err
		}
		if roomID != "" {
			page.Rooms = append(page.Rooms, &pb.RoomDigest{RoomId: roomID, Digest: stored.Digest[:]})
		}
	}
	return page, nil
}

// findFirstDigest returns no room if none has the hash first or a greater one.
func (t *Table) findFirstDigest(first []byte) []store.RoomDigest {
	rooms, _, err := t.options.GetStore().ListRoomDigests(first, 1)
	t.options.CheckStore(err)
	return rooms
}

// ValidateCursor checks a room hash at which a page begins.
func ValidateCursor(hash []byte) error {
	if len(hash) != 0 && len(hash) != len(store.RoomHash{}) {
		return fmt.Errorf("a room list's cursor has %d bytes, expected 0 or %d", len(hash), len(store.RoomHash{}))
	}
	return nil
}

// ValidatePage checks a peer's page.
func ValidatePage(page *pb.RoomListPage) error {
	if len(page.Rooms) > MaxPageRoomCount {
		return fmt.Errorf("a room list page has %d rooms, limit is %d", len(page.Rooms), MaxPageRoomCount)
	}
	if len(page.NextRoomHash) > 0 && bytes.Compare(page.NextRoomHash, page.FirstRoomHash) <= 0 {
		return fmt.Errorf("next_room_hash %.16x does not follow first_room_hash %.16x", page.NextRoomHash, page.FirstRoomHash)
	}
	for _, listed := range page.Rooms {
		if err := event.ValidateRoomID(listed.RoomId); err != nil {
			return err
		}
	}
	return ValidateCursor(page.NextRoomHash)
}
