package store

import pb "github.com/rollcall/rollcall/proto/rollcall/v1"

const prefixListing = '~' // room hash: RoomListing

// PutRoomListing replaces the listing of a room.
func PutRoomListing(b *Batch, room RoomHash, listing *pb.RoomListing) {
	b.putMessage(encodeRoomKey(prefixListing, room), listing)
}

// FindRoomListing returns nil for an unknown room, and for one that has not been loaded since release 0.3.
func FindRoomListing(s *Store, room RoomHash) (*pb.RoomListing, error) {
	return findMessage(s, encodeRoomKey(prefixListing, room), &pb.RoomListing{})
}

// ListJoinedRooms returns the rooms that a local user is in.
func ListJoinedRooms(s *Store, userID string) (rooms []RoomHash, err error) {
	suffixes, err := s.listKeySuffixes(string(encodeUserKey(prefixJoined, userID)))
	for _, suffix := range suffixes {
		rooms = append(rooms, RoomHash([]byte(suffix)))
	}
	return rooms, err
}

// IsRoomJoined reports whether a local user is in a room.
func IsRoomJoined(s *Store, userID string, room RoomHash) (bool, error) {
	return s.hasRow(append(encodeUserKey(prefixJoined, userID), room[:]...))
}
