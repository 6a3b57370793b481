package store

import (
	"strconv"
	"time"
)

const restoredAtKey = "v/restored-at"

// SetRestoreTime records when a restore ended, by the server's wall clock.
func (b *Batch) SetRestoreTime(restoredAt time.Time) {
	b.putRow([]byte(restoredAtKey), strconv.AppendInt(nil, restoredAt.UnixMilli(), 10))
}

// GetRestoreTime returns the last argument of SetRestoreTime in whole milliseconds, or the zero time.
func (s *Store) GetRestoreTime() (time.Time, error) {
	value, isPresent, err := s.readMetadata(restoredAtKey)
	if !isPresent {
		return time.Time{}, err
	}
	unixMs, err := strconv.ParseInt(string(value), 10, 64)
	return time.UnixMilli(unixMs), err
}
