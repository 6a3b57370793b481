package client

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"math/rand/v2"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// maxWatchRetryDelay bounds the doubling delay between two attempts to open a stream.
const maxWatchRetryDelay = 3 * time.Second

// resumeWatch yields the responses of a stream, which it opens again after each retryable failure. It ends with ctx, or by yielding
// any other failure.
func resumeWatch[Response any](ctx context.Context, open func(context.Context) (*connect.ServerStreamForClient[Response], error)) iter.Seq2[*Response, error] {
	return func(yield func(*Response, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		for delay := minRetryDelay; ; delay = min(2*delay, maxWatchRetryDelay) {
			stream, err := open(ctx)
			if err == nil {
				for ; stream.Receive(); delay = minRetryDelay {
					if !yield(stream.Msg(), nil) {
						cancel() // Close would read the stream to its end.
						break
					}
				}
				err = stream.Err()
				_ = stream.Close() // err is the cause
			}
			if ctx.Err() != nil {
				return
			}
			if isFinalWatchError(err) {
				yield(nil, err)
				return
			}
			if (clock.System{}).Sleep(ctx, delay/2+rand.N(delay/2)) != nil {
				return
			}
		}
	}
}

func isFinalWatchError(err error) bool {
	refusal, isRefusal := errors.AsType[*connect.Error](err)
	if isRefusal {
		for _, detail := range refusal.Details() {
			value, _ := detail.Value() // An unknown detail is nil.
			if encoded, isError := value.(*pb.Error); isError && !decodeError(encoded).isRetryable() {
				return true
			}
		}
	}
	return errors.Is(err, ErrSignedOut) || connect.CodeOf(err) == connect.CodeUnimplemented
}

// WatchEvents is Events.WatchEvents, and continues from its last cursor after a restart, a failover or an outage. It omits the
// keep-alives that repeat the cursor. It ends with ctx, or by yielding a final error, such as NOT_FOUND for an invalid cursor.
func (s *Services) WatchEvents(ctx context.Context, request *pb.WatchEventsRequest) iter.Seq2[*pb.WatchEventsResponse, error] {
	return func(yield func(*pb.WatchEventsResponse, error) bool) {
		next := cmp.Or(proto.CloneOf(request), &pb.WatchEventsRequest{})
		open := func(ctx context.Context) (*connect.ServerStreamForClient[pb.WatchEventsResponse], error) {
			return s.Events.WatchEvents(ctx, proto.CloneOf(next))
		}
		for response, err := range resumeWatch(ctx, open) {
			if err == nil && response.Cursor == next.Cursor {
				continue
			}
			if next.Cursor = response.GetCursor(); !yield(response, err) {
				return
			}
		}
	}
}
