package stream

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/rollcall/rollcall/internal/event"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// Range is the sequence numbers from First to Last.
type Range struct {
	First, Last uint64
	// IsProvisional is set if the origin has not stated this deletion. This server then skips the range only on a
	// third server's word, or because the origin is absent.
	IsProvisional bool
}

// Anchor is the stream's digest and tip at the sequence number Sequence. The digest cannot be recomputed over
// deleted events, so hashing continues from here. Sequence is zero if there is no anchor.
type Anchor struct {
	Sequence       uint64
	Digest         Digest
	Tip            event.ID
	TipCreatedAtMs int64
}

// Deletion is the deleted part of a call stream. A Position counts those events as stored. A Deletion
// is immutable, and a nil one is empty.
type Deletion struct {
	Stream event.Stream
	// Ranges are ascending and disjoint.
	Ranges []Range
	Anchor Anchor
}

// GetRanges returns d.Ranges, or nil.
func (d *Deletion) GetRanges() []Range {
	if d == nil {
		return nil
	}
	return d.Ranges
}

func (d *Deletion) getAnchor() Anchor {
	if d == nil {
		return Anchor{}
	}
	return d.Anchor
}

// listRangesAfter returns the ranges that end after sequence.
func (d *Deletion) listRangesAfter(sequence uint64) []Range {
	index, _ := slices.BinarySearchFunc(d.GetRanges(), sequence+1, func(r Range, next uint64) int { return cmp.Compare(r.Last, next) })
	return d.GetRanges()[index:]
}

// HasRangeAfter reports whether an event after sequence is deleted.
func (d *Deletion) HasRangeAfter(sequence uint64) bool { return len(d.listRangesAfter(sequence)) > 0 }

// Skip returns the last of the consecutive deleted numbers that follow sequence, or sequence if the next is not deleted.
func (d *Deletion) Skip(sequence uint64) uint64 {
	for _, r := range d.listRangesAfter(sequence) {
		if r.First > sequence+1 {
			break
		}
		sequence = r.Last
	}
	return sequence
}

// Contains reports whether the event with a sequence number of at least 1 is deleted.
func (d *Deletion) Contains(sequence uint64) bool { return d.Skip(sequence-1) >= sequence }

// mergeRanges takes ownership of ranges. Of two that overlap, the one that starts first decides IsProvisional.
func mergeRanges(ranges []Range) (merged []Range) {
	slices.SortStableFunc(ranges, func(a, b Range) int { return cmp.Compare(a.First, b.First) })
	for _, next := range ranges {
		if count := len(merged); count > 0 && next.First <= merged[count-1].Last+1 {
			previous := &merged[count-1]
			if previous.IsProvisional == next.IsProvisional || next.Last <= previous.Last {
				previous.Last = max(previous.Last, next.Last)
				continue
			}
			next.First = previous.Last + 1
		}
		merged = append(merged, next)
	}
	return merged
}

// FindDeletion returns the Deletion of a stream, or nil.
func (s Set) FindDeletion(stream event.Stream) *Deletion {
	if position := s.Find(stream); position != nil {
		return position.Deletion
	}
	return nil
}

// HasFinalDeletion reports whether a range that is not provisional contains stored. Its membership record has then ended.
func (s Set) HasFinalDeletion(stored *event.Event) bool {
	ranges := s.FindDeletion(stored.Stream).listRangesAfter(stored.Body.Sequence - 1)
	return len(ranges) > 0 && ranges[0].First <= stored.Body.Sequence && !ranges[0].IsProvisional
}

const (
	// maxOwnDeletedSequence is centuries of events at a peer's highest rate, and far below maxSequence.
	maxOwnDeletedSequence = 1 << 48
	// maxOwnStreamCount is twice what a server has without rollbacks. Peers fetch that many streams in one exchange.
	maxOwnStreamCount = 4 * ReuseThreshold
)

