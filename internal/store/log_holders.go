package store

import "github.com/rollcall/rollcall/internal/event"

// logHolderKeyPrefix, followed by a server's name, marks a peer whose files may have records of this server's log.
const logHolderKeyPrefix = "v/log-holder/"

// PutLogHolder records a holder, and the last snapshot whose superseded segments it is known to have purged, or zero.
func (b *Batch) PutLogHolder(serverName string, purgedSnapshot event.Incarnation) {
	b.putRow([]byte(logHolderKeyPrefix+serverName), purgedSnapshot[:])
}

// DeleteLogHolder reverses PutLogHolder.
func (b *Batch) DeleteLogHolder(serverName string) {
	b.deleteRow([]byte(logHolderKeyPrefix + serverName))
}

// ListLogHolders returns the arguments of PutLogHolder.
func (s *Store) ListLogHolders() (map[string]event.Incarnation, error) {
	holders, prefix := map[string]event.Incarnation{}, []byte(logHolderKeyPrefix)
	err := s.scanRows(prefix, prefix, func(key, value []byte) (bool, error) {
		var purgedSnapshot event.Incarnation
		copy(purgedSnapshot[:], value)
		holders[string(key[len(prefix):])] = purgedSnapshot
		return true, nil
	})
	return holders, err
}
