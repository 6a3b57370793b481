package client

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptrace"
	"sync"
	"time"

	"github.com/rollcall/rollcall/internal/limits"
)

// Limits on the wait for the first response of a watch.
const (
	// watchStartTimeout covers the start of a server, which answers once it is ready.
	watchStartTimeout = 15 * time.Second
	// watchFailoverTimeout applies until the node has answered a probe if the server has other URLs, and otherwise until there is a connection, since a load
	// balancer may select a hung node. It covers a node's wait for an election.
	watchFailoverTimeout = 5 * time.Second
)

var errSilentWatch = errors.New("the server has sent nothing on the stream, not even a keep-alive")

// openWatch is RoundTrip for a watch, which fails as UNAVAILABLE when its server is silent. It can also end with errLostNode.
func (a *authorizedClient) openWatch(pool *http.Transport, request *http.Request, serverURL string) (*http.Response, error) {
	ctx, cancel := context.WithCancelCause(request.Context())
	timer := startSilenceTimer(watchFailoverTimeout, func() { cancel(errSilentWatch) })
	if len(a.options.FallbackURLs) == 0 {
		ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { timer.Reset(watchStartTimeout) }})
	}
	// Another node would pass the request to the same leader, where it would wait behind the others again.
	var extension sync.Once
	response, err := a.sendUntilNodeLoss(pool, request.WithContext(ctx), serverURL, cancel, func() {
		if len(a.options.FallbackURLs) > 0 {
			extension.Do(func() { timer.Reset(watchStartTimeout) })
		}
	})
	extension.Do(func() {})
	timer.Stop()
	if err != nil {
		defer cancel(nil)
		if errors.Is(context.Cause(ctx), errLostNode) {
			return nil, errLostNode
		}
		return nil, convertSilence(ctx, err)
	}
	response.Body = guardedBody{ReadCloser: response.Body, ctx: ctx, startTimer: func() (stopTimer func()) {
		timer.Reset(limits.GetWatchTimeout(request.URL.Path))
		return timer.Stop
	}}
	response.Body = observedBody{response.Body, func() { cancel(nil) }}
	return response, nil
}
