// Package apierror defines the errors that a server reports to its callers, each with a code of
// the public protocol.
package apierror

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// Error is a refusal whose message is safe to show to the caller.
type Error struct {
	Code    pb.ErrorCode
	Message string
	// RetryAfter is the least time to wait before a retry, for a retryable Code.
	RetryAfter time.Duration
	// Denial is nil, or has the details of FORBIDDEN.
	Denial *pb.Denial
	// UnsavedReceipt is set by NewUnsaved.
	UnsavedReceipt *pb.Receipt
}

func (e *Error) Error() string { return e.Message }

// New returns an Error with a formatted message.
func New(code pb.ErrorCode, format string, arguments ...any) *Error {
	return &Error{Code: code, Message: fmt.Sprintf(format, arguments...)}
}

// NewRetryable returns an Error with a retry hint.
func NewRetryable(code pb.ErrorCode, retryAfter time.Duration, format string, arguments ...any) *Error {
	return &Error{Code: code, Message: fmt.Sprintf(format, arguments...), RetryAfter: retryAfter}
}

// NewUnsaved returns the retryable answer to a request that needs a write quorum, and whose receipt has missing_mirrors.
func NewUnsaved(receipt *pb.Receipt, format string, arguments ...any) *Error {
	return &Error{Code: pb.ErrorCode_ERROR_CODE_UNAVAILABLE, Message: fmt.Sprintf(format, arguments...), RetryAfter: time.Second, UnsavedReceipt: receipt}
}

// WithDenial returns a copy of e that has denial.
func (e Error) WithDenial(denial *pb.Denial) *Error {
	e.Denial = denial
	return &e
}

// Decode is the inverse of Encode.
func Decode(encoded *pb.Error) *Error {
	return &Error{
		Code: encoded.GetCode(), Message: encoded.GetMessage(), RetryAfter: time.Duration(encoded.GetRetryAfterMs()) * time.Millisecond,
		Denial: encoded.GetDenial(), UnsavedReceipt: encoded.GetUnsavedReceipt(),
	}
}

// Encode returns the wire form of err. An error that wraps no Error is INTERNAL.
func Encode(err error) *pb.Error {
	encoded := &pb.Error{Code: pb.ErrorCode_ERROR_CODE_INTERNAL, Message: strings.ToValidUTF8(err.Error(), "\uFFFD")}
	if known, ok := errors.AsType[*Error](err); ok {
		encoded.Code, encoded.RetryAfterMs, encoded.Denial = known.Code, uint32(known.RetryAfter.Milliseconds()), known.Denial
		encoded.UnsavedReceipt = known.UnsavedReceipt
	}
	return encoded
}

// WrapInvalidArgument returns an INVALID_ARGUMENT error with the message of cause, or nil if cause is nil.
func WrapInvalidArgument(cause error) error {
	if cause == nil {
		return nil
	}
	return New(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "%v", cause)
}

// IsFinal reports whether err wraps an Error whose code tells the caller not to retry.
func IsFinal(err error) bool {
	refusal, isRefusal := errors.AsType[*Error](err)
	retryableCodes := []pb.ErrorCode{pb.ErrorCode_ERROR_CODE_UNAVAILABLE, pb.ErrorCode_ERROR_CODE_STORAGE_FAILED, pb.ErrorCode_ERROR_CODE_RATE_LIMITED}
	return isRefusal && !slices.Contains(retryableCodes, refusal.Code)
}
