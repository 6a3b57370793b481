package store

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"

	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/internal/event"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// The first byte of each key of the event log and of the rows derived from it. A stream is its
// class, its origin, a zero byte and its incarnation.
const (
	prefixEvent    = 'e' // room hash, stream, sequence, half of the event ID: SignedEvent
	prefixControl  = 'c' // room hash, ID of a control event: the event's key
	prefixPosition = 's' // room hash, stream: storedPosition
	prefixDeletion = 'd' // room hash, stream: StreamDeletion
	prefixErasure  = 'z' // origin, zero byte, user hash: Erasure
	prefixLive     = 'l' // room hash, membership ID: SignedEvent of the live entry
	prefixLeave    = 't' // room hash, membership ID: reason, event ID
	prefixSnapshot = 'g' // room hash, generation, chunk index: part of a snapshot of the control graph
	prefixProof    = 'p' // room hash, server name, zero byte, is_relayed, is_exclusion, event ID: ProofLink
	prefixBacklog  = 'w' // room hash, ID of an unattached control event: nothing
	prefixReader   = 'r' // room hash, server name: its read limit
	prefixActive   = 'a' // room ID: nothing
	prefixJoined   = 'u' // local user ID, zero byte, room hash: nothing
	prefixAccess   = 'x' // user ID, zero byte, device ID: AccessRule
)

// eventKeySuffixSize is the size of the sequence number and the ID part that end an event's key.
const eventKeySuffixSize = 8 + len(event.ID{})/2

// RoomHash names a room in keys, and in announcements to servers that must not learn its ID.
type RoomHash [16]byte

// HashRoomID returns the RoomHash of roomID.
func HashRoomID(roomID string) RoomHash {
	sum := sha256.Sum256([]byte(roomID))
	return RoomHash(sum[:])
}

func encodeRoomKey(prefix byte, room RoomHash) []byte {
	return append(append(make([]byte, 0, 128), prefix), room[:]...)
}

func encodeStreamKey(prefix byte, room RoomHash, stream event.Stream) []byte {
	key := append(append(encodeRoomKey(prefix, room), byte(stream.Class)), stream.Origin...)
	return append(append(key, 0), stream.Incarnation[:]...)
}

func encodeEventKey(room RoomHash, stored *event.Event) []byte {
	return GetEventKey(stored).encode(room)
}

// PutEvent adds an event to the log.
func (b *Batch) PutEvent(room RoomHash, stored *event.Event) {
	key := encodeEventKey(room, stored)
	b.putSignedEvent(key, stored)
	indexEvent(b, key, stored)
	if stored.Stream.Class == event.ClassControl {
		b.putRow(append(encodeRoomKey(prefixControl, room), stored.ID[:]...), key)
	}
}

// pendingSignature is the end of a signature in a batch's encoding, which Apply copies from signed.
type pendingSignature struct {
	endOffset int
	signed    *event.Event
}

func (b *Batch) putSignedEvent(key []byte, stored *event.Event) {
	b.putMessage(key, stored.Signed)
	if stored.IsSignaturePending {
		b.signatures = append(b.signatures, pendingSignature{len(b.batch.Repr()), stored})
	}
}

// copySignatures fails unless each signature is complete, and has only zeros in the batch, as the last field of its row.
func (b *Batch) copySignatures() error {
	for _, pending := range b.signatures {
		var zeros [ed25519.SignatureSize]byte
		field := b.batch.Repr()[pending.endOffset-len(zeros) : pending.endOffset]
		if pending.signed.IsSignaturePending || !bytes.Equal(field, zeros[:]) {
			return fmt.Errorf("the batch cannot get the signature of event %s", pending.signed.ID)
		}
		copy(field, pending.signed.Signed.Signature)
	}
	return nil
}

// FindControlEvent returns a control event, or nil if the log lacks it.
func (s *Store) FindControlEvent(room RoomHash, id event.ID) (*event.Event, error) {
	key, err := s.getRow(append(encodeRoomKey(prefixControl, room), id[:]...))
	if key == nil {
		return nil, err
	}
	value, err := s.getRow(key)
	if err != nil {
		return nil, err
	}
	return decodeEvent(value)
}

// HasEvent reports whether the log has an event.
func (s *Store) HasEvent(room RoomHash, candidate *event.Event) (bool, error) {
	return s.hasRow(encodeEventKey(room, candidate))
}

