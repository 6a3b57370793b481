package store

import (
	"errors"
	"math"
	"strconv"
	"time"

	"github.com/rollcall/rollcall/internal/event"
)

// The retention period of an event with an unconfirmed date counts from its arrival. Each key ends with half of the event's ID.
const (
	arrivalTimePrefix        = "h/time/"
	undatedArrivalPrefix     = "h/undated/"
	provisionalArrivalPrefix = "h/provisional/"
	peerlessArrivalPrefix    = "h/peerless/"
	futureDatePrefix         = "h/future/"

	arrivalBatchLength = 4096
)

func encodeArrivalKey(prefix string, id event.ID) string { return prefix + string(id[:len(id)/2]) }

// PutArrival records an event for DateArrivals.
func (b *Batch) PutArrival(id event.ID) {
	b.putRow([]byte(encodeArrivalKey(undatedArrivalPrefix, id)), nil)
}

// DeleteArrival deletes the rows of PutArrival and PutFutureDate.
func (b *Batch) DeleteArrival(id event.ID) {
	for _, prefix := range []string{undatedArrivalPrefix, arrivalTimePrefix, provisionalArrivalPrefix, peerlessArrivalPrefix, futureDatePrefix} {
		b.deleteRow([]byte(encodeArrivalKey(prefix, id)))
	}
}

// PutFutureDate records that an event's date, createdAtMs, was in the future at its arrival.
func (b *Batch) PutFutureDate(id event.ID, createdAtMs int64) {
	b.putTime(encodeArrivalKey(futureDatePrefix, id), time.UnixMilli(createdAtMs))
}

// HasFutureDate reports whether an event of PutFutureDate has yet to be deleted by ExpireFutureDates.
func (s *Store) HasFutureDate(id event.ID) (bool, error) {
	value, err := s.getRow([]byte(encodeArrivalKey(futureDatePrefix, id)))
	return value != nil, err
}

// ExpireFutureDates deletes the rows of PutFutureDate whose date precedes firstMs.
func (s *Store) ExpireFutureDates(firstMs int64) error {
	return s.updateArrivals(futureDatePrefix, func(batch *Batch, suffix string, timeMs int64) bool {
		if timeMs < firstMs {
			batch.deleteRow([]byte(futureDatePrefix + suffix))
		}
		return timeMs < firstMs
	})
}

// DateArrivals gives the time now to each arrival that has none. Unless isConfirmed, that time is provisional, and the next
// call with isConfirmed shifts it. Without hasPeers it shifts only back, since any time may pass until the first peer is added.
func (s *Store) DateArrivals(now time.Time, isConfirmed, hasPeers bool) error {
	prefix := provisionalArrivalPrefix
	if !hasPeers {
		prefix = peerlessArrivalPrefix
	}
	err := s.updateArrivals(undatedArrivalPrefix, func(batch *Batch, suffix string, _ int64) bool {
		batch.deleteRow([]byte(undatedArrivalPrefix + suffix))
		batch.putTime(arrivalTimePrefix+suffix, now)
		if !isConfirmed {
			batch.putTime(prefix+suffix, now)
		}
		return true
	})
	if err != nil || !isConfirmed {
		return err
	}
	return errors.Join(s.shiftArrivals(provisionalArrivalPrefix, now, math.MaxInt64), s.shiftArrivals(peerlessArrivalPrefix, now, 0))
}

// shiftArrivals makes the times under prefix final. It adds the same amount to each, which makes the latest now, or maxShiftMs if that is less.
func (s *Store) shiftArrivals(prefix string, now time.Time, maxShiftMs int64) error {
	var latestMs int64
	err := s.updateArrivals(prefix, func(_ *Batch, _ string, timeMs int64) bool { latestMs = max(latestMs, timeMs); return false })
	if err != nil {
		return err
	}
	return s.updateArrivals(prefix, func(batch *Batch, suffix string, timeMs int64) bool {
		batch.deleteRow([]byte(prefix + suffix))
		batch.putTime(arrivalTimePrefix+suffix, time.UnixMilli(timeMs+min(now.UnixMilli()-latestMs, maxShiftMs)))
		return true
	})
}

// ExpireArrivals deletes the dated arrivals whose time is not between firstMs and lastMs.
func (s *Store) ExpireArrivals(firstMs, lastMs int64) error {
	return s.updateArrivals(arrivalTimePrefix, func(batch *Batch, suffix string, timeMs int64) bool {
		if firstMs <= timeMs && timeMs <= lastMs {
			return false
		}
		batch.deleteRow([]byte(arrivalTimePrefix + suffix))
		batch.deleteRow([]byte(provisionalArrivalPrefix + suffix))
		batch.deleteRow([]byte(peerlessArrivalPrefix + suffix))
		return true
	})
}

// HasArrival reports whether an event of PutArrival has yet to be deleted by ExpireArrivals.
func (s *Store) HasArrival(id event.ID) (bool, error) {
	value, err := s.getRow([]byte(encodeArrivalKey(undatedArrivalPrefix, id)))
	if value == nil && err == nil {
		value, err = s.getRow([]byte(encodeArrivalKey(arrivalTimePrefix, id)))
	}
	return value != nil, err
}

// updateArrivals applies the writes of update for each row with prefix. update reports whether it has written any.
func (s *Store) updateArrivals(prefix string, update func(batch *Batch, suffix string, timeMs int64) bool) error {
	for start := prefix; ; {
		batch, rowCount := s.NewBatch(), 0
		err := s.scanRows([]byte(prefix), []byte(start), func(key, value []byte) (bool, error) {
			timeMs, _ := strconv.ParseInt(string(value), 10, 64) // An undated row is empty.
			if start = string(key); update(batch, start[len(prefix):], timeMs) {
				rowCount++
			}
			return rowCount < arrivalBatchLength, nil
		})
		if err != nil || rowCount == 0 {
			return err
		}
		if err := s.applyAndSync(batch); err != nil || rowCount < arrivalBatchLength {
			return err
		}
	}
}
