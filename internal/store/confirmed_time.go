package store

import (
	"strconv"
	"time"
)

const (
	confirmedTimeKey = "v/confirmed-time"
	referenceTimeKey = "v/reference-time"
)

// PutConfirmedTime stores the calendar time by which stays expire.
func (b *Batch) PutConfirmedTime(confirmed time.Time) { b.putTime(confirmedTimeKey, confirmed) }

// ReadConfirmedTime returns the time of PutConfirmedTime, or the zero Time.
func (s *Store) ReadConfirmedTime() (time.Time, error) { return s.readTime(confirmedTimeKey) }

// PutReferenceTime stores the calendar time by the last answer of a mirror, which dates new stays.
func (b *Batch) PutReferenceTime(reference time.Time) { b.putTime(referenceTimeKey, reference) }

// ReadReferenceTime returns the time of PutReferenceTime, or the zero Time.
func (s *Store) ReadReferenceTime() (time.Time, error) { return s.readTime(referenceTimeKey) }

func (b *Batch) putTime(key string, value time.Time) {
	b.putRow([]byte(key), strconv.AppendInt(nil, value.UnixMilli(), 10))
}

func (s *Store) readTime(key string) (time.Time, error) {
	value, err := s.getRow([]byte(key))
	if value == nil {
		return time.Time{}, err
	}
	milliseconds, err := strconv.ParseInt(string(value), 10, 64)
	return time.UnixMilli(milliseconds), err
}
