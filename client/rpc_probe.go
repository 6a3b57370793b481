package client

import (
	"context"
	"errors"
	"net/http"
	"sync"
	"time"
)

var errSilentNode = errors.New("the server has answered neither the request nor /healthz")

// probeNode runs beside a pending request to serverURL, until ctx ends, and calls cancel if the node answers no probe
// either. HTTP/2 pings do not suffice: HTTP/1.1 has none, and a proxy answers them itself.
func (a *authorizedClient) probeNode(ctx context.Context, cancel context.CancelCauseFunc, pool *http.Transport, serverURL string) {
	timer := time.AfterFunc(pingInterval+a.getResponseTimeout(), func() { cancel(errSilentNode) })
	defer timer.Stop()
	probe, err := http.NewRequestWithContext(ctx, http.MethodHead, serverURL+"/healthz", nil)
	for err == nil {
		select {
		case <-ctx.Done():
			return
		case <-time.After(pingInterval):
		}
		if response, err := pool.RoundTrip(probe); err == nil {
			response.Body.Close()
			timer.Reset(pingInterval + a.getResponseTimeout())
		}
	}
}

func (a *authorizedClient) getResponseTimeout() time.Duration {
	if len(a.options.FallbackURLs) > 0 {
		return watchFailoverTimeout
	}
	return watchStartTimeout
}

// sendWithProbes returns the prepared response to request, or errSilentNode. While it waits for over failoverTimeout, later
// requests go to another URL. It probes only for a request without a deadline, and not during the body of a stream.
func (a *authorizedClient) sendWithProbes(pool *http.Transport, request *http.Request, serverURL string) (*http.Response, error) {
	ctx, cancel := context.WithCancelCause(request.Context())
	defer time.AfterFunc(failoverTimeout, func() { a.addresses.Avoid(serverURL) }).Stop()
	if _, hasDeadline := ctx.Deadline(); !hasDeadline {
		// probeContext lacks the trace of request, which must not see the connections of probes.
		probeContext, stopProbes := context.WithCancel(context.Background())
		var probes sync.WaitGroup
		probes.Go(func() { a.probeNode(probeContext, cancel, pool, serverURL) })
		defer probes.Wait()
		defer stopProbes()
	}
	response, err := pool.RoundTrip(request.WithContext(ctx))
	if err == nil {
		response, err = prepareBody(ctx, response)
	}
	if err != nil {
		defer cancel(nil)
		if errors.Is(context.Cause(ctx), errSilentNode) {
			err = errSilentNode
		}
		return nil, err
	}
	response.Body = observedBody{response.Body, func() { cancel(nil) }}
	return response, nil
}
