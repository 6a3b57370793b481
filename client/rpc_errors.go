package client

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net/http"
	"strings"
	"time"

	"connectrpc.com/connect"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// A Connect stream is a series of envelopes. Each has a byte of flags, a 4-byte length and a payload.
const envelopePrefixSize, endStreamFlag = 5, 2

// convertTransportError makes err UNAVAILABLE, unless the caller has ended ctx. Connect would report a reset or a
// truncated body as INTERNAL, UNKNOWN or CANCELED, which callers do not retry.
func convertTransportError(ctx context.Context, err error) error {
	_, hasCode := errors.AsType[*connect.Error](err)
	if deadline, hasDeadline := ctx.Deadline(); err == nil || hasCode || ctx.Err() != nil || hasDeadline && !time.Now().Before(deadline) {
		return err
	}
	return connect.NewError(connect.CodeUnavailable, err)
}

// FindUnsavedReceipt returns nil unless err, the error of a request, says that a restriction is in force on the server but not saved on its
// mirrors yet. That is no refusal. Repeat the request until it succeeds: the SDK does not. The receipt names the missing mirrors.
func FindUnsavedReceipt(err error) *pb.Receipt {
	answer, isDecoded := errors.AsType[*ServerError](err)
	if !isDecoded {
		answer = findRefusal(err)
	}
	if answer == nil {
		return nil
	}
	return answer.UnsavedReceipt
}

func isStream(response *http.Response) bool {
	return strings.HasPrefix(response.Header.Get("Content-Type"), "application/connect+")
}

// prepareBody reads a unary response whole, so that a failure in its body counts as one before its headers. It wraps the
// body of a stream in a streamBody.
func prepareBody(ctx context.Context, response *http.Response) (*http.Response, error) {
	if isStream(response) {
		response.Body = &streamBody{ReadCloser: response.Body, ctx: ctx}
		return response, nil
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil {
		return nil, err
	}
	response.Body = io.NopCloser(bytes.NewReader(body))
	return response, nil
}

// streamBody fails as UNAVAILABLE if it ends before the last envelope. Behind a proxy, that can be a clean end in HTTP.
type streamBody struct {
	io.ReadCloser
	ctx context.Context
	// prefix has the bytes of an incomplete prefix. The other fields describe the last complete one.
	prefix         []byte
	remainingSize  int64
	isLastEnvelope bool
}

func (b *streamBody) Read(buffer []byte) (int, error) {
	count, err := b.ReadCloser.Read(buffer)
	b.scanEnvelopes(buffer[:count])
	if err != nil && b.isLastEnvelope && b.remainingSize == 0 {
		return count, io.EOF
	}
	if errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF
	}
	return count, convertTransportError(b.ctx, err)
}

func (b *streamBody) scanEnvelopes(chunk []byte) {
	for len(chunk) > 0 {
		if size := min(b.remainingSize, int64(len(chunk))); size > 0 {
			b.remainingSize, chunk = b.remainingSize-size, chunk[size:]
			continue
		}
		b.prefix, chunk = append(b.prefix, chunk[0]), chunk[1:]
		if len(b.prefix) == envelopePrefixSize {
			b.isLastEnvelope, b.remainingSize = b.prefix[0]&endStreamFlag != 0, int64(binary.BigEndian.Uint32(b.prefix[1:]))
			b.prefix = b.prefix[:0]
		}
	}
}
