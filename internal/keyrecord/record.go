// Package keyrecord has the encodings of encrypted media keys that servers and devices share: the records that a
// device reads, and the layout of a bundle's ciphertexts. It treats ciphertexts as bytes. proto/README.md specifies both.
package keyrecord

import (
	"encoding/binary"
	"fmt"
	"iter"
	"math"
	"slices"

	"github.com/rollcall/rollcall/internal/limits"
)

// Kind says what a ciphertext contains, and under which key.
type Kind uint8

const (
	// Plain is a media key under a pairwise key.
	Plain Kind = iota
	// Enrolment is a generation's seed and a new bucket key, under a pairwise key.
	Enrolment
	// Bucket is a generation's seed under a bucket key.
	Bucket
)

const (
	// StepBitCount is the width of the ratchet step in a key index. The rest is the generation.
	StepBitCount = 16
	// BucketCiphertextSize is a 16-byte seed and its AES-GCM tag. Most of a large call's traffic is such records, so the tag
	// has the least size that NIST SP 800-38D allows without a limit on a key's uses.
	BucketCiphertextSize = 16 + BucketTagSize
	BucketTagSize        = 12
	// MaxHeaderSize bounds the result of AppendHeader.
	MaxHeaderSize = 5 + 8 + 3

	kindBitCount = 2
)

// GetCiphertextSize returns the size in bytes.
func (k Kind) GetCiphertextSize() int {
	if k == Bucket {
		return BucketCiphertextSize
	}
	return limits.KeyCiphertextSize
}

// Record is one key for one device.
type Record struct {
	// Handle names the sender.
	Handle uint32
	Kind   Kind
	// Index has step 0 unless Kind is Plain.
	Index      uint64
	Ciphertext []byte
}

// AppendHeader appends all of a short record but its ciphertext.
func AppendHeader(records []byte, handle uint32, kind Kind, index uint64) []byte {
	records = binary.AppendUvarint(binary.AppendUvarint(records, uint64(handle)), index>>StepBitCount<<kindBitCount|uint64(kind))
	if kind == Plain {
		records = binary.AppendUvarint(records, uint64(uint16(index)))
	}
	return records
}

// AppendTo appends r as a short record.
func (r Record) AppendTo(records []byte) []byte {
	return append(AppendHeader(records, r.Handle, r.Kind, r.Index), r.Ciphertext...)
}

// readRecord returns the first short record and its size, which is zero if it is malformed.
func readRecord(records []byte) (record Record, size int) {
	handle, size := binary.Uvarint(records)
	if size <= 0 || handle > math.MaxUint32 {
		return Record{}, 0
	}
	tag, tagSize := binary.Uvarint(records[size:])
	kind, generation := Kind(tag%(1<<kindBitCount)), tag>>kindBitCount
	if size += tagSize; tagSize <= 0 || kind > Bucket || generation > math.MaxUint64>>StepBitCount {
		return Record{}, 0
	}
	index := generation << StepBitCount
	if kind == Plain {
		step, stepSize := binary.Uvarint(records[size:])
		if stepSize <= 0 || step > math.MaxUint16 {
			return Record{}, 0
		}
		index, size = index|step, size+stepSize
	}
	end := size + kind.GetCiphertextSize()
	if end > len(records) {
		return Record{}, 0
	}
	return Record{Handle: uint32(handle), Kind: kind, Index: index, Ciphertext: records[size:end]}, end
}

// ListRecords iterates over short records, up to the first malformed one.
func ListRecords(records []byte) iter.Seq[Record] {
	return func(yield func(Record) bool) {
		for {
			record, size := readRecord(records)
			if size == 0 || !yield(record) {
				return
			}
			records = records[size:]
		}
	}
}

// CountRecords returns the number of short records, or an error if one is malformed.
func CountRecords(records []byte) (count int, err error) {
	for offset := 0; offset < len(records); count++ {
		_, size := readRecord(records[offset:])
		if size == 0 {
			return 0, fmt.Errorf("the key record at byte %d of %d is malformed", offset, len(records))
		}
		offset += size
	}
	return count, nil
}

// ShortenRecords converts the whole records of limits.KeyRecordSize bytes in long to short ones.
func ShortenRecords(long []byte) []byte {
	records := make([]byte, 0, len(long))
	for record := range slices.Chunk(long[:len(long)-len(long)%limits.KeyRecordSize], limits.KeyRecordSize) {
		records = Record{Handle: binary.BigEndian.Uint32(record), Index: binary.BigEndian.Uint64(record[4:]), Ciphertext: record[12:]}.AppendTo(records)
	}
	return records
}

// AppendLongRecords appends the plain ones of the short records in the form of limits.KeyRecordSize bytes. The other
// kinds have no such form.
func AppendLongRecords(long, records []byte) []byte {
	for record := range ListRecords(records) {
		if record.Kind == Plain {
			long = append(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(long, record.Handle), record.Index), record.Ciphertext...)
		}
	}
	return long
}