// RestrictOwnDeletion returns the part of claimed that this server may adopt on a peer's word. s has its own streams.
//
// Invariant: no claim keeps this server from stating a digest of each of its streams, without which its renewals apply nowhere, or
// from writing further events. Peers that have another digest adopt the origin's; see AnchorAtOrigin.
func (s Set) RestrictOwnDeletion(claimed *Deletion) *Deletion {
	if claimed.HasRangeAfter(maxOwnDeletedSequence) || s.Find(claimed.Stream) == nil && len(s) >= maxOwnStreamCount {
		return &Deletion{Stream: claimed.Stream}
	}
	restricted, complete := *claimed, s.GetWatermark(claimed.Stream).Complete
	skipped := claimed.Skip(complete)
	if restricted.Anchor.Sequence > skipped {
		restricted.Anchor = Anchor{}
	}
	if restricted.Anchor.Sequence == 0 && complete == 0 && skipped > 0 {
		restricted.Anchor = Anchor{Sequence: skipped, Digest: Digest{1}} // The digest of no event is zero, which means unknown.
	}
	return &restricted
}

// DeferAnchor follows the AddDeletion of a result of RestrictOwnDeletion, and takes the claimed anchor. It ignores one in a stream
// without deleted events: no peer would be sent that Deletion, so none would adopt its digest.
func (p *Position) DeferAnchor(claimed Anchor) {
	if claimed.Sequence > p.Complete && len(p.Deletion.GetRanges()) > 0 {
		p.deferredAnchor = &claimed
	}
}

// adoptDeferredAnchor gives p the digest and the tip that an honest claimant has.
func (p *Position) adoptDeferredAnchor() {
	anchor := p.deferredAnchor
	if anchor == nil || anchor.Sequence > p.Complete {
		return
	}
	if p.deferredAnchor = nil; anchor.Sequence < p.Deletion.getAnchor().Sequence {
		return
	}
	p.Deletion = &Deletion{Stream: p.Stream, Ranges: p.Deletion.GetRanges(), Anchor: *anchor}
	p.Digest, p.Hashed, p.HasUnstoredAnchor = anchor.Digest, anchor.Sequence, true
	if anchor.Sequence == p.Complete {
		p.Tip, p.TipCreatedAtMs = anchor.Tip, anchor.TipCreatedAtMs
	}
}

// skipDeleted advances Complete over deleted events.
func (p *Position) skipDeleted() {
	if skipped := p.Deletion.Skip(p.Complete); skipped > p.Complete {
		p.Complete, p.Applied, p.Highest = skipped, max(p.Applied, skipped), max(p.Highest, skipped)
		if anchor := p.Deletion.Anchor; anchor.Sequence == skipped {
			p.Tip, p.TipCreatedAtMs = anchor.Tip, anchor.TipCreatedAtMs
		}
	}
	if p.Applied == p.Complete {
		p.checkpointDigest = nil
	}
}

// AddDeletion marks ranges as deleted. anchor replaces the current anchor, unless that one is later.
func (p *Position) AddDeletion(ranges []Range, anchor Anchor) {
	previous := p.Deletion.getAnchor()
	if anchor.Sequence < previous.Sequence {
		anchor = previous
	}
	p.Deletion = &Deletion{Stream: p.Stream, Ranges: mergeRanges(slices.Concat(p.Deletion.GetRanges(), ranges)), Anchor: anchor}
	if anchor.Sequence > p.Hashed {
		p.Digest, p.Hashed = anchor.Digest, anchor.Sequence
	}
	p.skipDeleted()
}

// CreateAnchor returns the anchor to store when events up to Complete are deleted. IsDigestStale must be false.
func (p *Position) CreateAnchor() Anchor {
	if p.Hashed > p.Complete {
		return p.Deletion.Anchor
	}
	return Anchor{Sequence: p.Complete, Digest: p.Digest, Tip: p.Tip, TipCreatedAtMs: p.TipCreatedAtMs}
}

// ListNewRanges returns the ranges of offered that d does not contain, limited to sequence numbers above after.
// Their IsProvisional is isProvisional.
func (d *Deletion) ListNewRanges(offered *Deletion, after uint64, isProvisional bool) (added []Range) {
	for _, r := range offered.listRangesAfter(after) {
		if first := max(r.First, after+1); d.Skip(first-1) < r.Last {
			added = append(added, Range{First: first, Last: r.Last, IsProvisional: isProvisional})
		}
	}
	return added
}

