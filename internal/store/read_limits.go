package store

import (
	"encoding/binary"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/stream"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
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

// A readable range has one row for each stream, whose value is a StreamMark. Its key is that of the read limit, a zero
// byte, the incarnation and the origin.
func encodeReadableRangePrefix(room RoomHash, serverName string) []byte {
	return append(encodeReadLimitKey(room, serverName), 0)
}

// PutReadableRange replaces the marks of the streams that readable names, and keeps the others.
func (b *Batch) PutReadableRange(readable *pb.ReadableRange) {
	room := HashRoomID(readable.RoomId)
	for _, mark := range readable.Marks {
		b.putMessage(append(append(encodeReadableRangePrefix(room, readable.ServerName), mark.Incarnation...), mark.Origin...), mark)
	}
}

// ReadReadableRange returns the sequence numbers of PutReadableRange, by call stream.
func (s *Store) ReadReadableRange(room RoomHash, serverName string) (map[event.Stream]uint64, error) {
	prefix, sequences := encodeReadableRangePrefix(room, serverName), map[event.Stream]uint64{}
	return sequences, s.scanRows(prefix, prefix, func(_, value []byte) (bool, error) {
		mark := &pb.StreamMark{}
		err := proto.Unmarshal(value, mark)
		named := event.Stream{Class: event.ClassCall, Origin: mark.Origin}
		copy(named.Incarnation[:], mark.Incarnation)
		sequences[named] = mark.Sequence
		return true, err
	})
}
