package store

import (
	"github.com/rollcall/rollcall/internal/event"
)

// prefixGrant is followed by the key, without its prefix, of a grant that no other has superseded. The value is empty.
const prefixGrant = 'o'

// SetGrantCurrent adds a stored grant to the result of ListCurrentGrants, or removes it.
func (b *Batch) SetGrantCurrent(room RoomHash, key EventKey, isCurrent bool) {
	b.setFlag(append([]byte{prefixGrant}, key.encode(room)[1:]...), isCurrent)
}

// ListCurrentGrants returns the grants of SetGrantCurrent whose events have not been deleted.
func ListCurrentGrants(s *Store, room RoomHash) (grants []*event.Event, err error) {
	prefix := encodeRoomKey(prefixGrant, room)
	err = s.scanRows(prefix, prefix, func(key, _ []byte) (bool, error) {
		value, err := s.getRow(append([]byte{prefixEvent}, key[1:]...))
		if value == nil {
			return err == nil, err
		}
		decoded, err := decodeEvent(value)
		grants = append(grants, decoded)
		return true, err
	})
	if err != nil {
		return nil, err
	}
	return grants, nil
}
