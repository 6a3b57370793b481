package store

import (
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

const prefixFetchMarker = 'f' // room hash, subject: FetchMarker

// ApplyFetchMarker replaces or deletes the marker with the same room and subject.
func (b *Batch) ApplyFetchMarker(marker *pb.FetchMarker) {
	key := append(encodeRoomKey(prefixFetchMarker, HashRoomID(marker.RoomId)), marker.Subject...)
	if marker.IsDeleted {
		b.deleteRow(key)
	} else {
		b.putMessage(key, marker)
	}
}

// ListFetchMarkers returns the markers of every room, by room ID. The result is never nil.
func (s *Store) ListFetchMarkers() (map[string][]*pb.FetchMarker, error) {
	markers, err := listMessages(s, []byte{prefixFetchMarker}, &pb.FetchMarker{})
	byRoomID := map[string][]*pb.FetchMarker{}
	for _, marker := range markers {
		byRoomID[marker.RoomId] = append(byRoomID[marker.RoomId], marker)
	}
	return byRoomID, err
}
