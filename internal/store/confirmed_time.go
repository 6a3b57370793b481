package store

import (
	"strconv"
	"time"
)

const confirmedTimeKey = "v/confirmed-time"

// PutConfirmedTime stores the calendar time by which stays expire.
func (b *Batch) PutConfirmedTime(confirmed time.Time) {
	b.putRow([]byte(confirmedTimeKey), strconv.AppendInt(nil, confirmed.UnixMilli(), 10))
}

// ReadConfirmedTime returns the time of PutConfirmedTime, or the zero Time.
func (s *Store) ReadConfirmedTime() (time.Time, error) {
	value, err := s.getRow([]byte(confirmedTimeKey))
	if value == nil {
		return time.Time{}, err
	}
	milliseconds, err := strconv.ParseInt(string(value), 10, 64)
	return time.UnixMilli(milliseconds), err
}