// AnchorAtOrigin adopts the digest in watermark, which the origin sent, as the anchor. If watermark has no digest, it
// removes the anchor. Once events are deleted, exchanging the remaining ones cannot make two digests equal, so the
// origin's digest decides.
func (p *Position) AnchorAtOrigin(watermark Watermark) {
	anchor := Anchor{Sequence: watermark.Complete, Digest: watermark.Digest}
	if watermark.Digest == (Digest{}) {
		anchor = Anchor{}
	}
	if anchor.Sequence == p.Complete {
		anchor.Tip, anchor.TipCreatedAtMs = p.Tip, p.TipCreatedAtMs
	} else if previous := p.Deletion.getAnchor(); anchor.Sequence == previous.Sequence {
		anchor.Tip, anchor.TipCreatedAtMs = previous.Tip, previous.TipCreatedAtMs
	}
	p.Deletion = &Deletion{Stream: p.Stream, Ranges: p.Deletion.GetRanges(), Anchor: anchor}
	p.Digest, p.Hashed = anchor.Digest, anchor.Sequence
}

// DropProvisionalRanges forgets the provisional ranges and moves p back before the first of them, so that the
// origin sends that part again. watermark is the origin's own position. It reports whether there was such a range.
func (p *Position) DropProvisionalRanges(watermark Watermark) bool {
	isProvisional := func(r Range) bool { return r.IsProvisional }
	ranges := p.Deletion.GetRanges()
	index := slices.IndexFunc(ranges, isProvisional)
	if index < 0 {
		return false
	}
	p.AnchorAtOrigin(watermark)
	p.Complete = min(p.Complete, ranges[index].First-1)
	p.Applied, p.checkpointDigest = p.Complete, nil
	p.Deletion = &Deletion{Stream: p.Stream, Ranges: slices.DeleteFunc(slices.Clone(ranges), isProvisional), Anchor: p.Deletion.Anchor}
	return true
}

// Encode returns the form of d for the store if roomID is set. Otherwise it returns the form for a peer, in which
// no range is provisional.
func (d *Deletion) Encode(roomID string) *pb.StreamDeletion {
	encoded := &pb.StreamDeletion{
		RoomId: roomID, Anchor: Watermark{Stream: d.Stream, Complete: d.Anchor.Sequence, Digest: d.Anchor.Digest}.Encode(),
		Tip: d.Anchor.Tip[:], TipCreatedAtMs: d.Anchor.TipCreatedAtMs,
	}
	for _, r := range d.Ranges {
		if r.IsProvisional && roomID != "" {
			encoded.ProvisionalBounds = append(encoded.ProvisionalBounds, r.First, r.Last)
		} else {
			encoded.Bounds = append(encoded.Bounds, r.First, r.Last)
		}
	}
	return encoded
}

// DecodeDeletion validates an untrusted deletion.
func DecodeDeletion(encoded *pb.StreamDeletion) (*Deletion, error) {
	if !encoded.GetAnchor().GetIsCallStream() || len(encoded.Tip) != len(event.ID{}) {
		return nil, errors.New("a deletion needs the anchor of a call stream and a tip of 32 bytes")
	}
	watermarks, err := DecodeWatermarks([]*pb.StreamMark{encoded.Anchor})
	if err != nil {
		return nil, err
	}
	watermark := watermarks[encoded.Anchor.Origin][0]
	decoded := &Deletion{Stream: watermark.Stream}
	if watermark.Digest != (Digest{}) {
		decoded.Anchor = Anchor{Sequence: watermark.Complete, Digest: watermark.Digest, Tip: event.ID(encoded.Tip), TipCreatedAtMs: encoded.TipCreatedAtMs}
	}
	for listIndex, bounds := range [][]uint64{encoded.Bounds, encoded.ProvisionalBounds} {
		for pair := range slices.Chunk(bounds, 2) {
			if len(pair) != 2 || pair[0] == 0 || pair[0] > pair[1] || pair[1] > maxSequence {
				return nil, fmt.Errorf("the deleted range %d is invalid", pair)
			}
			decoded.Ranges = append(decoded.Ranges, Range{First: pair[0], Last: pair[1], IsProvisional: listIndex == 1})
		}
	}
	decoded.Ranges = mergeRanges(decoded.Ranges)
	return decoded, nil
}
