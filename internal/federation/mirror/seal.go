package mirror

import (
	"bytes"
	"cmp"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/internal/event"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// sealer encrypts and authenticates the records of one segment.
type sealer struct{ aead cipher.AEAD }

func (m *Mirror) newSealer(incarnation event.Incarnation) sealer {
	// These fail only for sizes other than the constant ones here.
	key, _ := hkdf.Key(sha256.New, m.options.Secret, incarnation[:], "rollcall.v1 mirror log "+m.options.ServerName, 32)
	block, _ := aes.NewCipher(key)
	aead, _ := cipher.NewGCM(block)
	return sealer{aead}
}

func encodeNonce(index uint64) []byte {
	return binary.BigEndian.AppendUint64(make([]byte, 4, 12), index)
}

func (s sealer) seal(index uint64, payload []byte) []byte {
	return s.aead.Seal(nil, encodeNonce(index), payload, nil)
}

func (s sealer) open(index uint64, record []byte) ([]byte, error) {
	payload, err := s.aead.Open(nil, encodeNonce(index), record, nil)
	if err != nil {
		return nil, fmt.Errorf("record %d does not authenticate under this server's storage secret", index)
	}
	return payload, nil
}

// segmentHeader is the authenticated identity of a segment, and its position in the log.
type segmentHeader struct {
	incarnation event.Incarnation
	depth       uint64
	startedAt   int64
	isSnapshot  bool
	predecessor event.Incarnation
}

func (m *Mirror) openHeader(incarnation event.Incarnation, record []byte) (segmentHeader, error) {
	var decoded pb.MirrorSegmentHeader
	payload, err := m.newSealer(incarnation).open(0, record)
	if err == nil {
		err = proto.Unmarshal(payload, &decoded)
	}
	if err != nil {
		return segmentHeader{}, fmt.Errorf("segment %x: %w", incarnation, err)
	}
	return newSegmentHeader(incarnation, &decoded), nil
}

func newSegmentHeader(incarnation event.Incarnation, decoded *pb.MirrorSegmentHeader) segmentHeader {
	header := segmentHeader{incarnation: incarnation, depth: decoded.GetDepth(), startedAt: decoded.GetStartedAtUnixUs(), isSnapshot: decoded.GetIsSnapshot()}
	copy(header.predecessor[:], decoded.GetPredecessor())
	return header
}

// compare defines the replay order. A segment sorts after all those that were known when it began. The wall clock
// only orders the branches that a rollback creates.
func (h segmentHeader) compare(other segmentHeader) int {
	return cmp.Or(cmp.Compare(h.depth, other.depth), cmp.Compare(h.startedAt, other.startedAt), bytes.Compare(h.incarnation[:], other.incarnation[:]))
}
