package client

import (
	"context"
	"errors"
	"io"
	"net/http"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/rollcall/rollcall/internal/platform/clock"
)

const (
	// minUploadRate is in bytes per second, and maxUploadDuration is the server's timeout for reading a request.
	minUploadRate     = 4 << 10
	maxUploadDuration = time.Minute
)

var errSilentNode = errors.New("the server has answered neither the request nor /healthz")

// probeNode runs beside a pending request to serverURL, until ctx ends, and calls handleProgress for each answer to a
// probe. HTTP/2 pings do not suffice: HTTP/1.1 has none, and a proxy answers them itself.
func (a *authorizedClient) probeNode(ctx context.Context, handleProgress func(), pool *http.Transport, serverURL string) {
	for (clock.System{}).Sleep(ctx, pingInterval) == nil {
		if _, err := sendProbe(ctx, pool, serverURL); err == nil {
			handleProgress()
		}
	}
}

func (a *authorizedClient) getResponseTimeout() time.Duration {
	if len(a.options.FallbackURLs) > 0 {
		return watchFailoverTimeout
	}
	return watchStartTimeout
}

// getUploadDuration returns how long a probe may wait behind the body of request. The reads of that body do not show its
// progress, since the transport and the socket buffer it.
func getUploadDuration(request *http.Request) time.Duration {
	return min(time.Duration(max(request.ContentLength, 0)/minUploadRate)*time.Second, maxUploadDuration)
}

// startProbes calls cancel with errSilentNode if neither a probe is answered nor handleProgress is called in time.
func (a *authorizedClient) startProbes(cancel context.CancelCauseFunc, pool *http.Transport, serverURL string, uploadDuration time.Duration) (handleProgress, stopProbes func()) {
	timeout := pingInterval + a.getResponseTimeout() + uploadDuration
	timer := startSilenceTimer(timeout, func() { cancel(errSilentNode) })
	handleProgress = func() { timer.Reset(timeout) }
	// probeContext lacks the trace of the request, which must not see the connections of probes.
	probeContext, cancelProbes := context.WithCancel(context.Background())
	var probes sync.WaitGroup
	probes.Go(func() { a.probeNode(probeContext, handleProgress, pool, serverURL) })
	return handleProgress, func() {
		cancelProbes()
		probes.Wait()
		timer.Stop()
	}
}

// sendWithProbes returns the prepared response to request, or errSilentNode. While it waits for over failoverTimeout, later
// requests go to another URL. It times out only for an upload, or a request without a deadline. Any but an upload can also
// end with errLostNode.
func (a *authorizedClient) sendWithProbes(pool *http.Transport, request *http.Request, serverURL string) (*http.Response, error) {
	ctx, cancel := context.WithCancelCause(request.Context())
	defer time.AfterFunc(failoverTimeout, func() { a.addresses.Avoid(serverURL) }).Stop()
	handleProgress := func() {}
	_, hasDeadline := ctx.Deadline()
	if !hasDeadline || getUploadDuration(request) > 0 {
		var stopProbes func()
		handleProgress, stopProbes = a.startProbes(cancel, pool, serverURL, getUploadDuration(request))
		defer stopProbes()
	}
	response, err := a.sendUntilNodeLoss(pool, request.WithContext(ctx), serverURL, cancel, func() {})
	if err == nil {
		if !isStream(response) {
			// The answer to a probe can wait behind this body, on the same connection or link.
			response.Body = guardedBody{ReadCloser: response.Body, ctx: ctx, startTimer: func() (stopTimer func()) {
				handleProgress()
				return func() {}
			}}
		}
		response, err = prepareBody(ctx, response)
	}
	if err != nil {
		defer cancel(nil)
		if cause := context.Cause(ctx); errors.Is(cause, errSilentNode) || errors.Is(cause, errLostNode) {
			err = cause
		}
		return nil, err
	}
	if isStream(response) && !hasDeadline {
		response.Body = guardedBody{ReadCloser: response.Body, ctx: ctx, startTimer: func() (stopProbes func()) {
			_, stopProbes = a.startProbes(cancel, pool, serverURL, 0)
			return stopProbes
		}}
	}
	response.Body = observedBody{response.Body, func() { cancel(nil) }}
	return response, nil
}

// guardedBody detects a silent server only during Read, so a slow reader or a large response does not end a stream.
type guardedBody struct {
	io.ReadCloser
	// ctx is the context of the request, which the timer of startTimer cancels.
	ctx        context.Context
	startTimer func() (stopTimer func())
}

func (b guardedBody) Read(buffer []byte) (int, error) {
	defer b.startTimer()()
	count, err := b.ReadCloser.Read(buffer)
	return count, convertSilence(b.ctx, err)
}

// convertSilence keeps a silence timeout of ctx from being reported as a cancellation by the caller.
func convertSilence(ctx context.Context, err error) error {
	if cause := context.Cause(ctx); err != nil && !errors.Is(err, io.EOF) && (errors.Is(cause, errSilentNode) || errors.Is(cause, errSilentWatch)) {
		return connect.NewError(connect.CodeUnavailable, cause)
	}
	return err
}
