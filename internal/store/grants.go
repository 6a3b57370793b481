package store

import (
	"encoding/binary"
	"time"

	"github.com/rollcall/rollcall/internal/event"
)

// prefixGrant is followed by the key, without its prefix, of a grant that no other has superseded. The value is its date
// on this server's wall clock, in Unix microseconds.
const prefixGrant = 'o'

func encodeGrantKey(room RoomHash, key EventKey) []byte {
	return append([]byte{prefixGrant}, key.encode(room)[1:]...)
}

// PutCurrentGrant adds a stored grant to the result of ListCurrentGrants.
func (b *Batch) PutCurrentGrant(room RoomHash, key EventKey, wallDate time.Time) {
	b.putRow(encodeGrantKey(room, key), binary.AppendVarint(nil, wallDate.UnixMicro()))
}

// DeleteCurrentGrant undoes PutCurrentGrant.
func DeleteCurrentGrant(b *Batch, room RoomHash, key EventKey) {
	b.deleteRow(encodeGrantKey(room, key))
}

// CurrentGrant is a row of PutCurrentGrant.
type CurrentGrant struct {
	Event    *event.Event
	WallDate time.Time
}

// ListCurrentGrants returns the grants of PutCurrentGrant whose events have not been deleted.
func ListCurrentGrants(s *Store, room RoomHash) (grants []CurrentGrant, err error) {
	prefix := encodeRoomKey(prefixGrant, room)
	err = s.scanRows(prefix, prefix, func(key, encodedDate []byte) (bool, error) {
		value, err := s.getRow(append([]byte{prefixEvent}, key[1:]...))
		if value == nil {
			return err == nil, err
		}
		decoded, err := decodeEvent(value)
		dateUs, _ := binary.Varint(encodedDate)
		grants = append(grants, CurrentGrant{decoded, time.UnixMicro(dateUs)})
		return true, err
	})
	if err != nil {
		return nil, err
	}
	return grants, nil
}