// ReadStream returns the events of a stream after a sequence number, and their size. It stops at
// the first change of sequence number after sizeLimit bytes.
func (s *Store) ReadStream(room RoomHash, stream event.Stream, after uint64, sizeLimit int) (events []*pb.SignedEvent, size int, err error) {
	prefix := encodeStreamKey(prefixEvent, room, stream)
	var lastSequence uint64
	err = s.scanRows(prefix, binary.BigEndian.AppendUint64(bytes.Clone(prefix), after+1), func(key, value []byte) (bool, error) {
		sequence := binary.BigEndian.Uint64(key[len(key)-eventKeySuffixSize:])
		// The second bound keeps an origin with many events under one number from growing the result.
		if (size >= sizeLimit && sequence != lastSequence) || size >= sizeLimit+maxForkSize {
			return false, nil
		}
		signed := &pb.SignedEvent{}
		events, size, lastSequence = append(events, signed), size+len(value), sequence
		return true, proto.Unmarshal(value, signed)
	})
	return events, size, err
}

// maxForkSize bounds the bytes that ReadStream returns beyond its limit.
const maxForkSize = 4 << 20

// ListEvents returns a page of a room's events in key order, and the token of the next page or nil.
// A page ends after countLimit events or sizeLimit bytes.
func (s *Store) ListEvents(room RoomHash, pageToken []byte, countLimit, sizeLimit int) (events []*event.Event, nextToken []byte, err error) {
	return s.listEvents(encodeRoomKey(prefixEvent, room), pageToken, countLimit, sizeLimit)
}

// IsEventPageToken reports whether token has the layout of a token of ListEvents: an encoded EventKey without its room.
func IsEventPageToken(token []byte) bool {
	if len(token) == 0 || event.Class(token[0]) > event.ClassCall {
		return false
	}
	var key EventKey
	origin, suffix, _ := bytes.Cut(token[1:], []byte{0})
	return len(origin) > 0 && len(suffix) == len(key.Stream.Incarnation)+binary.Size(key.Sequence)+len(key.ID)/2
}

// ListControlEvents is ListEvents for the control events. Its tokens are not those of ListEvents.
func (s *Store) ListControlEvents(room RoomHash, pageToken []byte, sizeLimit int) (events []*event.Event, nextToken []byte, err error) {
	return s.listEvents(encodeControlPrefix(room), pageToken, math.MaxInt, sizeLimit)
}

func encodeControlPrefix(room RoomHash) []byte {
	return append(encodeRoomKey(prefixEvent, room), byte(event.ClassControl))
}

func (s *Store) listEvents(prefix, pageToken []byte, countLimit, sizeLimit int) (events []*event.Event, nextToken []byte, err error) {
	size := 0
	err = s.scanRows(prefix, append(bytes.Clone(prefix), pageToken...), func(key, value []byte) (bool, error) {
		if len(events) == countLimit || size >= sizeLimit {
			nextToken = bytes.Clone(key[len(prefix):])
			return false, nil
		}
		decoded, err := decodeEvent(value)
		events, size = append(events, decoded), size+len(value)
		return true, err
	})
	return events, nextToken, err
}

// readEvents subtracts the size of its result from remainingSize, or fails with ErrRoomTooLarge.
func (s *Store) readEvents(prefix []byte, remainingSize *int) (events []*event.Event, err error) {
	err = s.scanRows(prefix, prefix, func(_, value []byte) (bool, error) {
		*remainingSize -= len(value)
		if *remainingSize < 0 {
			return false, ErrRoomTooLarge
		}
		decoded, err := decodeEvent(value)
		if err == nil && decoded.Stream.Class == event.ClassCall {
			decoded.Signed = nil // It can be padded to 8 KiB.
		}
		events = append(events, decoded)
		return true, err
	})
	return events, err
}

func decodeEvent(value []byte) (*event.Event, error) {
	signed := &pb.SignedEvent{}
	if err := proto.Unmarshal(value, signed); err != nil {
		return nil, err
	}
	return event.Decode(signed)
}

// putRow, deleteRow and putMessage cannot fail: Pebble returns errors only from indexed batches,
// and every stored message was validated when it was decoded or built.
func (b *Batch) putRow(key, value []byte) {
	_ = b.batch.Set(key, value, nil)
	b.pin.recordWrite(key, value, false)
}

func (b *Batch) deleteRow(key []byte) {
	_ = b.batch.Delete(key, nil)
	b.pin.recordWrite(key, nil, true)
}

func (b *Batch) putMessage(key []byte, message proto.Message) {
	b.buffer, _ = proto.MarshalOptions{}.MarshalAppend(b.buffer[:0], message)
	b.putRow(key, b.buffer)
}
