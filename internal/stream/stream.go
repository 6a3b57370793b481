// Package stream tracks how much of each event stream a server holds, and converts that to and from
// the marks that servers exchange. It is pure and not safe for concurrent use.
package stream

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/bits"

	"github.com/rollcall/rollcall/internal/event"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// Digest is the sum of a set of event IDs modulo 2^256, so it does not depend on their order.
type Digest [32]byte

func (d *Digest) add(id event.ID) {
	var carry uint64
	for offset := 0; offset < len(d); offset += 8 {
		var sum uint64
		sum, carry = bits.Add64(binary.LittleEndian.Uint64(d[offset:]), binary.LittleEndian.Uint64(id[offset:]), carry)
		binary.LittleEndian.PutUint64(d[offset:], sum)
	}
}

// Position is a server's progress in one stream. Complete is at most Applied and at most Highest.
type Position struct {
	Stream event.Stream
	// Complete is the sequence number up to which every event is stored.
	Complete uint64
	// Applied is the sequence number that the roster reflects. Only a checkpoint takes it beyond
	// Complete. It is not stored: after a restart the origin sends another checkpoint.
	Applied uint64
	// Highest is the greatest stored sequence number. An event beyond it is certainly new.
	Highest uint64
	// Tip is the event at Complete, or the one with the greatest ID if the origin signed several.
	Tip event.ID
	// TipCreatedAtMs orders an origin's incarnations when a new one names its predecessor.
	TipCreatedAtMs int64
	// Digest covers every stored event.
	Digest Digest
}

// Record accounts for an event whose sequence number is at most Applied+1.
func (p *Position) Record(recorded *event.Event, isNew bool) {
	sequence := recorded.Body.Sequence
	if isNew {
		p.Digest.add(recorded.ID)
	}
	if sequence == p.Complete+1 || (sequence == p.Complete && recorded.ID.Compare(p.Tip) > 0) {
		p.Complete, p.Tip, p.TipCreatedAtMs = sequence, recorded.ID, recorded.Body.CreatedAtMs
	}
	p.Applied, p.Highest = max(p.Applied, sequence), max(p.Highest, sequence)
}

// GetMark returns what a peer is told of p.
func (p *Position) GetMark() Mark {
	mark := Mark{Stream: p.Stream, Complete: p.Complete, Applied: p.Applied}
	if p.Highest == p.Complete {
		mark.Digest = p.Digest
	}
	return mark
}

// Set is the positions in the streams of one origin in one room: two for each of its incarnations.
type Set []*Position

// Find returns the position in a stream, or nil.
func (s Set) Find(stream event.Stream) *Position {
	// The newest streams are last, and get nearly all events.
	for index := len(s) - 1; index >= 0; index-- {
		if found := &s[index].Stream; found.Class == stream.Class && found.Incarnation == stream.Incarnation {
			return s[index]
		}
	}
	return nil
}

// Ensure returns the position in a stream, which it adds if needed.
func (s *Set) Ensure(stream event.Stream) *Position {
	position := s.Find(stream)
	if position == nil {
		position = &Position{Stream: stream}
		*s = append(*s, position)
	}
	return position
}

// GetMark returns the mark of a stream, which is at zero for an unknown one.
func (s Set) GetMark(stream event.Stream) Mark {
	if position := s.Find(stream); position != nil {
		return position.GetMark()
	}
	return Mark{Stream: stream}
}

// FindPredecessor returns the ID of the event that the next event of stream follows, or nil.
func (s Set) FindPredecessor(stream event.Stream) []byte {
	var latest *Position
	for _, position := range s {
		if position.Stream.Class != stream.Class || position.Complete == 0 {
			continue
		}
		if position.Stream.Incarnation == stream.Incarnation {
			return position.Tip[:]
		}
		if latest == nil || position.TipCreatedAtMs > latest.TipCreatedAtMs {
			latest = position
		}
	}
	if latest == nil {
		return nil
	}
	return latest.Tip[:]
}

// IsComplete reports whether no history is missing below a checkpoint.
func (s Set) IsComplete() bool {
	for _, position := range s {
		if position.Complete < position.Applied {
			return false
		}
	}
	return true
}

