package keyroute

import (
	"bytes"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/keyrecord"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// Bundle is a *pb.KeyBundle, or a *pb.KeyRouteMessage of that kind.
type Bundle interface {
	GetKeyIndex() uint64
	GetCiphertexts() []byte
	GetBucketSizes() []uint32
	GetEnrolmentCount() uint32
}

// GetLayout returns how the ciphertexts of bundle belong to its recipients.
func GetLayout(bundle Bundle) keyrecord.Layout {
	return keyrecord.Layout{BucketSizes: bundle.GetBucketSizes(), EnrolmentCount: bundle.GetEnrolmentCount()}
}

// NewCursor returns a cursor over the ciphertexts of bundle, which must be valid.
func NewCursor(bundle Bundle) keyrecord.Cursor {
	return GetLayout(bundle).NewCursor(bundle.GetCiphertexts())
}

// ValidateBundle checks that bundle has a ciphertext for each recipient.
func ValidateBundle(bundle Bundle, recipientCount int) error {
	if err := GetLayout(bundle).Validate(bundle.GetKeyIndex(), recipientCount, len(bundle.GetCiphertexts())); err != nil {
		return apierror.New(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "%v", err)
	}
	return ValidateTargetCount(recipientCount)
}

// AppendCiphertext gives the next target of part its ciphertext. The targets must be in the order of their whole bundle.
// Those of one bucket then share one ciphertext in part too.
func AppendCiphertext(part *pb.KeyRouteMessage, kind keyrecord.Kind, ciphertext []byte) {
	switch {
	case kind == keyrecord.Enrolment:
		part.EnrolmentCount++
	case kind == keyrecord.Bucket && bytes.HasSuffix(part.Ciphertexts, ciphertext):
		part.BucketSizes[len(part.BucketSizes)-1]++
		return
	case kind == keyrecord.Bucket:
		part.BucketSizes = append(part.BucketSizes, 1)
	}
	part.Ciphertexts = append(part.Ciphertexts, ciphertext...)
}

// copyCiphertexts gives part the ciphertexts of the targets of whole at indexes, which must ascend.
func copyCiphertexts(part, whole *pb.KeyRouteMessage, indexes []int) {
	cursor := NewCursor(whole)
	for index := 0; len(indexes) > 0; index++ {
		if kind, ciphertext := cursor.ReadNext(); index == indexes[0] {
			AppendCiphertext(part, kind, ciphertext)
			indexes = indexes[1:]
		}
	}
}
