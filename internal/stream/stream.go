// Package stream tracks how much of each event stream a server holds. It is pure and not safe for concurrent use.
//
// A stream is the events of one class that one server, their origin, signed in one room during one run, numbered
// from 1. A Position is this server's progress in a stream, and a Watermark is the part of a Position that servers send
// each other. A checkpoint is a list of an origin's live call entries, which lets a roster skip ahead of the
// stored history.
package stream

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/rollcall/rollcall/internal/event"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// Digest is a SHA-256 hash chain over the IDs of a stream's events, ordered by sequence number and
// then by ID. It is zero for an empty stream, and where it is unknown.
type Digest [sha256.Size]byte

func (d *Digest) appendID(id event.ID) {
	var input [len(d) + len(id)]byte
	copy(input[copy(input[:], d[:]):], id[:])
	*d = sha256.Sum256(input[:])
}

// Position is a server's progress in one stream. Complete is at most Applied and at most Highest.
type Position struct {
	Stream event.Stream
	// Complete is the sequence number up to which every event is stored.
	Complete uint64
	// Applied is the sequence number up to which the roster reflects the stream. Only a checkpoint takes it beyond
	// Complete. It is not stored: after a restart the origin sends another checkpoint.
	Applied uint64
	// Highest is the greatest stored sequence number. An event beyond it is certainly new.
	Highest uint64
	// Tip is the event at Complete, or the one with the greatest ID if the origin signed several.
	Tip event.ID
	// TipCreatedAtMs orders an origin's incarnations when a new one names its predecessor.
	TipCreatedAtMs int64
	// Digest covers the events up to Hashed. Hashed exceeds Complete only when Digest comes from an Anchor.
	Digest Digest
	Hashed uint64
	// Deletion is nil unless the stream has deleted events or an anchor.
	Deletion *Deletion
	// checkpointDigest is the origin's digest at Applied, while that is beyond Complete, or nil.
	checkpointDigest *Digest
	// deferredAnchor is an anchor that RestrictOwnDeletion has withheld, until Complete reaches it. It is not stored.
	deferredAnchor *Anchor
	// HasUnstoredAnchor is set when Record adopts deferredAnchor. The owner then stores Deletion, and clears it.
	HasUnstoredAnchor bool
}

// Record updates p for a received event whose sequence number is at most Applied+1. isNew says that the store
// lacked it. The digest becomes stale if the store may have other events with that number.
func (p *Position) Record(recorded *event.Event, isNew bool) {
	sequence := recorded.Body.Sequence
	switch {
	case sequence > p.Highest && sequence == p.Hashed+1 && p.Hashed <= p.Complete:
		p.ExtendDigest(recorded.ID)
	case isNew && sequence <= p.Complete:
		p.RecordOutOfOrder(recorded)
		p.checkpointDigest = nil
	case sequence > p.Applied && p.checkpointDigest != nil:
		p.checkpointDigest.appendID(recorded.ID)
	}
	if sequence == p.Complete+1 || (sequence == p.Complete && recorded.ID.Compare(p.Tip) > 0) {
		p.Complete, p.Tip, p.TipCreatedAtMs = sequence, recorded.ID, recorded.Body.CreatedAtMs
	}
	p.Applied, p.Highest = max(p.Applied, sequence), max(p.Highest, sequence)
	p.skipDeleted()
	p.adoptDeferredAnchor()
}

// RecordOutOfOrder accounts for a new event that is stored without advancing the stream.
func (p *Position) RecordOutOfOrder(recorded *event.Event) {
	sequence := recorded.Body.Sequence
	p.Highest = max(p.Highest, sequence)
	if anchor := p.Deletion.getAnchor(); anchor.Sequence < sequence && sequence <= p.Hashed {
		p.Digest, p.Hashed = anchor.Digest, anchor.Sequence
	}
}

// ApplyCheckpoint advances Applied to watermark, the origin's position at a checkpoint.
func (p *Position) ApplyCheckpoint(watermark Watermark) {
	if watermark.Complete > p.Complete && watermark.Complete >= p.Applied {
		p.Applied, p.checkpointDigest = watermark.Complete, &watermark.Digest
	}
}

