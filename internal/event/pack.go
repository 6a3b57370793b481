package event

import (
	"bytes"
	"compress/flate"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"google.golang.org/protobuf/encoding/protowire"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// A packed list of events omits what the receiver can compute. An event names its predecessor and its parents by their hashes,
// which are mostly those of earlier events of the list, and its other fields repeat those of its neighbours. The list is a
// DEFLATE stream of these, with integers as varints:
//
//	the number of events
//	for each event: removal_elapsed_us, its body with zeros for the referenced IDs as a string, the number of references, and for
//	    each reference its offset in the body and its distance in the list
//	for each event: its signature as a string
//
// See journal/decisions/roster/attendees.md.

// The bounds of a packed list fit a history page, and keep a small message from unpacking to a large one.
const (
	maxUnpackedSize     = 4 << 20
	maxPackedEventCount = 1 << 15
)

var errTruncatedPack = errors.New("packed events are truncated")

// PackEvents returns nil if events exceed the bounds of a packed list.
func PackEvents(events []*pb.SignedEvent) []byte {
	plain, indexes := binary.AppendUvarint(nil, uint64(len(events))), make(map[ID]int, len(events))
	for index, signed := range events {
		plain = protowire.AppendBytes(binary.AppendUvarint(plain, uint64(signed.RemovalElapsedUs)), signed.Body)
		body, references := plain[len(plain)-len(signed.Body):], []int(nil)
		for _, offset := range listIDOffsets(body) {
			if earlier, isListed := indexes[ID(body[offset:])]; isListed {
				clear(body[offset : offset+len(ID{})])
				references = append(references, offset, index-earlier)
			}
		}
		plain = binary.AppendUvarint(plain, uint64(len(references)/2))
		for _, value := range references {
			plain = binary.AppendUvarint(plain, uint64(value))
		}
		indexes[sha256.Sum256(signed.Body)] = index
	}
	for _, signed := range events {
		plain = protowire.AppendBytes(plain, signed.Signature)
	}
	if len(plain) > maxUnpackedSize || len(events) > maxPackedEventCount {
		return nil
	}
	// The level is valid, and a bytes.Buffer does not fail.
	var packed bytes.Buffer
	writer, _ := flate.NewWriter(&packed, flate.BestSpeed)
	_, _ = writer.Write(plain)
	_ = writer.Close()
	return packed.Bytes()
}

// listIDOffsets returns the offset of each top-level field of body that has the size of an ID.
func listIDOffsets(body []byte) (offsets []int) {
	for rest := body; len(rest) > 0; {
		_, kind, tagSize := protowire.ConsumeTag(rest)
		_, _, fieldSize := protowire.ConsumeField(rest)
		if fieldSize < 0 {
			break
		}
		if rest = rest[fieldSize:]; kind == protowire.BytesType && fieldSize == tagSize+1+len(ID{}) {
			offsets = append(offsets, len(body)-len(rest)-len(ID{}))
		}
	}
	return offsets
}

// UnpackEvents reverses PackEvents for untrusted input. The result is not verified.
func UnpackEvents(packed []byte) ([]*pb.SignedEvent, error) {
	plain, err := io.ReadAll(io.LimitReader(flate.NewReader(bytes.NewReader(packed)), maxUnpackedSize+1))
	if err != nil {
		return nil, fmt.Errorf("unpack events: %w", err)
	}
	reader := packReader{rest: plain}
	eventCount := reader.readInteger()
	if len(plain) > maxUnpackedSize || eventCount > maxPackedEventCount {
		return nil, fmt.Errorf("packed events exceed %d bytes or %d events", maxUnpackedSize, maxPackedEventCount)
	}
	events, ids := make([]*pb.SignedEvent, eventCount), make([]ID, eventCount)
	for index := range events {
		removalTime, body := int64(reader.readInteger()), reader.readBytes()
		for range reader.readInteger() {
			offset, distance := reader.readInteger(), reader.readInteger()
			if distance == 0 || distance > uint64(index) || len(body) < len(ID{}) || offset > uint64(len(body)-len(ID{})) {
				return nil, fmt.Errorf("packed event %d has a reference with offset %d and distance %d", index, offset, distance)
			}
			copy(body[offset:], ids[index-int(distance)][:])
		}
		events[index], ids[index] = &pb.SignedEvent{Body: body, RemovalElapsedUs: removalTime}, sha256.Sum256(body)
	}
	for _, signed := range events {
		signed.Signature = reader.readBytes()
	}
	if reader.isTruncated {
		return nil, errTruncatedPack
	}
	return events, nil
}

// packReader returns zero values beyond the end of its input.
type packReader struct {
	rest        []byte
	isTruncated bool
}

func (r *packReader) readInteger() uint64 {
	value, size := protowire.ConsumeVarint(r.rest)
	r.advance(size)
	return value
}

// readBytes returns a copy, so that a retained event does not retain the whole list.
func (r *packReader) readBytes() []byte {
	value, size := protowire.ConsumeBytes(r.rest)
	r.advance(size)
	return bytes.Clone(value)
}

func (r *packReader) advance(size int) {
	if size < 0 {
		r.rest, r.isTruncated = nil, true
	} else {
		r.rest = r.rest[size:]
	}
}
