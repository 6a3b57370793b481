package resync

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/rollcall/rollcall/internal/core/replication"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/store"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// MaxPageRoomCount bounds the rooms of a page, and the positions that are read for it.
const MaxPageRoomCount = 1024

// ServePage answers a request of p. The mirrors must have been replayed.
func (t *Table) ServePage(p *replication.Peer, request *pb.RoomListRequest) {
	t.options.Replication.SendToPeer(p, &pb.ReplicationMessage{Body: &pb.ReplicationMessage_RoomListPage{RoomListPage: t.readPage(p.Name, request.FirstRoomHash)}})
}

// readPage lists only rooms with an event of serverName, which has therefore known their IDs.
func (t *Table) readPage(serverName string, first []byte) *pb.RoomListPage {
	rooms, next := t.readDigests(first, MaxPageRoomCount)
	page := &pb.RoomListPage{FirstRoomHash: first, NextRoomHash: next}
	reader := t.options.GetStore().NewRoomReader()
	defer reader.Close()
	for _, stored := range rooms {
		if !slices.Contains(stored.Origins, serverName) {
			continue
		}
		roomID, err := reader.FindRoomID(stored.Room)
		t.options.CheckStore(err)
		if roomID != "" {
			page.Rooms = append(page.Rooms, &pb.RoomDigest{RoomId: roomID, Digest: stored.Digest[:]})
		}
	}
	return page
}

func (t *Table) readDigests(first []byte, rowLimit int) (rooms []store.RoomDigest, next []byte) {
	rooms, next, err := t.options.GetStore().ListRoomDigests(first, rowLimit)
	t.options.CheckStore(err)
	return rooms, next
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
