package gateway

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/auth"
	"github.com/rollcall/rollcall/internal/platform/clock"
	"github.com/rollcall/rollcall/internal/writeepoch"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// TCP delivers the bytes of a cancelled request when a cut heals, and a write would then undo later ones. So a follower
// sends a write's body only on the leader's "100 Continue", the leader accepts it only within fenceTimeout of that, and
// the follower reports no failure before that time has passed.

const (
	fenceTimeout = 2 * time.Second
	// fenceHeader marks such a request.
	fenceHeader = "Rollcall-Fenced"
)

var errLateBody = apierror.New(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "the request was not executed, because it reached the server's leader too late")

// fencedTransport forwards writes. Once RoundTrip has failed, the leader no longer begins the write.
type fencedTransport struct {
	next  http.RoundTripper
	clock clock.Clock
	// clientContext ends when the client no longer waits for an answer.
	clientContext context.Context
}

func (t fencedTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	// The new context lacks the proxy's trace, which would pass the "100 Continue" on and drop the CORS headers.
	ctx, cancel := context.WithCancel(context.Background())
	context.AfterFunc(request.Context(), cancel)
	var continuedAt atomic.Pointer[clock.Time]
	fenced := request.Clone(httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{Got100Continue: func() { continuedAt.Store(new(t.clock.Now())) }}))
	fenced.Header.Set("Expect", "100-continue")
	fenced.Header.Set(fenceHeader, "1")
	if err := bufferBody(&fenced.Body); err != nil {
		return nil, err
	}
	response, err := t.next.RoundTrip(fenced)
	if startedAt := continuedAt.Load(); err != nil && startedAt != nil {
		_ = t.clock.Sleep(t.clientContext, startedAt.Add(fenceTimeout).Sub(t.clock.Now())) // It fails only if the client is gone.
	}
	return response, err
}

// bufferBody replaces *body, which may be nil, with a copy in memory.
func bufferBody(body *io.ReadCloser) error {
	if *body == nil {
		return nil
	}
	defer (*body).Close()
	content, err := io.ReadAll(*body)
	*body = io.NopCloser(bytes.NewReader(content))
	return err
}

// readStartKey holds a clock.Time before the first read of a request's body, which sends the "100 Continue".
type readStartKey struct{}

// writeEpochKey holds a connect.UnaryInterceptorFunc, which admits or refuses a request by its epoch.
type writeEpochKey struct{}

// attachWriteEpoch sets writeEpochKey. connect.Peer has no query in gRPC and gRPC-Web.
func (g *Gateway) attachWriteEpoch(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		query := (&url.URL{RawQuery: cmp.Or(request.Header.Get(writeepoch.QueryHeader), request.URL.RawQuery)}).Query()
		next.ServeHTTP(writer, request.WithContext(context.WithValue(request.Context(), writeEpochKey{}, g.newEpochInterceptor(query, writer.Header()))))
	})
}

// newEpochInterceptor checks the epoch in query, and passes it on to the core, which checks it again against its store.
func (g *Gateway) newEpochInterceptor(query url.Values, responseHeader http.Header) connect.UnaryInterceptorFunc {
	return func(next connect.UnaryFunc) connect.UnaryFunc {
		return func(ctx context.Context, request connect.AnyRequest) (response connect.AnyResponse, err error) {
			write, err := writeepoch.ParseWrite(auth.GetIdentity(ctx).UserID, query)
			if err != nil {
				return nil, newInvalidError("%v", err)
			}
			ctx, err = writeepoch.WithWrite(ctx, write), g.writeEpochs.AdmitWrite(write)
			if err == nil {
				response, err = next(ctx, request)
			} else if errors.Is(err, writeepoch.ErrSuperseded) {
				err = g.options.RefuseSupersededWrite(ctx)
			}
			if errors.Is(err, writeepoch.ErrSuperseded) {
				responseHeader.Set(writeepoch.StaleHeader, "1")
			} else if !errors.Is(err, writeepoch.ErrDuplicate) {
				return response, err
			}
			return nil, apierror.New(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "%v", err)
		}
	}
}

// refuseStaleWrites keeps the writes that a follower or their client has given up from next. It runs after the body was read.
func (g *Gateway) refuseStaleWrites(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		startedAt, hasNodes := ctx.Value(readStartKey{}).(clock.Time)
		if hasNodes && request.Header().Get(fenceHeader) != "" && g.options.Clock.Now().Sub(startedAt) >= fenceTimeout {
			return nil, errLateBody
		}
		return ctx.Value(writeEpochKey{}).(connect.UnaryInterceptorFunc)(next)(ctx, request)
	}
}
