package store

import (
	"google.golang.org/protobuf/proto"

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
	markers, prefix := map[string][]*pb.FetchMarker{}, []byte{prefixFetchMarker}
	err := s.scanRows(prefix, prefix, func(_, value []byte) (bool, error) {
		marker := &pb.FetchMarker{}
		err := proto.Unmarshal(value, marker)
		markers[marker.RoomId] = append(markers[marker.RoomId], marker)
		return true, err
	})
	return markers, err
}
