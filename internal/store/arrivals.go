package store

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"strings"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/platform/elapsed"
)

// Each value is an elapsed.Time.
const (
	arrivalPrefix      = "h/arrival/" // half of the ID of a call event whose date is unconfirmed
	arrivalBoundPrefix = "h/bound/"   // a confirmed Unix time in milliseconds: the latest arrival that precedes it
	latestArrivalKey   = "h/latest"
)

func (b *Batch) putElapsedTime(key []byte, reading elapsed.Time) {
	b.putRow(key, binary.BigEndian.AppendUint64(nil, uint64(reading)))
}

func decodeElapsedTime(value []byte, err error) (elapsed.Time, error) {
	if value == nil {
		return 0, err
	}
	if len(value) != 8 {
		return 0, fmt.Errorf("a time of arrival has %d bytes, expected 8", len(value))
	}
	return elapsed.Time(binary.BigEndian.Uint64(value)), err
}

func encodeArrivalKey(id event.ID) []byte { return append([]byte(arrivalPrefix), id[:len(id)/2]...) }

// PutArrival records when an event was stored.
func (b *Batch) PutArrival(id event.ID, arrivedAt elapsed.Time) {
	b.putElapsedTime(encodeArrivalKey(id), arrivedAt)
	b.putElapsedTime([]byte(latestArrivalKey), arrivedAt)
}

// DeleteArrival deletes the row of PutArrival.
func (b *Batch) DeleteArrival(id event.ID) { b.deleteRow(encodeArrivalKey(id)) }

// ReadArrival returns the time of PutArrival. It is zero for most events that were stored before format 6.
func (s *Store) ReadArrival(id event.ID) (elapsed.Time, error) {
	return decodeElapsedTime(s.getRow(encodeArrivalKey(id)))
}

// ReadLatestArrival returns the time of the last PutArrival, or zero.
func (s *Store) ReadLatestArrival() (elapsed.Time, error) {
	return decodeElapsedTime(s.getRow([]byte(latestArrivalKey)))
}

func encodeArrivalBoundKey(unixMs int64) []byte {
	return binary.BigEndian.AppendUint64([]byte(arrivalBoundPrefix), uint64(max(unixMs, 0)))
}

// PutArrivalBound records that the arrivals up to latest precede the confirmed time unixMs.
func (b *Batch) PutArrivalBound(latest elapsed.Time, unixMs int64) {
	b.putElapsedTime(encodeArrivalBoundKey(unixMs), latest)
}

// TakeArrivalBound returns the latest arrival that is known to precede unixMs, or zero. It adds to batch the deletion of the
// bounds that this one implies.
func (s *Store) TakeArrivalBound(batch *Batch, unixMs int64) (latest elapsed.Time, _ error) {
	var latestKey []byte
	err := s.scanRange([]byte(arrivalBoundPrefix), encodeArrivalBoundKey(unixMs), func(key, value []byte) (bool, error) {
		bound, err := decodeElapsedTime(value, nil)
		if bound <= latest {
			batch.deleteRow(key)
			return true, err
		}
		if latestKey != nil {
			batch.deleteRow(latestKey)
		}
		latest, latestKey = bound, bytes.Clone(key)
		return true, nil
	})
	return latest, err
}

// arrivalStep dates at the migration each arrival that release 0.3 has recorded by a calendar time, and deletes the other
// rows with which that release judged dates.
var arrivalStep = migrationStep{name: "arrivals", prefix: "h/", convertRow: func(m migration, key, _ []byte) error {
	switch kind, suffix, _ := strings.Cut(string(key[len("h/"):]), "/"); kind {
	case "time", "undated":
		var id event.ID
		copy(id[:], suffix)
		m.batch.PutArrival(id, elapsed.Epoch)
		m.batch.deleteRow(key)
	case "provisional", "peerless", "future", "exchange":
		m.batch.deleteRow(key)
	}
	return nil
}}
