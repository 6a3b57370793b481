package client

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptrace"
	"time"

	"connectrpc.com/connect"

	"github.com/rollcall/rollcall/internal/limits"
)

// Limits on the wait for the first response of WatchRosters.
const (
	// watchStartTimeout covers the start of a server, which answers once it is ready.
	watchStartTimeout = 15 * time.Second
	// watchFailoverTimeout applies if the server has other URLs, and otherwise until there is a connection, since a load
	// balancer may select a hung node. It covers a node's wait for an election.
	watchFailoverTimeout = 5 * time.Second
)

var errSilentWatch = errors.New("the server has sent nothing on the WatchRosters stream, not even the keep-alive of release 0.3 and later")

// openWatch is RoundTrip for a WatchRosters stream, which fails as UNAVAILABLE when its server is silent.
func (a *authorizedClient) openWatch(pool *http.Transport, request *http.Request) (*http.Response, error) {
	ctx, cancel := context.WithCancelCause(request.Context())
	body := &watchBody{ctx: ctx, cancel: cancel, timer: startSilenceTimer(watchFailoverTimeout, func() { cancel(errSilentWatch) })}
	if len(a.options.FallbackURLs) == 0 {
		ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { body.timer.Reset(watchStartTimeout) }})
	}
	response, err := pool.RoundTrip(request.WithContext(ctx))
	body.timer.Stop()
	if err != nil {
		defer cancel(nil)
		return nil, body.convertError(err)
	}
	body.source = response.Body
	response.Body = body
	return response, nil
}

// watchBody counts only the time in Read as silence, so a slow reader or a large response does not end the stream.
type watchBody struct {
	source io.ReadCloser
	// timer cancels ctx, the context of the request.
	timer  *silenceTimer
	ctx    context.Context
	cancel context.CancelCauseFunc
}

func (b *watchBody) Read(buffer []byte) (int, error) {
	b.timer.Reset(limits.WatchTimeout)
	defer b.timer.Stop()
	count, err := b.source.Read(buffer)
	return count, b.convertError(err)
}

func (b *watchBody) Close() error {
	defer b.cancel(nil)
	return b.source.Close()
}

// convertError keeps the timeout from being reported as a cancellation by the caller.
func (b *watchBody) convertError(err error) error {
	if err != nil && errors.Is(context.Cause(b.ctx), errSilentWatch) {
		return connect.NewError(connect.CodeUnavailable, errSilentWatch)
	}
	return err
}
