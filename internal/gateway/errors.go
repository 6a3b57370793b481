package gateway

import (
	"context"
	"errors"
	"strings"

	"connectrpc.com/connect"

	"github.com/rollcall/rollcall/internal/apierror"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

var connectCodes = map[pb.ErrorCode]connect.Code{
	pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT: connect.CodeInvalidArgument,
	pb.ErrorCode_ERROR_CODE_UNAUTHENTICATED:  connect.CodeUnauthenticated,
	pb.ErrorCode_ERROR_CODE_TOKEN_EXPIRED:    connect.CodeUnauthenticated,
	pb.ErrorCode_ERROR_CODE_FORBIDDEN:        connect.CodePermissionDenied,
	pb.ErrorCode_ERROR_CODE_NOT_FOUND:        connect.CodeNotFound,
	pb.ErrorCode_ERROR_CODE_NOT_IN_CALL:      connect.CodeFailedPrecondition,
	pb.ErrorCode_ERROR_CODE_TOO_LARGE:        connect.CodeResourceExhausted,
	pb.ErrorCode_ERROR_CODE_LIMIT_EXCEEDED:   connect.CodeResourceExhausted,
	pb.ErrorCode_ERROR_CODE_RATE_LIMITED:     connect.CodeResourceExhausted,
	pb.ErrorCode_ERROR_CODE_UNAVAILABLE:      connect.CodeUnavailable,
	pb.ErrorCode_ERROR_CODE_STORAGE_FAILED:   connect.CodeUnavailable,
	pb.ErrorCode_ERROR_CODE_INTERNAL:         connect.CodeInternal,
}

func newInvalidError(format string, arguments ...any) error {
	return apierror.New(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, format, arguments...)
}

func newTooLargeError(format string, arguments ...any) error {
	return apierror.New(pb.ErrorCode_ERROR_CODE_TOO_LARGE, format, arguments...)
}

// recordRefusal counts an error that is reported to a caller, and returns its wire form.
func (g *Gateway) recordRefusal(err error) *pb.Error {
	refusal := apierror.Encode(err)
	g.metrics.countRefusal(refusal.GetCode())
	if refusal.GetCode() == pb.ErrorCode_ERROR_CODE_INTERNAL {
		g.options.Logger.Error("request failed", "error", err)
	}
	return refusal
}

// newConnectError returns a Connect error that has refusal as its detail.
func newConnectError(refusal *pb.Error) *connect.Error {
	code, isKnown := connectCodes[refusal.GetCode()]
	if !isKnown {
		code = connect.CodeUnknown
	}
	converted := connect.NewError(code, errors.New(refusal.GetMessage()))
	if detail, err := connect.NewErrorDetail(refusal); err == nil {
		converted.AddDetail(detail)
	}
	return converted
}

// errorInterceptor converts the errors of service handlers to Connect errors.
type errorInterceptor struct{ gateway *Gateway }

func (i errorInterceptor) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		response, err := next(ctx, request)
		if err == nil {
			err = checkReceipt(response.Any())
		}
		if err != nil {
			return nil, i.convertError(err)
		}
		return response, nil
	}
}

// checkReceipt fails if response answers a restriction that is not saved (P1). Its handler has run as for a success, since the restriction is in force.
func checkReceipt(response any) error {
	write, isWrite := response.(interface{ GetReceipt() *pb.Receipt })
	if !isWrite || len(write.GetReceipt().GetMissingMirrors()) == 0 {
		return nil
	}
	return apierror.NewUnsaved(write.GetReceipt(), "in force here, not saved yet: the change has not reached the mirrors %s, and would be lost with this server's disk; repeat the request until it succeeds",
		strings.Join(write.GetReceipt().GetMissingMirrors(), ", "))
}

func (i errorInterceptor) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return func(ctx context.Context, stream connect.StreamingHandlerConn) error {
		return i.convertError(next(ctx, stream))
	}
}

func (errorInterceptor) WrapStreamingClient(next connect.StreamingClientFunc) connect.StreamingClientFunc {
	return next
}

func (i errorInterceptor) convertError(err error) error {
	_, isRefusal := errors.AsType[*apierror.Error](err)
	_, isConverted := errors.AsType[*connect.Error](err)
	switch {
	case err == nil, !isRefusal && (isConverted || errors.Is(err, context.DeadlineExceeded)):
		return err
	case !isRefusal && errors.Is(err, context.Canceled):
		// A caller that canceled reads no answer, so one that reads this was cut off by shutdown.
		return newConnectError(apierror.Encode(errStopping))
	default:
		return newConnectError(i.gateway.recordRefusal(err))
	}
}