// IsDigestStale reports whether the digest needs ExtendDigest to reach Complete.
func (p *Position) IsDigestStale() bool { return p.Hashed < p.Complete }

// ExtendDigest adds the next sequence number, Hashed+1, to the digest. ids must be the IDs of all events with that
// number, and is sorted in place.
func (p *Position) ExtendDigest(ids ...event.ID) {
	slices.SortFunc(ids, event.ID.Compare)
	for _, id := range ids {
		p.Digest.appendID(id)
	}
	p.Hashed = p.Deletion.Skip(p.Hashed + 1)
}

// getAppliedDigest returns the digest at Applied, or zero if it is unknown.
func (p *Position) getAppliedDigest() Digest {
	switch {
	case p.checkpointDigest != nil:
		return *p.checkpointDigest
	case p.Hashed == p.Applied:
		return p.Digest
	}
	return Digest{}
}

// GetWatermark returns what a peer is told of p.
func (p *Position) GetWatermark() Watermark {
	watermark := Watermark{Stream: p.Stream, Complete: p.Complete, Applied: p.Applied}
	if p.Hashed == p.Complete {
		watermark.Digest = p.Digest
	}
	return watermark
}

// Set is the positions in the streams of one origin in one room.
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

// HasCapacityFor reports whether Ensure would keep the set within MaxStreamsPerOrigin.
func (s Set) HasCapacityFor(stream event.Stream) bool {
	return len(s) < MaxStreamsPerOrigin || s.Find(stream) != nil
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

// GetWatermark returns the watermark of a stream, which is at zero for an unknown one.
func (s Set) GetWatermark(stream event.Stream) Watermark {
	if position := s.Find(stream); position != nil {
		return position.GetWatermark()
	}
	return Watermark{Stream: stream}
}

// SelectStream returns the stream for this server's next event. That is normally current, the stream of its
// present run. To bound the number of streams, a run instead continues an existing one, selected by its random
// incarnation, once the set has ReuseThreshold of that class. If a run that was lost with a disk continued the
// same one, the stream forks; see IsCoveredBy.
func (s Set) SelectStream(current event.Stream) event.Stream {
	if len(s) < ReuseThreshold || s.Find(current) != nil {
		return current
	}
	candidates := slices.DeleteFunc(slices.Clone(s), func(position *Position) bool { return position.Stream.Class != current.Class })
	// Rollbacks can take the other class far above ReuseThreshold, so the total number of streams is checked too.
	if len(candidates) == 0 || (len(candidates) < ReuseThreshold && len(s) < MaxStreamsPerOrigin/2) {
		return current
	}
	return candidates[binary.BigEndian.Uint64(current.Incarnation[:])%uint64(len(candidates))].Stream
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
	return !slices.ContainsFunc(s, func(position *Position) bool { return position.Complete < position.Applied })
}

// HasApplied reports whether the roster reflects every event up to watermarks.
func (s Set) HasApplied(watermarks []Watermark) bool {
	return !slices.ContainsFunc(watermarks, func(watermark Watermark) bool { return s.GetWatermark(watermark.Stream).Applied < watermark.Applied })
}

// IsCoveredBy reports whether a renewal from the origin applies to the entries in the set. current is the origin's
// incarnation, and stated has the positions that it has announced.
//
// The set must have every stated event. It must also have no further call event in the streams of earlier
// incarnations, because an origin that was restored from an old disk holds no lease for a join that it has
// forgotten. Such an origin may also have reused sequence numbers in one of those streams, so their digests must
// match too.
func (s Set) IsCoveredBy(stated []Watermark, current event.Incarnation) bool {
	for _, position := range s {
		if position.Stream.Incarnation == current || position.Applied == 0 {
			continue
		}
		watermark := FindWatermark(stated, position.Stream)
		if position.Applied > watermark.Applied && position.Stream.Class == event.ClassControl {
			// A further control event is harmless, because it needs no lease. One often arrives from a third
			// server before the origin's own copy.
			continue
		}
		if position.Applied != watermark.Applied || watermark.Digest == (Digest{}) || position.getAppliedDigest() != watermark.Digest {
			return false
		}
	}
	return s.HasApplied(stated)
}

// ConflictsWith reports whether any of watermarks conflicts with the set's own.
func (s Set) ConflictsWith(watermarks []Watermark) bool {
	return slices.ContainsFunc(watermarks, func(watermark Watermark) bool { return s.GetWatermark(watermark.Stream).ConflictsWith(watermark) })
}

// Watermark is a stream position as a server reports it to a peer. Its fields are those of Position.
type Watermark struct {
	Stream            event.Stream
	Complete, Applied uint64
	// Digest covers the events up to Complete. It is zero while the peer computes it again.
	Digest Digest
}

// Advance updates m, an origin's position in its own stream, for an event that the origin has sent.
func (m *Watermark) Advance(pushed *event.Event) {
	sequence := pushed.Body.Sequence
	switch {
	case sequence <= m.Complete:
		return
	case sequence == m.Complete+1 && (m.Complete == 0 || m.Digest != Digest{}):
		m.Digest.appendID(pushed.ID)
	default:
		m.Digest = Digest{}
	}
	m.Complete, m.Applied = sequence, max(m.Applied, sequence)
}

// ConflictsWith reports whether two servers hold different events under the same numbers.
func (m Watermark) ConflictsWith(other Watermark) bool {
	return m.Complete == other.Complete && m.Digest != other.Digest && m.Digest != Digest{} && other.Digest != Digest{}
}

// FindWatermark returns the watermark of stream in watermarks, which is at zero if there is none.
func FindWatermark(watermarks []Watermark, stream event.Stream) Watermark {
	for index := range watermarks {
		if watermark := &watermarks[index]; watermark.Stream.Incarnation == stream.Incarnation && watermark.Stream == stream {
			return *watermark
		}
	}
	return Watermark{Stream: stream}
}

// Encode returns the wire form of m.
func (m Watermark) Encode() *pb.StreamMark {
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
	// ReuseThreshold is the number of streams of one class at which an origin starts to reuse them; see
	// SelectStream.
	ReuseThreshold = 64
	// MaxStreamsPerOrigin bounds the Set of an origin that ignores ReuseThreshold.
	MaxStreamsPerOrigin = 2048
	// maxSequence keeps arithmetic on a peer's sequence numbers from overflowing.
	maxSequence = 1 << 62
)

// ErrTooManyStreams is the error of watermarks that name more than MaxStreamsPerOrigin streams of an origin.
var ErrTooManyStreams = errors.New("too many streams")

// DecodeWatermarks validates untrusted watermarks, and groups them by origin.
func DecodeWatermarks(encoded []*pb.StreamMark) (map[string][]Watermark, error) {
	watermarks := make(map[string][]Watermark)
	for index, source := range encoded {
		watermark := Watermark{Stream: event.Stream{Origin: source.Origin}, Complete: source.Sequence, Applied: max(source.Sequence, source.CheckpointSequence)}
		switch {
		case len(source.Incarnation) != len(watermark.Stream.Incarnation):
			return nil, fmt.Errorf("watermark %d: incarnation has %d bytes, expected %d", index, len(source.Incarnation), len(watermark.Stream.Incarnation))
		case len(source.Digest) != 0 && len(source.Digest) != len(watermark.Digest):
			return nil, fmt.Errorf("watermark %d: digest has %d bytes, expected 0 or %d", index, len(source.Digest), len(watermark.Digest))
		case watermark.Applied > maxSequence:
			return nil, fmt.Errorf("watermark %d: sequence %d is above the limit", index, watermark.Applied)
		case len(watermarks[source.Origin]) == MaxStreamsPerOrigin:
			return nil, fmt.Errorf("watermark %d: origin %.80q has %w, limit is %d", index, source.Origin, ErrTooManyStreams, MaxStreamsPerOrigin)
		}
		if err := event.ValidateServerName(source.Origin); err != nil {
			return nil, fmt.Errorf("watermark %d: %w", index, err)
		}
		copy(watermark.Stream.Incarnation[:], source.Incarnation)
		copy(watermark.Digest[:], source.Digest)
		if source.IsCallStream {
			watermark.Stream.Class = event.ClassCall
		}
		watermarks[source.Origin] = append(watermarks[source.Origin], watermark)
	}
	return watermarks, nil
}
