package store

import (
	"encoding/binary"
	"fmt"
	"strings"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/platform/elapsed"
)

// arrivalPrefix is followed by half of the ID of a call event whose date is unconfirmed. The value is an elapsed.Time.
const arrivalPrefix = "h/arrival/"

func encodeArrivalKey(id event.ID) []byte { return append([]byte(arrivalPrefix), id[:len(id)/2]...) }

// PutArrival records when an event was stored.
func (b *Batch) PutArrival(id event.ID, arrivedAt elapsed.Time) {
	b.putRow(encodeArrivalKey(id), binary.BigEndian.AppendUint64(nil, uint64(arrivedAt)))
}

// DeleteArrival deletes the row of PutArrival.
func (b *Batch) DeleteArrival(id event.ID) { b.deleteRow(encodeArrivalKey(id)) }

// ReadArrival returns the time of PutArrival. It is zero for most events that were stored before format 6.
func (s *Store) ReadArrival(id event.ID) (elapsed.Time, error) {
	value, err := s.getRow(encodeArrivalKey(id))
	if value == nil {
		return 0, err
	}
	if len(value) != 8 {
		return 0, fmt.Errorf("the arrival of event %x has %d bytes, expected 8", id, len(value))
	}
	return elapsed.Time(binary.BigEndian.Uint64(value)), err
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
