package store

import (
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func encodeUserKey(prefix byte, userID string) []byte {
	return append(append([]byte{prefix}, userID...), 0)
}

// SetRoomJoined records whether a local user is in a room.
func (b *Batch) SetRoomJoined(userID string, room RoomHash, isJoined bool) {
	b.setFlag(append(encodeUserKey(prefixJoined, userID), room[:]...), isJoined)
}

// CountJoinedRooms returns how many rooms a local user is in.
func (s *Store) CountJoinedRooms(userID string) (roomCount int, err error) {
	prefix := encodeUserKey(prefixJoined, userID)
	err = s.scanRows(prefix, prefix, func(_, _ []byte) (bool, error) {
		roomCount++
		return true, nil
	})
	return roomCount, err
}

// PutAccessRule replaces the rule for the same user and device.
func (b *Batch) PutAccessRule(rule *pb.AccessRule) {
	b.putMessage(append(encodeUserKey(prefixAccess, rule.UserId), rule.DeviceId...), rule)
}

// ListAccessRules returns every rule, lifted ones included.
func (s *Store) ListAccessRules() ([]*pb.AccessRule, error) {
	return listMessages(s, []byte{prefixAccess}, &pb.AccessRule{})
}