// HasApplied reports whether the roster reflects every event up to marks.
func (s Set) HasApplied(marks []Mark) bool {
	for _, mark := range marks {
		if s.GetMark(mark.Stream).Applied < mark.Applied {
			return false
		}
	}
	return true
}

// IsCoveredBy reports whether a renewal of the origin's incarnation current, which has stated marks,
// covers the set. The set must have all that the origin stated. It must also have nothing more of
// earlier incarnations, because an origin restored from an old disk holds no lease for a join that
// it has forgotten.
func (s Set) IsCoveredBy(stated []Mark, current event.Incarnation) bool {
	for _, position := range s {
		if position.Stream.Incarnation != current && position.Applied > FindMark(stated, position.Stream).Applied {
			return false
		}
	}
	return s.HasApplied(stated)
}

// Mark is a peer's statement of its Position.
type Mark struct {
	Stream            event.Stream
	Complete, Applied uint64
	// Digest is zero when the peer stores events beyond Complete.
	Digest Digest
}

// ConflictsWith reports whether two servers hold different events under the same numbers.
func (m Mark) ConflictsWith(other Mark) bool {
	return m.Complete == other.Complete && m.Digest != other.Digest && m.Digest != Digest{} && other.Digest != Digest{}
}

// FindMark returns the mark of stream in marks, which is at zero if there is none.
func FindMark(marks []Mark, stream event.Stream) Mark {
	for _, mark := range marks {
		if mark.Stream == stream {
			return mark
		}
	}
	return Mark{Stream: stream}
}

// Encode returns the wire form of m.
func (m Mark) Encode() *pb.StreamMark {
	encoded := &pb.StreamMark{
		Origin:       m.Stream.Origin,
		Incarnation:  m.Stream.Incarnation[:],
		IsCallStream: m.Stream.Class == event.ClassCall,
		Sequence:     m.Complete,
	}
	if m.Applied > m.Complete {
		encoded.CheckpointSequence = m.Applied
	}
	if m.Digest != (Digest{}) {
		encoded.Digest = m.Digest[:]
	}
	return encoded
}

const (
	// MaxStreamsPerOrigin bounds a Set. It allows a server to restart 1,024 times while it writes
	// to one room in each run.
	MaxStreamsPerOrigin = 2048
	// maxSequence keeps arithmetic on a peer's sequence numbers from overflowing.
	maxSequence = 1 << 62
)

// ErrTooManyStreams is the error of marks that name more than MaxStreamsPerOrigin streams of an origin.
var ErrTooManyStreams = errors.New("too many streams")

// DecodeMarks validates untrusted marks, and groups them by origin.
func DecodeMarks(encoded []*pb.StreamMark) (map[string][]Mark, error) {
	marks := make(map[string][]Mark)
	for index, source := range encoded {
		mark := Mark{Stream: event.Stream{Origin: source.Origin}, Complete: source.Sequence, Applied: max(source.Sequence, source.CheckpointSequence)}
		switch {
		case len(source.Incarnation) != len(mark.Stream.Incarnation):
			return nil, fmt.Errorf("mark %d: incarnation has %d bytes, expected %d", index, len(source.Incarnation), len(mark.Stream.Incarnation))
		case len(source.Digest) != 0 && len(source.Digest) != len(mark.Digest):
			return nil, fmt.Errorf("mark %d: digest has %d bytes, expected 0 or %d", index, len(source.Digest), len(mark.Digest))
		case mark.Applied > maxSequence:
			return nil, fmt.Errorf("mark %d: sequence %d is above the limit", index, mark.Applied)
		case len(marks[source.Origin]) == MaxStreamsPerOrigin:
			return nil, fmt.Errorf("mark %d: origin %.80q has %w, limit is %d", index, source.Origin, ErrTooManyStreams, MaxStreamsPerOrigin)
		}
		if err := event.ValidateServerName(source.Origin); err != nil {
			return nil, fmt.Errorf("mark %d: %w", index, err)
		}
		copy(mark.Stream.Incarnation[:], source.Incarnation)
		copy(mark.Digest[:], source.Digest)
		if source.IsCallStream {
			mark.Stream.Class = event.ClassCall
		}
		marks[source.Origin] = append(marks[source.Origin], mark)
	}
	return marks, nil
}
