package store

import (
	"encoding/binary"
	"fmt"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/stream"
)

// A read limit's row is empty if the limit is open. Otherwise it has its ControlEventCount in 8 bytes, and for each stream a
// storedStreamLimit followed by the origin's name.
type storedStreamLimit struct {
	Incarnation event.Incarnation
	Sequence    uint64
	OriginSize  uint16
}

func encodeReadLimitKey(room RoomHash, serverName string) []byte {
	return append(encodeRoomKey(prefixReader, room), serverName...)
}

// PutReadLimit stores which call events of room serverName may read.
func (b *Batch) PutReadLimit(room RoomHash, serverName string, limit stream.ReadLimit) {
	key, value := encodeReadLimitKey(room, serverName), binary.BigEndian.AppendUint64(nil, limit.ControlEventCount)
	if limit.State != stream.ReadLimitClosed {
		b.setFlag(key, limit.State == stream.ReadLimitOpen)
		return
	}
	for limited, sequence := range limit.Sequences {
		value, _ = binary.Append(value, binary.BigEndian, storedStreamLimit{limited.Incarnation, sequence, uint16(len(limited.Origin))}) // The type has a fixed size.
		value = append(value, limited.Origin...)
	}
	b.putRow(key, value)
}

// FindReadLimit returns the argument of the last PutReadLimit, or an unknown limit.
func (s *Store) FindReadLimit(room RoomHash, serverName string) (stream.ReadLimit, error) {
	value, err := s.getRow(encodeReadLimitKey(room, serverName))
	if value == nil {
		return stream.ReadLimit{}, err
	}
	if len(value) == 0 {
		return stream.ReadLimit{State: stream.ReadLimitOpen}, err
	}
	limit := stream.ReadLimit{State: stream.ReadLimitClosed, Sequences: make(map[event.Stream]uint64)}
	headerSize, decodeError := binary.Decode(value, binary.BigEndian, &limit.ControlEventCount)
	if decodeError != nil {
		return stream.ReadLimit{}, fmt.Errorf("the read limit of server %s is truncated", serverName)
	}
	for value = value[headerSize:]; len(value) > 0; {
		var stored storedStreamLimit
		originStart, decodeError := binary.Decode(value, binary.BigEndian, &stored)
		originEnd := originStart + int(stored.OriginSize)
		if decodeError != nil || originEnd > len(value) {
			return stream.ReadLimit{}, fmt.Errorf("the read limit of server %s is truncated", serverName)
		}
		limit.Sequences[event.Stream{Class: event.ClassCall, Origin: string(value[originStart:originEnd]), Incarnation: stored.Incarnation}] = stored.Sequence
		value = value[originEnd:]
	}
	return limit, err
}
