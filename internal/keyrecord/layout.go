package keyrecord

import (
	"fmt"

	"github.com/rollcall/rollcall/internal/limits"
)

// Layout assigns a bundle's ciphertexts to its recipients. Those of the buckets come first, then those of the
// enrolments, and then those of the plain records. The zero value has only plain records.
type Layout struct {
	// BucketSizes has the number of recipients of each bucket record.
	BucketSizes    []uint32
	EnrolmentCount uint32
}

// IsPlain reports whether the bundle has only plain records.
func (l Layout) IsPlain() bool { return len(l.BucketSizes) == 0 && l.EnrolmentCount == 0 }

// Validate returns an error unless l fits a bundle of the key with index.
func (l Layout) Validate(index uint64, recipientCount, ciphertextSize int) error {
	pairwiseCount := int64(recipientCount)
	for position, size := range l.BucketSizes {
		if pairwiseCount -= int64(size); size == 0 || pairwiseCount < 0 {
			return fmt.Errorf("the key bundle's bucket_sizes[%d] is %d, expected 1 to %d", position, size, pairwiseCount+int64(size))
		}
	}
	switch expectedSize := int64(len(l.BucketSizes))*BucketCiphertextSize + pairwiseCount*limits.KeyCiphertextSize; {
	case int64(l.EnrolmentCount) > pairwiseCount:
		return fmt.Errorf("the key bundle's enrolment_count is %d, but %d recipients are in no bucket", l.EnrolmentCount, pairwiseCount)
	case int64(ciphertextSize) != expectedSize:
		return fmt.Errorf("the key bundle has %d bytes of ciphertexts, expected %d for %d recipients", ciphertextSize, expectedSize, recipientCount)
	case !l.IsPlain() && uint16(index) != 0:
		return fmt.Errorf("the key bundle has buckets or enrolments for step %d, expected step 0", uint16(index))
	}
	return nil
}

// EncodeGaps returns the handles as KeyBundle.recipients has them, in which a bucket's are differences.
func (l Layout) EncodeGaps(handles []uint32) []uint32 {
	if len(l.BucketSizes) == 0 {
		return handles
	}
	gaps := make([]uint32, 0, len(handles))
	for _, size := range l.BucketSizes {
		var previous uint32
		for _, handle := range handles[len(gaps):][:size] {
			gaps, previous = append(gaps, handle-previous), handle
		}
	}
	return append(gaps, handles[len(gaps):]...)
}

// DecodeGaps reverses EncodeGaps in place. l must be valid for handles.
func (l Layout) DecodeGaps(handles []uint32) {
	for _, size := range l.BucketSizes {
		for index := uint32(1); index < size; index++ {
			handles[index] += handles[index-1]
		}
		handles = handles[size:]
	}
}

// Cursor reads the ciphertext of each recipient of a valid bundle in turn.
type Cursor struct {
	// unread and ciphertexts begin with the next recipient's. readCount recipients of the first bucket have been read.
	unread      Layout
	ciphertexts []byte
	readCount   uint32
}

// NewCursor returns a Cursor at the first recipient.
func (l Layout) NewCursor(ciphertexts []byte) Cursor {
	return Cursor{unread: l, ciphertexts: ciphertexts}
}

// ReadNext returns the ciphertext of the next recipient.
func (c *Cursor) ReadNext() (kind Kind, ciphertext []byte) {
	if sizes := c.unread.BucketSizes; len(sizes) > 0 {
		ciphertext = c.ciphertexts[:BucketCiphertextSize]
		if c.readCount++; c.readCount == sizes[0] {
			c.unread.BucketSizes, c.ciphertexts, c.readCount = sizes[1:], c.ciphertexts[BucketCiphertextSize:], 0
		}
		return Bucket, ciphertext
	}
	if c.unread.EnrolmentCount > 0 {
		kind = Enrolment
		c.unread.EnrolmentCount--
	}
	ciphertext, c.ciphertexts = c.ciphertexts[:limits.KeyCiphertextSize], c.ciphertexts[limits.KeyCiphertextSize:]
	return kind, ciphertext
}
